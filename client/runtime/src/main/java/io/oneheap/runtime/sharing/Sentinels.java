package io.oneheap.runtime.sharing;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Boxes;
import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.spi.Catalog;
import io.oneheap.runtime.spi.ValueKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A string or a box that a static final field gets straight from {@code new}, so that {@code ==}
 * tells it from an equal one. It travels with its field's name. A node that lacks the field reads
 * the plain value. Not for programs.
 */
public final class Sentinels implements ValueKind, Catalog {
  public static final Sentinels KIND = new Sentinels();

  private static final WeakIdentityMap<Boolean> ALL = new WeakIdentityMap<>(gone -> {});

  private Sentinels() {}

  /** Precedes a static initializer's store of such a field. */
  public static void note(Object value, Class<?> declarer, String field) {
    ALL.putIfAbsent(value, true);
    StaticConstants.noteField(value, declarer, field);
  }

  public static boolean contain(Object value) {
    return !HashHeaders.isUnhashed(value) && ALL.get(value) != null;
  }

  @Override
  public String name() {
    return "sentinel";
  }

  @Override
  public @Nullable ValueKind valueKindNamed(String name) {
    return name.equals(name()) ? this : null;
  }

  @Override
  public @Nullable Object[] parts(Object value) {
    List<String> field = StaticConstants.heapNameOf(value);
    Object plain =
        value instanceof String text ? text.intern() : Boxes.like(value, Boxes.bitsOf(value));
    return new Object[] {field.get(0), field.get(1), plain};
  }

  @Override
  public Object make(@Nullable Object[] parts) {
    Object plain = requireNonNull(parts[2]);
    List<String> name =
        List.of((String) requireNonNull(parts[0]), (String) requireNonNull(parts[1]));
    Object own = ConstantName.fieldOf(name).map(ConstantFields::read).orElse(null);
    return own != null && own.equals(plain) ? own : plain;
  }
}

package io.oneheap.runtime.sharing;

import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import io.oneheap.node.state.Boxes;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.PlainInitializers;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.spi.Catalog;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.types.Kinds;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A string or a box that a static final field gets straight from {@code new}, so that {@code ==}
 * tells it from an equal one. It travels with its field's name. A node that lacks the field reads
 * the plain value, and one that has not run an initializer that could do harm reads a stand-in. Not
 * for programs.
 */
public final class Sentinels implements ValueKind, Catalog {
  public static final Sentinels KIND = new Sentinels();

  /** Each one's class, by its name in the heap, and its field. */
  private static final WeakIdentityMap<List<String>> FIELDS = new WeakIdentityMap<>(gone -> {});

  private Sentinels() {}

  /** Precedes a static initializer's store of such a field. */
  public static void note(Object value, Class<?> declarer, String field) {
    FIELDS.putIfAbsent(value, List.of(Kinds.heapNameOf(declarer), field));
  }

  public static boolean contain(Object value) {
    return FIELDS.get(value) != null;
  }

  /** Tells whether two equal values have the same field's name. */
  public static boolean areOne(Object one, @Nullable Object other) {
    List<String> field = other == null ? null : FIELDS.get(one);
    return field != null && field.equals(FIELDS.get(requireNonNull(other)));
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
    List<String> field = requireNonNull(FIELDS.get(value));
    Object plain =
        value instanceof String text ? text.intern() : Boxes.like(value, Boxes.bitsOf(value));
    return new Object[] {field.get(0), field.get(1), plain};
  }

  @Override
  public Object make(@Nullable Object[] parts) {
    Object plain = requireNonNull(parts[2]);
    try {
      Class<?> declarer = Installation.get().load((String) requireNonNull(parts[0]));
      Field field = declarer.getDeclaredField((String) requireNonNull(parts[1]));
      boolean mayRead =
          Installation.get().packages().contain(declarer)
              && Modifier.isStatic(field.getModifiers());
      if (mayRead && !PlainInitializers.mayUse(declarer)) {
        return standIn(plain, declarer, field.getName());
      }
      Object own = mayRead ? Constants.valueOf(field) : null;
      return own != null && own.equals(plain) ? own : plain;
    } catch (UnshareableException | NoSuchFieldException | LinkageError gone) {
      return plain;
    }
  }

  /** Returns another instance with the field's name, which {@code ==} takes for the field's own. */
  private static Object standIn(Object plain, Class<?> declarer, String field) {
    Object copy = plain instanceof String text ? new String(text) : HeapBoxes.makeNew(plain);
    note(copy, declarer, field);
    return copy;
  }
}

package io.oneheap.runtime.arrays;

import io.oneheap.UnshareableException;
import io.oneheap.node.state.Slots;
import io.oneheap.protocol.Limits;
import io.oneheap.runtime.sharing.ArrayFilter;
import io.oneheap.runtime.sharing.Elements;
import io.oneheap.runtime.spi.Catalog;
import io.oneheap.runtime.spi.Kind;
import io.oneheap.runtime.types.Kinds;
import java.lang.reflect.Array;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The arrays of one type. */
public record ArrayKind(Class<?> type, String label) implements Kind {
  private static final int HEADER_BYTES = 16;

  /** Finds the kind of any array. */
  public static final class Finder implements Catalog {
    @Override
    public @Nullable Kind kindOf(Class<?> type) {
      return type.isArray() ? new ArrayKind(type) : null;
    }
  }

  public ArrayKind(Class<?> type) {
    this(type, "an element of " + type.getTypeName());
  }

  /** Returns what an error calls this array's elements. */
  static String labelOf(Object array) {
    return ((ArrayKind) Kinds.of(array.getClass())).label();
  }

  @Override
  public String name() {
    return type.getName();
  }

  @Override
  public @Nullable Object[] contents(Object instance) {
    long bytes = (long) Array.getLength(instance) * Math.max(1, Elements.of(instance).width);
    if (bytes > Limits.OBJECT_BYTES - HEADER_BYTES) {
      throw new UnshareableException(
          "One object holds less than " + (Limits.OBJECT_BYTES >> 20) + " MB. Split the array.");
    }
    KeptArrays.requireNotKept(instance);
    ArrayFilter.announce(instance);
    return instance instanceof Object[] values
        ? Arrays.copyOf(values, values.length, Object[].class)
        : new Object[0];
  }

  @Override
  public Slots image(Object instance, @Nullable Object[] values) {
    Elements elements = Elements.of(instance);
    return elements == Elements.OBJECT
        ? Slots.of(values)
        : Slots.packed(elements.width, Array.getLength(instance), i -> elements.bits(instance, i));
  }

  /** References stay null, so that they load lazily. */
  @Override
  public Object newShell(Slots version) {
    Object array = Array.newInstance(type.getComponentType(), version.length());
    ArrayFilter.admit(array);
    if (!(array instanceof Object[])) {
      Elements.of(array).load(version, 0, version.length(), array);
    }
    return array;
  }
}

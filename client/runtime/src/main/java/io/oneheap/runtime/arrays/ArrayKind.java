package io.oneheap.runtime.arrays;

import static io.oneheap.protocol.TypeTableFormat.WITH_HASH;
import static io.oneheap.protocol.TypeTableFormat.hashSlots;

import io.oneheap.UnshareableException;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Body;
import io.oneheap.protocol.Limits;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.sharing.ArrayFilter;
import io.oneheap.runtime.sharing.Elements;
import io.oneheap.runtime.spi.Catalog;
import io.oneheap.runtime.spi.Kind;
import io.oneheap.runtime.types.Kinds;
import java.lang.reflect.Array;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The arrays of one type.
 *
 * @param hasHash whether the identity hash follows the elements, as in data format 4
 */
public record ArrayKind(Class<?> type, String label, boolean hasHash) implements Kind {
  private static final int HEADER_BYTES = 16;

  /** Finds the kind of any array. */
  public static final class Finder implements Catalog {
    @Override
    public @Nullable Kind kindOf(Class<?> type) {
      return type.isArray() ? new ArrayKind(type, false) : null;
    }

    @Override
    public @Nullable Kind kindNamed(String name) {
      if (!name.startsWith("[")) {
        return null;
      }
      return new ArrayKind(
          Installation.get().load(name.replace(WITH_HASH, "")), name.endsWith(WITH_HASH));
    }
  }

  private ArrayKind(Class<?> type, boolean hasHash) {
    this(type, "an element of " + type.getTypeName(), hasHash);
  }

  /** Returns what an error calls this array's elements. */
  static String labelOf(Object array) {
    return ((ArrayKind) Kinds.of(array.getClass())).label();
  }

  @Override
  public String name() {
    return hasHash ? type.getName() + WITH_HASH : type.getName();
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
        ? Slots.values(values.length, i -> values[i])
        : Slots.packed(elements.width, Array.getLength(instance), i -> elements.bits(instance, i));
  }

  @Override
  public int identityHashIn(Slots version) {
    int length = lengthIn(version);
    int width = version.width();
    if (width == Body.VALUES) {
      return version.get(length) instanceof Integer hash ? hash : 0;
    }
    long mask = -1L >>> (Long.SIZE - width * Byte.SIZE);
    long hash = 0;
    for (int slot = length; slot < version.length(); slot++) {
      hash |= (version.bits(slot) & mask) << ((slot - length) * width * Byte.SIZE);
    }
    return (int) hash;
  }

  int lengthIn(Slots version) {
    return version.length() - (hasHash ? hashSlots(version.width()) : 0);
  }

  /** References stay null, so that they load lazily. */
  @Override
  public Object newShell(Slots version) {
    Object array = Array.newInstance(type.getComponentType(), lengthIn(version));
    ArrayFilter.admit(array);
    if (!(array instanceof Object[])) {
      Elements.of(array).load(version, 0, lengthIn(version), array);
    }
    return array;
  }
}

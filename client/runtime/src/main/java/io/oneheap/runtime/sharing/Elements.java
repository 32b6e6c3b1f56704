package io.oneheap.runtime.sharing;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Body;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ref;
import java.lang.reflect.Array;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The sorts of array. A primitive element travels as its bits, in a packed slot. */
public enum Elements {
  BOOLEAN(1),
  BYTE(Byte.BYTES),
  CHAR(Character.BYTES),
  SHORT(Short.BYTES),
  INT(Integer.BYTES),
  LONG(Long.BYTES),
  FLOAT(Float.BYTES),
  DOUBLE(Double.BYTES),
  OBJECT(Body.VALUES);

  public final int width;

  Elements(int width) {
    this.width = width;
  }

  public static Elements of(Object array) {
    if (array instanceof Object[]) {
      return OBJECT;
    } else if (array instanceof byte[]) {
      return BYTE;
    } else if (array instanceof int[]) {
      return INT;
    } else if (array instanceof long[]) {
      return LONG;
    } else if (array instanceof char[]) {
      return CHAR;
    } else if (array instanceof double[]) {
      return DOUBLE;
    } else if (array instanceof float[]) {
      return FLOAT;
    }
    return array instanceof short[] ? SHORT : BOOLEAN;
  }

  /** Returns a small number for this sort, for tables in memory. */
  @SuppressWarnings("EnumOrdinal")
  public int sort() {
    return ordinal();
  }

  public static Object newLike(Object array, int length) {
    return Array.newInstance(array.getClass().getComponentType(), length);
  }

  /** Returns some slots as an unshared array of the same type as {@code array}. */
  public static Object copy(Object array, Slots version, int from, int count) {
    Handle handle = Shared.handleOf(array);
    if (handle != null) {
      Places.sawSlots(handle, version, from, from + count);
    }
    Object copy = newLike(array, count);
    of(array).load(version, from, count, copy);
    return copy;
  }

  /** Tells whether an array's real elements differ from a version that they once showed. */
  static boolean differ(Object array, Slots version) {
    Elements elements = of(array);
    for (int i = 0; i < Array.getLength(array); i++) {
      if (array instanceof Object[] references
          ? !standsFor(version.get(i), references[i])
          : elements.bits(array, i) != version.bits(i)) {
        return true;
      }
    }
    return false;
  }

  private static boolean standsFor(@Nullable Object slotValue, @Nullable Object element) {
    if (slotValue instanceof Ref ref) {
      Handle handle = Shared.handleOf(element);
      return handle != null && handle.id() == ref.id();
    }
    return Objects.equals(
        element, slotValue instanceof Composite ? Shared.load(slotValue) : slotValue);
  }

  public boolean isSame(Object array, Object other, int index) {
    return this == OBJECT
        ? ((Object[]) array)[index] == ((Object[]) other)[index]
        : bits(array, index) == bits(other, index);
  }

  /** Returns a real primitive element as {@link Slots#bits} would. */
  public long bits(Object array, int index) {
    return switch (this) {
      case BOOLEAN -> ((boolean[]) array)[index] ? 1 : 0;
      case BYTE -> ((byte[]) array)[index];
      case CHAR -> (short) ((char[]) array)[index];
      case SHORT -> ((short[]) array)[index];
      case INT -> ((int[]) array)[index];
      case LONG -> ((long[]) array)[index];
      case FLOAT -> Float.floatToRawIntBits(((float[]) array)[index]);
      case DOUBLE -> Double.doubleToRawLongBits(((double[]) array)[index]);
      case OBJECT -> throw new IllegalStateException("A reference has no bits");
    };
  }

  /** Copies slots into real elements, from the array's start. */
  public void load(Slots version, int from, int count, Object array) {
    if (this == OBJECT) {
      Shared.prefetch(version, from, from + count);
    }
    for (int i = 0; i < count; i++) {
      int slot = from + i;
      switch (this) {
        case BOOLEAN -> ((boolean[]) array)[i] = version.bits(slot) != 0;
        case BYTE -> ((byte[]) array)[i] = (byte) version.bits(slot);
        case CHAR -> ((char[]) array)[i] = (char) version.bits(slot);
        case SHORT -> ((short[]) array)[i] = (short) version.bits(slot);
        case INT -> ((int[]) array)[i] = (int) version.bits(slot);
        case LONG -> ((long[]) array)[i] = version.bits(slot);
        case FLOAT -> ((float[]) array)[i] = Float.intBitsToFloat((int) version.bits(slot));
        case DOUBLE -> ((double[]) array)[i] = Double.longBitsToDouble(version.bits(slot));
        case OBJECT -> ((Object[]) array)[i] = Shared.load(version, slot);
      }
    }
  }
}

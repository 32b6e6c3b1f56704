package io.oneheap.node.object;

import org.jspecify.annotations.Nullable;

/** Converts between boxed primitives and their bits. */
public final class Boxes {
  private Boxes() {}

  static boolean isBox(@Nullable Object value) {
    return value instanceof Number || value instanceof Boolean || value instanceof Character;
  }

  /** Returns whether both are boxes, of one class. */
  static boolean areAlike(@Nullable Object one, @Nullable Object other) {
    return one != null && other != null && one.getClass() == other.getClass() && isBox(one);
  }

  /** Returns the bits of a box. Null gives 0, as a field that was never written does. */
  public static long bitsOf(@Nullable Object box) {
    if (box instanceof Long number) {
      return number;
    } else if (box instanceof Double number) {
      return Double.doubleToRawLongBits(number);
    } else if (box instanceof Float number) {
      return Float.floatToRawIntBits(number);
    } else if (box instanceof Boolean flag) {
      return flag ? 1 : 0;
    } else if (box instanceof Character character) {
      return character;
    }
    return box == null ? 0 : ((Number) box).longValue();
  }

  /** Returns a box of the same class as {@code model}. */
  public static Object like(@Nullable Object model, long bits) {
    if (model instanceof Long) {
      return bits;
    } else if (model instanceof Integer) {
      return (int) bits;
    } else if (model instanceof Boolean) {
      return bits != 0;
    } else if (model instanceof Double) {
      return Double.longBitsToDouble(bits);
    } else if (model instanceof Float) {
      return Float.intBitsToFloat((int) bits);
    } else if (model instanceof Short) {
      return (short) bits;
    } else if (model instanceof Byte) {
      return (byte) bits;
    }
    return (char) bits;
  }
}

package io.oneheap.runtime.arrays;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.OutOfLine;
import io.oneheap.runtime.sharing.Identities;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.types.Kinds;
import java.lang.reflect.Array;
import org.jspecify.annotations.Nullable;

/**
 * What woven code calls for a field's primitive array that it only indexes and measures. Such code
 * cannot see which instance it has, so a shared array's handle stands in for it. An instance would
 * need a weak entry in {@link Identities}, and each of those lengthens a pause of the JVM. Not for
 * programs.
 */
public final class IndexedArrays {
  private IndexedArrays() {}

  /**
   * Returns a field's value if that can stand in for an array of the field's type, or else null.
   */
  public static @Nullable Object standIn(Handle array, String descriptor) {
    boolean fits =
        (array.arrayLength() != Handle.UNMEASURED || measure(array))
            && kindOf(array).type().getName().equals(descriptor);
    return fits ? array : null;
  }

  /** Returns false for anything but an array, and for one that is still being shared. */
  @OutOfLine
  private static boolean measure(Handle array) {
    Object instance =
        array.instance() instanceof Identities.Anchor anchor ? anchor.instance() : null;
    if (instance == null) {
      Slots version = Shared.read(array);
      if (Kinds.kindOf(array.type()) instanceof ArrayKind kind) {
        array.arrayLength(kind.lengthIn(version));
      }
    } else if (Identities.findArray(instance) != null) {
      // So that a node never waits for the table of types to read an array of its own making.
      Kinds.registered(array.type(), (ArrayKind) Kinds.of(instance.getClass()));
      array.arrayLength(Array.getLength(instance));
    }
    return array.arrayLength() != Handle.UNMEASURED;
  }

  /** Only the optimising compiler would make {@code Array.getLength} as quick as this. */
  public static int length(Object array) {
    if (array instanceof Handle handle) {
      return handle.arrayLength();
    } else if (array instanceof byte[] real) {
      return real.length;
    } else if (array instanceof int[] real) {
      return real.length;
    } else if (array instanceof long[] real) {
      return real.length;
    } else if (array instanceof double[] real) {
      return real.length;
    } else if (array instanceof char[] real) {
      return real.length;
    } else if (array instanceof float[] real) {
      return real.length;
    } else if (array instanceof short[] real) {
      return real.length;
    }
    return ((boolean[]) array).length;
  }

  public static boolean loadBoolean(Object array, int index) {
    return array instanceof Handle handle
        ? bits(handle, index) != 0
        : ArrayAccess.load((boolean[]) array, index);
  }

  public static void storeBoolean(Object array, int index, boolean value) {
    if (array instanceof Handle handle) {
      storeBits(handle, index, value ? 1 : 0);
    } else {
      ArrayAccess.store((boolean[]) array, index, value);
    }
  }

  public static byte loadByte(Object array, int index) {
    return array instanceof Handle handle
        ? (byte) bits(handle, index)
        : ArrayAccess.load((byte[]) array, index);
  }

  public static void storeByte(Object array, int index, byte value) {
    if (array instanceof Handle handle) {
      storeBits(handle, index, value);
    } else {
      ArrayAccess.store((byte[]) array, index, value);
    }
  }

  public static char loadChar(Object array, int index) {
    return array instanceof Handle handle
        ? (char) bits(handle, index)
        : ArrayAccess.load((char[]) array, index);
  }

  public static void storeChar(Object array, int index, char value) {
    if (array instanceof Handle handle) {
      storeBits(handle, index, value);
    } else {
      ArrayAccess.store((char[]) array, index, value);
    }
  }

  public static short loadShort(Object array, int index) {
    return array instanceof Handle handle
        ? (short) bits(handle, index)
        : ArrayAccess.load((short[]) array, index);
  }

  public static void storeShort(Object array, int index, short value) {
    if (array instanceof Handle handle) {
      storeBits(handle, index, value);
    } else {
      ArrayAccess.store((short[]) array, index, value);
    }
  }

  public static int loadInt(Object array, int index) {
    return array instanceof Handle handle
        ? (int) bits(handle, index)
        : ArrayAccess.load((int[]) array, index);
  }

  public static void storeInt(Object array, int index, int value) {
    if (array instanceof Handle handle) {
      storeBits(handle, index, value);
    } else {
      ArrayAccess.store((int[]) array, index, value);
    }
  }

  public static long loadLong(Object array, int index) {
    return array instanceof Handle handle
        ? bits(handle, index)
        : ArrayAccess.load((long[]) array, index);
  }

  public static void storeLong(Object array, int index, long value) {
    if (array instanceof Handle handle) {
      storeBits(handle, index, value);
    } else {
      ArrayAccess.store((long[]) array, index, value);
    }
  }

  public static float loadFloat(Object array, int index) {
    return array instanceof Handle handle
        ? Float.intBitsToFloat((int) bits(handle, index))
        : ArrayAccess.load((float[]) array, index);
  }

  public static void storeFloat(Object array, int index, float value) {
    if (array instanceof Handle handle) {
      storeBits(handle, index, Float.floatToRawIntBits(value));
    } else {
      ArrayAccess.store((float[]) array, index, value);
    }
  }

  public static double loadDouble(Object array, int index) {
    return array instanceof Handle handle
        ? Double.longBitsToDouble(bits(handle, index))
        : ArrayAccess.load((double[]) array, index);
  }

  public static void storeDouble(Object array, int index, double value) {
    if (array instanceof Handle handle) {
      storeBits(handle, index, Double.doubleToRawLongBits(value));
    } else {
      ArrayAccess.store((double[]) array, index, value);
    }
  }

  private static long bits(Handle array, int index) {
    checkIndex(array, index);
    return ArrayAccess.bits(array, index);
  }

  private static void storeBits(Handle array, int index, long bits) {
    checkIndex(array, index);
    Shared.node().set(Shared.writer(kindOf(array).label()), array, index, bits);
  }

  private static ArrayKind kindOf(Handle array) {
    return (ArrayKind) Kinds.kindOf(array.type());
  }

  private static void checkIndex(Handle array, int index) {
    int length = array.arrayLength();
    if (index < 0 || index >= length) {
      throw new ArrayIndexOutOfBoundsException(
          "Index " + index + " out of bounds for length " + length);
    }
  }
}

package io.oneheap.node.object;

import io.oneheap.protocol.Output;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Reads and writes the leaves of a packed body, whose slots lie side by side, low byte first. */
final class PackedLeaves {
  private static final VarHandle SHORTS = view(short[].class);
  private static final VarHandle INTS = view(int[].class);
  private static final VarHandle LONGS = view(long[].class);

  private PackedLeaves() {}

  private static VarHandle view(Class<?> array) {
    return MethodHandles.byteArrayViewVarHandle(array, ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns a slot, extended with its sign. */
  static long bits(byte[] leaf, int index, int width) {
    int low = index * width;
    return switch (width) {
      case Byte.BYTES -> leaf[low];
      case Short.BYTES -> (short) SHORTS.get(leaf, low);
      case Integer.BYTES -> (int) INTS.get(leaf, low);
      default -> (long) LONGS.get(leaf, low);
    };
  }

  static void putBits(byte[] leaf, int index, int width, long bits) {
    for (int i = 0; i < width; i++) {
      leaf[index * width + i] = (byte) (bits >> (i * Byte.SIZE));
    }
  }

  static void write(Output out, int width, long bits) {
    for (int i = 0; i < width; i++) {
      out.writeByte((int) (bits >> (i * Byte.SIZE)));
    }
  }

  /** Returns eight bytes, with zeros past the leaf's end. */
  static long word(byte[] leaf, int at) {
    if (at + Long.BYTES <= leaf.length) {
      return (long) LONGS.get(leaf, at);
    }
    return word(Arrays.copyOfRange(leaf, at, at + Long.BYTES), 0);
  }

  /** Returns a leaf of this many bytes, which begins with {@code words[first]}. */
  static byte[] of(long[] words, int first, int size) {
    byte[] leaf = new byte[(size + Long.BYTES - 1) & -Long.BYTES];
    for (int i = 0; i < leaf.length / Long.BYTES; i++) {
      LONGS.set(leaf, i * Long.BYTES, words[first + i]);
    }
    return leaf.length == size ? leaf : Arrays.copyOf(leaf, size);
  }
}

package io.oneheap.runtime.arrays;

import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * Stands in for {@code ByteBuffer.wrap} where the buffer is only handed to a reader, at once. For a
 * shared array that gets a copy, which is read-only so that no write can be lost. Not for programs.
 */
public final class ReadBuffers {
  private ReadBuffers() {}

  public static ByteBuffer wrap(byte[] array) {
    return wrap(array, 0, array.length);
  }

  public static ByteBuffer wrap(byte[] array, int offset, int length) {
    if (ArrayCalls.handleOf(array) == null) {
      return ByteBuffer.wrap(array, offset, length);
    }
    Objects.checkFromIndexSize(offset, length, array.length);
    byte[] copy = new byte[length];
    ArrayCalls.arraycopy(array, offset, copy, 0, length);
    return ByteBuffer.wrap(copy).asReadOnlyBuffer();
  }
}

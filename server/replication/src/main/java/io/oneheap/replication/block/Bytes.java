package io.oneheap.replication.block;

import io.oneheap.replication.disk.Directory;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** The byte order and the checksum that every file shares. */
public final class Bytes {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Bytes() {}

  public static ByteBuffer wrap(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  public static int intAt(byte[] bytes, int offset) {
    return (int) INTS.get(bytes, offset);
  }

  public static long longAt(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  /** Sets the last four bytes to the checksum of the rest. */
  public static byte[] seal(byte[] bytes) {
    INTS.set(bytes, bytes.length - Integer.BYTES, checksum(bytes));
    return bytes;
  }

  public static boolean isSealed(byte[] bytes) {
    return intAt(bytes, bytes.length - Integer.BYTES) == checksum(bytes);
  }

  public static byte[] read(Directory directory, String file, long offset, int length)
      throws IOException {
    byte[] bytes = new byte[length];
    directory.read(file, offset, ByteBuffer.wrap(bytes));
    return bytes;
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, bytes.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}

package io.oneheap.replication;

import io.oneheap.replication.disk.Directory;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.CRC32C;

/** The byte order and the checksum that every file shares. */
final class Bytes {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Bytes() {}

  static ByteBuffer wrap(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  static int intAt(byte[] bytes, int offset) {
    return (int) INTS.get(bytes, offset);
  }

  static long longAt(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  /** Sets the last four bytes to the checksum of the rest. */
  static byte[] seal(byte[] bytes) {
    INTS.set(bytes, bytes.length - Integer.BYTES, checksum(bytes));
    return bytes;
  }

  static boolean isSealed(byte[] bytes) {
    return intAt(bytes, bytes.length - Integer.BYTES) == checksum(bytes);
  }

  static byte[] read(Directory directory, String file, long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    directory.read(file, offset, ByteBuffer.wrap(bytes));
    return bytes;
  }

  /** Lays blocks end to end, so that one system call writes them. */
  static ByteBuffer join(List<Block> blocks) {
    if (blocks.size() == 1) {
      return ByteBuffer.wrap(blocks.get(0).bytes());
    }
    ByteBuffer joined = ByteBuffer.allocate(blocks.stream().mapToInt(Block::length).sum());
    blocks.forEach(block -> joined.put(block.bytes()));
    return joined.flip();
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, bytes.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}

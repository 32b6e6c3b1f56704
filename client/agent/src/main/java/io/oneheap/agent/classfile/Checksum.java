package io.oneheap.agent.classfile;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** Tells one class file from another. A digest would be slow in a JVM that has just started. */
public final class Checksum {
  private Checksum() {}

  public static long of(byte[] bytes) {
    return of(bytes, bytes.length);
  }

  public static long of(byte[] bytes, int length) {
    CRC32 high = new CRC32();
    CRC32C low = new CRC32C();
    high.update(bytes, 0, length);
    low.update(bytes, 0, length);
    return join(high, low);
  }

  public static long of(Path file) throws IOException {
    CRC32 high = new CRC32();
    CRC32C low = new CRC32C();
    try (InputStream in = new FileInputStream(file.toFile())) {
      new CheckedInputStream(new CheckedInputStream(in, high), low)
          .transferTo(OutputStream.nullOutputStream());
    }
    return join(high, low);
  }

  private static long join(CRC32 high, CRC32C low) {
    return high.getValue() << Integer.SIZE | low.getValue();
  }

  /** Returns the part of a checksum that a jar has for each of its files. */
  public static long crc32In(long checksum) {
    return checksum >>> Integer.SIZE;
  }
}

package io.oneheap.replication.block;

import java.io.IOException;
import java.util.Arrays;

/**
 * How a versioned file begins, in this format and every later one. It has a checksum of its own, so
 * that damage is not taken for a newer version.
 *
 * <pre>magic:8 version:4 crc32c:4</pre>
 */
public final class Preamble {
  public static final int BYTES = 16;
  static final int FORMAT_VERSION = 1;
  private static final long MAGIC = 0x0070_6165_4865_6E4FL; // "OneHeap\0"

  private Preamble() {}

  public static byte[] bytes() {
    return Bytes.seal(Bytes.wrap(new byte[BYTES]).putLong(MAGIC).putInt(FORMAT_VERSION).array());
  }

  /** Returns whether {@code start} begins with an intact preamble; throws if of another version. */
  public static boolean check(byte[] start, String file) throws IOException {
    byte[] bytes = Arrays.copyOf(start, BYTES);
    if (Bytes.longAt(bytes, 0) != MAGIC || !Bytes.isSealed(bytes)) {
      return false;
    }
    int version = Bytes.intAt(bytes, Long.BYTES);
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "The file \"%s\" has disk format %d, and this server reads format %d. Run a newer server."
              .formatted(file, version, FORMAT_VERSION));
    }
    return true;
  }
}

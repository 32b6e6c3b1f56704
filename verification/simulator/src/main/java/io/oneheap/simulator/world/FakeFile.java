package io.oneheap.simulator.world;

import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/** A file's bytes as the host's cache has them, and as the disk has them. */
final class FakeFile {
  /** Far smaller than a real sector, so that small writes tear too. */
  private static final int SECTOR_BYTES = 32;

  private final BitSet dirtySectors = new BitSet();
  private byte[] cached = new byte[0];
  private byte[] durable = new byte[0];
  private int size;
  private int durableSize;

  int size() {
    return size;
  }

  void read(long offset, ByteBuffer target) throws EOFException {
    if (offset + target.remaining() > size) {
      throw new EOFException("the file ends too soon");
    }
    target.put(cached, Math.toIntExact(offset), target.remaining());
  }

  void write(long offset, ByteBuffer source) {
    int start = Math.toIntExact(offset);
    int end = start + source.remaining();
    if (end > cached.length) {
      cached = Arrays.copyOf(cached, Math.max(end, 2 * cached.length));
      durable = Arrays.copyOf(durable, cached.length);
    }
    source.get(cached, start, end - start);
    size = Math.max(size, end);
    dirtySectors.set(start / SECTOR_BYTES, (end + SECTOR_BYTES - 1) / SECTOR_BYTES);
  }

  void force() {
    dirtySectors.stream().forEach(this::persist);
    dirtySectors.clear();
    durableSize = size;
  }

  /** As on Linux, what a failed force could not write stays in the cache, and passes for clean. */
  void failToForce() {
    dirtySectors.clear();
  }

  /** Keeps none, some or all of the sectors that were not forced. */
  void losePower(World world) {
    long keptOfFour = world.between(0, 4);
    dirtySectors.stream().filter(s -> world.between(1, 4) <= keptOfFour).forEach(this::persist);
    dirtySectors.clear();
    size = (int) (world.oneIn(2) ? size : world.between(durableSize, size));
    durableSize = size;
    Arrays.fill(durable, size, durable.length, (byte) 0);
    cached = durable.clone();
  }

  void flipBit(int offset, int bit) {
    cached[offset] ^= (byte) (1 << bit);
    durable[offset] ^= (byte) (1 << bit);
  }

  FakeFile copy() {
    FakeFile copy = new FakeFile();
    copy.write(0, ByteBuffer.wrap(cached, 0, size));
    copy.force();
    return copy;
  }

  private void persist(int sector) {
    int start = sector * SECTOR_BYTES;
    System.arraycopy(cached, start, durable, start, Math.min(SECTOR_BYTES, size - start));
  }
}

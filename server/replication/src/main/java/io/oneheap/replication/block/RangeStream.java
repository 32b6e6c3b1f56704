package io.oneheap.replication.block;

import io.oneheap.replication.disk.Directory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** The bytes between two positions of a {@link BlockSource}. */
final class RangeStream extends InputStream {
  private final BlockSource source;
  private final Directory directory;
  private final long limit;
  private long position;

  RangeStream(BlockSource source, Directory directory, long from, long limit) {
    this.source = source;
    this.directory = directory;
    this.position = from;
    this.limit = limit;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    if (position >= limit) {
      return -1;
    }
    int count = (int) Math.min(length, limit - position);
    source.read(directory, position, ByteBuffer.wrap(bytes, offset, count).slice());
    position += count;
    return count;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
  }
}

package io.oneheap.replication.log;

import io.oneheap.replication.block.BlockSource;
import io.oneheap.replication.block.FileNames;
import io.oneheap.replication.disk.Directory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The log's files, each named for the position of its first byte. They have no headers, and a block
 * may span two. Immutable.
 */
public final class SegmentMap implements BlockSource {
  public static final SegmentMap EMPTY = new SegmentMap(List.of());

  /** One file, and the range of the log that it holds. */
  public record Segment(long start, long end) {
    public String file() {
      return FileNames.segment(start);
    }

    long bytes() {
      return end - start;
    }
  }

  @FunctionalInterface
  private interface Access {
    void run(String file, long offset, ByteBuffer part) throws IOException;
  }

  private final List<Segment> segments;

  public SegmentMap(List<Segment> inOrder) {
    this.segments = List.copyOf(inOrder);
  }

  public List<Segment> list() {
    return segments;
  }

  /** Returns where the files end, or {@code start} if that is later. */
  public long end(long start) {
    return segments.isEmpty() ? start : Math.max(start, segments.get(segments.size() - 1).end);
  }

  @Override
  public void read(Directory directory, long position, ByteBuffer target) throws IOException {
    forEachPart(position, target, directory::read);
  }

  public void writeAndForce(Directory directory, long position, ByteBuffer source)
      throws IOException {
    forEachPart(
        position,
        source,
        (file, offset, part) -> {
          directory.write(file, offset, part);
          directory.force(file);
        });
  }

  private void forEachPart(long position, ByteBuffer buffer, Access access) throws IOException {
    long end = position + buffer.remaining();
    for (Segment segment : segments) {
      long from = Math.max(position, segment.start);
      long to = Math.min(end, segment.end);
      if (from < to) {
        ByteBuffer part = buffer.slice((int) (from - position), (int) (to - from));
        access.run(segment.file(), from - segment.start, part);
      }
    }
  }
}

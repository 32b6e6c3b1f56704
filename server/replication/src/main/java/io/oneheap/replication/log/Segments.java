package io.oneheap.replication.log;

import io.oneheap.replication.base.DiskQueue;
import io.oneheap.replication.block.FileNames;
import io.oneheap.replication.disk.Directory;
import io.oneheap.replication.disk.Disk;
import io.oneheap.replication.log.SegmentMap.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Keeps files ready ahead of the log's end, so that a write to the log never grows a file and its
 * force touches no metadata. A new file is filled with zeros; an old one is just renamed, since its
 * blocks name positions that are past.
 */
final class Segments {
  /** The log's forces queue behind each piece of zeros, so those are small while there is time. */
  private static final int FILL_BYTES = 256 << 10;

  private static final int HURRIED_FILL_BYTES = 1 << 20;

  private final DiskQueue disk;
  private final int segmentBytes;
  private final Queue<Segment> spares = new ArrayDeque<>();
  private SegmentMap map;
  private long spareBytes;
  private boolean preparing;
  private boolean dropsSpares;

  Segments(DiskQueue disk, int segmentBytes, SegmentMap map) {
    this.disk = disk;
    this.segmentBytes = segmentBytes;
    this.map = map;
  }

  SegmentMap map() {
    return map;
  }

  /** Fits the files to a log that runs from {@code start} to {@code end}. */
  void maintain(long start, long end, long maxSpareBytes) {
    while (!map.list().isEmpty() && map.list().get(0).end() <= start) {
      spares.add(map.list().get(0));
      spareBytes += map.list().get(0).bytes();
      map = new SegmentMap(map.list().subList(1, map.list().size()));
    }
    // A young log gets small files, so that a small heap takes little room.
    long newBytes = Math.min(segmentBytes, Math.max(segmentBytes / 16, end));
    long next = map.end(start);
    if (preparing) {
      return;
    }
    dropsSpares &= !spares.isEmpty();
    if (next - end < newBytes) {
      preparing = true;
      if (spares.isEmpty()) {
        int pieceBytes = next - end > newBytes / 2 ? FILL_BYTES : HURRIED_FILL_BYTES;
        create(new Segment(next, next + newBytes), pieceBytes);
      } else {
        Segment spare = takeSpare();
        rename(spare.file(), new Segment(next, next + spare.bytes()));
      }
    } else if (spareBytes > (dropsSpares ? 0 : maxSpareBytes)) {
      String file = takeSpare().file();
      preparing = true;
      disk.insist(Disk.Lane.SEGMENTS, directory -> directory.delete(file), () -> preparing = false);
    }
  }

  boolean dropSpares(long start) {
    boolean isAnyCut = map.list().stream().anyMatch(segment -> segment.end() <= start);
    dropsSpares = isAnyCut || !spares.isEmpty() || preparing;
    return !dropsSpares;
  }

  private Segment takeSpare() {
    spareBytes -= spares.element().bytes();
    return spares.remove();
  }

  private void create(Segment segment, int pieceBytes) {
    disk.change(
        Disk.Lane.SEGMENTS,
        directory -> fill(directory, segment.bytes(), pieceBytes),
        () -> rename(FileNames.SEGMENT_DRAFT, segment),
        () -> preparing = false);
  }

  private static void fill(Directory directory, long bytes, int pieceBytes) throws IOException {
    byte[] zeros = new byte[(int) Math.min(pieceBytes, bytes)];
    directory.create(FileNames.SEGMENT_DRAFT);
    for (long at = 0; at < bytes; at += zeros.length) {
      int length = (int) Math.min(zeros.length, bytes - at);
      directory.write(FileNames.SEGMENT_DRAFT, at, ByteBuffer.wrap(zeros, 0, length));
      directory.force(FileNames.SEGMENT_DRAFT);
    }
  }

  // Two tasks, since a rename that has succeeded cannot be repeated. A sync that the disk failed
  // never succeeds later, so repeating gets past only one that could not begin.
  private void rename(String file, Segment segment) {
    disk.insist(
        Disk.Lane.SEGMENTS,
        directory -> directory.rename(file, segment.file()),
        () -> disk.insist(Disk.Lane.SEGMENTS, Directory::forceNames, () -> add(segment)));
  }

  private void add(Segment segment) {
    map = new SegmentMap(Stream.concat(map.list().stream(), Stream.of(segment)).toList());
    preparing = false;
  }
}

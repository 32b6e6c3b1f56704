package io.oneheap.replication.storage;

import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.FileNames;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.disk.Directory;
import io.oneheap.replication.log.Log;
import io.oneheap.replication.log.SegmentMap;
import io.oneheap.replication.log.SegmentMap.Segment;
import io.oneheap.replication.log.ViewHistory;
import io.oneheap.replication.snapshot.SnapshotFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What a directory holds at a start: the latest snapshot, and the intact blocks that follow it.
 *
 * @param saved how much of that log its own blocks prove to be saved
 * @param savedBeyond how much was saved, by the intact blocks that lie beyond a torn or damaged one
 * @param endsWithItsFiles whether the log runs right up to the end of its files, as if one is
 *     missing
 * @param damage why the files cannot be used, in which case the snapshot and the log are empty
 */
public record DirectoryContents(
    Identity identity,
    SnapshotFile snapshot,
    SegmentMap segments,
    ViewHistory history,
    long saved,
    long savedBeyond,
    boolean endsWithItsFiles,
    @Nullable String damage) {
  private static final int SCAN_BYTES = 2 * Block.MAX_BYTES;

  public static DirectoryContents damaged(Identity identity, String damage) {
    return new DirectoryContents(
        identity,
        SnapshotFile.NONE,
        SegmentMap.EMPTY,
        new ViewHistory(Point.ORIGIN),
        0,
        0,
        false,
        damage);
  }

  /** Returns whether a file holds part of a heap's log or state. */
  public static boolean isData(String name) {
    return FileNames.isSegment(name) || FileNames.isSnapshot(name);
  }

  /** Reads a directory. Unless it is damaged, this also tidies it and forces what it found. */
  public static DirectoryContents load(Directory directory) throws IOException {
    SortedMap<String, Long> files = directory.list();
    Identity identity = Identity.read(directory, files.getOrDefault(Identity.FILE, 0L));
    SnapshotFile snapshot = SnapshotFile.NONE;
    Optional<Map.Entry<String, Long>> best =
        files.entrySet().stream().filter(e -> FileNames.isSnapshot(e.getKey())).reduce((a, b) -> b);
    if (best.isPresent()) {
      String name = best.get().getKey();
      snapshot = SnapshotFile.open(directory, name, best.get().getValue()).orElse(null);
      if (snapshot == null) {
        return damaged(identity, "the file \"" + name + "\" is damaged");
      }
    }
    if (identity.heap() == 0 && files.keySet().stream().anyMatch(DirectoryContents::isData)) {
      return damaged(identity, "the file \"" + Identity.FILE + "\" is missing or damaged");
    }
    List<Segment> segments = new ArrayList<>();
    long start = snapshot.point().position();
    long covered = start;
    for (Map.Entry<String, Long> file : files.entrySet()) {
      if (FileNames.isSegment(file.getKey())) {
        long from = FileNames.lastNumber(file.getKey());
        long to = from + file.getValue();
        if (from > covered || (covered > start && from < covered)) {
          return damaged(identity, "the log's files do not meet at position " + covered);
        }
        if (to > start) {
          segments.add(new Segment(from, to));
          covered = to;
        }
      }
    }
    boolean wasMakingFile = files.containsKey(FileNames.SEGMENT_DRAFT);
    DirectoryContents contents =
        scan(directory, identity, snapshot, new SegmentMap(segments), wasMakingFile);
    contents.settle(directory, files.keySet());
    return contents;
  }

  private static DirectoryContents scan(
      Directory directory,
      Identity identity,
      SnapshotFile snapshot,
      SegmentMap segments,
      boolean wasMakingFile)
      throws IOException {
    ViewHistory history = new ViewHistory(snapshot.point());
    long saved = snapshot.point().position();
    long limit = segments.end(saved);
    long from;
    do {
      from = history.end().position();
      for (Block block : segments.readBlocks(directory, from, limit, SCAN_BYTES)) {
        if (!block.continues(history.end())) {
          break;
        }
        history.add(block);
        saved = Math.max(saved, block.saved());
      }
    } while (history.end().position() > from);
    long end = history.end().position();
    long beyond = savedBeyond(directory, segments, end);
    // A server keeps a file ready ahead of its log, and writes only the blocks that fit its files.
    boolean endsWithFiles =
        limit - end < Block.MIN_BYTES
            ? !wasMakingFile
            : Block.claimedLength(segments.read(directory, end, Block.MIN_BYTES), 0, end)
                > limit - end;
    return new DirectoryContents(
        identity, snapshot, segments, history, saved, beyond, endsWithFiles, null);
  }

  private static long savedBeyond(Directory directory, SegmentMap segments, long end)
      throws IOException {
    long saved = 0;
    long limit = segments.end(end);
    for (long from = end; from < limit; from += SCAN_BYTES - Block.MIN_BYTES) {
      byte[] bytes = segments.read(directory, from, (int) Math.min(SCAN_BYTES, limit - from));
      for (int offset = 0; offset < bytes.length; offset++) {
        if (Block.claimedLength(bytes, offset, from + offset) > 0) {
          for (Block block : segments.readBlocks(directory, from + offset, limit, 0)) {
            saved = Math.max(saved, block.saved());
          }
        }
      }
    }
    return saved;
  }

  /** A killed process leaves writes in the host's cache, which must not pass for forced. */
  private void settle(Directory directory, Set<String> files) throws IOException {
    Set<String> used = new HashSet<>(List.of(Identity.FILE, snapshot.name()));
    segments.list().forEach(segment -> used.add(segment.file()));
    directory.forceNames();
    writeTailAgain(directory);
    for (String file : files) {
      if (used.contains(file)) {
        directory.force(file);
      } else if (isData(file) || FileNames.isDraft(file)) {
        directory.delete(file);
      }
    }
  }

  /**
   * After a force has failed, the host's cache may hold bytes that it will never write, however
   * often it is asked. Only the last write can be among them, since a failed one is repeated.
   */
  private void writeTailAgain(Directory directory) throws IOException {
    long end = history.end().position();
    long from = Math.max(snapshot.point().position(), end - Log.MAX_WRITE_BYTES);
    byte[] tail = segments.read(directory, from, (int) (end - from));
    segments.writeAndForce(directory, from, ByteBuffer.wrap(tail));
    if (identity.edition() > 0) {
      identity.writeSlot(directory);
    }
  }

  /** Returns whether the files hold less of the log than they once did. */
  public boolean hasLostLog() {
    LogExtent noted = identity.notes().log();
    if (noted.equals(LogExtent.UNKNOWN)) {
      // A server makes a log file as it starts, so one that has been in a view had one.
      return identity.servers() != 0 && (segments.list().isEmpty() || endsWithItsFiles);
    }
    long end = history.end().position();
    return segments.end(end) < noted.filesEnd() || end < noted.saved();
  }

  /** Overwrites whatever follows the log's end, so that nothing is {@link #savedBeyond} it. */
  void eraseBeyondEnd(Directory directory) throws IOException {
    long end = history.end().position();
    long limit = segments.end(end);
    for (long from = end; from < limit; from += SCAN_BYTES) {
      ByteBuffer zeros = ByteBuffer.allocate((int) Math.min(SCAN_BYTES, limit - from));
      segments.writeAndForce(directory, from, zeros);
    }
  }
}

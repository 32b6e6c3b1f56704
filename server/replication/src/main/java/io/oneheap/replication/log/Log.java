package io.oneheap.replication.log;

import io.oneheap.protocol.Invariants;
import io.oneheap.replication.base.DiskQueue;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.base.Timing;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.BlockReader;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.disk.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One server's log. One write is in flight at a time, and carries every block that gathered during
 * the last. Invariant: {@code start <= forced <= end}, and all blocks past {@code forced} are in
 * memory.
 */
public final class Log {
  public static final int MAX_WRITE_BYTES = 4 << 20;

  private final DiskQueue disk;
  private final Timing timing;
  private final ReplicaSettings settings;
  private final Segments segments;
  private final NavigableMap<Long, Block> cache = new TreeMap<>();
  private ViewHistory history;
  private long cachedBytes;
  private long start;
  private long forced;
  private boolean writing;
  private long writingEnd;
  private long progressNanos;
  private long lastWriteNanos;
  private long drops;

  public Log(
      DiskQueue disk,
      Timing timing,
      ReplicaSettings settings,
      SegmentMap files,
      ViewHistory history,
      long start) {
    this.disk = disk;
    this.timing = timing;
    this.settings = settings;
    this.segments = new Segments(disk, settings.segmentBytes(), files);
    this.history = history;
    this.start = start;
    this.forced = end();
  }

  /** Returns the position below which blocks can no longer be read. */
  public long start() {
    return start;
  }

  public long forced() {
    return forced;
  }

  public boolean isWriting() {
    return writing;
  }

  /** Returns how long the last write took, until its owner heard of it. */
  public long lastWriteNanos() {
    return lastWriteNanos;
  }

  public long end() {
    return history.end().position();
  }

  /** Returns where the files that are ready for the log end. */
  public long filesEnd() {
    return segments.map().end(start);
  }

  public ViewHistory history() {
    return history;
  }

  /** Returns for how long the log has had blocks to force, and has forced none. */
  public long stalledNanos() {
    return forced == end() ? 0 : timing.since(progressNanos);
  }

  public void append(Block block) {
    Invariants.check(block.continues(history.end()), "a block continues the log");
    if (forced == end()) {
      progressNanos = timing.nowNanos();
    }
    history.add(block);
    cache.put(block.position(), block);
    cachedBytes += block.length();
  }

  /**
   * Drops the blocks after a point. They stay on disk until overwritten, and a restart may find
   * them again, which is as if the point had never been heard of.
   */
  public void truncate(Point point) {
    drops += point.position() < end() ? 1 : 0;
    history.endAt(point);
    forced = Math.min(forced, end());
    writingEnd = Math.min(writingEnd, end());
    while (!cache.isEmpty() && cache.lastKey() >= end()) {
      cachedBytes -= cache.pollLastEntry().getValue().length();
    }
  }

  /** Drops every block, to go on from a snapshot that was fetched. */
  public void restartAt(Point point) {
    drops++;
    history = new ViewHistory(point);
    start = point.position();
    forced = start;
    writingEnd = start;
    cache.clear();
    cachedBytes = 0;
  }

  /** Lets go of the blocks before a position that a snapshot covers. */
  public void cut(long position) {
    start = Math.max(start, position);
    history.forgetBefore(start);
  }

  /** Returns how often blocks were dropped from the end, or all of them for a snapshot. */
  public long drops() {
    return drops;
  }

  public SegmentMap files() {
    return segments.map();
  }

  /** Has the files before the start deleted. Returns whether none is left, or being renamed. */
  public boolean dropSpareFiles() {
    return segments.dropSpares(start);
  }

  public BlockReader reader(long position) {
    return new BlockReader(disk, Disk.Lane.SEGMENTS, settings, position);
  }

  /** Returns a reader's next block if it is before {@code limit} and at hand. */
  public @Nullable Block poll(BlockReader reader, long limit) {
    if (reader.position() >= limit) {
      return null;
    }
    Block cached = reader.isIdle() ? cache.get(reader.position()) : null;
    return cached != null
        ? reader.skip(cached)
        : reader.poll(segments.map(), Math.min(limit, forced));
  }

  /** Starts the next write, and frees memory and files. No reader is before {@code neededFrom}. */
  public void flush(long neededFrom, long maxSpareBytes) {
    segments.maintain(start, end(), maxSpareBytes);
    if (!writing && forced < end()) {
      write();
    }
    while (!cache.isEmpty()) {
      Block oldest = cache.firstEntry().getValue();
      if (oldest.end() > forced
          || (oldest.end() > neededFrom && cachedBytes <= settings.cacheBytes())) {
        break;
      }
      cache.pollFirstEntry();
      cachedBytes -= oldest.length();
    }
  }

  private void write() {
    SegmentMap map = segments.map();
    long from = forced;
    long limit = Math.min(map.end(start), from + MAX_WRITE_BYTES);
    List<Block> blocks = new ArrayList<>();
    for (Block block : cache.tailMap(from).values()) {
      if (block.end() > limit) {
        break;
      }
      blocks.add(block);
      writingEnd = block.end();
    }
    if (!blocks.isEmpty()) {
      writing = true;
      long startNanos = timing.clockNanos();
      // After a failure the blocks are written again: a second force alone would prove nothing.
      disk.change(
          Disk.Lane.LOG,
          directory -> map.writeAndForce(directory, from, Block.join(blocks)),
          () -> {
            writing = false;
            forced = writingEnd;
            progressNanos = timing.nowNanos();
            lastWriteNanos = timing.readClockNanos() - startNanos;
          },
          () -> writing = false);
    }
  }
}

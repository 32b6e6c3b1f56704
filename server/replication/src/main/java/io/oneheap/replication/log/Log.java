package io.oneheap.replication.log;

import io.oneheap.protocol.Invariants;
import io.oneheap.replication.base.DiskQueue;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.base.Timing;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.BlockReader;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.disk.Disk;
import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One server's log. The disk does one write at a time. The next is already queued, and gathers
 * blocks until its turn comes, so the disk need not wait for a busy owner. Invariant: {@code start
 * <= forced <= end}, and all blocks past {@code forced} are in memory.
 */
public final class Log {
  public static final int MAX_WRITE_BYTES = 4 << 20;

  /** One that has ended unnoticed, one that is under way, and one that gathers. */
  private static final int MAX_WRITES = 3;

  private final DiskQueue disk;
  private final Timing timing;
  private final ReplicaSettings settings;
  private final Segments segments;
  private final NavigableMap<Long, Block> cache = new TreeMap<>();
  private final ArrayDeque<LogWrite> writes = new ArrayDeque<>();
  private ViewHistory history;
  private long cachedBytes;
  private long start;
  private long forced;

  private long progressNanos;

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
    history.endAt(point);
    forced = Math.min(forced, end());
    writes.forEach(write -> write.endAt(Math.min(write.end(), end())));
    while (!cache.isEmpty() && cache.lastKey() >= end()) {
      cachedBytes -= cache.pollLastEntry().getValue().length();
    }
  }

  /** Drops every block, to go on from a snapshot that was fetched. */
  public void restartAt(Point point) {
    history = new ViewHistory(point);
    start = point.position();
    forced = start;
    writes.forEach(write -> write.endAt(start));
    cache.clear();
    cachedBytes = 0;
  }

  /** Lets go of the blocks before a position that a snapshot covers. */
  public void cut(long position) {
    start = Math.max(start, position);
    history.forgetBefore(start);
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
    queueBlocks();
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

  private void queueBlocks() {
    LogWrite last = writes.peekLast();
    long from = last == null ? forced : fill(last);
    if (from < end() && writes.size() < MAX_WRITES) {
      long limit = Math.min(filesEnd(), from + MAX_WRITE_BYTES);
      LogWrite write = new LogWrite(segments.map(), from, limit, last);
      if (fill(write) > from) {
        submit(write);
      }
    }
  }

  /** Adds the blocks that a write will take, and returns its end. */
  private long fill(LogWrite write) {
    boolean isOpen = true;
    while (isOpen && write.end() < end()) {
      isOpen = write.add(Objects.requireNonNull(cache.get(write.end())));
    }
    return write.end();
  }

  private void submit(LogWrite write) {
    writes.add(write);
    // After a failure the blocks are written again: a second force alone would prove nothing.
    disk.change(
        Disk.Lane.LOG,
        write::run,
        () -> {
          if (write.isForced()) {
            forced = writes.remove().end();
            progressNanos = timing.nowNanos();
          }
        },
        writes::clear);
  }
}

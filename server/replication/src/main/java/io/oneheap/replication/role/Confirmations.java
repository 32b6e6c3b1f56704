package io.oneheap.replication.role;

import io.oneheap.replication.base.Timing;
import io.oneheap.replication.storage.Backlog;
import io.oneheap.replication.storage.ReplicaStorage;
import java.util.ArrayDeque;

/**
 * Decides how much of its forced log a mirror confirms. One with a long {@link Backlog} confirms
 * new blocks at half the pace at which it applies them. So saves go on, but a stripe takes no more
 * than its better mirror can apply, and that one stays ready to take over.
 *
 * <p>What is saved already is confirmed at once. A slow mirror thus delays nothing while the other
 * keeps up, and has nothing to make up when the other fails.
 */
final class Confirmations {
  /** Half of what would put the mirror out of step. */
  private static final long FREE_BACKLOG_NANOS = ReplicaStorage.READY_NANOS / 2;

  /** One block holds up the next for no longer, however wrong the estimate is. */
  private static final long LONGEST_GAP_NANOS = 1_000_000_000;

  private final ReplicaStorage storage;
  private final Timing timing;

  /** Where the blocks end that are not confirmed. */
  private final ArrayDeque<Long> ends = new ArrayDeque<>();

  /** The view cannot start without this much. */
  private final long owed;

  private long confirmed;
  private long nextNanos;
  private long slowedNanos;

  Confirmations(ReplicaStorage storage, Timing timing, long start, long offeredEnd) {
    this.storage = storage;
    this.timing = timing;
    this.confirmed = start;
    this.owed = offeredEnd;
    this.nextNanos = timing.clockNanos();
    this.slowedNanos = nextNanos - 2 * LONGEST_GAP_NANOS;
  }

  void received(long blockEnd) {
    ends.add(blockEnd);
  }

  /** Returns how far the log is confirmed now. */
  long advance() {
    Backlog backlog = storage.backlog();
    long nowNanos = timing.clockNanos();
    while (!ends.isEmpty() && ends.getFirst() <= storage.log().forced()) {
      long end = ends.getFirst();
      if (end > Math.max(owed, storage.saved())
          && backlog.nanosUntil(confirmed) > FREE_BACKLOG_NANOS) {
        if (nowNanos - nextNanos < 0) {
          slowedNanos = nowNanos;
          break;
        }
        // A starved process runs in bursts, so it may make up for a beat.
        nextNanos = nowNanos - Math.min(nowNanos - nextNanos, timing.beatNanos());
        nextNanos += Math.min(2 * backlog.nanosFor(end - confirmed), LONGEST_GAP_NANOS);
      }
      confirmed = ends.removeFirst();
    }
    return confirmed;
  }

  /** Returns whether a save may have waited for this mirror's backlog within the last second. */
  boolean hasSlowedSaves() {
    return timing.clockNanos() - slowedNanos < LONGEST_GAP_NANOS;
  }
}

package io.oneheap.stripe.resolver;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * How long to wait for each node's outcomes before asking. A question aborts a batch whose other
 * part is still on its way. So the wait doubles with each abort, or a slow link would abort every
 * attempt.
 */
final class Patience {
  static final long SHORTEST_NANOS = 100_000_000;

  /** A node with no abort for this many of the longest waits starts again from the shortest. */
  private static final int WAITS_REMEMBERED = 4;

  private record Raised(long waitNanos, long atNanos) {}

  private final long longestNanos;
  private final Long2ObjectMap<Raised> raised = new Long2ObjectOpenHashMap<>();

  Patience(long longestNanos) {
    this.longestNanos = longestNanos;
  }

  long nanosFor(long incarnation) {
    Raised wait = raised.get(incarnation);
    return wait == null ? SHORTEST_NANOS : wait.waitNanos();
  }

  long after(long waitNanos) {
    return Math.min(2 * waitNanos, longestNanos);
  }

  /** An attempt was aborted, after a wait of this length. */
  void aborted(long incarnation, long waitNanos, long nowNanos) {
    raised.put(
        incarnation, new Raised(Math.max(nanosFor(incarnation), after(waitNanos)), nowNanos));
  }

  void tick(long nowNanos) {
    raised.values().removeIf(wait -> nowNanos - wait.atNanos() > WAITS_REMEMBERED * longestNanos);
  }
}

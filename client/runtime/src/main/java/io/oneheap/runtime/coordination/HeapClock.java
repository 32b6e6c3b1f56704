package io.oneheap.runtime.coordination;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.oneheap.node.api.Node;
import io.oneheap.protocol.Ids;
import io.oneheap.runtime.sharing.Shared;
import java.time.Instant;

/**
 * The date by which shared things fall due, in nanoseconds since 1970. It is this machine's, held
 * close to that of the first stripe's active, so that one node with a wrong clock cannot make
 * everything due. The node must have read from that stripe. Thread-safe. Not for programs.
 */
public final class HeapClock {
  /**
   * The node's copy of the active's date lags by the time that it took to arrive, up to a lease.
   */
  private static final long MOST_LAG_NANOS = SECONDS.toNanos(3);

  private static final long COMPARE_NANOS = MILLISECONDS.toNanos(100);

  private record Comparison(long atNanos, long correctionNanos) {}

  private static volatile Comparison last = new Comparison(0, 0);

  private HeapClock() {}

  public static long nanos() {
    Instant now = Instant.now();
    long own = SECONDS.toNanos(now.getEpochSecond()) + now.getNano();
    Comparison known = last;
    if (Math.abs(own - known.atNanos) > COMPARE_NANOS) {
      known = compare();
      last = known;
    }
    return own + known.correctionNanos;
  }

  /** Returns the time so much after another, or the end of time. */
  public static long after(long time, long nanos) {
    long sum = time + nanos;
    return sum < time ? Long.MAX_VALUE : sum;
  }

  private static Comparison compare() {
    Node node = Shared.node();
    long before = System.currentTimeMillis();
    long active = node.activeClock(node.handle(Ids.TYPE_TABLE)).wallMillis();
    long after = System.currentTimeMillis();
    // Only what a pause between these readings cannot explain is corrected.
    long behind = Math.max(0, MILLISECONDS.toNanos(active - after - 1));
    long ahead = Math.max(0, MILLISECONDS.toNanos(before - active) - MOST_LAG_NANOS);
    return new Comparison(MILLISECONDS.toNanos(after), behind - ahead);
  }
}

package io.oneheap.runtime.coordination;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.oneheap.protocol.message.ActiveClock;
import io.oneheap.runtime.sharing.Shared;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The date by which shared things fall due, in nanoseconds since 1970. It is this machine's, held
 * close to that of the first stripe's active. If that has jumped, the stripe's count of elapsed
 * time takes its place. So no wrong clock makes everything due. Thread-safe. Not for programs.
 */
public final class HeapClock {
  /**
   * The node's copy of the active's date lags by the time that it took to arrive, up to a lease.
   */
  private static final long MOST_LAG_NANOS = SECONDS.toNanos(3);

  /** No lag explains a node that is this far ahead, so its own clock is ignored. */
  private static final long WRONG_NANOS = SECONDS.toNanos(30);

  private static final long COMPARE_NANOS = MILLISECONDS.toNanos(100);

  private record Comparison(long atNanos, long correctionNanos) {}

  private static volatile Comparison last = new Comparison(0, 0);

  private static volatile @Nullable ActiveClock anchor;

  private HeapClock() {}

  /** Gives an earlier reading of the active's clocks, against which its date is checked. */
  public static void anchorTo(ActiveClock earlier) {
    anchor = earlier;
    last = compare();
  }

  public static ActiveClock active() {
    return Shared.node().clock.read();
  }

  /** Returns how far the date has jumped between two readings, or 0 if it has only drifted. */
  public static long jumpMillis(ActiveClock earlier, ActiveClock later) {
    long jump =
        later.wallMillis()
            - earlier.wallMillis()
            - (later.elapsedMillis() - earlier.elapsedMillis());
    return later.timeline() == earlier.timeline()
            && MILLISECONDS.toNanos(Math.abs(jump)) > MOST_LAG_NANOS
        ? jump
        : 0;
  }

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
    ActiveClock earlier = anchor;
    long before = System.currentTimeMillis();
    ActiveClock clock = active();
    long active = clock.wallMillis() - (earlier == null ? 0 : jumpMillis(earlier, clock));
    long after = System.currentTimeMillis();
    // Only what a pause between these readings cannot explain is corrected.
    long behind = Math.max(0, MILLISECONDS.toNanos(active - after - 1));
    long lead = MILLISECONDS.toNanos(before - active);
    long ahead = lead > WRONG_NANOS ? lead : Math.max(0, lead - MOST_LAG_NANOS);
    return new Comparison(MILLISECONDS.toNanos(after), behind - ahead);
  }
}

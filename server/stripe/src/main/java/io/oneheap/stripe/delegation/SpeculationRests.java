package io.oneheap.stripe.delegation;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a lock's sections had better be shipped than speculated. All its nodes must agree:
 * while one ships, the others are refused, and they keep recalling the lock from its holder. Each
 * node sees too few runs for that. This decides only speed.
 */
public final class SpeculationRests {
  private static final Logger LOG = LoggerFactory.getLogger(SpeculationRests.class);

  /** Runs are judged over this long, which lets the shipped calls of an earlier rest drain. */
  private static final long TRIAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  // Trouble grows if over one run in five is refused. A section inside another lock costs more to
  // ship, since its caller's objects travel too, so there it takes one in two.
  private static final int REFUSAL = 4;
  private static final int NESTED_REFUSAL = 1;
  private static final int SUCCESS = -1;
  private static final int MAX_TROUBLE = 48;

  private static final long MIN_REST_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long MAX_REST_NANOS = TimeUnit.SECONDS.toNanos(64);
  private static final int REST_GROWTH = 4;

  private static final class Standing {
    int trouble;
    boolean isResting;
    long restNanos;

    /** When the trial or the rest ends. */
    long endNanos;
  }

  private final LongPredicate isCrowded;

  /** The locks that are resting, or on trial since a refusal or a rest. */
  private final Long2ObjectOpenHashMap<Standing> locks = new Long2ObjectOpenHashMap<>();

  private long nowNanos;

  /** A lock that {@code isCrowded} goes on resting, with no trial. */
  SpeculationRests(LongPredicate isCrowded) {
    this.isCrowded = isCrowded;
  }

  /** Returns for how much longer no section should speculate on a lock, or 0. */
  public long nanosLeft(long lock) {
    Standing standing = locks.get(lock);
    return standing != null && standing.isResting ? standing.endNanos - nowNanos : 0;
  }

  /** Counts a speculation's result. */
  public void count(long lock, boolean isNested, boolean isRefused) {
    Standing standing = locks.get(lock);
    if (standing == null && isRefused) {
      standing = new Standing();
      standing.endNanos = nowNanos + TRIAL_NANOS;
      locks.put(lock, standing);
    }
    if (standing != null) {
      standing.trouble += !isRefused ? SUCCESS : isNested ? NESTED_REFUSAL : REFUSAL;
    }
  }

  void tick(long now) {
    nowNanos = now;
    locks
        .long2ObjectEntrySet()
        .removeIf(
            each -> each.getValue().endNanos <= now && !goesOn(each.getLongKey(), each.getValue()));
  }

  /** Ends a trial or a rest, and returns whether another follows. */
  private boolean goesOn(long lock, Standing standing) {
    boolean hasRested = standing.isResting;
    standing.isResting = hasRested ? isCrowded.test(lock) : standing.trouble > MAX_TROUBLE;
    if (standing.isResting) {
      LOG.debug("A lock rests from speculation");
      standing.restNanos =
          Math.min(MAX_REST_NANOS, Math.max(MIN_REST_NANOS, REST_GROWTH * standing.restNanos));
    }
    standing.trouble = 0;
    standing.endNanos = nowNanos + (standing.isResting ? standing.restNanos : TRIAL_NANOS);
    return hasRested || standing.isResting;
  }
}

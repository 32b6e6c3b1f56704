package io.oneheap.replication.election;

import io.oneheap.replication.base.Timing;
import io.oneheap.replication.link.AverageDelay;
import io.oneheap.replication.link.Link;
import io.oneheap.replication.link.Message.Ping;
import io.oneheap.replication.log.Log;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the two mirrors would serve much faster without the active; safety does not rest on
 * it. Each server times its own disk and its round trips, and tells the others. A round trip passes
 * through both servers' loops, so it shows a starved process as well as a slow or lossy link.
 */
public final class SlowActiveDetector {
  /**
   * A {@link AverageDelay} below this is not worth a switchover: writes of 10 ms, or trips of 20
   * ms.
   */
  private static final long SLOW_NANOS = 5_000_000;

  private static final int TIMES_SLOWER = 4;

  /** Longer than a {@link AverageDelay} remembers one stall. */
  private static final long HAND_OVER_NANOS = 3_000_000_000L;

  private static final long MAX_PAUSE_NANOS = 500_000_000;
  private static final long TRIAL_NANOS = 10_000_000_000L;

  private final Timing timing;
  private final AverageDelay disk;
  private long judgedAtNanos;

  /** The time spent slower than the mirrors, less the time spent otherwise. */
  private long slowForNanos;

  private long trialLeftNanos;

  public SlowActiveDetector(Timing timing) {
    this.timing = timing;
    this.disk = new AverageDelay(timing);
    this.judgedAtNanos = timing.clockNanos();
  }

  public void measure(Log log, List<Link> links) {
    disk.sample(log.stalledNanos());
    for (Link link : links) {
      if (link.pings().tick()) {
        long otherNanos = 0;
        for (Link other : links) {
          otherNanos = other.equals(link) ? otherNanos : other.pings().delayNanos();
        }
        link.send(new Ping(disk.nanos(), link.pings().delayNanos(), otherNanos));
      }
    }
  }

  /**
   * Notes that this server replaces a slow active. If it proves slow too, the load is to blame. So
   * it keeps the role until it has been prompt for a while.
   */
  public void beginTrial() {
    trialLeftNanos = TRIAL_NANOS;
  }

  /** Returns whether a mirror is so much slower than the others that it would soon hand over. */
  public boolean isSlow(Link mirror, List<Link> links) {
    long othersNanos = disk.nanos();
    for (Link link : links) {
      othersNanos = link.equals(mirror) ? othersNanos : Math.max(othersNanos, delayNanos(link));
    }
    return delayNanos(mirror) >= Math.max(SLOW_NANOS, TIMES_SLOWER * othersNanos);
  }

  private static long delayNanos(Link link) {
    return Math.max(link.pings().heard().diskNanos(), link.pings().delayNanos());
  }

  /** Notes that another server leads. */
  public void forget() {
    slowForNanos = 0;
    trialLeftNanos = 0;
  }

  /**
   * Returns why the active should hand over, if it should.
   *
   * @param saturated whether its thread has all the work that it can do, which makes it answer late
   *     and would do the same to any successor
   */
  public @Nullable String judge(List<Link> links, boolean saturated) {
    // Its own pauses count here, since they may be the fault.
    long elapsedNanos = Math.min(timing.clockNanos() - judgedAtNanos, MAX_PAUSE_NANOS);
    judgedAtNanos = timing.clockNanos();
    boolean replaceable = links.size() == 2;
    long answerNanos = Long.MAX_VALUE;
    long mirrorsNanos = 0;
    for (Link link : links) {
      Ping heard = link.pings().heard();
      replaceable &= link.report().good() && link.report().goodPeers() == 2;
      answerNanos = Math.min(answerNanos, heard.receiverNanos());
      mirrorsNanos = Math.max(mirrorsNanos, Math.max(heard.diskNanos(), heard.otherNanos()));
    }
    if (trialLeftNanos > 0) {
      boolean prompt = Math.max(disk.nanos(), answerNanos) < SLOW_NANOS;
      trialLeftNanos = prompt ? trialLeftNanos - elapsedNanos : TRIAL_NANOS;
      return null;
    }
    long limitNanos = Math.max(SLOW_NANOS, TIMES_SLOWER * mirrorsNanos);
    boolean late = !saturated && answerNanos >= limitNanos;
    if (!replaceable || (!late && disk.nanos() < limitNanos)) {
      slowForNanos = Math.max(0, slowForNanos - elapsedNanos);
      return null;
    }
    slowForNanos = Math.min(HAND_OVER_NANOS, slowForNanos + elapsedNanos);
    if (slowForNanos < HAND_OVER_NANOS) {
      return null;
    }
    return late
        ? "it answers both mirrors late, so its network or its processor is slow"
        : "its disk is much slower than the mirrors'";
  }
}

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
 * through both servers' loops, so it shows a starved process as well as a slow or lossy link. The
 * links to nodes are timed by the nodes, which complain.
 */
public final class SlowActiveDetector {
  /**
   * A {@link AverageDelay} below this is not worth a switchover: writes of 10 ms, or trips of 20
   * ms.
   */
  private static final long SLOW_NANOS = 5_000_000;

  private static final int TIMES_SLOWER = 4;

  /** Longer than a {@link AverageDelay} remembers one stall. */
  private static final long HAND_OVER_NANOS = 2_000_000_000L;

  /** A smaller delay must last twice as long. */
  private static final long PLAINLY_SLOW_NANOS = 2 * SLOW_NANOS;

  /** Slowness that stops now is forgotten before it has lasted {@link #HAND_OVER_NANOS}. */
  private static final long SUSPECT_NANOS = 500_000_000;

  /** Nodes complain for this long about a stall that bulk caused, or that the mirrors counted. */
  private static final long ECHO_NANOS = 3_000_000_000L;

  /** A longer gap between two ticks is a pause of this process. */
  private static final long PAUSE_NANOS = 30_000_000;

  private static final long STEADY_NANOS = 3_000_000_000L;

  private static final long MAX_PAUSE_NANOS = 500_000_000;
  private static final long TRIAL_NANOS = 10_000_000_000L;

  private static final long MAX_FUTILE_NANOS = 30_000_000_000L;

  /** A futile switchover is forgotten over this many times its spell of slowness. */
  private static final int FUTILE_MEMORY = 60;

  private final Timing timing;
  private final AverageDelay disk;
  private final SwitchoverPrice price = new SwitchoverPrice();
  private long measuredAtNanos;
  private long tickedAtNanos;

  /** The last tick's length. This process's pauses count in it, since they may be the fault. */
  private long elapsedNanos;

  /** The time spent slower than the mirrors, less the time spent otherwise. */
  private long slowForNanos;

  /** The same, for the time in which nodes complained. */
  private long complaintsForNanos;

  /** What would be left of the delay, had nothing been late since it was last renewed. */
  private long fadedNanos;

  /** Whether the present spell of slowness has lasted long enough for a switchover. */
  private boolean hasLasted;

  /** For how long this server was slow on trial, which shows that handing over would not help. */
  private long futileNanos;

  private long echoLeftNanos;
  private long promptForNanos;
  private boolean isOnTrial;
  private boolean isSuspect;

  public SlowActiveDetector(Timing timing) {
    this.timing = timing;
    this.disk = new AverageDelay(timing);
    this.tickedAtNanos = timing.clockNanos();
  }

  /** Runs at each tick, in any role. */
  public void measure(Log log, List<Link> links, long uptimeMillis) {
    elapsedNanos = Math.min(timing.clockNanos() - tickedAtNanos, MAX_PAUSE_NANOS);
    tickedAtNanos = timing.clockNanos();
    // A write that ended while this process stood still was not late.
    long gapNanos = timing.since(measuredAtNanos);
    measuredAtNanos = timing.nowNanos();
    disk.sample(Math.max(0, log.stalledNanos() - (gapNanos > PAUSE_NANOS ? gapNanos : 0)));
    for (Link link : links) {
      if (link.pings().tick()) {
        long otherNanos = 0;
        for (Link other : links) {
          otherNanos = other.equals(link) ? otherNanos : other.pings().delayNanos();
        }
        link.send(new Ping(disk.nanos(), link.pings().delayNanos(), otherNanos, uptimeMillis));
      }
    }
  }

  /**
   * Notes that this server replaces a slow active. If it proves slow too, the load is to blame. So
   * it keeps the role until it has been prompt for a while, and then waits out like spells.
   */
  public void beginTrial() {
    isOnTrial = true;
  }

  /** Returns whether a mirror is so much slower than the others that it would soon hand over. */
  public boolean isSlow(Link mirror, List<Link> links) {
    long othersNanos = disk.nanos();
    for (Link link : links) {
      othersNanos = link.equals(mirror) ? othersNanos : Math.max(othersNanos, delayNanos(link));
    }
    return isClearlySlower(delayNanos(mirror), othersNanos);
  }

  /** The one test of whether a server's delay is its own, given the others' for the same work. */
  public static boolean isClearlySlower(long delayNanos, long othersNanos) {
    return delayNanos >= Math.max(SLOW_NANOS, TIMES_SLOWER * othersNanos);
  }

  private static long delayNanos(Link link) {
    return Math.max(link.pings().heard().diskNanos(), link.pings().delayNanos());
  }

  /**
   * Returns whether the active is on its way to handing over. Its snapshot must then pause, since
   * that may be all that slows it.
   */
  public boolean isSuspect() {
    return isSuspect;
  }

  /** Notes that another server leads. */
  public void forget() {
    isSuspect = false;
    hasLasted = false;
    slowForNanos = 0;
    complaintsForNanos = 0;
    promptForNanos = 0;
    isOnTrial = false;
    futileNanos = 0;
    price.forget();
  }

  /** Judges the tick just measured, and returns why the active should hand over, if it should. */
  public @Nullable String judge(List<Link> links, Workload workload) {
    boolean replaceable = links.size() == 2;
    long answerNanos = Long.MAX_VALUE;
    long mirrorsNanos = 0;
    for (Link link : links) {
      Ping heard = link.pings().heard();
      replaceable &= link.report().good() && link.report().goodPeers() == 2;
      answerNanos = Math.min(answerNanos, heard.receiverNanos());
      mirrorsNanos = Math.max(mirrorsNanos, Math.max(heard.diskNanos(), heard.otherNanos()));
    }
    boolean isExplained = answerNanos >= SLOW_NANOS || workload.isBulky();
    echoLeftNanos = isExplained ? ECHO_NANOS : echoLeftNanos - elapsedNanos;
    boolean prompt = Math.max(disk.nanos(), answerNanos) < SLOW_NANOS && !workload.nodesComplain();
    promptForNanos = prompt ? promptForNanos + elapsedNanos : 0;
    isOnTrial &= promptForNanos < TRIAL_NANOS;
    if (promptForNanos >= STEADY_NANOS) {
      workload.carried();
    }
    // Overload would make any successor's answers as late. The mirrors write the same log, so
    // their disks show at any load what theirs would do.
    boolean mayBlame = replaceable && !isOnTrial && !workload.isMoreThanEverCarried();
    boolean isDiskAtFault = isClearlySlower(disk.nanos(), Math.max(mirrorsNanos, answerNanos));
    // A busy active's answers queue behind its nodes' traffic, which no mirror has.
    boolean isQueueing = !workload.isLight() && answerNanos < PLAINLY_SLOW_NANOS;
    long lateNanos = workload.isSaturated() || workload.isBulky() || isQueueing ? 0 : answerNanos;
    long delayNanos = Math.max(lateNanos, disk.nanos());
    boolean isLate = isClearlySlower(delayNanos, mirrorsNanos);
    boolean slow = isLate && (mayBlame || (replaceable && !isOnTrial && isDiskAtFault));
    boolean lossy =
        mayBlame && workload.nodesComplain() && !workload.isSaturated() && echoLeftNanos <= 0;
    long slowNanos = delayNanos >= PLAINLY_SLOW_NANOS ? elapsedNanos : elapsedNanos / 2;
    long moreFutile = isOnTrial && isLate ? slowNanos : -elapsedNanos / FUTILE_MEMORY;
    futileNanos = within(MAX_FUTILE_NANOS, futileNanos + moreFutile);
    long patienceNanos = patienceNanos();
    slowForNanos = within(patienceNanos, slowForNanos + (slow ? slowNanos : -elapsedNanos));
    complaintsForNanos =
        within(HAND_OVER_NANOS, complaintsForNanos + (lossy ? elapsedNanos : -elapsedNanos));
    isSuspect = slowForNanos > (isSuspect ? 0 : SUSPECT_NANOS) && slowForNanos < patienceNanos;
    hasLasted = slowForNanos >= (hasLasted ? 1 : patienceNanos);
    if (slow || lossy) {
      price.bear(elapsedNanos, Math.max(delayNanos, PLAINLY_SLOW_NANOS), workload.grants());
    } else {
      price.forgive(elapsedNanos, PLAINLY_SLOW_NANOS, workload.grants());
    }
    boolean isRenewed = isRenewed(delayNanos);
    if (!price.isPaid()) {
      return null;
    } else if (isRenewed && slow && hasLasted) {
      // A starved process hears of its writes late too, while a slow disk delays no answer.
      String reason =
          lateNanos >= Math.max(SLOW_NANOS, disk.nanos() / TIMES_SLOWER)
              ? "it answers both mirrors late, so its network or its processor is slow"
              : "its disk is much slower than the mirrors'";
      return "%s (delays: its disk %d ms, its answers %d ms, the mirrors' %d ms)"
          .formatted(
              reason, disk.nanos() / 1_000_000, answerNanos / 1_000_000, mirrorsNanos / 1_000_000);
    }
    return lossy && complaintsForNanos == HAND_OVER_NANOS
        ? "its links to the nodes keep stalling, and the mirrors' do not, so its network is at fault"
        : null;
  }

  /**
   * Returns whether something has just been late. An average outlasts the stalls that raised it,
   * and a switchover after those have ended would only be one more.
   */
  private boolean isRenewed(long delayNanos) {
    fadedNanos = AverageDelay.faded(fadedNanos, elapsedNanos);
    boolean isRenewed = delayNanos > fadedNanos + fadedNanos / 4; // Reports come in steps.
    fadedNanos = isRenewed ? delayNanos : fadedNanos;
    return isRenewed;
  }

  /**
   * Returns how long slowness must last. A successor that was slow for long enough to hand over
   * waits twice as long as that on top. Any successor may be slow for a moment at first.
   */
  private long patienceNanos() {
    return HAND_OVER_NANOS + (futileNanos < HAND_OVER_NANOS ? 0 : 2 * futileNanos);
  }

  private static long within(long most, long nanos) {
    return Math.max(0, Math.min(most, nanos));
  }
}

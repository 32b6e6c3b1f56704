package io.oneheap.node.garbage;

import io.oneheap.node.cache.Handles;
import io.oneheap.node.link.Membership;
import io.oneheap.node.link.Memberships;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reports the ids that the node could still use, each to its stripe. No report ends until every id
 * has been told to some stripe, and a stripe that the node cannot reach hears through the others.
 * So nothing that the node holds is collected while any stripe counts it as a member.
 *
 * <p>Every reference on a node is a handle, whether it is in a copy, an old version, a draft or a
 * batch. So the table of handles is the whole report. A handle that is made later comes from a copy
 * that a stripe sent later, and a stripe keeps whatever it sends.
 */
final class Reports {
  private static final class Report {
    final long cycle;
    final int pieceIds;

    /** Null while the report waits for the others, and once it has ended. */
    @Nullable IdWalk walk;

    /** The set of stripes whose ids it has told. */
    long told;

    boolean hasEnded;

    /** Whether its connection has gone. The stripe may or may not ask again. */
    boolean isBroken;

    Report(long cycle, int pieceIds) {
      this.cycle = cycle;
      this.pieceIds = pieceIds;
    }
  }

  private final Memberships memberships;
  private final Handles handles;

  /** The last that each stripe asked for. */
  private final Map<Membership, Report> byStripe = new LinkedHashMap<>();

  Reports(Memberships memberships, Handles handles) {
    this.memberships = memberships;
    this.handles = handles;
  }

  /** Returns whether this is the first that the node hears of the cycle. */
  boolean start(Membership asker, long cycle, int pieceIds) {
    boolean isFirst = byStripe.values().stream().noneMatch(other -> other.cycle == cycle);
    Report report = new Report(cycle, pieceIds);
    byStripe.put(asker, report);
    send(asker, report, new IdWalk(handles, memberships, asker.bit()));
    return isFirst;
  }

  void onCheckIn(Membership stripe) {
    Report report = byStripe.get(stripe);
    if (report != null) {
      report.isBroken = true;
      report.hasEnded = true;
      report.walk = null;
    }
  }

  /** Hears that a piece is marked. Returns whether it was the report's last. */
  boolean onAnswer(Membership asker) {
    Report report = byStripe.get(asker);
    IdWalk walk = report == null ? null : report.walk;
    if (report == null || walk == null) {
      return false;
    } else if (walk.hasMore()) {
      send(asker, report, walk);
      return false;
    }
    report.told |= walk.stripes;
    report.walk = null;
    boolean wasLast = report.hasEnded;
    resumeWaiting();
    return wasLast;
  }

  /** Goes on with each report that no longer has another to wait for. */
  void resumeWaiting() {
    byStripe.forEach(
        (asker, report) -> {
          if (report.walk == null && !report.hasEnded) {
            long untold = untold(report.cycle);
            long unreached = untold & (~memberships.leased() | broken(report.cycle));
            if (untold == 0 || unreached != 0) {
              send(asker, report, new IdWalk(handles, memberships, unreached));
            }
          }
        });
  }

  private long broken(long cycle) {
    long broken = 0;
    for (var entry : byStripe.entrySet()) {
      Report report = entry.getValue();
      broken |= report.isBroken && report.cycle == cycle ? entry.getKey().bit() : 0;
    }
    return broken;
  }

  private long untold(long cycle) {
    long untold = memberships.everyStripe();
    for (Report report : byStripe.values()) {
      untold &= report.cycle == cycle ? ~report.told : untold;
    }
    return untold;
  }

  private void send(Membership asker, Report report, IdWalk walk) {
    long[] piece = walk.nextPiece(report.pieceIds);
    report.walk = walk;
    report.hasEnded = !walk.hasMore() && (untold(report.cycle) & ~walk.stripes) == 0;
    asker.link.sendUpkeep(stripe -> stripe.holds(report.cycle, piece, !report.hasEnded));
  }
}

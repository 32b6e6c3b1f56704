package io.oneheap.node.engine.garbage;

import io.oneheap.node.engine.cache.Handles;
import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.protocol.net.Topology;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reports the ids that the node could still use, each to its stripe. No report ends until every id
 * has been told to some stripe, and a stripe that the node cannot reach hears through the others.
 * So nothing that the node holds is collected while any stripe counts it as a member.
 *
 * <p>Every reference on a node is a handle or lies in a {@code Piece}, whether it is in a copy, an
 * old version, a draft or a batch. So the tables of those are the whole report. A handle that is
 * made later comes from a piece, or from a copy that a stripe sent after it asked, and a stripe
 * keeps whatever it sends. An earlier copy may name any stripe's ids. So reports begin once every
 * stripe has asked, and one that asks late hears all.
 */
final class Reports {
  private static final class Report {
    final Membership asker;
    final long cycle;
    final int pieceIds;

    /** Null while the report waits for the others, and once it has ended. */
    @Nullable IdWalk walk;

    /** The set of stripes whose ids it has told. */
    long told;

    boolean hasBegun;
    boolean hasEnded;

    /** Whether its connection has gone. The stripe may or may not ask again. */
    boolean isBroken;

    Report(Membership asker, long cycle, int pieceIds) {
      this.asker = asker;
      this.cycle = cycle;
      this.pieceIds = pieceIds;
    }
  }

  private final Memberships memberships;
  private final Handles handles;

  /** The last that each stripe asked for. */
  private final @Nullable Report[] byStripe = new Report[Topology.MAX_STRIPES];

  Reports(Memberships memberships, Handles handles) {
    this.memberships = memberships;
    this.handles = handles;
  }

  /** Returns whether this is the first that the node hears of the cycle. */
  boolean start(Membership asker, long cycle, int pieceIds) {
    boolean isFirst = askers(cycle) == 0;
    boolean isLate = union(cycle, other -> other.hasBegun ? other.asker.bit() : 0) != 0;
    Report report = new Report(asker, cycle, pieceIds);
    byStripe[asker.stripe] = report;
    if (isLate) {
      send(report, new IdWalk(handles, memberships, memberships.everyStripe()));
    } else {
      resumeWaiting();
    }
    return isFirst;
  }

  void onCheckIn(Membership stripe) {
    Report report = byStripe[stripe.stripe];
    if (report != null) {
      report.isBroken = true;
      report.hasEnded = true;
      report.walk = null;
    }
  }

  /** Hears that a piece is marked. Returns whether it was the report's last. */
  boolean onAnswer(Membership asker) {
    Report report = byStripe[asker.stripe];
    IdWalk walk = report == null ? null : report.walk;
    if (report == null || walk == null) {
      return false;
    } else if (walk.hasMore()) {
      send(report, walk);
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
    for (int stripe = 0; stripe < memberships.count(); stripe++) {
      Report report = byStripe[stripe];
      if (report == null || report.walk != null || report.hasEnded) {
        continue;
      }
      if (!report.hasBegun) {
        if ((memberships.leased() & ~askers(report.cycle)) == 0) {
          send(report, new IdWalk(handles, memberships, report.asker.bit()));
        }
      } else {
        long untold = untold(report.cycle);
        long broken = union(report.cycle, other -> other.isBroken ? other.asker.bit() : 0);
        long unreached = untold & (broken | ~memberships.leased());
        if (untold == 0 || unreached != 0) {
          send(report, new IdWalk(handles, memberships, unreached));
        }
      }
    }
  }

  private long askers(long cycle) {
    return union(cycle, report -> report.asker.bit());
  }

  private long untold(long cycle) {
    return memberships.everyStripe() & ~union(cycle, report -> report.told);
  }

  /** Joins a set of stripes from each of a cycle's reports. */
  private long union(long cycle, ToLongFunction<Report> stripes) {
    long union = 0;
    for (int stripe = 0; stripe < memberships.count(); stripe++) {
      Report report = byStripe[stripe];
      union |= report != null && report.cycle == cycle ? stripes.applyAsLong(report) : 0;
    }
    return union;
  }

  private void send(Report report, IdWalk walk) {
    long[] piece = walk.nextPiece(report.pieceIds);
    report.walk = walk;
    report.hasBegun = true;
    report.hasEnded = !walk.hasMore() && (untold(report.cycle) & ~walk.stripes) == 0;
    report.asker.link.sendUpkeep(stripe -> stripe.holds(report.cycle, piece, !report.hasEnded));
  }
}

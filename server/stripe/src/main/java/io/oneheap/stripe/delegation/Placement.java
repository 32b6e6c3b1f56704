package io.oneheap.stripe.delegation;

import static java.util.Objects.requireNonNull;

import io.oneheap.stripe.locks.LockTable;
import io.oneheap.stripe.member.MemberNode;
import io.oneheap.stripe.member.NodeStream;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import org.jspecify.annotations.Nullable;

/** Decides whether an offer goes to its lock's holder, or the lock to its caller. The front's. */
final class Placement {
  // With this many calls at once, or a second, each save serves many. Speculation would do worse.
  private static final int CROWDED_CALLS = 100;
  private static final int CROWDED_OFFERS = 5000;

  final SlowHolders slowHolders;

  private final LockTable locks;
  private final LockHeat heat = new LockHeat();
  private final HolderLoads loads = new HolderLoads();
  private final Newcomers newcomers;

  Placement(LockTable locks, Long2ObjectMap<MemberNode> members, boolean isStriped) {
    this.locks = locks;
    this.slowHolders = new SlowHolders(members::size, isStriped);
    this.newcomers = new Newcomers(members);
  }

  /**
   * Counts an offer, and returns whether it should go to the lock's holder. One that {@code spans}
   * stripes counts even on its own node's lock, where it would wait for a save of each before it.
   */
  boolean isHot(
      MemberNode caller, long lock, boolean spans, @Nullable CallLine line, long nowNanos) {
    NodeStream holder = line == null ? null : line.home();
    holder = holder != null ? holder : locks.nextWriter(lock);
    holder = holder != null ? holder : locks.writer(lock);
    NodeStream own = requireNonNull(caller.stream());
    if (holder != null && (holder != own || spans)) {
      heat.offered(lock, locks.isAwaited(lock), nowNanos);
    }
    if (holder == null || !(heat.isHot(lock) || (line != null && line.openCalls() > 0))) {
      return false;
    }
    // A lock that is moving already needs no further taker, or all its callers would queue for it.
    boolean stays =
        holder == own
            || locks.isAwaited(lock)
            || !hadBetterMove(lock, holder, own, nowNanos)
            || newcomers.isNewBeside(caller, holder, nowNanos);
    if (!stays && line != null) {
      line.passesTo(caller);
    }
    return stays;
  }

  void wasHot(long lock, long nowNanos) {
    heat.makeHot(lock, nowNanos);
  }

  private boolean hadBetterMove(long lock, NodeStream holder, NodeStream caller, long nowNanos) {
    return !slowHolders.isSlow(caller, nowNanos)
        && (slowHolders.isSlow(holder, nowNanos)
            || !loads.staysWith(holder.number, caller.number, heat.offersPerSecond(lock)));
  }

  boolean isCrowded(long lock, @Nullable CallLine line) {
    return heat.offersPerSecond(lock) >= CROWDED_OFFERS
        || (heat.offersPerSecond(lock) >= CROWDED_CALLS && hasCrowd(line));
  }

  private static boolean hasCrowd(@Nullable CallLine line) {
    return line != null && line.openCalls() >= CROWDED_CALLS;
  }

  /** See {@link SlowHolders#answered}. */
  boolean answered(OpenCall call, NodeStream holder, long nowNanos) {
    return slowHolders.answered(holder, call.sinceNanos, hasCrowd(call.line), nowNanos);
  }

  void tick(long nowNanos) {
    heat.tick(nowNanos);
    loads.tick(nowNanos);
    newcomers.tick(nowNanos);
  }
}

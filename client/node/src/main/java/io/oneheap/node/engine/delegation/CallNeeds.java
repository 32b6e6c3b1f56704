package io.oneheap.node.engine.delegation;

import io.oneheap.node.engine.cache.Cache;
import io.oneheap.node.engine.cache.Copies;
import io.oneheap.node.engine.cache.Wants;
import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Origin;
import io.oneheap.protocol.Want;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Gets the objects that a call uses on other stripes than its lock's, since that stripe can bring
 * only its own. The holder asks as the call arrives, and the caller as the answer does.
 */
public final class CallNeeds {
  private final Memberships memberships;
  private final Cache cache;
  private final Copies copies;

  /** How far a stripe's stream was last seen to have come, and since when. */
  private record Progress(long through, long sinceNanos) {}

  private final Int2ObjectMap<Progress> progress = new Int2ObjectOpenHashMap<>();

  public CallNeeds(Memberships memberships, Cache cache, Copies copies) {
    this.memberships = memberships;
    this.cache = cache;
    this.copies = copies;
  }

  boolean spanStripes() {
    return memberships.isStriped();
  }

  /** Asks for all that a call is likely to wait for, in one round trip. */
  void onArrival(ServedCall call) {
    if (!spanStripes()) {
      return;
    }
    for (Origin.Holding held : call.origin.locks()) {
      call.stripes |= memberships.of(held.lock()).bit();
    }
    call.lacking = new ArrayList<>();
    List<Handle> outdated = new ArrayList<>(0);
    for (Want need : call.shipment == null ? List.<Want>of() : call.shipment.needs()) {
      Membership owner = memberships.of(need.id());
      if (owner != call.membership) {
        Handle handle = cache.handle(need.id());
        call.stripes |= owner.bit();
        call.lacking.add(handle);
        if (!handle.hasGoodCopy() || handle.stamp < need.stamp()) {
          outdated.add(handle); // Its invalidation may be on the way.
        }
      }
    }
    copies.recheck(
        outdated, call.shipment != null && call.shipment.hasLearnt() ? Wants::alone : Wants::of);
    memberships.stamps.raise(call.floor());
    askForStamps(call.stripes);
  }

  /** Notes an object that a call's body has turned out to need. */
  void add(ServedCall call, Handle missing) {
    call.stripes |= memberships.of(missing.id()).bit();
    call.lacking = new ArrayList<>(List.of(missing));
  }

  /**
   * Returns whether a body with this floor could run without waiting. If not, {@code scout} is
   * woken when it may.
   */
  boolean areMet(ServedCall call, long floor, Strand scout) {
    // A moment opens at the later of the two.
    long stamp =
        Math.max(floor, memberships.recentStampAt(memberships.nowNanos(), memberships.wallNanos()));
    if (!memberships.haveReached(call.stripes, stamp, scout.waiter)) {
      return false;
    }
    if (!call.lacking.isEmpty()) { // One that came before the heap had two stripes has no list.
      call.lacking.removeIf(Handle::hasGoodCopy);
    }
    call.lacking.forEach(handle -> copies.fetchFor(scout, handle));
    return call.lacking.isEmpty() && memberships.areServing(call.stripes);
  }

  /**
   * Returns whether a call has stripes that are short of a floor, and all of those are advancing.
   */
  boolean isCatchingUp(ServedCall call, long floor, long nowNanos) {
    boolean any = false;
    for (long left = call.stripes; left != 0; left &= left - 1) {
      int stripe = Long.numberOfTrailingZeros(left);
      long through = memberships.get(stripe).timeline.through();
      if (through < floor) {
        Progress last = progress.get(stripe);
        if (last == null || last.through != through) {
          progress.put(stripe, new Progress(through, nowNanos));
        } else if (nowNanos - last.sinceNanos > CallQueue.PATIENCE_NANOS) {
          return false;
        }
        any = true;
      }
    }
    return any;
  }

  /** Hears that no call is waiting. */
  void onIdle() {
    progress.clear();
  }

  /** Notes the type of an object that a call has used, if its holder had to fetch that. */
  void addTypeIfAway(Membership ofLock, long id, IntSet types) {
    Handle handle = memberships.of(id) == ofLock ? null : cache.peek(id);
    if (handle != null) {
      types.add(handle.type());
    }
  }

  /** Asks for the new versions of the cached objects that a call has written, for its caller. */
  void onSaved(Membership from, LongSet written) {
    List<Handle> changed = new ArrayList<>();
    long stripes = 0;
    for (long id : written) {
      Membership owner = memberships.of(id);
      Handle handle = owner == from ? null : cache.peek(id);
      if (handle != null && handle.hasCopy()) {
        changed.add(handle);
        stripes |= owner.bit();
      }
    }
    copies.recheck(changed, Wants::of);
    askForStamps(stripes);
  }

  void askForStamps(long stripes) {
    for (long left = stripes; left != 0; left &= left - 1) {
      Membership owner = memberships.get(Long.numberOfTrailingZeros(left));
      owner.stampWaits.ask(memberships.stamps.highest());
    }
  }
}

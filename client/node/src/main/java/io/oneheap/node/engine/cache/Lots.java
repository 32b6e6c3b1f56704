package io.oneheap.node.engine.cache;

import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Standing;
import io.oneheap.node.object.Ticks;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Want;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches ahead of walks. What comes is held apart from the cache's queues, so that it is not
 * evicted before its turn. Afterwards it goes on probation or, if the walk is too long to cache, is
 * evicted at once. That decides what is cached, and never what a thread may read.
 */
public final class Lots {
  private static final int LOTS_IN_CACHE = 32;
  private static final int MIN_LOT_BYTES = 16 << 10;

  /** A walk may be dropped at any point. One that is merely this slow can afford its faults. */
  private static final int MAX_TICKS = (int) (2_000_000_000L / Ticks.NANOS);

  private final Memberships memberships;
  private final Cache cache;
  private final Copies copies;
  private final Predicate<Handle> letGo;
  private final int maxLotBytes;

  /** By request, the one that was used longest ago first. */
  private final Map<Long, Lot> held = new LinkedHashMap<>();

  private long heldBytes;
  private long requests;
  private int ticks;

  /** {@code letGo} frees a handle's state, or refuses if it is in use. */
  public Lots(Memberships memberships, Cache cache, Copies copies, Predicate<Handle> letGo) {
    this.memberships = memberships;
    this.cache = cache;
    this.copies = copies;
    this.letGo = letGo;
    long share = cache.capacityBytes / LOTS_IN_CACHE;
    maxLotBytes = (int) Math.max(MIN_LOT_BYTES, Math.min(share, Limits.AHEAD_BYTES));
    cache.lots = held.values();
  }

  /** Returns a number for a request that a page will answer. */
  public long nextRequest() {
    return ++requests;
  }

  public Lot open(Trail trail) {
    copies.sendDrops(); // A stripe passes over what it still follows.
    Lot lot = new Lot(nextRequest(), trail);
    touch(lot);
    return lot;
  }

  private void touch(Lot lot) {
    held.remove(lot.request);
    if (!lot.isReleased) {
      held.put(lot.request, lot);
      lot.usedAtTick = ticks;
    }
  }

  /** Asks all stripes at once for the next elements. Null stands for one that needs no copy. */
  public Lot ask(Trail trail, @Nullable Handle[] wanted) {
    Lot lot = open(trail);
    lot.wanted = wanted;
    lot.served = wanted.length;
    lot.places = new int[memberships.places()][];
    int[] stripes = new int[wanted.length];
    Arrays.setAll(stripes, place -> stripeToAsk(wanted[place]));
    long missing = Arrays.stream(stripes).filter(stripe -> stripe >= 0).count();
    for (Membership owner : memberships.all()) {
      int[] places =
          IntStream.range(0, wanted.length).filter(at -> stripes[at] == owner.stripe).toArray();
      if (places.length > 0 && memberships.areServing(owner.bit())) {
        lot.places[owner.stripe] = places;
        lot.awaited |= owner.bit();
        List<Want> wants =
            Arrays.stream(places)
                .mapToObj(at -> Wants.of(Objects.requireNonNull(wanted[at])))
                .toList();
        int share =
            (int)
                Math.max(
                    maxLotBytes / memberships.count(),
                    (long) maxLotBytes * places.length / missing);
        owner.link.send(stripe -> stripe.fetchAhead(lot.request, wants, share, trail.wantsParts()));
      }
    }
    if (missing == 0) {
      complete(lot, wanted.length);
    }
    return lot;
  }

  private int stripeToAsk(@Nullable Handle handle) {
    boolean isMissing = handle != null && !handle.hasGoodCopy() && !copies.isFetching(handle);
    return handle != null && isMissing ? memberships.stripeOf(handle.id()) : -1;
  }

  /** Returns how many of a lot's elements have been dealt with, or null to wait for that. */
  public @Nullable Integer await(Strand strand, Lot lot) {
    if (lot.awaited != 0 && lot.reader != null && lot.reader != strand) {
      return lot.served; // Only one would be woken.
    }
    lot.reader = strand;
    lot.faultsBefore = strand.faults;
    // A shipped section waits only in its reads, where its executor can see that.
    if (lot.awaited != 0 && strand.shipped == null) {
      return null;
    }
    touch(lot);
    return lot.served;
  }

  /** Returns a lot's objects that have changed since a stamp, as many as another lot could hold. */
  public List<Handle> newerThan(Lot lot, long stamp) {
    List<Handle> newer = new ArrayList<>();
    long bytes = 0;
    for (int at = 0; at < lot.wanted.length + lot.brought.size() && bytes < maxLotBytes; at++) {
      Handle handle =
          at < lot.wanted.length ? lot.wanted[at] : lot.brought.get(at - lot.wanted.length);
      if (handle != null && handle.hasCopy() && handle.since > stamp) {
        newer.add(handle);
        bytes += handle.cachedBytes;
      }
    }
    return newer;
  }

  public @Nullable Lot find(long request) {
    return held.get(request);
  }

  /** Precedes a copy that comes for a lot. */
  public void beforeCopy(Lot lot, long id) {
    Handle handle = lot.isReleased ? null : cache.holdAhead(id);
    if (handle != null) {
      lot.brought.add(handle);
    }
  }

  /** Hears that a stripe got through this many of the objects that it was asked for. */
  public void onPage(Membership from, long request, long done) {
    Lot lot = held.get(request);
    if (lot != null && (lot.awaited & from.bit()) != 0) {
      int[] places = lot.places[from.stripe];
      lot.served = done < places.length ? Math.min(lot.served, places[(int) done]) : lot.served;
      lot.awaited &= ~from.bit();
      if (lot.awaited == 0) {
        complete(lot, lot.served);
      }
    }
  }

  /** Hears that all has come for this many elements. */
  public void complete(Lot lot, int count) {
    for (Handle handle : lot.brought) {
      lot.bytes += handle.cachedBytes;
    }
    heldBytes += lot.bytes;
    lot.trail.brought(count, lot.bytes, maxLotBytes);
    touch(lot);
    stopWaiting(lot);
    while (heldBytes > cache.capacityBytes / 4 && held.size() > 1) {
      release(oldest());
    }
  }

  private static void stopWaiting(Lot lot) {
    lot.awaited = 0;
    if (lot.reader != null) {
      lot.reader.wake();
    }
  }

  /** The readers go on to their reads, which know how to wait out an outage. */
  public void onConnectionLost(Membership owner) {
    for (Lot lot : held.values()) {
      if ((lot.awaited & owner.bit()) != 0) {
        stopWaiting(lot);
      }
    }
  }

  /** Hears that the walk has passed a lot's elements. */
  public void pass(Lot lot) {
    Strand reader = lot.reader;
    if (reader != null && !lot.isReleased && passesBy(lot)) {
      int sent = lot.brought.size();
      int read = (int) lot.brought.stream().filter(Lots::wasReached).count();
      for (Handle element : lot.wanted) {
        if (element != null && element.isCached() && element.standing == Standing.AHEAD) {
          sent--;
          read -= wasReached(element) ? 1 : 0;
        }
      }
      lot.trail.passed(lot.served, sent, read, reader.faults - lot.faultsBefore);
    }
    release(lot);
  }

  private static boolean wasReached(Handle handle) {
    return handle.instance() != null
        || handle.entry != null
        || handle.arrayLength() != Handle.UNMEASURED;
  }

  private boolean passesBy(Lot lot) {
    return lot.trail.passesBy(cache.capacityBytes, cache.capacityBytes - cache.bytes());
  }

  private void release(Lot lot) {
    held.remove(lot.request);
    heldBytes -= lot.bytes;
    boolean passesBy = passesBy(lot);
    for (Handle handle : lot.brought) {
      boolean isUsedOtherwise =
          handle.pins > 0 || handle.lock != null || handle.standing == Standing.SHARED_AHEAD;
      if (passesBy && !isUsedOtherwise && letGo.test(handle)) {
        cache.evict(handle);
      } else {
        cache.standAlone(handle);
      }
    }
    lot.brought.clear();
    lot.wanted = new Handle[0];
    lot.bytes = 0;
    lot.isReleased = true;
    if (lot.awaited != 0) {
      stopWaiting(lot);
    }
  }

  public void tick() {
    ticks++;
    while (!held.isEmpty() && ticks - oldest().usedAtTick > MAX_TICKS) {
      release(oldest());
    }
  }

  private Lot oldest() {
    return held.values().iterator().next();
  }
}

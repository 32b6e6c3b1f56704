package io.oneheap.node.engine.moments;

import io.oneheap.node.engine.cache.Cache;
import io.oneheap.node.engine.cache.Lot;
import io.oneheap.node.engine.cache.Lots;
import io.oneheap.node.engine.cache.Trail;
import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Moment;
import io.oneheap.node.section.ReadView;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Ref;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The pages of concurrent maps that threads have asked for. A map's buckets lie on every stripe, so
 * a page is merged from one answer of each.
 */
public final class Scans {
  /** One request, and then its answer. */
  private static final class Scan {
    private long request;
    private final Strand strand;
    private final long map;
    private final long afterBucket;
    private final int limit;
    private @Nullable Page page;
    private @Nullable Lot lot;

    /** The moment that it asks about, or null for the latest state. */
    private @Nullable Moment moment;

    /**
     * Several stripes answer as of different stamps. So a moment first moves on to the highest of
     * those, and then asks them all about that one.
     */
    private boolean asksOnlyForStamps;

    private long latestStamp;

    /** The set of stripes that have yet to answer. */
    private long awaited;

    private long entries;
    private final LongList buckets = new LongArrayList();

    /** Some stripe has buckets above this one that it has not named. */
    private long completeThrough;

    private Scan(long request, Strand strand, long map, long afterBucket, int limit) {
      this.request = request;
      this.strand = strand;
      this.map = map;
      this.afterBucket = afterBucket;
      this.limit = Math.min(limit, Limits.IDS_PER_MESSAGE);
    }
  }

  private final Memberships memberships;
  private final Cache cache;
  private final Lots lots;
  private final Moments moments;
  private final Map<Long, Scan> unanswered = new LinkedHashMap<>();
  private final Map<Strand, Scan> byStrand = new HashMap<>();

  public Scans(Memberships memberships, Cache cache, Lots lots, Moments moments) {
    this.memberships = memberships;
    this.cache = cache;
    this.lots = lots;
    this.moments = moments;
  }

  /** Returns the page, or null after asking for it. */
  public @Nullable Page scan(
      Strand strand, Handle map, long afterBucket, int limit, @Nullable Trail trail) {
    Scan scan = byStrand.get(strand);
    if (scan != null && scan.moment != null && scan.moment.lost) {
      stopWaiting(strand);
      throw moments.giveUp(scan.moment);
    }
    ReadView view = strand.readView();
    long all = memberships.everyStripe();
    if (scan == null) {
      if (awaitsBatch(strand)) {
        return null;
      } else if (view.isInMoment()) {
        moments.prepare(strand, all);
      } else {
        Moments.takeFloorOnce(strand);
        if (!memberships.haveReached(all, view.limit(), strand.waiter)) {
          return null;
        }
      }
      scan = new Scan(lots.nextRequest(), strand, map.id(), afterBucket, limit);
      if (view.isInMoment()) {
        scan.moment = moments.moveOn(strand) ? null : moments.pin(strand);
        scan.asksOnlyForStamps = scan.moment == null && memberships.isStriped();
      }
      scan.lot = trail == null ? null : lots.open(trail);
      byStrand.put(strand, scan);
      unanswered.put(scan.request, scan);
      send(scan);
    } else if (scan.asksOnlyForStamps) {
      if (scan.awaited == 0
          && memberships.haveReached(view.shown.stripes(), scan.latestStamp, strand.waiter)) {
        scan.asksOnlyForStamps = false;
        moments.moveOn(strand);
        scan.moment = moments.pin(strand);
        send(scan);
      }
    } else if (scan.page != null) {
      byStrand.remove(strand);
      moments.excuseStall(strand);
      if (scan.moment == null) {
        view.afterWait();
      }
    }
    return scan.page;
  }

  /** The stripes list only what is saved, and a strand reads the batches that it depends on. */
  private static boolean awaitsBatch(Strand strand) {
    Batch unsaved = strand.shownBatches().newestUnsettled();
    for (Strand parent : strand.parents.strands()) {
      unsaved = unsaved != null ? unsaved : parent.shownBatches().newestUnsettled();
    }
    if (unsaved != null) {
      unsaved.wakeWhenSettled(strand.waiter);
    }
    return unsaved != null;
  }

  public void stopWaiting(Strand strand) {
    Scan scan = byStrand.remove(strand);
    if (scan != null) {
      unanswered.remove(scan.request);
    }
  }

  public void askAgain(Membership owner) {
    for (Scan scan : unanswered.values()) {
      if ((scan.awaited & owner.bit()) != 0) {
        send(scan, owner);
      }
    }
  }

  /** Asks every stripe afresh, since answers from either side of a move would not add up. */
  public void onMoved() {
    for (Scan scan : List.copyOf(unanswered.values())) {
      if (scan.awaited != 0) {
        unanswered.remove(scan.request);
        scan.request = lots.nextRequest();
        unanswered.put(scan.request, scan);
        send(scan);
      }
    }
  }

  public @Nullable Lot lotOf(long request) {
    Scan scan = unanswered.get(request);
    return scan == null ? null : scan.lot;
  }

  public void onPage(Membership from, long request, long entries, long[] buckets, boolean more) {
    Scan scan = unanswered.get(request);
    if (scan == null || (scan.awaited & from.bit()) == 0) {
      return;
    }
    scan.awaited &= ~from.bit();
    scan.entries += entries;
    scan.buckets.addElements(scan.buckets.size(), buckets);
    if (more) {
      long last = buckets.length == 0 ? scan.afterBucket : buckets[buckets.length - 1];
      scan.completeThrough = Math.min(scan.completeThrough, last);
    }
    if (scan.awaited != 0) {
      return;
    }
    if (scan.asksOnlyForStamps) {
      scan.latestStamp = memberships.stamps.highest();
      scan.strand.wake();
      return;
    }
    if (scan.moment == null && scan.strand.readView().isInMoment()) {
      // Nothing follows a page, so the moment must be this one, and can move no further.
      boolean suits = moments.moveOn(scan.strand);
      scan.moment = moments.pin(scan.strand);
      if (!suits) {
        send(scan);
        return;
      }
    }
    unanswered.remove(request);
    scan.page = merge(scan);
    scan.strand.wake();
  }

  public void onLost(Membership from, long number) {
    for (Scan scan : unanswered.values()) {
      if (scan.moment != null && scan.moment.number == number) {
        scan.moment.lose(from.bit());
        scan.strand.wake();
      }
    }
  }

  /** Those batches lie over the strand's moment even if they were saved after it. */
  private static void addInherited(Scan scan, Moment moment) {
    LongSet listed = new LongOpenHashSet(scan.buckets);
    scan.strand.inherited.forEachAfter(
        moment.stamp,
        (edit, id) -> {
          int entries = Ids.isBucket(id) ? entriesOf(scan.map, edit.result()) : 0;
          scan.entries += Ids.isBucket(id) ? entries - entriesOf(scan.map, edit.beneath()) : 0;
          if (entries > 0 && id > scan.afterBucket && listed.add(id)) {
            scan.buckets.add(id);
          }
        });
  }

  private static int entriesOf(long map, Slots bucket) {
    int entries = 0;
    for (int entry = 0; entry < bucket.length(); entry += BucketLayout.ENTRY_SLOTS) {
      entries +=
          bucket.get(entry + BucketLayout.OWNER) instanceof Ref owner && owner.id() == map ? 1 : 0;
    }
    return entries;
  }

  private Page merge(Scan scan) {
    if (scan.moment != null && !scan.strand.inherited.isEmpty()) {
      addInherited(scan, scan.moment);
    }
    scan.buckets.unstableSort(null);
    List<Handle> complete =
        scan.buckets
            .longStream()
            .takeWhile(bucket -> bucket <= scan.completeThrough)
            .limit(scan.limit)
            .mapToObj(cache::handle)
            .toList();
    boolean more = scan.completeThrough != Long.MAX_VALUE || complete.size() < scan.buckets.size();
    if (scan.lot != null) {
      scan.lot.trail.expect(scan.entries);
      lots.complete(scan.lot, scan.buckets.size());
    }
    return new Page(scan.entries, complete, more, scan.lot);
  }

  private void send(Scan scan) {
    scan.awaited = memberships.everyStripe();
    scan.entries = 0;
    scan.buckets.clear();
    scan.completeThrough = Long.MAX_VALUE;
    memberships.all().forEach(owner -> send(scan, owner));
  }

  private void send(Scan scan, Membership owner) {
    Moment moment = scan.moment;
    int limit = scan.asksOnlyForStamps ? 0 : scan.limit;
    int share = (limit + memberships.count() - 1) / memberships.count();
    owner.link.send(
        stripe -> {
          if (moment == null) {
            stripe.scan(scan.request, scan.map, scan.afterBucket, share);
          } else {
            moments.requireRecent(moment, owner, stripe);
            stripe.scanAt(
                moment.number, moment.stamp, scan.request, scan.map, scan.afterBucket, share);
          }
        });
  }
}

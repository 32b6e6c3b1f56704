package io.oneheap.stripe.moments;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Want;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.memory.StoredVersion;
import io.oneheap.store.past.EntryChanges;
import io.oneheap.stripe.commit.BackClock;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.copies.CopyTracker;
import io.oneheap.stripe.copies.NodeCopies;
import io.oneheap.stripe.copies.PartWaits;
import io.oneheap.stripe.member.NodeStream;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads as of an earlier stamp, from an open snapshot's versions or the store's past. Every
 * server has that past, so the next active can answer for the same moments. It is the back's, and
 * the clock must have seen each stamp.
 */
public final class PastReader {
  private final SavedState saved;
  private final BackClock clock;
  private final ObjectStore store;
  private final CopyTracker copies;
  private final PartWaits waits;
  private final OpenSnapshots snapshots;
  private final RecentWalks walks;

  private final LongPredicate isAboutToGo;
  private long oldestAsked = Long.MAX_VALUE;
  private long oldestPaused = Long.MAX_VALUE;

  public PastReader(
      SavedState saved,
      BackClock clock,
      CopyTracker copies,
      PartWaits waits,
      OpenSnapshots snapshots,
      LongPredicate isAboutToGo) {
    this.walks = new RecentWalks(saved, snapshots.maxBytes / 4);
    this.isAboutToGo = isAboutToGo;

    this.waits = waits;
    this.snapshots = snapshots;
    this.saved = saved;
    this.clock = clock;
    this.store = saved.store();
    this.copies = copies;
  }

  /**
   * Tells the node if a moment is too old to show these objects or, with none, a scan.
   *
   * @param due a stamp at or above all that the moment must show
   */
  public void requireRecent(NodeStream stream, long moment, long stamp, long due, long[] ids) {
    if (stamp < due
        && (ids.length == 0 || Arrays.stream(ids).anyMatch(id -> hasChanged(id, stamp, due)))) {
      stream.outbox.now().momentLost(moment);
    }
  }

  private boolean hasChanged(long id, long after, long through) {
    StoredVersion before = at(id, after);
    StoredVersion later = at(id, through);
    return before == null || later == null || before.stamp() != later.stamp();
  }

  public void openSnapshot(NodeStream stream, long moment) {
    snapshots.open(stream, moment, clock.through());
    stream.afterThrough().momentOpened(moment);
  }

  public void fetchAt(NodeStream stream, long moment, long stamp, long[] ids) {
    NodeCopies node = copies.of(stream);

    if (ids.length == 0) {
      oldestPaused = Math.min(oldestPaused, stamp);
    }
    for (long id : ids) {
      stream.submitAt(stamp, () -> answer(node, moment, stamp, id));
    }
  }

  public void scanAt(
      NodeStream stream,
      long moment,
      long stamp,
      long request,
      long map,
      long afterBucket,
      int limit) {
    NodeCopies node = copies.of(stream);

    Runnable answer = () -> page(node, moment, stamp, request, map, afterBucket, limit);
    stream.submitAt(stamp, () -> waits.afterChangesTo(map, stamp, stream, answer));
  }

  private void answer(NodeCopies node, long moment, long stamp, long id) {
    if (!copies.isSettled(id)) {
      copies.whenSettled(id, node.stream, () -> answer(node, moment, stamp, id));
      return;
    }
    store.marking().keep(id);
    if (store.isGone(id)) {
      copies.answer(node, new Want(id, 0)); // No later moment will have it either.
    }
    copies.sendNeighbours(node, id); // The node can use those that have not changed since.
    StoredVersion version = at(id, stamp);
    if (version == null) {
      node.stream.outbox.now().momentLost(moment);
    } else {
      node.stream
          .outbox
          .now()
          .pastCopy(moment, id, version.stamp(), version.type(), version.hash(), version.body());
      node.stream.outbox.sendIfLarge(version.body());
    }
  }

  /** A bucket on the page may have had no entry of the map then; the node reads each to see. */
  private void page(
      NodeCopies node,
      long moment,
      long stamp,
      long request,
      long map,
      long afterBucket,
      int limit) {
    LongSortedSet candidates = new LongRBTreeSet();
    long entries;
    if (isKept(stamp)) {
      EntryChanges changes = walks.changesSince(map, stamp);
      entries = store.entries(map) - changes.gained();
      Arrays.stream(changes.shrunkBuckets(afterBucket, limit + 1)).forEach(candidates::add);
    } else if (snapshots.has(stamp)) {
      entries = limit == 0 ? snapshots.entries(map, stamp) : 0; // Counting reads many buckets.
      snapshots.changedBuckets(map, stamp, afterBucket).limit(limit + 1L).forEach(candidates::add);
    } else {
      node.stream.outbox.now().momentLost(moment);
      return;
    }
    Arrays.stream(store.buckets(map, afterBucket, limit + 1)).forEach(candidates::add);
    long[] buckets =
        candidates.longStream().filter(id -> id > afterBucket).limit(limit + 1L).toArray();
    copies.pages.page(node, request, entries, buckets, limit);
  }

  /** Returns null if the version is forgotten, or refers to garbage that is gone or about to go. */
  private @Nullable StoredVersion at(long id, long stamp) {
    long current = store.stamp(id);
    if (stamp >= saved.lastStamp() || (current == 0 ? !Ids.isBucket(id) : current <= stamp)) {
      return store.read(id);
    }
    boolean isOpen = snapshots.has(stamp);
    if (!isOpen && !isKept(stamp)) {
      return null;
    }
    StoredVersion version = isOpen ? snapshots.read(id, stamp) : store.past().read(id, stamp);
    LongList references = new LongArrayList();
    Body.skip(version.body().duplicate(), references::add);
    if (references.longStream().anyMatch(isAboutToGo)) {
      return null;
    }
    for (long reference : references.toLongArray()) {
      store.marking().keep(reference); // The node may have made its report already.
      if (store.isGone(reference)) {
        return null;
      }
    }
    return version;
  }

  /**
   * Returns the oldest stamp of an open snapshot, or of a moment that was read since the last call.
   */
  public long takeOldestInUse() {
    long oldest = Math.min(oldestAsked, snapshots.oldestStamp());
    oldestAsked = Long.MAX_VALUE;
    return oldest;
  }

  /** Returns the oldest stamp of a moment that a node has said is open, since the last call. */
  public long takeOldestPaused() {
    long oldest = oldestPaused;
    oldestPaused = Long.MAX_VALUE;
    return oldest;
  }

  private boolean isKept(long stamp) {
    oldestAsked = Math.min(oldestAsked, stamp);
    return stamp >= saved.lastStamp()
        || (stamp >= saved.firstMoment() && store.past().reachesBackTo(stamp));
  }
}

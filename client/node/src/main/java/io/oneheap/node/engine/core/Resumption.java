package io.oneheap.node.engine.core;

import io.oneheap.node.engine.commit.Window;
import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.object.Cover;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.KeptRuns;
import io.oneheap.protocol.Release;
import io.oneheap.protocol.RunFilter;
import io.oneheap.protocol.message.ToStripe;

/**
 * Takes the node's copies of one stripe's objects over to a new connection. The check-in has a
 * filter of them, and the active invalidates any that have changed before it welcomes the node.
 * They may be read from then on. The node names them in slices as the active asks, and its covers
 * count again after the last.
 */
final class Resumption {
  /** A slice holds the node's mutex for a few milliseconds. */
  private static final int MAX_SLICE_IDS = 1 << 14;

  /** So small caches take the same steps as large ones, and tests reach those. */
  private static final int LEAST_SLICES = 2;

  /** Below the third level, this bounds the time that one check-in takes of a new active. */
  private static final int MAX_CHECK_IN_ENTRIES = 1 << 17;

  private static final long[] NO_IDS = {};

  private final NodeAssembly node;
  private final Membership owner;
  private final Window window;
  private boolean areKept;

  /** The ids in the check-in's filter, until all are named. */
  private long[] kept = NO_IDS;

  private int named;

  Resumption(NodeAssembly node, Membership owner, Window window) {
    this.node = node;
    this.owner = owner;
    this.window = window;
  }

  void onConnectionLost() {
    areKept = false;
    kept = NO_IDS;
    named = 0;
  }

  void checkIn(ToStripe stripe) {
    if (owner.level() < Release.THIRD_LEVEL) {
      nameAll(stripe);
      return;
    }
    owner.limitCovers(0);
    kept = node.cache.handles.idsWhere(this::isOwn);
    named = 0;
    if (kept.length > 0) {
      stripe.keepUnnamed(owner.timeline.through(), RunFilter.of(kept));
    }
  }

  private boolean isOwn(long id) {
    return node.memberships.of(id) == owner;
  }

  private void nameAll(ToStripe stripe) {
    KeptRuns runs = new KeptRuns(stripe::keep);
    int most = owner.link.sparesAllowed(MAX_CHECK_IN_ENTRIES);
    node.copies.forEachOf(
        owner,
        handle -> {
          if (runs.count() < most) {
            name(handle, runs);
          } else {
            giveUp(handle);
          }
        });
    runs.flush();
    if (runs.count() > 0) {
      stripe.keepSince(owner.timeline.through());
    }
  }

  /** A copy that has come on this connection may be named too, which does no harm. */
  void nameSlice() {
    int from = named;
    named += Math.min(kept.length - from, Math.min(MAX_SLICE_IDS, 1 + kept.length / LEAST_SLICES));
    node.copies.sendDrops(); // After the last slice, that of an unnamed copy would get no answer.
    KeptRuns runs = new KeptRuns(entries -> owner.link.send(stripe -> stripe.keep(entries)));
    KeptRuns.sortByRun(kept, from, named);
    for (int i = from; i < named; i++) {
      Handle handle = node.cache.peek(kept[i]);
      if (handle != null && isOwn(kept[i])) {
        name(handle, runs);
      }
    }
    runs.flush();
    boolean isAll = named == kept.length;
    if (isAll) {
      kept = NO_IDS;
      named = 0;
    }
    owner.link.send(stripe -> stripe.named(isAll));
  }

  private static void name(Handle handle, KeptRuns runs) {
    if (handle.followed) {
      if (handle.awaited) { // Any store would dirty an old handle for the processor's cache.
        handle.awaited = false;
      }
      if (handle.isCalm) { // Its end may have been lost with the connection.
        handle.isCalm = false;
      }
      runs.add(handle.id(), keepCover(handle));
    }
  }

  /** Returns the lock that goes on covering a copy. Only one that the node may write under does. */
  private static long keepCover(Handle handle) {
    Cover cover = handle.cover;
    if (cover == null || Ids.isBucket(handle.id())) {
      return KeptRuns.NO_LOCK;
    } else if (cover.writeLock() == KeptRuns.NO_LOCK) {
      handle.cover = null;
    }
    return cover.writeLock();
  }

  void onKept() {
    areKept = true;
  }

  /** Precedes all else that a welcome does to the copies. */
  void onWelcome(long lastBatch) {
    if (!areKept) {
      node.unfollowAll(owner);
      return;
    }
    // The stripe follows what a batch creates only on the connection that hears its result.
    window.forEachUnsettled(lastBatch, this::giveUp);
    owner.timeline.unfollowed(); // A moment may have shown a copy that has since been evicted.
    node.recent.onConnectionReplaced();
    node.changes.advance();
    node.copies.wakeAllWatchers();
  }

  private void giveUp(Handle handle) {
    if (handle.followed) {
      node.invalidate(handle.id());
    }
  }
}

package io.oneheap.node.engine.core;

import io.oneheap.node.engine.commit.Window;
import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.object.Cover;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.KeptRuns;
import io.oneheap.protocol.message.ToStripe;

/**
 * Takes the node's copies of one stripe's objects over to a new connection. The check-in names
 * those that were followed, and the active invalidates any that have changed before it welcomes the
 * node.
 */
final class Resumption {
  /** Bounds the time that one node's check-in takes of a new active. */
  private static final int MAX_ENTRIES = 1 << 17;

  private final NodeAssembly node;
  private final Membership owner;
  private final Window window;
  private boolean areKept;

  Resumption(NodeAssembly node, Membership owner, Window window) {
    this.node = node;
    this.owner = owner;
    this.window = window;
  }

  void nameCopies(ToStripe stripe) {
    areKept = false;
    KeptRuns runs = new KeptRuns(stripe::keep);
    node.copies.forEachOf(owner, handle -> name(handle, runs));
    runs.flush();
    if (runs.count() > 0) {
      stripe.keepSince(owner.timeline.through());
    }
  }

  private void name(Handle handle, KeptRuns runs) {
    if (runs.count() == owner.link.sparesAllowed(MAX_ENTRIES)) {
      giveUp(handle);
    } else if (handle.followed) {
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

  /** Ends a welcome. Otherwise each copy's next read would take the node's mutex. */
  void showCopies() {
    if (areKept) {
      node.copies.forEachOf(owner, node.copies::refresh);
    }
  }

  private void giveUp(Handle handle) {
    if (handle.followed) {
      node.invalidate(handle.id());
    }
  }
}

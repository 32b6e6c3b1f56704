package io.oneheap.node.engine.commit;

import io.oneheap.HeapException;
import io.oneheap.node.engine.cache.Copies;
import io.oneheap.node.engine.conflicts.Conflicts;
import io.oneheap.node.engine.conflicts.RecentChanges;
import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.engine.link.Timeline;
import io.oneheap.node.engine.locks.Locks;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Change;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Dependents;
import io.oneheap.node.section.Failures;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Refusal;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes what became of a batch into the node's copies, and lets its threads and locks go. A saved
 * batch goes through {@link #create}, {@link #date}, {@link #fold} and {@link #settle}.
 */
public final class Results {
  private final Memberships memberships;
  private final Copies copies;
  private final Locks locks;
  private final Drafting drafting;
  private final Dependents dependents;
  private final RecentChanges recent;
  private final Conflicts conflicts;

  public Results(
      Memberships memberships,
      Copies copies,
      Locks locks,
      Drafting drafting,
      Dependents dependents,
      RecentChanges recent,
      Conflicts conflicts) {
    this.memberships = memberships;
    this.copies = copies;
    this.locks = locks;
    this.drafting = drafting;
    this.dependents = dependents;
    this.recent = recent;
    this.conflicts = conflicts;
  }

  /** Keeps a moment that has shown any of these objects from moving on over the batch. */
  void mayChange(Share share) {
    Timeline timeline = memberships.get(share.stripe).timeline;
    share.edited.forEach(handle -> timeline.invalidated(handle.id()));
  }

  /** Takes all those steps for a batch that lies wholly on one stripe. */
  void saved(Batch batch, Share share, long stamp, boolean followed) {
    batch.stamp = stamp;
    create(batch, share, followed);
    date(batch);
    fold(batch, share);
    settle(batch, null);
  }

  void create(Batch batch, Share share, boolean followed) {
    if (!share.created.isEmpty()) {
      mayHaveCreated(batch, share, followed);
      letGoOfCreations(batch, share);
    }
  }

  /** Only the stripe can now say whether the objects exist. */
  void mayHaveCreated(Batch batch, Share share) {
    mayHaveCreated(batch, share, false);
  }

  private void mayHaveCreated(Batch batch, Share share, boolean followed) {
    for (Handle handle : share.created) {
      if (!followed) {
        recent.outdating(handle);
      }
      copies.created(handle, followed, batch.stamp, dependents.of(batch));
    }
  }

  void date(Batch batch) {
    recent.settled(batch);
  }

  void fold(Batch batch, Share share) {
    List<Strand> readers = dependents.of(batch);
    Change change = new Change(batch.settledAt, batch);
    for (int i = 0; i < share.edited.size(); i++) {
      Handle handle = share.edited.get(i);
      if (memberships.stripeOf(handle.id()) != share.stripe) {
        // It moved while the node was away, and its new owner's copy may have the edit already.
        recent.outdating(handle);
        copies.onInvalidate(handle.id());
      }
      Edit edit = copies.removeOverlay(handle, batch);
      recent.saved(handle, edit, change);
      copies.saved(handle, edit, batch.stamp, readers);
      unpin(handle);
    }
  }

  void settle(Batch batch, @Nullable Supplier<HeapException> failure) {
    batch.settle(failure);
    if (batch.hasPinned()) {
      locks.unpin(batch);
    }
  }

  Supplier<HeapException> explain(Batch batch, Share share, Refusal reason) {
    batch.hasConflicted |= reason == Refusal.CONFLICT;
    if (reason == Refusal.STORE_FULL) {
      for (Membership stripe : memberships.all()) {
        if (memberships.isStriped() && !stripe.link.hasActive()) {
          return Failures.fullWhileAway(stripe.stripe);
        }
      }
    }
    return reason == Refusal.CONFLICT
        ? conflicts.explain(batch, share.edited)
        : Failures.refused(reason);
  }

  /**
   * A thread that may have seen part of a failed batch must not go on to read the rest as it was
   * before, nor a later batch that is laid over the gap. Its next such read throws instead. Each
   * object stays off the lock-free paths until the thread's section ends.
   */
  void fail(Batch batch, List<Share> shares, Supplier<HeapException> failure) {
    List<Strand> heirs = dependents.heirsOf(batch);
    date(batch);
    for (Share share : shares) {
      for (Handle handle : share.edited) {
        heirs.forEach(heir -> drafting.spoil(heir, handle));
        copies.removeOverlay(handle, batch);
        unpin(handle);
      }
      letGoOfCreations(batch, share);
    }
    settle(batch, failure);
  }

  private void letGoOfCreations(Batch batch, Share share) {
    for (Handle handle : share.created) {
      if (handle.carrier == batch) {
        handle.carrier = null;
      }
      unpin(handle);
    }
  }

  private void unpin(Handle handle) {
    handle.pins--;
    copies.refresh(handle);
  }
}

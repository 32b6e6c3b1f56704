package io.oneheap.node.engine.commit;

import io.oneheap.HeapException;
import io.oneheap.node.engine.cache.Copies;
import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Failures;
import io.oneheap.node.section.SectionChecks;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Premises.Base;
import io.oneheap.protocol.Premises.Scope;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The one-stripe batches that were refused only because they met an undecided part, or depend on
 * one that did. Each is sent again under a new number, unseen by its thread, and meanwhile the
 * node's other batches pass it.
 *
 * <p>A refusal is saved before it is told, so the earlier sending never takes effect. And with
 * several stripes no lock leaves the node ahead of a batch that could be turned away, so the next
 * sending has the same locks, unless the node expires. That fails the batch.
 */
public final class TurnedAwayBatches {
  private static final int PAUSE_TICKS = 4;

  /** A stripe answers a fetch when the part is decided, so a batch waits for {@code fetching}. */
  private static final class Waiting {
    final SentBatch sent;
    final List<Handle> fetching = new ArrayList<>(0);
    int pauseTicks;

    /** Whether it has asked for what it resizes, since the batches before it were settled. */
    boolean hasAsked;

    Waiting(SentBatch sent) {
      this.sent = sent;
    }
  }

  private final Copies copies;
  private final Set<Waiting> waiting = new LinkedHashSet<>();

  TurnedAwayBatches(Copies copies) {
    this.copies = copies;
  }

  /** Takes a refused batch. If it {@code metPart}, that has outdated one of its objects. */
  void add(SentBatch sent, boolean metPart) {
    sent.batch.isTurnedAway = true;
    Waiting next = new Waiting(sent);
    if (metPart) {
      next.fetching.addAll(sent.share.edited);
      next.pauseTicks = PAUSE_TICKS;
      copies.fetch(next.fetching);
    }
    waiting.add(next);
  }

  boolean involve(Membership stripe) {
    return waiting.stream().anyMatch(each -> each.sent.batch.stripe == stripe.stripe);
  }

  public void tick() {
    for (Waiting each : waiting) {
      each.pauseTicks = Math.max(0, each.pauseTicks - 1);
      each.fetching.removeIf(handle -> !copies.isFetching(handle));
    }
    sendDue();
  }

  /** Hears the result of a batch that was once turned away. */
  void onSettled(Batch batch) {
    Supplier<HeapException> failure = batch.failure();
    if (failure == null) {
      sendDue();
    } else {
      failAll(
          sent -> sent.batch.dependencies.contains(batch), SectionChecks.dependencyFailed(failure));
    }
  }

  /** Call this after the stripe's window has heard of it, since that may add some. */
  public void onExpired(Membership owner) {
    failAll(sent -> sent.batch.stripe == owner.stripe, Failures.EXPIRED);
  }

  private void failAll(Predicate<SentBatch> isLost, Supplier<HeapException> failure) {
    List<Waiting> lost = waiting.stream().filter(each -> isLost.test(each.sent)).toList();
    lost.forEach(waiting::remove);
    lost.forEach(each -> each.sent.fail(failure));
  }

  private void sendDue() {
    for (Waiting each : waiting.isEmpty() ? List.<Waiting>of() : List.copyOf(waiting)) {
      SentBatch sent = each.sent;
      if (each.pauseTicks == 0
          && each.fetching.isEmpty()
          && sent.batch.dependencies.newestUnsettled() == null
          && hasResizedCopies(each)
          && sent.window.membership.isInTouch()
          && sent.window.hasRoom()) {
        waiting.remove(each);
        sent.share.premises = premisesAgain(sent.batch, sent.share);
        sent.sendAgain();
      }
    }
  }

  /** Returns whether the node has each object that a batch resizes, or else asks for them. */
  private boolean hasResizedCopies(Waiting each) {
    for (Handle handle : each.sent.share.edited) {
      boolean hasCopy = each.hasAsked ? handle.hasCopy() : handle.hasGoodCopy();
      if (!hasCopy && resizesSaved(each.sent.batch, handle)) {
        each.fetching.add(handle);
      }
    }
    each.hasAsked = true;
    copies.fetch(each.fetching);
    return each.fetching.isEmpty();
  }

  private boolean resizesSaved(Batch batch, Handle handle) {
    return handle.creation == Creation.SAVED
        && !Ids.isBucket(handle.id())
        && copies.overlays(handle).of(batch).isResizing();
  }

  /**
   * A later batch of this node may have passed this one, and would hide another node's change from
   * a check by stamps. So the stripe must compare the slots themselves.
   *
   * <p>It cannot do so for an object that this batch resizes. Nor can it still tell which of that
   * object's changes were this node's. So the node compares its copy, and vouches for that stamp.
   */
  private Premises premisesAgain(Batch batch, Share share) {
    Long2ObjectMap<Base> first = new Long2ObjectOpenHashMap<>();
    share.premises.bases().forEach(base -> first.put(base.id(), base));
    List<Base> bases = new ArrayList<>();
    for (Handle handle : share.edited) {
      Edit edit = copies.overlays(handle).of(batch);
      Base base = first.get(handle.id());
      if (resizesSaved(batch, handle)) {
        boolean isSame = edit.isResizeOf(Objects.requireNonNull(handle.copy()));
        bases.add(edit.base(handle.id(), isSame ? handle.stamp : Premises.OUTDATED));
      } else if (base != null) {
        bases.add(base);
      } else if (!Ids.isBucket(handle.id()) && !edit.isEmpty() && handle.carrier != batch) {
        // A new object needed no base, unless a later batch has carried its creation too.
        bases.add(edit.base(handle.id(), 0));
      }
    }
    bases.replaceAll(
        base ->
            base.scope() == Scope.WHOLE
                ? base
                : new Base(base.id(), Premises.OUTDATED, base.scope(), base.digest()));
    return new Premises(
        List.of(),
        bases,
        bases.isEmpty() && share.editsOnlyBuckets() ? List.of() : batch.writeLocks,
        share.premises.unseen(),
        share.premises.sharesLocks());
  }
}

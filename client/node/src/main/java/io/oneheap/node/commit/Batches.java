package io.oneheap.node.commit;

import static io.oneheap.protocol.Invariants.check;

import io.oneheap.HeapException;
import io.oneheap.node.cache.Cache;
import io.oneheap.node.cache.Copies;
import io.oneheap.node.conflicts.Conflicts;
import io.oneheap.node.conflicts.RecentChanges;
import io.oneheap.node.link.StripeLink;
import io.oneheap.node.state.Batch;
import io.oneheap.node.state.Change;
import io.oneheap.node.state.Creation;
import io.oneheap.node.state.Dependencies;
import io.oneheap.node.state.Edit;
import io.oneheap.node.state.Handle;
import io.oneheap.node.state.HeldLock;
import io.oneheap.node.state.Slots;
import io.oneheap.node.strand.Dependents;
import io.oneheap.node.strand.Failures;
import io.oneheap.node.strand.Strand;
import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Refusal;
import io.oneheap.protocol.message.ToNode;
import io.oneheap.protocol.message.ToStripe;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes writes from a thread's drafts to their result. A batch is kept, and resent on every new
 * connection, until the stripe says what became of it.
 */
public final class Batches {
  /** With more than this under way, results come so often that a batch can leave on the next. */
  private static final int BUSY_BATCHES = 8;

  /** A resend confirms no more than the first did, so the stripe still knows what it builds on. */
  private record Pending(
      Batch batch,
      long confirmed,
      Premises premises,
      Output changes,
      int bytes,
      List<Handle> edited,
      List<Handle> created) {}

  private final StripeLink link;
  private final Cache cache;
  private final Copies copies;
  private final Dependents dependents;
  private final RecentChanges recent;
  private final Conflicts conflicts;
  private final Output scratch = new Output();
  private final ArrayDeque<Pending> unacknowledged = new ArrayDeque<>();
  private final Set<Strand> waitingForRoom = new LinkedHashSet<>();
  private final Set<Strand> waitingForCopies = new LinkedHashSet<>();

  /** Refusals named ahead of a welcome or an expiry, which then settles the batches in order. */
  private final Map<Long, Refusal> recalledRefusals = new HashMap<>();

  private long unacknowledgedBytes;
  private long lastNumber;
  private long published;

  public Batches(
      StripeLink link,
      Cache cache,
      Copies copies,
      Dependents dependents,
      RecentChanges recent,
      Conflicts conflicts) {
    this.recent = recent;
    this.conflicts = conflicts;
    this.link = link;
    this.cache = cache;
    this.copies = copies;
    this.dependents = dependents;
  }

  public long published() {
    return published;
  }

  /** Returns the strand's draft of an object, laid over {@code base}. */
  public Edit draft(Strand strand, Handle handle, Slots base) {
    Edit draft = open(strand, handle, base);
    draft.basedOn(base, Conflicts.writeLocksOf(strand));
    strand.drafts.noteLast(handle, draft);
    return draft;
  }

  private Edit open(Strand strand, Handle handle, Slots base) {
    Edit draft = strand.drafts.get(handle);
    if (draft == null) {
      draft = new Edit(base, handle.scope);
      strand.drafts.put(handle, draft);
      handle.drafts++;
      handle.pins++;
      handle.changes = true;
      copies.refresh(handle);
    }
    return draft;
  }

  public void dropDrafts(Strand strand) {
    if (!strand.drafts.isEmpty()) {
      strand.drafts.handles().forEach(this::undraft);
      strand.drafts.clear();
    }
  }

  /** Drops the strand's undoable writes. */
  public void undo(Strand strand) {
    strand.drafts.undo(this::undraft);
  }

  /** Drops the last mark in the strand's drafts and, unless {@code keep}, every write since. */
  public void unmark(Strand strand, boolean keep) {
    // A doomed strand publishes nothing, and its drafts hide what it must not read.
    if (keep || strand.dependencies.failure() != null) {
      strand.drafts.dropMark();
    } else {
      strand.drafts.resetToMark(this::undraft);
    }
  }

  /** Returns whether it is time to {@link #publish}; if not, the strand is woken when it may be. */
  public boolean isReady(Strand strand) {
    List<Handle> lacking = Conflicts.lackingStamps(strand);
    if (!lacking.isEmpty() && conflicts.check(strand, new ArrayList<>()) == null) {
      copies.fetch(lacking);
      waitingForCopies.add(strand);
      return false;
    }
    boolean room = unacknowledgedBytes < Limits.WINDOW_BYTES;
    if (!room) {
      waitingForRoom.add(strand);
    }
    return room;
  }

  /** Hears that the stripe has answered a request for a copy. */
  public void onRefreshed(long id) {
    recent.refreshed(id);
    if (!waitingForCopies.isEmpty()) {
      waitingForCopies.forEach(Strand::wake);
      waitingForCopies.clear();
    }
  }

  /** Sends the strand's drafts as one batch, on which it then depends, or returns why not. */
  public @Nullable Supplier<HeapException> publish(Strand strand) {
    return publish(strand, null, List.of());
  }

  /** With a list of {@link Answers}, the batch is a run, made under its callers' locks too. */
  public @Nullable Supplier<HeapException> publish(
      Strand strand, @Nullable Output answers, Collection<Long> callersLocks) {
    Set<Premises.Unseen> unseen = new LinkedHashSet<>();
    Supplier<HeapException> conflict = conflicts.check(strand, unseen);
    if (conflict != null) {
      return conflict;
    }
    BatchEncoder encoder = new BatchEncoder(strand);
    Output changes = encoder.encode();
    if (changes != null && answers != null) {
      changes = Answers.before(answers.toInput(), changes.toInput());
    }
    List<Premises.Base> bases = Conflicts.basesOf(strand);
    List<Long> locks = HeldLock.ids(Conflicts.writeLocksOf(strand), lock -> true);
    if (!callersLocks.isEmpty()) {
      locks = Stream.concat(locks.stream(), callersLocks.stream()).toList();
    }
    Premises premises =
        new Premises(
            strand.dependencies.frontier(),
            bases,
            bases.isEmpty() ? List.of() : locks,
            List.copyOf(unseen));
    scratch.clear();
    if (changes == null || changes.size() + premises.write(scratch).size() > Limits.BATCH_BYTES) {
      return Failures.TOO_LARGE;
    }
    long confirmed = lastNumber - unacknowledged.size();
    Batch batch = new Batch(++published, ++lastNumber);
    batch.author = strand.reads;
    if (strand.isTask()) {
      batch.parents = strand.parents.strands().stream().map(parent -> parent.reads).toList();
    }
    batch.writeLocks = locks;
    batch.locks = Conflicts.locksOf(strand);
    batch.dependencies = strand.dependencies;
    for (Handle handle : encoder.creations()) {
      cache.use(handle);
      handle.creation = Creation.SENT;
      handle.carrier = batch;
      handle.pins++;
    }
    strand.drafts.forEach(
        (handle, edit) -> {
          copies.addOverlay(handle, batch, edit);
          strand.reads.wrote(handle);
          handle.pins++;
        });
    Pending pending =
        new Pending(
            batch,
            confirmed,
            premises,
            changes,
            changes.size() + scratch.size(),
            new ArrayList<>(strand.drafts.handles()),
            encoder.creations());
    dropDrafts(strand);
    strand.dependencies = strand.dependencies.plus(Dependencies.on(batch));
    unacknowledged.add(pending);
    unacknowledgedBytes += pending.bytes();
    if (answers == null && unacknowledged.size() > BUSY_BATCHES) {
      link.sendSoon(stripe -> send(stripe, pending));
    } else {
      link.send(stripe -> send(stripe, pending));
    }
    return null;
  }

  public void resendAll(ToStripe stripe) {
    recalledRefusals.clear();
    unacknowledged.forEach(pending -> send(stripe, pending));
  }

  public void onSaved(long number, long stamp) {
    Pending pending = next(number);
    create(pending, true, stamp);
    settle(pending, stamp, null);
  }

  public void onRefused(long number, Refusal reason, boolean welcomed) {
    if (welcomed) {
      Pending pending = next(number);
      settle(pending, 0, explain(pending, reason));
    } else {
      recalledRefusals.put(number, reason);
    }
  }

  /** Settles the batches whose results were lost with a connection. No copy is followed now. */
  public void settleThrough(long lastBatch) {
    while (!unacknowledged.isEmpty() && unacknowledged.element().batch().number <= lastBatch) {
      Pending pending = unacknowledged.remove();
      Refusal reason = recalledRefusals.get(pending.batch().number);
      if (reason == null) {
        create(pending, false, 0);
      }
      settle(pending, 0, reason == null ? null : explain(pending, reason));
    }
  }

  public void onExpired(long lastBatch) {
    settleThrough(lastBatch);
    boolean forgotten = lastBatch == ToNode.FORGOTTEN;
    for (Pending pending; (pending = unacknowledged.poll()) != null; ) {
      if (forgotten) { // Only the stripe can now say whether they exist.
        create(pending, false, 0);
      }
      settle(pending, 0, forgotten ? Failures.FORGOTTEN : Failures.EXPIRED);
    }
    lastNumber = 0;
  }

  private Supplier<HeapException> explain(Pending pending, Refusal reason) {
    return reason == Refusal.CONFLICT
        ? conflicts.explain(pending.batch(), pending.edited())
        : Failures.refused(reason);
  }

  private static void send(ToStripe stripe, Pending pending) {
    stripe.batch(
        pending.batch().number,
        pending.confirmed(),
        pending.premises(),
        pending.changes().toInput());
  }

  private Pending next(long number) {
    Pending pending = unacknowledged.peek();
    check(pending != null && pending.batch().number == number, "results come in order");
    return unacknowledged.remove();
  }

  private void create(Pending pending, boolean followed, long stamp) {
    for (Handle handle : pending.created()) {
      if (!followed) {
        recent.outdating(handle);
      }
      copies.created(handle, followed, stamp, dependents.of(pending.batch()));
    }
  }

  private void settle(Pending pending, long stamp, @Nullable Supplier<HeapException> failure) {
    if (failure != null) {
      stopDependents(pending);
    }
    List<Strand> readers = dependents.of(pending.batch());
    Change change = recent.settled(pending.batch());
    for (Handle handle : pending.edited()) {
      Edit edit = copies.removeOldestOverlay(handle);
      if (failure == null) {
        recent.saved(handle, edit, change);
        copies.saved(handle, edit, stamp, readers);
      }
      unpin(handle);
    }
    for (Handle handle : pending.created()) {
      if (handle.carrier == pending.batch()) {
        handle.carrier = null;
      }
      unpin(handle);
    }
    pending.batch().settle(failure);
    unacknowledgedBytes -= pending.bytes();
    if (!waitingForRoom.isEmpty() && unacknowledgedBytes < Limits.WINDOW_BYTES) {
      waitingForRoom.forEach(Strand::wake);
      waitingForRoom.clear();
    }
  }

  /**
   * A thread that may have seen part of a failed batch must not go on to read the rest as it was
   * before, nor a later batch that is laid over the gap. Its next such read throws instead. An
   * empty draft keeps each object off the lock-free path until the thread's section ends.
   */
  private void stopDependents(Pending failed) {
    for (Strand strand : dependents.heirsOf(failed.batch())) {
      failed.edited().forEach(handle -> open(strand, handle, Slots.of()));
    }
    // A doomed batch's dependents were doomed along with it.
    if (failed.batch().failure() == null) {
      for (Pending later : unacknowledged) {
        if (later.batch().dependencies.contains(failed.batch())) {
          later.batch().doom(Failures.refused(Refusal.DEPENDS_ON_REFUSED));
        }
      }
    }
  }

  private void undraft(Handle handle) {
    handle.drafts--;
    unpin(handle);
  }

  private void unpin(Handle handle) {
    handle.pins--;
    copies.refresh(handle);
  }
}

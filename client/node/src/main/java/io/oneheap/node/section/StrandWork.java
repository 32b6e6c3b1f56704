package io.oneheap.node.section;

import io.oneheap.HeapException;
import io.oneheap.RequestHooks.Request;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the runtime may ask and say about one strand's writes, and about its section's fate. */
public final class StrandWork {
  private final Strand strand;

  StrandWork(Strand strand) {
    this.strand = strand;
  }

  /** Has its waits for locks count as a web request's, of which so many may wait. */
  public Request beginRequest(int mostWaiting, BooleanSupplier mayRefuse) {
    return strand.admission.beginRequest(mostWaiting, mayRefuse);
  }

  /** Notes that its web request, if it has one, cannot be repeated. */
  public void noteEffectOfRequest() {
    strand.admission.noteWorkSetOff();
  }

  /** Counts something that is no write, but has the next release publish as one does. */
  public void countAsWrite() {
    strand.writes().add();
  }

  /** Returns a count that each of its writes changes. */
  public long writes() {
    return strand.writes().count();
  }

  /** Returns a count that its writes change, and its requests for locks that may write. */
  public long effects() {
    return strand.lockRequests + writes();
  }

  public boolean hasDraftOf(Handle object) {
    return strand.drafts.get(object) != null;
  }

  public boolean hasDraftOf(Handle object, int slot) {
    Edit draft = strand.drafts.get(object);
    return draft != null && draft.changes(slot);
  }

  /** Returns null outside an atomic body. */
  public @Nullable BodyReads bodyReads() {
    return strand.section.bodyReads;
  }

  /** Returns null unless the strand runs a task of an atomic body that is still open. */
  public @Nullable BodyReads parentsBodyReads() {
    return strand.parents.bodyReads();
  }

  /** Runs an atomic body, and notes its reads unless an outer one does. */
  public <T extends @Nullable Object> T notingReads(Supplier<T> body) {
    BodyReads outer = strand.section.bodyReads;
    return this.<T>with(outer != null ? outer : new BodyReads(strand), body);
  }

  /** Runs a part of a body whose reads are not to be noted. */
  public <T extends @Nullable Object> T withoutBodyReads(Supplier<T> part) {
    return this.<T>with(null, part);
  }

  private <T extends @Nullable Object> T with(@Nullable BodyReads reads, Supplier<T> body) {
    BodyReads outer = strand.section.bodyReads;
    strand.section.bodyReads = reads;
    try {
      return body.get();
    } finally {
      strand.section.bodyReads = outer;
    }
  }

  public OwnWrites ownWrites() {
    return strand.ownWrites;
  }

  /** Has its next write go through the node, even if that is to the object that it wrote last. */
  public void showNextWrite() {
    strand.drafts.forgetLast();
  }

  public DeferredAdditions additions() {
    return strand.additions;
  }

  /** Precedes a sleep, or with no time a look at a clock or a round of a loop that waits. */
  public void saveAdditionsIfDue(long sleepNanos) {
    if (strand.additions.areDueBefore(sleepNanos, System.nanoTime(), strand.stall)) {
      strand.additions.save();
    }
  }

  /** Gives the saving of its additions the limit of the timed call that follows. Null ends that. */
  public void limitAdditions(@Nullable Patience limit) {
    strand.stall.limitOfAdditions = limit;
  }

  /** Returns the checks of the atomic body that is running, to which the caller may add. */
  public List<LastCheck> lastChecks() {
    return strand.section.lastChecks;
  }

  /** Returns what the section has failed with, if it has. */
  public @Nullable HeapException failure() {
    Supplier<HeapException> failure = strand.section.failure;
    return failure == null ? null : failure.get();
  }

  public boolean hasFailed() {
    return strand.section.failure != null;
  }

  /** Returns what to throw for a failure in the section. See {@link Failures#in}. */
  public HeapException explain(HeapException failure) {
    return Failures.in(strand, failure);
  }

  /**
   * Precedes a wait. Returns whether the block will have saved anything once it leaves its lock.
   */
  public boolean savesByWaiting() {
    Section section = strand.section;
    section.hadLocalEffects = section.hasLocalEffects;
    // A wait parts a block from its tasks, so any of them may save unseen.
    return section.hasSaved || section.hasSetOffWork || strand.hasDrafts() || strand.isParent();
  }

  /** Follows a wait's release. The program's block goes on, and so does what it has saved. */
  public void beginWait(boolean hasSaved) {
    strand.section.hasSaved = hasSaved;
    strand.section.hasLocalEffects = strand.section.hadLocalEffects;
  }

  /** Follows the wait, which may have failed to take the lock again. */
  public void endWait() {
    if (strand.holds.count() == 0) {
      strand.section.hasSaved = false;
      strand.section.hasLocalEffects = false;
    }
  }

  /** Precedes cleanup code that runs for a refusal, which has cut the drafts short. */
  public void beginCleanup(HeapException refusal) {
    if (strand.hasUnpublishedWork()) {
      strand.writes().refusal(refusal);
    }
    HeapException told = explain(refusal);
    if (!told.equals(refusal)) {
      strand.section.correction = told;
    }
  }

  /** Follows that code. Returns what must be thrown in place of the refusal, if anything. */
  public @Nullable HeapException endCleanup(HeapException refusal) {
    strand.writes().endRefusal(refusal);
    HeapException told = strand.section.correction;
    if (told == null || !refusal.equals(told.getCause())) {
      return null;
    }
    strand.section.correction = null;
    return strand.section.maySave() ? null : told;
  }

  /** Notes a refusal that a future keeps from the program. The drafts stay unfit to publish. */
  public void swallowed(HeapException refusal) {
    if (strand.hasUnpublishedWork()) {
      strand.writes().addSwallowed(refusal);
    }
  }

  /** The program has seen this one or, with null, as much of them all as it ever can. */
  public void handled(@Nullable HeapException refusal) {
    strand.writes().removeSwallowed(refusal);
  }
}

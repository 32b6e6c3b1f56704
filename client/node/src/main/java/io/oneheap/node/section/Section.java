package io.oneheap.node.section;

import io.oneheap.HeapException;
import io.oneheap.node.object.Dependencies;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** How one strand's work stands, from taking its first lock to releasing its last. */
public final class Section {
  /**
   * How far a release, or any other call that waits for batches, has come. Such a call is repeated
   * until it is done, and must publish and leave its lock only once.
   */
  private enum Stage {
    /** No such call is under way, or it has neither published nor waited. */
    WORKING,
    /** Its batch has left, in this very step of the call. */
    PUBLISHED,
    /** It waits for that batch's result. */
    AWAITING_OWN,
    /** It has published nothing, and waits for the batches that the strand depends on. */
    AWAITING_OTHERS
  }

  /** Whether its drafts wait for calm objects. They do so once, however many more become calm. */
  public boolean hasAnnounced;

  /** The checks of the atomic body that is running. */
  public final List<LastCheck> lastChecks = new ArrayList<>(0);

  /** Set while an atomic body is running, here or for its caller on another node. */
  public @Nullable BodyReads bodyReads;

  /** Set while the body is a task's run. */
  public @Nullable BusyValues busyValues;

  /** Whether it may have reserved a lock. */
  public boolean hasReservations;

  /** The node's epoch of expiries and moves, when the section last checked its locks. */
  public long epoch;

  /** Once set, everything up to and including the section's last release throws this. */
  public @Nullable Supplier<HeapException> failure;

  /** The batches that the strand gave up waiting for. It goes no further until they are settled. */
  public @Nullable Dependencies owed;

  private Stage stage = Stage.WORKING;

  /** Whether any of the section's work is saved, or a task's may be. See {@link Failures#in}. */
  public boolean hasSaved;

  /** Whether it may have woken a worker, here or elsewhere. Nothing marks the end of that work. */
  public volatile boolean hasSetOffWork;

  /**
   * Whether it or a task has changed an unshared counter or computed entry, or used an unshared
   * lock. That wakes nobody, but a worker that polls may find it.
   */
  public volatile boolean hasLocalEffects;

  /** Carries that across a wait, which ends the section but not the program's block. */
  boolean hadLocalEffects;

  /** Set while the section has tasks. */
  public volatile @Nullable UnfinishedTasks tasks;

  /** What must leave the section in place of its cause, which says that nothing is saved. */
  public @Nullable HeapException correction;

  /** Whether the read under way is part of an update, and so never goes round a writer. */
  public boolean readsToUpdate;

  /** Adds up the declines of the section that the strand is offering. */
  public int declines;

  // The last inner section that the strand has come to, until it leaves that lock.
  public long inPlaceLock;
  public @Nullable CallSite inPlaceSite;

  /** Returns whether the call that is being repeated has only a result to wait for. */
  public boolean isAwaitingResult() {
    return stage == Stage.AWAITING_OWN || stage == Stage.AWAITING_OTHERS;
  }

  /** Returns whether the call under way has published a batch of the strand's own. */
  public boolean hasPublished() {
    return stage == Stage.PUBLISHED || stage == Stage.AWAITING_OWN;
  }

  /** Throws if the call has published or waited already. */
  public void notePublished() {
    if (stage != Stage.WORKING) {
      throw new IllegalStateException("A section has published while it was " + stage);
    }
    stage = Stage.PUBLISHED;
  }

  public void noteAwaitingResult() {
    stage = hasPublished() ? Stage.AWAITING_OWN : Stage.AWAITING_OTHERS;
  }

  /** The call has its result, or has given up. Every stage leads here. */
  public void noteCallEnded() {
    stage = Stage.WORKING;
  }

  /** Returns whether repeating the section could do some of its work twice. */
  public boolean maySave() {
    return hasWorkUnderWay() || hasSaved; // In this order, as a task saves before it finishes.
  }

  void noteLocalEffect() {
    if (!hasLocalEffects) { // So a block that counts often pays for one volatile write.
      hasLocalEffects = true;
    }
  }

  boolean hasWorkUnderWay() {
    UnfinishedTasks all = tasks;
    return (all != null && all.any()) || hasSetOffWork;
  }
}

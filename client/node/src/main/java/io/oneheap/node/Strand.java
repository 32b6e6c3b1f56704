package io.oneheap.node;

import io.oneheap.HeapException;
import io.oneheap.protocol.Mode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A thread as the heap sees it: its locks, its drafts and the unsaved batches that it depends on.
 * Its <i>section</i> runs from taking its first lock to releasing its last. One thread uses a
 * strand, and may call the public methods with no lock.
 */
public final class Strand {
  /** About twice what it takes to wake a sleeping thread. */
  private static final long STAND_BY_NANOS = 100_000;

  /** A lock that a strand holds. */
  static final class Hold {
    final Lock lock;
    final long sinceNanos;
    Mode mode;
    int depth = 1;

    /** The strand's count of {@link Writes} when it took the lock. */
    long writesBefore;

    /** What had been published under a write lock when the strand took it. */
    Horizon horizon = Horizon.NONE;

    // What only PartlySaved uses.
    @Nullable String splitAt;
    boolean isPartlySaved;

    Hold(Lock lock, Mode mode, long sinceNanos) {
      this.lock = lock;
      this.mode = mode;
      this.sinceNanos = sinceNanos;
    }
  }

  private final Runnable wake;
  private final List<Hold> holds = new ArrayList<>(2);
  private int writeHolds;
  private final Writes writes = new Writes();

  final Reads reads = new Reads();
  final Map<Handle, Edit> drafts = new LinkedHashMap<>();

  /** The latest of the drafts. Only the strand's own calls change these. */
  private @Nullable Handle lastDrafted;

  private @Nullable Edit lastDraft;

  /** Never read: storing it keeps the loads in {@link Node#warm}. */
  int touched;

  Dependencies dependencies = Dependencies.NONE;

  final Parents parents = new Parents(this);

  /** Set from when the section first hands over a task. */
  @Nullable Parent asParent;

  /** The incarnation in which the section began; its locks are lost if that has ended. */
  long incarnation;

  /** Once set, everything up to and including the section's last release throws this. */
  @Nullable Supplier<HeapException> failure;

  /** A batch that the strand gave up waiting for. It goes no further until that is settled. */
  @Nullable Batch owed;

  /** The drafts as they were when each open atomic stretch began, innermost last. */
  final List<Map<Handle, Edit>> marks = new ArrayList<>(0);

  /** The write locks that were left within those stretches, and are released after them. */
  final Set<Handle> keptLocks = new LinkedHashSet<>();

  private final Viewpoint viewpoint;
  final Inheritance inherited = new Inheritance();

  // The state of a call that has to be repeated.
  boolean stalled;
  long stalledSinceNanos;
  Mode queuedFor = Mode.NONE;

  /** Whether it has been woken ahead of its place in a turn. */
  boolean roused;

  /** Set while the lock that it waits for is about to come free, and cleared by the wake-up. */
  volatile boolean standsBy;

  /** Whether it waits for a lock only until it hears that another thread is using it. */
  boolean probes;

  int probeNumber;
  boolean heardBusy;
  boolean awaitingResult;
  boolean published;
  @Nullable Slots fetched;
  Scans.@Nullable Scan scan;
  Calls.@Nullable Call call;

  /** The delegated method whose body the strand is in, and the only lock that it may enter. */
  @Nullable String body;

  @Nullable Handle bodyLock;

  // What only Occupants reads.
  boolean isOccupant;
  @Nullable Thread thread;
  @Nullable Handle awaited;
  long awaitedSinceNanos;

  Strand(Runnable wake, Incarnation node) {
    this.wake = wake;
    this.viewpoint = new Viewpoint(node.timeline, node.lease, reads, () -> !holds.isEmpty());
  }

  public boolean holdsWriteLock() {
    return writeHolds > 0;
  }

  public Writes writes() {
    return writes;
  }

  public boolean hasDrafts() {
    return !drafts.isEmpty();
  }

  /** Returns whether releasing a lock once would publish a batch. */
  boolean wouldPublish(Handle handle) {
    Hold hold = holdOn(handle);
    return hold != null && hold.depth == 1 && !isAtomic() && hasDrafts() && hasWrittenUnder(hold);
  }

  /** The last lock answers for all the drafts, whenever it was taken. */
  boolean hasWrittenUnder(Hold hold) {
    return hold.mode == Mode.WRITE && (writes.count() != hold.writesBefore || writeHolds == 1);
  }

  public boolean holds(Handle handle) {
    return holdOn(handle) != null;
  }

  /** Returns how many times over the strand holds a lock, and so must release it. */
  public int depth(Handle handle) {
    Hold hold = holdOn(handle);
    return hold == null ? 0 : hold.depth - (keptLocks.contains(handle) ? 1 : 0);
  }

  public boolean isAtomic() {
    return !marks.isEmpty();
  }

  /** Returns whether the strand may be reading another's drafts. */
  public boolean isTask() {
    return parents.any(parent -> true);
  }

  public Viewpoint viewpoint() {
    return viewpoint;
  }

  public boolean isInSnapshot() {
    return viewpoint.inSnapshot;
  }

  /** Until {@link #endBody}, taking any other lock throws, naming {@code method}. */
  public void beginBody(Handle lock, String method) {
    bodyLock = lock;
    body = method;
  }

  public void endBody() {
    bodyLock = null;
    body = null;
  }

  /** Returns the name of the delegated method that the strand is in, or null. */
  public @Nullable String body() {
    return body;
  }

  /**
   * Drafts a write to the object that the strand wrote last, which involves nobody else. Returns
   * false if the write has to go through {@link NodeCore#set}.
   */
  public boolean setAgain(Handle handle, int slot, @Nullable Object value) {
    Edit draft = lastDraft;
    if (!Objects.equals(handle, lastDrafted)
        || draft == null
        || failure != null
        || isInSnapshot()
        || asParent != null // Its tasks read the draft.
        || !holdsWriteLock()) {
      return false;
    }
    boolean within = slot < draft.length();
    if (within) {
      draft.set(slot, value);
      writes.add();
    }
    return within;
  }

  void drafted(@Nullable Handle handle, @Nullable Edit draft) {
    lastDrafted = handle;
    lastDraft = draft;
  }

  /** Returns whether nothing about the strand itself stands in the way of taking a lock. */
  boolean isUntroubled() {
    return failure == null && owed == null && !isInSnapshot() && body == null;
  }

  Hold requireHoldOn(Handle handle) {
    Hold hold = holdOn(handle);
    if (hold == null) {
      throw new IllegalMonitorStateException("The thread does not hold this shared lock.");
    }
    return hold;
  }

  void endProbe() {
    probes = false;
    probeNumber = 0;
    heardBusy = false;
  }

  List<Hold> allHolds() {
    return holds;
  }

  int holdCount() {
    return holds.size();
  }

  @Nullable Hold holdOn(Handle handle) {
    // Only this strand's own calls can change the answer, so a stale read of the lock is harmless.
    Lock lock = handle.lock;
    if (lock != null && lock.isHeld()) {
      for (int i = holds.size() - 1; i >= 0; i--) {
        if (holds.get(i).lock == lock) {
          return holds.get(i);
        }
      }
    }
    return null;
  }

  void add(Hold hold) {
    hold.writesBefore = writes.count();
    holds.add(hold);
    writeHolds += hold.mode == Mode.WRITE ? 1 : 0;
  }

  void downgrade(Hold hold) {
    hold.mode = Mode.READ;
    writeHolds--;
  }

  void remove(Hold hold) {
    holds.remove(holds.lastIndexOf(hold));
    writeHolds -= hold.mode == Mode.WRITE ? 1 : 0;
  }

  /** Spins for a wake-up that is about to come. Returns false if the thread should sleep for it. */
  boolean standBy() {
    if (!standsBy) {
      return false;
    }
    long startNanos = System.nanoTime();
    while (standsBy && System.nanoTime() - startNanos < STAND_BY_NANOS) {
      Thread.onSpinWait();
    }
    return !standsBy;
  }

  void wake() {
    if (standsBy) {
      standsBy = false;
    }
    wake.run();
  }
}

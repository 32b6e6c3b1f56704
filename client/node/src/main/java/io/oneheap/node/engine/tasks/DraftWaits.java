package io.oneheap.node.engine.tasks;

import io.oneheap.HeapException;
import io.oneheap.UnshareableException;
import io.oneheap.node.engine.cache.Copies;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.engine.locks.DeadlockClock;
import io.oneheap.node.engine.moments.Moments;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Ticks;
import io.oneheap.node.section.DraftWait;
import io.oneheap.node.section.DraftWait.Awaited;
import io.oneheap.node.section.Parents;
import io.oneheap.node.section.ReadView;
import io.oneheap.node.section.ReceivedSignals.Signal;
import io.oneheap.node.section.SectionChecks;
import io.oneheap.node.section.SignalledWrites;
import io.oneheap.node.section.Strand;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Only a block and its tasks see its unsaved writes. This has any other thread of the node that
 * reads one wait until it is saved or dropped.
 *
 * <p>The block may be waiting for the reader, so each wait has a limit. A reader that the block has
 * signalled must not get the old value, and throws after 5 s on the {@link DeadlockClock}. Any
 * other may have been told in a way that the node cannot see, or not at all, and gets the saved
 * value after 1 s. Either stops at once if it finds a deadlock. Ticks measure the waits, so that a
 * pause of the JVM does not count.
 */
public final class DraftWaits {
  private static final long PATIENCE_TICKS = 1_000_000_000 / Ticks.NANOS;
  private static final long SIGNALLED_TICKS = 5 * PATIENCE_TICKS;

  /**
   * A block that waits for the heap has this long before its woken readers begin to count, by the
   * clock.
   */
  private static final long HELD_UP_TICKS = 2 * PATIENCE_TICKS;

  private final Set<Strand> waiting = new LinkedHashSet<>();

  /** The tick at which each unsettled batch was first waited for. */
  private final Map<Batch, Long> awaitedBatches = new HashMap<>();

  private final Memberships memberships;
  private final SectionChecks checks;
  private final Copies copies;
  private final Moments moments;
  private final DeadlockClock clock;
  private final List<Strand> writers;
  private long tick = 1;

  /** {@code writers} is a view that includes every strand with an open section. */
  public DraftWaits(
      Memberships memberships,
      SectionChecks checks,
      Copies copies,
      Moments moments,
      DeadlockClock clock,
      List<Strand> writers) {
    this.memberships = memberships;
    this.checks = checks;
    this.copies = copies;
    this.moments = moments;
    this.clock = clock;
    this.writers = writers;
  }

  /** Returns whether the strand may read this slot now; if not, it is woken to ask again. */
  public boolean mayRead(Strand reader, Handle handle, int slot) {
    if (reader.draftWait != null) {
      reader.draftWait.blockedBy = null;
    }
    return (reader.signals.isEmpty() || isPastSignals(reader, handle, slot))
        && isPastOtherWrites(reader, handle, slot);
  }

  /** Like {@link #mayRead}, for fixing a moment, which could show no signalled write after that. */
  public boolean mayPin(Strand reader) {
    // Under a lock, this would put all the lock's users behind any slow block of the node.
    if (!reader.readView().isInMoment() || isFixed(reader) || reader.holds.count() > 0) {
      return true;
    }
    for (Signal signal : reader.signals.all()) {
      if (!isTaskOf(reader, signal.writes().writer()) && !isPastBlock(reader, signal, null)) {
        return false;
      }
    }
    reader.draftWait = null;
    return true;
  }

  /** Ends a read. Throws if the strand's moment has made it miss a write that was signalled. */
  public void afterRead(Strand reader, Handle handle, int slot) {
    if (reader.draftWait != null) {
      reader.draftWait = null;
    }
    if (reader.signals.isEmpty() || slot == Parents.NO_SLOT || !moments.showsPast(reader, handle)) {
      return;
    }
    for (Signal signal : reader.signals.all()) {
      if (!signal.writes().isReleased(handle, slot) || isTaskOf(reader, signal.writes().writer())) {
        continue;
      }
      if (reader.isInSnapshot()) {
        reader.signals.remove(signal.writes());
        throw moments.restartSnapshot(reader);
      } else if (signal.wakes()) {
        throw checks.fail(reader, DraftWaits::momentTooOld);
      }
    }
  }

  /** Returns whether another thread has a write to the object that a read would wait for. */
  public boolean isChanging(Strand reader, Handle handle) {
    return writerOf(reader, handle, Edit.ANY_SLOT) != null
        || hiddenBatch(reader, handle, Edit.ANY_SLOT) != null;
  }

  private boolean isPastSignals(Strand reader, Handle handle, int slot) {
    ReadView view = reader.readView();
    // Blocks that waited for one another here would run one at a time.
    boolean opensMoment = view.isInMoment() && view.isBlank() && !reader.hasDrafts();
    for (Signal signal : reader.signals.all()) {
      if (!isTaskOf(reader, signal.writes().writer())
          && !(isPastSignal(reader, signal, handle, slot)
              && (!opensMoment || isPastBlock(reader, signal, handle)))) {
        return false;
      }
    }
    return true;
  }

  private boolean isPastSignal(Strand reader, Signal signal, Handle handle, int slot) {
    SignalledWrites writes = signal.writes();
    Strand writer = writes.writer();
    if (slot == Parents.NO_SLOT || (!signal.wakes() && isFixed(reader) && !reader.isInSnapshot())) {
      return true;
    } else if (writer != null && writes.isDraft(handle, slot)) {
      DraftWait wait = waitOf(reader);
      wait.requiredSince = wait.requiredSince < 0 ? clock.now() : wait.requiredSince;
      if (clock.now() - wait.requiredSince >= SIGNALLED_TICKS || !sleeps(reader, writer, true)) {
        throw checks.fail(reader, DraftWaits::blockGoesOn);
      }
      return false;
    } else if (writes.isReleased(handle, slot)) {
      Batch unsaved = writer == null ? null : unsavedBatchOf(writer, reader);
      if (unsaved != null) {
        unsaved.wakeWhenSettled(reader.waiter);
        return false;
      }
      show(reader, writes.stamp());
    }
    return true;
  }

  /**
   * A moment cannot pass a change to what it has shown. So it opens behind a block that has woken
   * the thread, or that holds the lock of the first object that it reads. With no {@code first},
   * this waits for any block.
   */
  private boolean isPastBlock(Strand reader, Signal signal, @Nullable Handle first) {
    SignalledWrites writes = signal.writes();
    Strand writer = writes.writer();
    Batch unsaved = writer == null ? null : unsavedBatchOf(writer, reader);
    if (writer == null || (unsaved == null && !writer.hasDrafts())) {
      long saved = writer == null ? writes.stamp() : writer.dependencies.stamp();
      if (!memberships.haveReached(reader.readView().shown.stripes(), saved, reader.waiter)) {
        return false;
      }
      show(reader, writes.stamp());
      reader.signals.remove(writes);
      return true;
    } else if (!signal.wakes()
        && unsaved == null
        && first != null
        && writer.holds.on(first) == null) {
      return true;
    }
    if (writes.awaitedSinceTick == 0) {
      writes.awaitedSinceTick = tick;
      writes.awaitedSinceTime = clock.now();
    }
    boolean isRecent = isRecent(writes.awaitedSinceTick);
    // A woken reader that went on could throw, which no fault may bring about.
    if (signal.wakes() && unsaved != null) {
      unsaved.wakeWhenSettled(reader.waiter);
      return false;
    } else if (signal.wakes()
        && isRecent
        && writer.stall.isWaiting()
        && clock.now() - writes.awaitedSinceTime < HELD_UP_TICKS) {
      writes.awaitedSinceTick = tick;
    }
    return !isRecent
        || !(unsaved == null ? sleeps(reader, writer, false) : sleeps(reader, unsaved));
  }

  private static @Nullable Batch unsavedBatchOf(Strand writer, Strand reader) {
    Batch batch = writer.dependencies.newestUnsettled();
    return batch == null || reader.dependencies.contains(batch) ? null : batch;
  }

  private boolean isPastOtherWrites(Strand reader, Handle handle, int slot) {
    DraftWait wait = reader.draftWait;
    ReadView view = reader.readView();
    if ((wait == null && handle.drafts() == 0 && !handle.hasOverlays)
        || slot == Parents.NO_SLOT
        || view.servesCalls()
        || isFixed(reader)) {
      return true;
    }
    // A moment that has shown any slot of an object cannot move past a change to it.
    int used = view.isInMoment() && reader.holds.count() == 0 ? Edit.ANY_SLOT : slot;
    if (wait == null || !wait.isPastDrafts) {
      if (!isPastDrafts(reader, handle, used)) {
        return false;
      }
      Batch batch = hiddenBatch(reader, handle, used);
      if (batch == null && reader.draftWait == null) {
        return true;
      }
      wait = waitOf(reader);
      wait.isPastDrafts = true;
      wait.batch = batch;
    }
    if (wait.batch != null) {
      if (sleeps(reader, wait.batch)) {
        return false;
      }
      show(reader, wait.batch.stamp);
    }
    return true;
  }

  private boolean isPastDrafts(Strand reader, Handle handle, int slot) {
    Awaited drafts = reader.draftWait == null ? null : reader.draftWait.drafts;
    if (drafts == null) {
      Strand writer = writerOf(reader, handle, slot);
      if (writer == null) {
        return true;
      }
      drafts = Awaited.of(writer, tick);
      waitOf(reader).drafts = drafts;
    }
    if (drafts.isOpen() && mayChange(drafts.writer, handle, slot)) {
      return !isRecent(drafts.sinceTick) || !sleeps(reader, drafts.writer, false);
    }
    show(reader, drafts.writer.readView().floor()); // A shipped section may have saved them.
    return true;
  }

  private @Nullable Strand writerOf(Strand reader, Handle handle, int slot) {
    if (handle.drafts() == 0 || (handle.drafts() == 1 && reader.drafts.get(handle) != null)) {
      return null;
    }
    for (Strand other : writers) {
      if (other != reader
          && !other.readView().servesCalls()
          && mayChange(other, handle, slot)
          && !isTaskOf(reader, other)) {
        return other;
      }
    }
    return null;
  }

  private @Nullable Batch hiddenBatch(Strand reader, Handle handle, int slot) {
    return handle.hasOverlays
        ? copies.overlays(handle).newestHidden(slot, reader.dependencies)
        : null;
  }

  private static boolean mayChange(Strand writer, Handle handle, int slot) {
    Edit draft = writer.drafts.get(handle);
    return draft != null && draft.mayChange(slot);
  }

  private static boolean isTaskOf(Strand reader, @Nullable Strand writer) {
    return reader.parents.any(parent -> parent == writer);
  }

  /** Returns whether the strand's moment could show nothing newer after a wait. */
  private static boolean isFixed(Strand reader) {
    return reader.readView().isInMoment() && reader.readView().isPinned;
  }

  private boolean isRecent(long sinceTick) {
    return tick - sinceTick < PATIENCE_TICKS;
  }

  private DraftWait waitOf(Strand reader) {
    if (reader.draftWait == null) {
      reader.draftWait = new DraftWait();
    }
    return reader.draftWait;
  }

  /**
   * Has the reader wait for the writer's drafts, or returns false if it must give way in a
   * deadlock. One that would then throw leaves that to any reader in the cycle that would not. Nor
   * does it give way at a pool, which may only be busy.
   */
  private boolean sleeps(Strand reader, Strand writer, boolean isRequired) {
    if (!isRequired && reader.borrowings.mayHoldUp(writer.borrowings)) {
      return false;
    }
    List<DraftWait> cycle = WaitCycles.find(reader, writer);
    if (cycle != null) {
      if (!isRequired || cycle.stream().allMatch(other -> other.isRequired)) {
        return false;
      }
      waiting.stream()
          .filter(other -> other.draftWait != null && !other.draftWait.isRequired)
          .forEach(Strand::wake);
    }
    DraftWait wait = waitOf(reader);
    wait.isRequired = isRequired;
    wait.blockedBy = Awaited.of(writer, tick);
    wait.blockedBy.readers.add(reader);
    waiting.add(reader);
    return true;
  }

  private boolean sleeps(Strand reader, Batch batch) {
    if (batch.isSettled() || !isRecent(awaitedBatches.computeIfAbsent(batch, any -> tick))) {
      return false;
    }
    batch.wakeWhenSettled(reader.waiter);
    waiting.add(reader);
    return true;
  }

  /** An open moment moves on only if all that it has shown is still so. */
  private void show(Strand reader, long stamp) {
    reader.readView().raiseFloor(stamp);
    if (reader.readView().isOpen()) {
      reader.readView().raiseCeiling(memberships.stamps.highest());
      moments.moveOnOrDoubt(reader);
    }
  }

  /** Has each waiting reader look at its limit, and for a deadlock. */
  public void tick() {
    tick++;
    waiting.forEach(Strand::wake);
    waiting.clear();
    awaitedBatches.keySet().removeIf(Batch::isSettled);
  }

  private static HeapException blockGoesOn() {
    return new UnshareableException(
        "This thread was signalled from inside a block that has changed what it now reads. That"
            + " block has not ended, and may be waiting for this thread or for something that it"
            + " holds, such as a pool's connection. Only a block's tasks see"
            + " its unsaved writes. Hand the work over as a Runnable or a FutureTask, or signal"
            + " after the block. A queue, a flag, a counter and an unshared lock are signals too."
            + " Or have the block do its waiting before its first write.");
  }

  private static HeapException momentTooOld() {
    return new UnshareableException(
        "This thread was signalled from inside a block that has changed what it now reads. But it"
            + " is in a call that began to read before that block was saved, and cannot show the"
            + " change without showing two moments. Read under the block's lock or in"
            + " heap.snapshot, or signal after the block.");
  }
}

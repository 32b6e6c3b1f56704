package io.oneheap.node.section;

import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The writes that a block had made by its latest signal, such as a latch or a flag. A thread that
 * has received one must not read their old values. This lasts until they are saved or dropped, and
 * then keeps no object alive. The node's mutex guards it, unless a method says otherwise.
 */
public class SignalledWrites {
  /** The tick from which a moment's wait for these to open counts, or 0. */
  public long awaitedSinceTick;

  /** When that wait began, on the deadlock clock. */
  public long awaitedSinceTime;

  /** For each object that has been written since the signal, how many steps its draft had then. */
  private final Long2IntMap stepsAtSignal = new Long2IntOpenHashMap(0);

  /** The slots, by object, that have stopped being drafts. */
  private final Long2ObjectMap<IntSet> released = new Long2ObjectOpenHashMap<>(0);

  private volatile @Nullable Strand writer;
  private volatile boolean isAllSignalled = true;
  private long stamp;

  public SignalledWrites(Strand writer) {
    this.writer = writer;
  }

  /** Returns null once they are all saved or dropped. Any thread may call this. */
  public @Nullable Strand writer() {
    return writer;
  }

  /** Notes another signal. Any thread may call this. */
  public void signalled() {
    isAllSignalled = true;
  }

  /** Precedes each further write. Leaving an unshared lock will signal those made under it. */
  void beforeWrite(Handle handle, Edit draft) {
    Strand strand = writer;
    if (strand != null && strand.reads.early.locks.any()) {
      signalled();
      return;
    } else if (isAllSignalled) {
      isAllSignalled = false;
      stepsAtSignal.clear();
    }
    stepsAtSignal.putIfAbsent(handle.id(), draft.stepCount());
  }

  /** Returns whether one of these writes to a slot is still a draft. */
  public boolean isDraft(Handle handle, int slot) {
    Strand strand = writer;
    Edit draft = strand == null ? null : strand.drafts.get(handle);
    return draft != null
        && draft.changes(slot)
        && IntStream.range(0, signalledSteps(handle, draft))
            .map(draft::slotOrShapeOfStep)
            .anyMatch(each -> slot == Edit.ANY_SLOT || each == slot || each == Edit.SHAPE);
  }

  /** Returns whether one of these writes to a slot has been published or dropped. */
  public boolean isReleased(Handle handle, int slot) {
    IntSet slots = released.get(handle.id());
    return slots != null
        && (slot == Edit.ANY_SLOT || slots.contains(slot) || slots.contains(Edit.SHAPE));
  }

  private int signalledSteps(Handle handle, Edit draft) {
    int all = draft.stepCount();
    return isAllSignalled ? all : Math.min(all, stepsAtSignal.getOrDefault(handle.id(), all));
  }

  /** It runs under the block's locks, so it uses no stream. */
  void release(Handle handle, Edit draft) {
    int steps = signalledSteps(handle, draft);
    if (steps > 0) {
      IntSet slots = released.computeIfAbsent(handle.id(), id -> new IntOpenHashSet(2));
      for (int step = 0; step < steps; step++) {
        slots.add(draft.slotOrShapeOfStep(step));
      }
    }
  }

  /** Reports the ids of the written objects that may not be saved yet. */
  public void forEachUnsaved(LongConsumer action) {
    Strand strand = writer;
    if (strand != null) {
      strand.drafts.handles().forEach(handle -> action.accept(handle.id()));
      if (strand.dependencies.newestUnsettled() != null) {
        released.keySet().forEach(action);
      }
    }
  }

  /** Returns a stamp that covers those that are saved. */
  public long stamp() {
    Strand strand = writer;
    return strand == null
        ? stamp
        : Math.max(strand.dependencies.stamp(), strand.readView().floor());
  }

  /** Returns a new one for the same strand. */
  protected SignalledWrites next(Strand strand) {
    return new SignalledWrites(strand);
  }

  /** Call this once they are all saved or dropped. */
  protected void end() {
    stamp = stamp();
    writer = null;
  }
}

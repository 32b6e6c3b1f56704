package io.oneheap.node.engine.conflicts;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.EarlyReads;
import io.oneheap.node.section.ReadList;
import io.oneheap.node.section.SeenValues;
import io.oneheap.node.section.SeenValues.Overwrite;
import io.oneheap.node.section.SeenValues.Seen;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Premises.Scope;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stops a write under an unshared lock if another node has changed the place since the thread last
 * saw it. That node has its own such lock, so no shared lock excuses the write. It is judged as it
 * is drafted, and {@link Conflicts} answers for what changes after that.
 */
public final class LocalLockCheck {
  private static final String REMEDY =
      " An unshared lock, such as a service's or a class's monitor, stops no other node. Hold one"
          + " shared lock from the read to the write, or use one atomic call, such as"
          + " incrementAndGet or merge, with no read before it. A Timer, or an executor with one thread"
          + " such as Spring's scheduler, counts as such a lock: if its tasks need no order, give it two.";

  private final RecentChanges recent;
  private final Conflicts conflicts;

  public LocalLockCheck(RecentChanges recent, Conflicts conflicts) {
    this.recent = recent;
    this.conflicts = conflicts;
  }

  /** Notes a read of one slot. A collection notes its own places, since its slots move. */
  public static void saw(Strand strand, Handle handle, Slots version, int slot) {
    if (slot >= 0 && strand.reads.early.isOn() && hasFixedSlots(handle)) {
      strand.reads.saw(strand.readView(), handle.id(), slot, SeenValues.digest(version, slot));
    }
  }

  /** Follows a write to one slot, which the thread's next write there may rest on. */
  public static void wrote(Strand strand, Handle handle, Slots version, int slot) {
    if (strand.reads.early.isOn() && strand.reads.early.values.get(handle.id(), slot) != null) {
      strand.reads.early.values.afterWrite(() -> saw(strand, handle, version, slot));
    }
  }

  /**
   * Returns whether a write is a {@code put} of an unread key, which may be worked out from the
   * size.
   */
  public static boolean putsUnreadKey(Strand strand, Handle handle) {
    SeenValues values = strand.reads.early.values;
    Overwrite put = values.overwrite;
    return handle.scope == Scope.ENTRIES
        && put != null
        && put.id() == handle.id()
        && values.get(put.id(), put.place()) == null;
  }

  /** Returns why the strand must not add to a collection, given its present version, or null. */
  public @Nullable Supplier<HeapException> checkGrowth(
      Strand strand, Handle handle, Slots present) {
    Supplier<HeapException> refusal =
        check(strand, handle, Edit.ANY_SLOT, SeenValues.LENGTH, present.length());
    strand.reads.early.values.forget(handle.id(), SeenValues.LENGTH);
    return refusal;
  }

  /** Returns why the strand must not write a slot of the version that it sees now, or null. */
  public @Nullable Supplier<HeapException> check(
      Strand strand, Handle handle, Slots present, int slot) {
    EarlyReads early = strand.reads.early;
    Overwrite overwrite = early.values.overwrite;
    if (overwrite != null && overwrite.id() == handle.id()) {
      return check(strand, handle, Edit.ANY_SLOT, overwrite.place(), overwrite.digest());
    } else if (hasFixedSlots(handle)) {
      return slot < 0 ? null : check(strand, handle, slot, slot, SeenValues.digest(present, slot));
    }
    early.values.forget(handle.id()); // The thread may be changing any of its places.
    return null;
  }

  /** Judges a write to a place that is not drafted, because it holds that value already. */
  public @Nullable Supplier<HeapException> checkPlace(
      Strand strand, Handle handle, long place, long present) {
    return check(
        strand, handle, hasFixedSlots(handle) ? (int) place : Edit.ANY_SLOT, place, present);
  }

  private @Nullable Supplier<HeapException> check(
      Strand strand, Handle handle, int slot, long place, long present) {
    EarlyReads early = strand.reads.early;
    if (early.values.isPinned(handle.id(), place)) {
      early.values.pin = null;
    }
    Seen seen = early.values.get(handle.id(), place);
    boolean isMissed =
        seen == null
            ? early.values.hasDropped(handle.id())
                && slot != Edit.ANY_SLOT
                && isChangedElsewhere(handle, slot, early.start())
            : !seen.admits(present)
                && (isChangedElsewhere(handle, slot, seen.time())
                    || (seen.mayBeOld() && !recent.isChangedHere(handle, slot)));
    if (seen != null) {
      early.values.writes(handle.id(), place, seen);
    }
    if (!isMissed) {
      return null;
    }
    // The thread is told once.
    early.values.afterWrite(() -> strand.reads.saw(strand.readView(), handle.id(), place, present));
    String what =
        Ids.isBucket(handle.id())
            ? "a key of a concurrent map"
            : conflicts.names.ofSlot(handle, slot);
    return () -> seen == null ? presumed(what) : missed(what);
  }

  private boolean isChangedElsewhere(Handle handle, int slot, long after) {
    return recent.isChangedElsewhere(handle, slot, after) || conflicts.hasInherited(handle, slot);
  }

  public static HeapException missed(String what) {
    return refusal(
        "It would overwrite a change to %s that this thread never saw: another node made it after this thread's read under an unshared lock."
            .formatted(what));
  }

  private static HeapException presumed(String what) {
    return refusal(
        "It may overwrite a change to %s that this thread never saw: it has read over %d values under one unshared lock."
            .formatted(what, ReadList.MAX_OBJECTS));
  }

  private static HeapException refusal(String cause) {
    return new BatchRefusedException("None of the batch was saved. " + cause + REMEDY);
  }

  public static boolean hasFixedSlots(Handle handle) {
    return handle.scope == Scope.FIELDS && !Ids.isBucket(handle.id());
  }
}

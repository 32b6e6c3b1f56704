package io.oneheap.node.engine.conflicts;

import io.oneheap.node.engine.cache.Cache;
import io.oneheap.node.engine.cache.Copies;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Change;
import io.oneheap.node.object.Conflict;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.HeldLock;
import io.oneheap.node.object.Horizon;
import io.oneheap.node.object.KeptVersion;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.ReadList;
import io.oneheap.node.section.ReadList.Read;
import io.oneheap.node.section.Reads;
import io.oneheap.node.section.ShippedReads;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Premises.Scope;
import io.oneheap.protocol.Premises.Unseen;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a strand's writes to one object against the changes that the node knows of.
 *
 * <p>A write may rest on any read of the object by the section, by its tasks or by the sections
 * whose task it is. If one of those missed a change, only a lock can excuse the write: the change
 * must have been made under it, before the writer took it.
 */
final class ObjectCheck implements Edit.Finder {
  /**
   * A first read. It has also seen what {@code team}, or any task of that, has published.
   *
   * @param isEarly whether only an unshared lock was held, which does its job on this node
   */
  private record Reader(Read read, @Nullable Reads team, boolean isEarly) {
    Reader(Read read, @Nullable Reads team) {
      this(read, team, false);
    }

    boolean saw(Change change) {
      Batch batch = change.batch();
      return read.seen().covers(change)
          || (batch != null
              && ((isEarly && !batch.isInherited()) || (team != null && batch.isFrom(team))));
    }
  }

  private final Cache cache;
  private final Copies copies;
  private final RecentChanges recent;
  private final Strand strand;
  private final Handle handle;
  private final Collection<Unseen> unseen;
  private final List<Reader> readers = new ArrayList<>(1);

  /** The last chain of locks that was listed, and its ids. Most writes have the same. */
  private @Nullable HeldLock listed;

  private List<Long> listedIds = List.of();

  /** The last change for which that chain was sifted, and the locks that were taken after it. */
  private @Nullable Change siftedFor;

  private List<Long> siftedIds = List.of();

  /** Adds to {@code unseen} the missed changes whose locks only the stripe knows. */
  ObjectCheck(
      Cache cache,
      Copies copies,
      RecentChanges recent,
      Strand strand,
      Handle handle,
      Collection<Unseen> unseen) {
    this.cache = cache;
    this.copies = copies;
    this.recent = recent;
    this.strand = strand;
    this.handle = handle;
    this.unseen = unseen;
    if (handle.hasOverlays || recent.hasAny(handle) || !strand.reads.isSimple()) {
      findReaders();
    }
  }

  /**
   * Returns whether only the section's own reads count, none of which is older than the section.
   */
  static boolean readsAlone(Strand strand, Handle handle) {
    return strand.reads.isSimple()
        && !strand.reads.early.isOn()
        && !strand.isTask()
        && strand.reads.shippedReads.of(handle.id()) == null;
  }

  private void findReaders() {
    Read own = strand.reads.own.first(handle.id());
    if (own != null) {
      readers.add(new Reader(own, null));
    }
    Horizon early = strand.reads.early.of(handle.id());
    if (early != null) {
      readers.add(new Reader(new Read(early, null, false, Read.LISTED), null, true));
    }
    strand.reads.forEachTask(this::addTask);
    for (Strand parent : strand.parents.strands()) {
      addForParent(parent, parent.reads.own);
      parent.reads.forEachTask(list -> addForParent(parent, list)); // It may have passed those on.
    }
  }

  private void addForParent(Strand parent, ReadList list) {
    Read read = list.first(handle.id());
    if (read != null) {
      readers.add(new Reader(read, parent.reads));
    }
  }

  /** Tasks that take turns at an object are checked against one another when they publish. */
  private void addTask(ReadList list) {
    Read read = list.first(handle.id());
    if (read != null) {
      readers.add(new Reader(read, read.isWritten() ? strand.reads : null));
    }
  }

  /** Returns false if no slot can have changed since it was read. */
  boolean hasWork() {
    return !readers.isEmpty()
        || shippedBy(strand) != null
        || strand.parents.any(parent -> shippedBy(parent) != null);
  }

  private ShippedReads.@Nullable Read shippedBy(Strand caller) {
    return caller.reads.shippedReads.of(handle.id());
  }

  @Override
  public @Nullable Conflict find(int slot, Edit.Basis basis) {
    for (Reader reader : readers) {
      Change missed = findDated(slot, change -> isAllowed(reader, change, slot, basis));
      if (missed != null) {
        return new Conflict(slot, missed.batch(), false);
      }
      for (Change gap : recent.gaps(handle, slot)) {
        if (!reader.saw(gap) && !cover(slot, gap, basis)) {
          askStripe(slot, gap.afterStamp(), locksOf(basis));
        }
      }
      missed = findUndated(reader, slot, basis);
      boolean presumed = reader.read.presumedAt() != Read.LISTED;
      if (missed != null && !cover(slot, missed, basis) && !isExcused(missed, slot, basis)) {
        return new Conflict(slot, null, presumed);
      }
    }
    Conflict found = findAfterCall(strand, slot, basis);
    for (Strand parent : strand.parents.strands()) {
      found = found != null ? found : findAfterCall(parent, slot, basis);
    }
    return found;
  }

  /** The stripe judges the saved changes that a call's read may have missed. */
  private @Nullable Conflict findAfterCall(Strand caller, int slot, Edit.Basis basis) {
    ShippedReads.Read read = shippedBy(caller);
    if (read == null) {
      return null;
    }
    List<Long> locks = locksOf(basis);
    Horizon written = caller.reads.shippedWrites.lastAnswer(handle.id(), slot);
    boolean mayBeOwn =
        (written != null && slot == Edit.ANY_SLOT)
            || recent.isChangedBy(caller, handle, slot, read.stamp());
    List<Long> excusing =
        mayBeOwn ? locks : locks.stream().filter(lock -> !read.isSpannedBy(caller, lock)).toList();
    if (written != null && !mayBeOwn) {
      askIfChanged(slot, written.stamp(), excusing);
    } else {
      OwnChanges own = mayBeOwn ? OwnChanges.of(caller, handle.id(), recent) : OwnChanges.NONE;
      OwnChanges.Question question = (after, excuses) -> askIfChanged(slot, after, excuses);
      if (read.answered() > read.stamp()) {
        own.ask(
            read.stamp(),
            Stream.concat(excusing.stream(), Stream.of(read.lock())).toList(),
            question);
      }
      boolean isOvertaken = (read.overtaken() & ShippedReads.bitOf(slot)) != 0;
      own.ask(read.answered() - (isOvertaken ? 1 : 0), excusing, question);
    }
    Predicate<Change> allowed =
        change ->
            change.batch() == null
                || caller.reads.knows(change.batch())
                || Premises.shareALock(change.batch().writeLocks, locks);
    Change unsaved = handle.hasOverlays ? copies.overlays(handle).unseen(slot, allowed) : null;
    return unsaved == null ? null : new Conflict(slot, unsaved.batch(), false);
  }

  private @Nullable Change findDated(int slot, Predicate<Change> allowed) {
    Change saved = recent.unseen(handle, slot, allowed);
    return saved != null || !handle.hasOverlays
        ? saved
        : copies.overlays(handle).unseen(slot, allowed);
  }

  /** Finds a change that an older moment hid, or that may be among those the node forgot. */
  private @Nullable Change findUndated(Reader reader, int slot, Edit.Basis basis) {
    Read read = reader.read;
    long justAfter = read.seen().time() + 1;
    if (read.presumedAt() != Read.LISTED) {
      boolean unknown = recent.forgottenThrough() >= justAfter && handle.stamp > read.presumedAt();
      return unknown ? new Change(justAfter, null, read.presumedAt()) : null;
    }
    ReadList.Older older = read.older();
    if (older == null || findDated(slot, read.seen()::covers) != null) {
      return null; // That one has been judged, and so has any gap after it.
    }
    KeptVersion kept = older.version();
    if (kept == null) {
      askStripe(slot, older.stamp(), locksOf(basis));
      return null;
    } else if (isSame(kept.get(cache.handles::find), basis.version(), slot, handle.scope)) {
      return null;
    }
    return new Change(justAfter, null, older.stamp());
  }

  private boolean isAllowed(Reader reader, Change change, int slot, Edit.Basis basis) {
    // A pool's thread may have made the change for another section, unseen by this one.
    boolean isParent = reader.team != null && reader.team != strand.reads;
    return reader.saw(change)
        || (isParent
            ? strand.reads.hasReadAsDrafts(change.batch())
            : strand.reads.knows(change.batch()))
        || cover(slot, change, basis)
        || isStaleRun(change.batch(), basis)
        || isExcused(change, slot, basis);
  }

  /**
   * Returns whether the shipped writes of the section, or of one whose task it is, are or have
   * replaced a change. When the node heard of it says nothing about that.
   */
  private boolean cover(int slot, Change change, Edit.Basis basis) {
    Horizon answered = strand.reads.shippedWrites.lastAnswer(handle.id(), slot);
    for (Strand parent : strand.parents.strands()) {
      answered =
          answered != null ? answered : parent.reads.shippedWrites.lastAnswer(handle.id(), slot);
    }
    Batch batch = change.batch();
    if (answered == null) {
      return false;
    } else if (batch != null) {
      return batch.isInherited()
          ? batch.heldStamp <= answered.stamp()
          : batch.publishedAt <= answered.time();
    }
    // One invalidation may stand for that write and for later ones.
    askIfChanged(slot, answered.stamp(), locksOf(basis));
    return true;
  }

  /**
   * Returns whether an unsaved run names a lock that the writer holds. No call is open under that
   * lock, so the run either has been answered, or repeats a declined call and will be refused.
   */
  private boolean isStaleRun(@Nullable Batch batch, Edit.Basis basis) {
    return batch != null
        && batch.isRun
        && !batch.isSettled()
        && Premises.shareALock(batch.writeLocks, locksOf(basis));
  }

  private boolean isExcused(Change change, int slot, Edit.Basis basis) {
    List<Long> locks = locksAfter(change, basis);
    if (locks.isEmpty()) {
      return false;
    } else if (change.batch() != null) {
      return Premises.shareALock(change.batch().writeLocks, locks);
    }
    askStripe(slot, change.afterStamp(), locks);
    return true;
  }

  /** After a reconnection, a run's caller may have left its lock before the run's result comes. */
  private static boolean cameBefore(Change change, HeldLock lock) {
    Batch batch = change.batch();
    return lock.before().covers(change)
        || (batch != null && batch.publishedAt <= lock.before().time());
  }

  @SuppressWarnings("ReferenceEquality") // Comparing two chains would walk them.
  private List<Long> locksOf(Edit.Basis basis) {
    if (basis.locks() != listed) {
      listed = basis.locks();
      listedIds = HeldLock.ids(listed, lock -> true);
      siftedFor = null;
    }
    return listedIds;
  }

  private List<Long> locksAfter(Change change, Edit.Basis basis) {
    if (locksOf(basis).isEmpty()) {
      return List.of();
    } else if (!change.equals(siftedFor)) {
      siftedFor = change;
      siftedIds = HeldLock.ids(basis.locks(), lock -> cameBefore(change, lock));
    }
    return siftedIds;
  }

  private void askIfChanged(int slot, long afterStamp, List<Long> locks) {
    if (!handle.hasGoodCopy() || handle.stamp > afterStamp) {
      askStripe(slot, afterStamp, locks);
    }
  }

  private void askStripe(int slot, long afterStamp, List<Long> locks) {
    int named = slot == Edit.ANY_SLOT ? Premises.ALL_SLOTS : slot;
    unseen.add(new Unseen(handle.id(), named, afterStamp, locks));
  }

  /** Returns whether two versions agree in all that a write to the slot relies on. */
  static boolean isSame(Slots seen, Slots present, int slot, Scope scope) {
    if (seen == present) {
      return true;
    } else if (slot != Edit.ANY_SLOT) {
      return (scope == Scope.FIELDS || seen.length() == present.length())
          && seen.isSameAt(slot, present);
    }
    return seen.isSame(present);
  }
}

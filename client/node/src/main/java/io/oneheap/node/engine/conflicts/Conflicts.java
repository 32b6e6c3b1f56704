package io.oneheap.node.engine.conflicts;

import io.oneheap.HeapException;
import io.oneheap.node.engine.cache.Cache;
import io.oneheap.node.engine.cache.Copies;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Conflict;
import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.HeldLock;
import io.oneheap.node.object.Lists;
import io.oneheap.node.object.SlotSource;
import io.oneheap.node.object.Slots;
import io.oneheap.node.object.UnsavedVersion;
import io.oneheap.node.section.Failures;
import io.oneheap.node.section.ReadList;
import io.oneheap.node.section.ServedWrites;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Premises.Base;
import io.oneheap.protocol.Premises.Scope;
import io.oneheap.protocol.Premises.Unseen;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stops a batch that would overwrite a change which its thread never saw. The node checks it
 * against every change that it knows of, and gives the stripe a {@link Base} to check the rest.
 */
public final class Conflicts {
  private static final int MAX_NAMED = 4;
  private static final int[] NO_SLOTS = {};

  private final Cache cache;
  private final Copies copies;
  private final RecentChanges recent;
  private final CallCheck calls;
  public Names names = Names.NUMBERS;

  public Conflicts(Cache cache, Copies copies, RecentChanges recent, CallCheck calls) {
    this.calls = calls;
    this.copies = copies;
    this.cache = cache;
    this.recent = recent;
  }

  /**
   * Returns why the strand's drafts must not be published, or null. It adds to {@code unseen} what
   * the stripe must check.
   */
  public @Nullable Supplier<HeapException> check(Strand strand, Collection<Unseen> unseen) {
    for (int i = 0; i < strand.drafts.size(); i++) {
      Supplier<HeapException> refusal =
          check(strand, strand.drafts.handle(i), strand.drafts.edit(i), unseen);
      if (refusal != null) {
        return refusal;
      }
    }
    ServedWrites.Write served =
        strand.reads.servedWrites.isEmpty()
            ? null
            : calls.check(strand, strand.reads.servedWrites, unseen);
    return served == null
        ? null
        : Failures.conflict(
            names.ofSlot(served.handle(), served.slot()), nameLocks(locksOf(strand)), null);
  }

  /**
   * Returns why a strand's draft of a collection must not be laid over a version, or null. Its
   * steps name slots, so over another thread's change they would show a state that never existed.
   */
  public @Nullable Supplier<HeapException> checkOver(Strand strand, Handle handle, Slots version) {
    Edit draft = strand.drafts.get(handle);
    if (draft == null || !draft.mayNotSuit(version)) {
      return null;
    }
    Supplier<HeapException> refusal = check(strand, handle, draft, new Questions());
    if (refusal == null) {
      draft.suits(version);
    }
    return refusal;
  }

  /**
   * Follows a read. Returns an unsaved batch whose steps it has laid over a collection that they do
   * not suit, or null. The stripe is about to refuse that batch.
   */
  public @Nullable Batch findUnsuited(Strand strand, Handle handle) {
    return handle.hasOverlays && handle.scope != Scope.FIELDS
        ? copies.overlays(handle).find(strand.shownBatches(), edit -> !suits(edit, handle.scope))
        : null;
  }

  private static boolean suits(Edit edit, Scope scope) {
    Slots version = edit.beneath();
    Edit.Finder moved =
        (slot, basis) ->
            ObjectCheck.isSame(basis.version(), version, slot, scope)
                ? null
                : new Conflict(slot, null, false);
    if (edit.mayNotSuit(version) && edit.findConflict(moved) != null) {
      return false;
    }
    edit.suits(version);
    return true;
  }

  private @Nullable Supplier<HeapException> check(
      Strand strand, Handle handle, Edit draft, Collection<Unseen> unseen) {
    if (handle.hasOverlays
        ? hasSeenAll(strand, handle, draft)
        : isUntouched(strand, handle, draft)) {
      return null;
    }
    Conflict conflict = find(strand, handle, draft, unseen);
    if (conflict == null) {
      return null;
    } else if (conflict.isPresumed()) {
      return Failures.readTooMany(names.ofSlot(handle, conflict.slot()));
    }
    return Failures.conflict(
        names.ofSlot(handle, conflict.slot()),
        nameLocks(locksOf(strand)),
        conflict.batch() == null ? null : nameLocks(conflict.batch().locks));
  }

  /** Returns whether nothing has changed an object since a section that reads alone began. */
  private boolean isUntouched(Strand strand, Handle handle, Edit draft) {
    SlotSource copy = handle.source();
    return copy != null
        && ObjectCheck.readsAlone(strand, handle)
        && !recent.hasAnyAfter(handle, strand.reads.start())
        && draft.restsOn(copy);
  }

  /** Returns whether such a section's first read showed every change, the unsaved ones too. */
  private boolean hasSeenAll(Strand strand, Handle handle, Edit draft) {
    UnsavedVersion latest = handle.unsaved;
    if (latest == null || !ObjectCheck.readsAlone(strand, handle)) {
      return false;
    }
    ReadList.Read first = strand.reads.own.first(handle.id());
    return first != null
        && latest.isFor(first.seen().batches())
        && !recent.hasAnyAfter(handle, first.seen().time())
        && draft.restsOn(latest.slots());
  }

  private @Nullable Conflict find(
      Strand strand, Handle handle, Edit draft, Collection<Unseen> unseen) {
    if (Ids.isBucket(handle.id())) {
      return null;
    }
    Slots copy = handle.goodCopy();
    Slots present =
        copy == null || copy == Slots.COLLECTED ? null : copies.withOverlays(strand, handle, copy);
    ObjectCheck check = new ObjectCheck(cache, copies, recent, strand, handle, unseen);
    return draft.findConflict(
        (slot, basis) -> {
          Conflict found = check.find(slot, basis);
          // The stripe checks only what came after the present copy.
          boolean same =
              present == null || ObjectCheck.isSame(basis.version(), present, slot, handle.scope);
          return found != null || same ? found : new Conflict(slot, null, false);
        });
  }

  /**
   * Returns those slots of a version, from {@code from} up to {@code to}, where a write might be
   * refused. A range that begins at {@link Edit#ANY_SLOT} stands for a resize.
   */
  public int[] contested(Strand strand, Handle handle, Slots version, int from, int to) {
    List<Unseen> unseen = new ArrayList<>(0);
    ObjectCheck check = new ObjectCheck(cache, copies, recent, strand, handle, unseen);
    if (!check.hasWork()) {
      return NO_SLOTS;
    }
    Edit.Basis basis = new Edit.Basis(version, writeLocksOf(strand));
    return IntStream.range(from, to)
        .filter(
            slot -> {
              unseen.clear();
              return check.find(slot, basis) != null || !unseen.isEmpty();
            })
        .toArray();
  }

  /** Returns whether another node's unsaved batch changes a slot, or any. */
  boolean hasInherited(Handle handle, int slot) {
    return handle.hasOverlays
        && copies.overlays(handle).unseen(slot, change -> !change.isElsewhere()) != null;
  }

  /** Returns a base that also vouches for the inherited batches, since they were checked here. */
  public Base pastInherited(Base base) {
    Handle handle = cache.peek(base.id());
    if (handle == null || base.stamp() == Premises.OUTDATED) {
      return base;
    }
    long stamp =
        Math.max(
            handle.hasOverlays ? copies.overlays(handle).lastHeldStamp() : 0,
            handle.carrier == null ? 0 : handle.carrier.heldStamp);
    return stamp > base.stamp() ? new Base(base.id(), stamp, base.scope(), base.digest()) : base;
  }

  /** Returns the write locks of a strand, and of those whose task it runs. */
  public static @Nullable HeldLock writeLocksOf(Strand strand) {
    return strand.isTask() ? strand.parents.withTheirWriteLocks() : strand.holds.writeLocks();
  }

  public static List<Base> basesOf(Strand strand) {
    List<Base> bases = List.of();
    for (int i = 0; i < strand.drafts.size(); i++) {
      Handle handle = strand.drafts.handle(i);
      if (needsBase(handle, strand.drafts.edit(i))) {
        bases = Lists.plus(bases, strand.drafts.edit(i).base(handle.id(), stampOf(handle)));
      }
    }
    return bases;
  }

  /** Returns whether {@link #basesOf} would still give these for the same drafts. */
  public static boolean areBasesOf(Strand strand, List<Base> bases) {
    int next = 0;
    for (int i = 0; i < strand.drafts.size(); i++) {
      Handle handle = strand.drafts.handle(i);
      if (needsBase(handle, strand.drafts.edit(i))) {
        Base base = next < bases.size() ? bases.get(next++) : null;
        if (base == null || base.id() != handle.id() || base.stamp() != stampOf(handle)) {
          return false;
        }
      }
    }
    return next == bases.size();
  }

  private static boolean needsBase(Handle handle, Edit draft) {
    return handle.creation != Creation.PRIVATE && !Ids.isBucket(handle.id()) && !draft.isEmpty();
  }

  private static long stampOf(Handle handle) {
    return handle.hasGoodCopy() ? handle.stamp : Premises.OUTDATED;
  }

  public static long[] locksOf(Strand strand) {
    long[] ids = new long[strand.holds.count()];
    for (int i = 0; i < ids.length; i++) {
      ids[i] = strand.holds.get(i).lock.handle.id();
    }
    return ids;
  }

  /**
   * Explains the stripe's refusal of a batch whose edits are still overlays. The change in its way
   * has outdated this node's copy by now, so the other objects are not named.
   */
  public Supplier<HeapException> explain(Batch batch, List<Handle> edited) {
    Suspects suspects = new Suspects(names);
    Suspects others = new Suspects(names);
    for (Handle handle : edited) {
      if (handle.hasOverlays && !Ids.isBucket(handle.id())) {
        Edit edit = copies.overlays(handle).of(batch);
        boolean suspect =
            !handle.followed
                || recent.unseen(handle, Edit.ANY_SLOT, change -> change.batch() != null) != null;
        (suspect ? suspects : others).add(handle, edit.isResizing() ? NO_SLOTS : edit.slots());
      }
    }
    String where = (suspects.isEmpty() ? others : suspects).describe();
    return Failures.conflict(where, nameLocks(batch.locks), null);
  }

  private String nameLocks(long[] ids) {
    return Arrays.stream(ids)
        .limit(MAX_NAMED)
        .mapToObj(id -> names.ofLock(cache.handles.find(id)))
        .collect(Collectors.joining(" and "));
  }
}

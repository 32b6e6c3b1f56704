package io.oneheap.node.conflicts;

import io.oneheap.HeapException;
import io.oneheap.node.cache.Cache;
import io.oneheap.node.cache.Copies;
import io.oneheap.node.state.Batch;
import io.oneheap.node.state.Change;
import io.oneheap.node.state.Conflict;
import io.oneheap.node.state.Creation;
import io.oneheap.node.state.Edit;
import io.oneheap.node.state.Handle;
import io.oneheap.node.state.Horizon;
import io.oneheap.node.state.Slots;
import io.oneheap.node.strand.Failures;
import io.oneheap.node.strand.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Premises.Base;
import io.oneheap.protocol.Premises.Scope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Stops a batch that would overwrite a change which its thread never saw. The node checks it
 * against every change that it knows of, and gives the stripe a {@link Base} to check the rest.
 *
 * <p>A thread has seen a change if its section's first read of that object showed it, or if the
 * change came before a write lock that it holds for its own write was last handed on.
 */
public final class Conflicts {
  private static final int MAX_NAMED = 4;

  private final Cache cache;
  private final Copies copies;
  private final RecentChanges recent;
  public Names names = Names.NUMBERS;

  public Conflicts(Cache cache, Copies copies, RecentChanges recent) {
    this.copies = copies;
    this.cache = cache;
    this.recent = recent;
  }

  /** Returns why the strand's drafts must not be published, or null. */
  public @Nullable Supplier<HeapException> check(Strand strand) {
    for (Map.Entry<Handle, Edit> draft : strand.drafts.entries()) {
      Handle handle = draft.getKey();
      Conflict conflict = find(strand, handle, draft.getValue());
      if (conflict != null) {
        return Failures.conflict(
            names.ofSlot(handle, conflict.slot()),
            nameLocks(locksOf(strand)),
            conflict.batch() == null ? null : nameLocks(conflict.batch().locks));
      }
    }
    return null;
  }

  private @Nullable Conflict find(Strand strand, Handle handle, Edit draft) {
    if (Ids.isBucket(handle.id())) {
      return null;
    }
    Slots copy = handle.goodCopy();
    Slots present =
        copy == null || copy == Slots.COLLECTED ? null : copies.withOverlays(strand, handle, copy);
    return draft.findConflict(
        (slot, basis) -> {
          Change missed = missedChange(strand, handle, slot, basis.locks());
          if (missed != null) {
            return new Conflict(slot, missed.batch());
          }
          // A moment may have shown a version from before anything that the node remembers.
          boolean same = present == null || isSame(basis.version(), present, slot, handle.scope);
          return same ? null : new Conflict(slot, null);
        });
  }

  private @Nullable Change missedChange(Strand strand, Handle handle, int slot, Horizon locks) {
    if (!handle.hasOverlays && !recent.hasAny(handle)) {
      return null;
    }
    Predicate<Change> seen =
        change ->
            locks.covers(change)
                || strand.reads.knows(change.batch())
                || strand.reads.first(handle.id()).covers(change);
    Change saved = recent.unseen(handle, slot, seen);
    return saved != null || !handle.hasOverlays
        ? saved
        : copies.overlays(handle).unseen(slot, seen);
  }

  private static boolean isSame(Slots seen, Slots present, int slot, Scope scope) {
    if (seen == present) {
      return true;
    } else if (slot != Edit.ANY_SLOT) {
      return (scope == Scope.FIELDS || seen.length() == present.length())
          && seen.isSameAt(slot, present);
    }
    boolean[] same = {true};
    seen.diff(present, changed -> same[0] = false);
    return same[0];
  }

  /**
   * Returns the objects that the strand resizes and has no good copy of. Only a stamp can vouch for
   * a whole object, so its batch must wait for them.
   */
  public static List<Handle> lackingStamps(Strand strand) {
    List<Handle> lacking = new ArrayList<>(0);
    strand.drafts.forEach(
        (handle, draft) -> {
          if (draft.isResizing() && !handle.hasGoodCopy() && !Ids.isBucket(handle.id())) {
            lacking.add(handle);
          }
        });
    return lacking;
  }

  public static List<Base> basesOf(Strand strand) {
    List<Base> bases = new ArrayList<>(strand.drafts.handles().size());
    strand.drafts.forEach(
        (handle, draft) -> {
          if (handle.creation != Creation.PRIVATE
              && !Ids.isBucket(handle.id())
              && !draft.isEmpty()) {
            long stamp = handle.hasGoodCopy() ? handle.stamp : Premises.OUTDATED;
            bases.add(draft.base(handle.id(), stamp));
          }
        });
    return bases;
  }

  public static long[] locksOf(Strand strand) {
    long[] ids = new long[strand.holds.count()];
    Arrays.setAll(ids, i -> strand.holds.all().get(i).lock.handle.id());
    return ids;
  }

  /**
   * Explains the stripe's refusal of a batch whose edits are the oldest overlays. The change in its
   * way has outdated this node's copy by now, so the other objects are not named.
   */
  public Supplier<HeapException> explain(Batch batch, List<Handle> edited) {
    List<String> slots = new ArrayList<>();
    List<String> others = new ArrayList<>();
    for (Handle handle : edited) {
      if (handle.hasOverlays && !Ids.isBucket(handle.id())) {
        Edit edit = copies.overlays(handle).oldest();
        boolean suspect =
            !handle.followed
                || recent.unseen(handle, Edit.ANY_SLOT, change -> change.batch() != null) != null;
        Arrays.stream(edit.isResizing() ? new int[] {Edit.ANY_SLOT} : edit.slots())
            .limit(MAX_NAMED)
            .forEach(slot -> (suspect ? slots : others).add(names.ofSlot(handle, slot)));
      }
    }
    String where =
        (slots.isEmpty() ? others : slots)
            .stream().distinct().limit(MAX_NAMED).collect(Collectors.joining(" or "));
    return Failures.conflict(where, nameLocks(batch.locks), null);
  }

  private String nameLocks(long[] ids) {
    return Arrays.stream(ids)
        .limit(MAX_NAMED)
        .mapToObj(id -> names.ofLock(cache.handles.find(id)))
        .collect(Collectors.joining(" and "));
  }
}

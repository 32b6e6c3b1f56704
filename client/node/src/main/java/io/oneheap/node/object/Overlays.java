package io.oneheap.node.object;

import static java.util.Objects.requireNonNull;

import io.oneheap.protocol.OutOfLine;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** This node's unacknowledged edits of one object, oldest first. Only dependents see them. */
@OutOfLine
public final class Overlays {
  private @Nullable Edit oldest;
  private @Nullable Edit newest;
  private int size;

  public void add(Batch batch, Edit edit) {
    edit.batch = batch;
    if (newest == null) {
      oldest = edit;
    } else {
      newest.newer = edit;
    }
    newest = edit;
    size++;
  }

  /** It is the oldest, unless another stripe has refused it. */
  public Edit remove(Batch batch) {
    Edit older = null;
    Edit edit = requireNonNull(oldest);
    while (edit.batch != batch) {
      older = edit;
      edit = requireNonNull(edit.newer);
    }
    if (older == null) {
      oldest = edit.newer;
    } else {
      older.newer = edit.newer;
    }
    newest = edit.newer == null ? older : newest;
    edit.batch = null;
    edit.newer = null;
    size--;
    return edit;
  }

  public Edit of(Batch batch) {
    Edit edit = requireNonNull(oldest);
    while (edit.batch != batch) {
      edit = requireNonNull(edit.newer);
    }
    return edit;
  }

  public Batch newest() {
    return batchOf(requireNonNull(newest));
  }

  /** Returns what the newest edit last made. */
  public Slots newestResult() {
    return requireNonNull(newest).result();
  }

  /** Returns the stamp of the last inherited batch, or 0. They lie beneath the node's own. */
  public long lastHeldStamp() {
    long stamp = 0;
    for (Edit edit = oldest; edit != null && batchOf(edit).isInherited(); edit = edit.newer) {
      stamp = batchOf(edit).heldStamp;
    }
    return stamp;
  }

  public boolean anyBatch(Predicate<Batch> test) {
    Edit edit = oldest;
    while (edit != null && !test.test(batchOf(edit))) {
      edit = edit.newer;
    }
    return edit != null;
  }

  public int size() {
    return size;
  }

  /** Returns a change to a slot, or to any, that is not {@code seen} and may yet be saved. */
  public @Nullable Change unseen(int slot, Predicate<Change> seen) {
    for (Edit edit = oldest; edit != null; edit = edit.newer) {
      if (batchOf(edit).failure() == null && edit.changes(slot)) {
        Change change = new Change(Long.MAX_VALUE, batchOf(edit));
        if (!seen.test(change)) {
          return change;
        }
      }
    }
    return null;
  }

  public boolean areAllIn(Dependencies visible) {
    for (Edit edit = oldest; edit != null; edit = edit.newer) {
      if (!visible.contains(batchOf(edit))) {
        return false;
      }
    }
    return true;
  }

  /** Returns a visible batch that has no result yet, and whose edit passes a test. */
  public @Nullable Batch find(Dependencies visible, Predicate<Edit> test) {
    for (Edit edit = oldest; edit != null; edit = edit.newer) {
      if (!batchOf(edit).isSettled() && test.test(edit) && visible.contains(batchOf(edit))) {
        return edit.batch;
      }
    }
    return null;
  }

  /** Returns the last batch of another thread that changes a slot and has no result yet. */
  public @Nullable Batch newestHidden(int slot, Dependencies visible) {
    Batch last = requireNonNull(newest).changes(slot) ? newest.batch : null;
    for (Edit edit = last == null ? oldest : null; edit != null; edit = edit.newer) {
      last = edit.changes(slot) ? edit.batch : last;
    }
    return last == null || last.isRun || last.isSettled() || visible.contains(last) ? null : last;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** Each edit remembers its last result, so this is cheap while the chain's base stays put. */
  public Slots over(Slots copy, Dependencies visible) {
    Slots version = copy;
    int from = 0;
    for (Edit edit = oldest; edit != null; edit = edit.newer) {
      from = visible.skipTo(batchOf(edit), from);
      if (visible.isAt(from, batchOf(edit))) {
        version = edit.over(version);
      }
    }
    return version;
  }

  /** Lays them all over a copy, if each depends on the one before and suits what that has made. */
  public @Nullable UnsavedVersion allOver(Slots copy) {
    Slots version = copy;
    for (Edit edit = oldest; edit != null; edit = edit.newer) {
      if (batchOf(edit).stripe == Batch.SEVERAL
          || edit.mayNotSuit(version)
          || (edit.newer != null && !batchOf(edit.newer).dependencies.contains(batchOf(edit)))) {
        return null;
      }
      version = edit.over(version);
    }
    return new UnsavedVersion(newest(), version);
  }

  private static Batch batchOf(Edit overlay) {
    return requireNonNull(overlay.batch);
  }
}

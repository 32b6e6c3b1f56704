package io.oneheap.node.section;

import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One strand's unpublished edits, in the order that it first wrote each object. */
public final class Drafts {
  /** Set from the block's first signal until all that it has written is saved or dropped. */
  public volatile @Nullable SignalledWrites signalled;

  /** Set while another thread waits for these. */
  DraftWait.@Nullable Awaited awaited;

  private final Map<Handle, Edit> edits = new LinkedHashMap<>();

  /** The edits as they were when each open atomic stretch began, innermost last. */
  private final List<Map<Handle, Edit>> marks = new ArrayList<>(0);

  /** While one call's writes can be undone alone: the edits that it has touched. */
  private final Map<Handle, Edit> undoable = new LinkedHashMap<>(4);

  private boolean isUndoable;

  // The latest of the edits. Only the strand's own calls change these.
  private @Nullable Handle lastHandle;
  private @Nullable Edit last;

  public boolean isEmpty() {
    return edits.isEmpty();
  }

  public @Nullable Edit get(Handle handle) {
    return edits.get(handle);
  }

  public Set<Handle> handles() {
    return edits.keySet();
  }

  public Set<Map.Entry<Handle, Edit>> entries() {
    return edits.entrySet();
  }

  public void forEach(BiConsumer<Handle, Edit> action) {
    edits.forEach(action);
  }

  public void put(Handle handle, Edit edit) {
    edits.put(handle, edit);
  }

  public void clear() {
    SignalledWrites writes = signalled;
    if (writes != null) {
      edits.forEach(writes::release);
    }
    endWaits();
    edits.clear();
    forgetLast();
  }

  private void endWaits() {
    if (awaited != null) {
      awaited.readers.forEach(Strand::wake);
      awaited = null;
    }
  }

  /**
   * Call this once all that the strand has signalled is saved or dropped. {@code ifParent} is the
   * strand if it has tasks, which may signal its later writes and cannot start that record.
   */
  public void endSignalled(@Nullable Strand ifParent) {
    SignalledWrites writes = signalled;
    if (writes != null) {
      signalled = ifParent == null ? null : writes.next(ifParent);
      writes.end();
    }
  }

  /** Returns the object's edit if it was written last, and the next write may go straight to it. */
  @Nullable Edit ifLast(Handle handle) {
    return Objects.equals(handle, lastHandle) ? last : null;
  }

  /** Precedes a write to the edit. */
  public void noteLast(Handle handle, Edit edit) {
    SignalledWrites writes = signalled;
    if (writes != null) {
      writes.beforeWrite(handle, edit);
    }
    if (isUndoable && edit.beginUndoable()) {
      undoable.put(handle, edit);
    }
    lastHandle = handle;
    last = edit;
  }

  public void forgetLast() {
    lastHandle = null;
    last = null;
  }

  /** Starts writes that can be undone. Unlike a mark, this copies nothing and does not nest. */
  public void beginUndoable() {
    isUndoable = true;
    forgetLast();
  }

  public boolean hasUndoable() {
    return !undoable.isEmpty();
  }

  public void forEachUndoable(BiConsumer<Handle, Edit> action) {
    undoable.forEach(action);
  }

  public void keepUndoable() {
    undoable.values().forEach(Edit::keepUndoable);
    undoable.clear();
    isUndoable = false;
  }

  /** Undoes those writes. Reports each object that no longer has an edit. */
  public void undo(Consumer<Handle> undrafted) {
    forgetLast();
    undoable.forEach(
        (handle, edit) -> {
          edit.undo();
          if (edit.isEmpty()) {
            edits.remove(handle);
            undrafted.accept(handle);
          }
        });
    keepUndoable();
  }

  int markCount() {
    return marks.size();
  }

  /** Remembers the edits as they are. */
  public void mark() {
    Map<Handle, Edit> mark = new HashMap<>();
    edits.forEach((handle, edit) -> mark.put(handle, edit.copy()));
    marks.add(mark);
  }

  public void dropMark() {
    marks.remove(marks.size() - 1);
  }

  /** Goes back to the last mark and drops it. Reports each object that no longer has an edit. */
  public void resetToMark(Consumer<Handle> undrafted) {
    Map<Handle, Edit> mark = marks.remove(marks.size() - 1);
    forgetLast();
    for (Handle handle : List.copyOf(edits.keySet())) {
      Edit marked = edits.compute(handle, (same, edit) -> mark.get(handle));
      undoable.compute(
          handle, (same, edit) -> marked != null && marked.isUndoable() ? marked : null);
      if (marked == null) {
        undrafted.accept(handle);
      }
    }
    if (edits.isEmpty()) {
      endWaits();
    }
  }
}

package io.oneheap.node.section;

import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.OutOfLine;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One strand's unpublished edits, in the order that it first wrote each object. A plain strand adds
 * its first few with no mutex, and other threads may {@link #get} them meanwhile.
 */
@OutOfLine
public final class Drafts {
  /** Up to this many are searched one by one. */
  private static final int FEW = 16;

  /** Set from the block's first signal until all that it has written is saved or dropped. */
  public volatile @Nullable SignalledWrites signalled;

  public final ServedVersions served = new ServedVersions();

  /** Set while another thread waits for these. */
  DraftWait.@Nullable Awaited awaited;

  private @Nullable Handle[] handles = new Handle[FEW];
  private @Nullable Edit[] edits = new Edit[FEW];
  private volatile int size;

  /** Null until there are more than a few. */
  private @Nullable Object2IntMap<Handle> places;

  /** The edits as they were when each open atomic stretch began, innermost last. */
  private final List<Map<Handle, Edit>> marks = new ArrayList<>(0);

  /** While one call's writes can be undone alone: the edits that it has touched. */
  private final Map<Handle, Edit> undoable = new LinkedHashMap<>(4);

  private boolean isUndoable;

  /**
   * The objects of the failed batches that the strand depends on, or null. Each counts as drafted.
   * The engine adds these at any time, so they are apart from the edits.
   */
  private volatile @Nullable Set<Handle> spoiled;

  // The latest of the edits. Only the strand's own calls change these.
  private @Nullable Handle lastHandle;
  private @Nullable Edit last;

  public boolean isEmpty() {
    return size == 0;
  }

  public int size() {
    return size;
  }

  public Handle handle(int place) {
    return Objects.requireNonNull(handles[place]);
  }

  public Edit edit(int place) {
    return Objects.requireNonNull(edits[place]);
  }

  public @Nullable Edit get(Handle handle) {
    int place = placeOf(handle);
    return place < 0 ? null : edits[place];
  }

  private int placeOf(Handle handle) {
    if (places != null) {
      return places.getOrDefault(handle, -1);
    }
    int place = size - 1;
    while (place >= 0 && handle(place).id() != handle.id()) {
      place--;
    }
    return place;
  }

  /** Returns a copy. */
  public List<Handle> handles() {
    List<Handle> all = new ArrayList<>(size);
    for (int place = 0; place < size; place++) {
      all.add(handle(place));
    }
    return all;
  }

  public void forEach(BiConsumer<Handle, Edit> action) {
    for (int place = 0; place < size; place++) {
      action.accept(handle(place), edit(place));
    }
  }

  /** Returns whether one more can be added with no mutex. */
  public boolean hasRoom() {
    return size < FEW && places == null;
  }

  /** Adds the edit of an object that has none. */
  public void put(Handle handle, Edit edit) {
    int place = size;
    if (!hasRoom()) {
      index(handle, place);
    }
    handles[place] = handle;
    edits[place] = edit;
    size = place + 1;
  }

  private void index(Handle handle, int place) {
    if (places == null) {
      places = new Object2IntOpenHashMap<>();
      for (int earlier = 0; earlier < place; earlier++) {
        places.put(handle(earlier), earlier);
      }
    }
    places.put(handle, place);
    if (place == handles.length) {
      handles = Arrays.copyOf(handles, 2 * place);
      edits = Arrays.copyOf(edits, 2 * place);
    }
  }

  /** Removes an edit. Those after it move up, and are mostly few: undone edits are the latest. */
  private void remove(Handle handle) {
    int last = size - 1;
    for (int place = placeOf(handle); place < last; place++) {
      handles[place] = handles[place + 1];
      edits[place] = edits[place + 1];
      if (places != null) {
        places.put(handle(place), place);
      }
    }
    if (places != null) {
      places.removeInt(handle);
    }
    handles[last] = null;
    edits[last] = null;
    size = last;
  }

  public void clear() {
    SignalledWrites writes = signalled;
    if (writes != null) {
      forEach(writes::release);
    }
    endWaits();
    if (places != null) {
      places = null;
      handles = new Handle[FEW];
      edits = new Edit[FEW];
    } else {
      for (int place = size - 1; place >= 0; place--) {
        handles[place] = null;
        edits[place] = null;
      }
    }
    size = 0;
    forgetLast();
  }

  /** Notes an object that the strand must read no more. Returns whether it is new. */
  public boolean spoil(Handle handle) {
    Set<Handle> all = spoiled == null ? new LinkedHashSet<>() : spoiled;
    spoiled = all;
    return all.add(handle);
  }

  public boolean hasSpoiled() {
    return spoiled != null;
  }

  boolean isSpoiled(Handle handle) {
    Set<Handle> all = spoiled;
    return all != null && all.contains(handle);
  }

  /** Forgets those objects too. There must be some. */
  public Set<Handle> takeSpoiled() {
    Set<Handle> all = Objects.requireNonNull(spoiled);
    spoiled = null;
    return all;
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

  /** Has the next write to any object pass the engine. */
  public void forgetLast() {
    served.clear();
    endLastWrite();
  }

  private void endLastWrite() {
    lastHandle = null;
    last = null;
  }

  /** Starts writes that can be undone. Unlike a mark, this copies nothing and does not nest. */
  public void beginUndoable() {
    isUndoable = true;
    endLastWrite();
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
    List<Handle> touched = new ArrayList<>(undoable.keySet());
    Collections.reverse(touched);
    for (Handle handle : touched) {
      Edit edit = Objects.requireNonNull(undoable.get(handle));
      edit.undo();
      if (edit.isEmpty()) {
        remove(handle);
        undrafted.accept(handle);
      }
    }
    keepUndoable();
  }

  int markCount() {
    return marks.size();
  }

  /** Remembers the edits as they are. */
  public void mark() {
    Map<Handle, Edit> mark = new HashMap<>();
    forEach((handle, edit) -> mark.put(handle, edit.copy()));
    marks.add(mark);
  }

  public void dropMark() {
    marks.remove(marks.size() - 1);
  }

  /** Goes back to the last mark and drops it. Reports each object that no longer has an edit. */
  public void resetToMark(Consumer<Handle> undrafted) {
    Map<Handle, Edit> mark = marks.remove(marks.size() - 1);
    forgetLast();
    for (int place = size - 1; place >= 0; place--) {
      Handle handle = handle(place);
      Edit marked = mark.get(handle);
      edits[place] = marked;
      undoable.compute(
          handle, (same, edit) -> marked != null && marked.isUndoable() ? marked : null);
      if (marked == null) {
        remove(handle);
        undrafted.accept(handle);
      }
    }
    if (isEmpty()) {
      endWaits();
    }
  }
}

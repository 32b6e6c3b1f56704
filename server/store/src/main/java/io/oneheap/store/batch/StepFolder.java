package io.oneheap.store.batch;

import java.util.ArrayList;
import java.util.List;

/**
 * Folds one object's steps into one {@link EditScript}, touching no data.
 *
 * <p>Steps that move from low slots to high ones extend the open script. A step that goes back
 * starts another, and scripts of like size are joined as in a merge sort. So n steps take n log n
 * time in any order, however long the object is.
 */
final class StepFolder {
  /** Finished scripts, oldest first, each more than twice the size of the next. */
  private final List<EditScript> finished = new ArrayList<>();

  private EditScript open = new EditScript();

  /** How many of the slots that the open script started from it has kept or dropped. */
  private int consumed;

  private int length;
  private int count;

  StepFolder(int length) {
    this.length = length;
  }

  /** Returns the object's slots after the steps so far. */
  int length() {
    return length;
  }

  /** Returns how many steps there have been. Padding counts as one. */
  int count() {
    return count;
  }

  void set(int slot, int valuePosition) {
    if (slot > length) {
      replace(length, 0, slot - length, EditScript.BLANK);
    }
    replace(slot, slot < length ? 1 : 0, 1, EditScript.flipValue(valuePosition));
  }

  void splice(int index, int removed, int inserted) {
    int start = Math.min(index, length);
    replace(start, Math.min(removed, length - start), inserted, EditScript.BLANK);
  }

  EditScript finish() {
    keepUpTo(length);
    while (!finished.isEmpty()) {
      joinLast();
    }
    return open;
  }

  private void replace(int index, int removed, int inserted, int origin) {
    count++;
    if (index < open.length()) {
      startAnother();
    }
    keepUpTo(index);
    open.add(inserted, origin);
    consumed += removed;
    length += inserted - removed;
  }

  private void keepUpTo(int index) {
    int kept = index - open.length();
    open.add(kept, consumed);
    consumed += kept;
  }

  private void startAnother() {
    keepUpTo(length);
    while (!finished.isEmpty() && finished.get(finished.size() - 1).pieces() <= 2 * open.pieces()) {
      joinLast();
    }
    finished.add(open);
    open = new EditScript();
    consumed = 0;
  }

  private void joinLast() {
    open = finished.remove(finished.size() - 1).then(open);
  }
}

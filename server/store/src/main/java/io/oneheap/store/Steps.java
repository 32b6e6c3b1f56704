package io.oneheap.store;

import java.util.ArrayList;
import java.util.List;

/**
 * Folds one object's steps into one {@link Script}, touching no data.
 *
 * <p>Steps that move from low slots to high ones extend the open script. A step that goes back
 * starts another, and scripts of like size are joined as in a merge sort. So n steps take n log n
 * time in any order, however long the object is.
 */
final class Steps {
  /** Finished scripts, oldest first, each more than twice the size of the next. */
  private final List<Script> finished = new ArrayList<>();

  private Script open = new Script();

  /** How many of the slots that the open script started from it has kept or dropped. */
  private int consumed;

  private int length;

  Steps(int length) {
    this.length = length;
  }

  /** Returns the object's slots after the steps so far. */
  int length() {
    return length;
  }

  void set(int slot, int valuePosition) {
    if (slot > length) {
      replace(length, 0, slot - length, Script.BLANK);
    }
    replace(slot, slot < length ? 1 : 0, 1, Script.flipValue(valuePosition));
  }

  void splice(int index, int removed, int inserted) {
    int start = Math.min(index, length);
    replace(start, Math.min(removed, length - start), inserted, Script.BLANK);
  }

  Script finish() {
    keepUpTo(length);
    while (!finished.isEmpty()) {
      joinLast();
    }
    return open;
  }

  private void replace(int index, int removed, int inserted, int origin) {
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
    open = new Script();
    consumed = 0;
  }

  private void joinLast() {
    open = finished.remove(finished.size() - 1).then(open);
  }
}

package io.oneheap.store.batch;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Describes a body's new slots in terms of its old ones, as a list of pieces. A piece is a count of
 * slots and their origin: an old slot and those after it, {@link #BLANK}, or one value of the
 * batch. Old slots appear in their old order.
 */
final class EditScript {
  static final int BLANK = -1;

  private final IntArrayList pieces = new IntArrayList();
  private int length;

  /** Turns a value's position in the batch's array into an origin, or such an origin back. */
  static int flipValue(int positionOrOrigin) {
    return -2 - positionOrOrigin;
  }

  static boolean isOld(int origin) {
    return origin >= 0;
  }

  int pieces() {
    return pieces.size() / 2;
  }

  int count(int piece) {
    return pieces.getInt(2 * piece);
  }

  int origin(int piece) {
    return pieces.getInt(2 * piece + 1);
  }

  /** Returns the slots of all pieces together. */
  int length() {
    return length;
  }

  void add(int count, int origin) {
    if (count == 0) {
      return;
    }
    length += count;
    int last = pieces() - 1;
    if (last >= 0 && origin >= BLANK && origin == originWithin(last, count(last))) {
      pieces.set(2 * last, count(last) + count);
    } else {
      pieces.add(count);
      pieces.add(origin);
    }
  }

  /** Returns one script with the effect of this one and then {@code next}. */
  EditScript then(EditScript next) {
    EditScript both = new EditScript();
    int mine = 0;
    int mineStart = 0;
    for (int piece = 0; piece < next.pieces(); piece++) {
      int origin = next.origin(piece);
      if (!isOld(origin)) {
        both.add(next.count(piece), origin);
        continue;
      }
      int end = origin + next.count(piece);
      for (int slot = origin; slot < end; ) {
        while (mineStart + count(mine) <= slot) {
          mineStart += count(mine++);
        }
        int taken = Math.min(end, mineStart + count(mine)) - slot;
        both.add(taken, originWithin(mine, slot - mineStart));
        slot += taken;
      }
    }
    return both;
  }

  private int originWithin(int piece, int skipped) {
    return isOld(origin(piece)) ? origin(piece) + skipped : origin(piece);
  }
}

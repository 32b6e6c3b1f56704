package io.oneheap.stripe.commit;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Premises;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/** Some batches, in the order that they were applied, each with its locks and what it changed. */
final class LockLog {
  private static final int TRAILER = 3;

  /**
   * For each batch: its locks, its {@link ChangedSlots}, both counts, its stamp and the highest
   * stamp so far. So it can be read from the end, though stamps may fall. Nothing is overwritten.
   */
  final LongArrayList numbers;

  /** Whether a snapshot may still be reading it. */
  boolean isLent;

  private final ChangedSlots slots;

  LockLog(int expectedSize) {
    numbers = new LongArrayList(expectedSize);
    slots = new ChangedSlots(numbers);
  }

  /** One batch. The one before it ends at {@link #locksAt}. */
  final class Entry {
    final int end;
    final int pairsAt;
    final int pairsEnd;
    final int locksAt;

    private Entry(int end) {
      this.end = end;
      pairsEnd = end - TRAILER;
      pairsAt = pairsEnd - 2 * (int) numbers.getLong(pairsEnd);
      locksAt = pairsAt - (int) (numbers.getLong(pairsEnd) >>> Integer.SIZE);
    }

    long stamp() {
      return numbers.getLong(end - 2);
    }

    LongList locks() {
      return numbers.subList(locksAt, pairsAt);
    }

    long idAt(int pair) {
      return numbers.getLong(pair);
    }

    long groupAt(int pair) {
      return numbers.getLong(pair + 1);
    }
  }

  int size() {
    return numbers.size();
  }

  Entry endingAt(int end) {
    return new Entry(end);
  }

  /** Returns the highest stamp of the batches before a place, or 0. */
  long highestBefore(int end) {
    return end == 0 ? 0 : numbers.getLong(end - 1);
  }

  long highest() {
    return highestBefore(size());
  }

  void add(long stamp, Premises premises, Input changes) {
    long highest = highest();
    for (int i = 0; i < premises.locks().size(); i++) {
      numbers.add(premises.locks().get(i).longValue());
    }
    int pairs = slots.add(premises.bases(), changes);
    end(premises.locks().size(), pairs, stamp, highest);
  }

  void add(long stamp, LongList locks, LongList pairs) {
    long highest = highest();
    numbers.addAll(locks);
    numbers.addAll(pairs);
    end(locks.size(), pairs.size() / 2, stamp, highest);
  }

  /** Returns false if there is no batch to move. */
  boolean moveLastTo(LockLog other) {
    if (size() == 0) {
      return false;
    }
    Entry last = endingAt(size());
    other.add(last.stamp(), last.locks(), numbers.subList(last.pairsAt, last.pairsEnd));
    numbers.size(last.locksAt);
    return true;
  }

  private void end(int locks, int pairs, long stamp, long highest) {
    numbers.add((long) locks << Integer.SIZE | pairs);
    numbers.add(stamp);
    numbers.add(Math.max(highest, stamp));
  }
}

package io.oneheap.node.engine.cache;

import io.oneheap.protocol.Ids;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * Maps ids to numbers. The ids of one {@linkplain Ids#run run} lie side by side, so objects that
 * come and go together share their cache lines, where a library's table would scatter them.
 */
public final class IdNumbers {
  public static final int ABSENT = -1;

  private static final long FREE = 0;

  /** A collision moves an id on by more than a run, so that its neighbours move with it. */
  private static final int STRIDE = Ids.RUN_LENGTH + 1;

  /** Times this, modulo a power of two, a distance is a number of strides. */
  private static final int PER_STRIDE =
      BigInteger.valueOf(STRIDE).modInverse(BigInteger.ONE.shiftLeft(32)).intValue();

  /** At most half full. */
  private long[] ids = new long[16];

  private int[] numbers = new int[ids.length];
  private int size;

  int size() {
    return size;
  }

  public int get(long id) {
    int at = seek(id);
    return ids[at] == FREE ? ABSENT : numbers[at];
  }

  /** Returns the number that the id had. */
  public int put(long id, int number) {
    int at = seek(id);
    int before = ids[at] == FREE ? ABSENT : numbers[at];
    numbers[at] = number;
    if (ids[at] == FREE) {
      ids[at] = id;
      if (2 * ++size > ids.length) {
        grow();
      }
    }
    return before;
  }

  /** Closes the gap with any later entry that would otherwise be cut off from its home. */
  public void remove(long id) {
    int gap = seek(id);
    if (ids[gap] == FREE) {
      return;
    }
    size--;
    int mask = ids.length - 1;
    for (int at = (gap + STRIDE) & mask; ids[at] != FREE; at = (at + STRIDE) & mask) {
      if (((at - home(ids[at])) * PER_STRIDE & mask) >= ((at - gap) * PER_STRIDE & mask)) {
        ids[gap] = ids[at];
        numbers[gap] = numbers[at];
        gap = at;
      }
    }
    ids[gap] = FREE;
  }

  /** Returns the ids that pass a test. Those of one run are near each other. */
  long[] idsWhere(LongPredicate test) {
    LongArrayList found = new LongArrayList();
    for (long id : ids) {
      if (id != FREE && test.test(id)) {
        found.add(id);
      }
    }
    return found.toLongArray();
  }

  void clear() {
    Arrays.fill(ids, FREE);
    size = 0;
  }

  private void grow() {
    long[] oldIds = ids;
    int[] oldNumbers = numbers;
    ids = new long[2 * oldIds.length];
    numbers = new int[ids.length];
    for (int from = 0; from < oldIds.length; from++) {
      if (oldIds[from] != FREE) {
        int at = seek(oldIds[from]);
        ids[at] = oldIds[from];
        numbers[at] = oldNumbers[from];
      }
    }
  }

  /** Returns where an id is, or else where it would go. */
  private int seek(long id) {
    int mask = ids.length - 1;
    int at = home(id) & mask;
    while (ids[at] != id && ids[at] != FREE) {
      at = (at + STRIDE) & mask;
    }
    return at;
  }

  private static int home(long id) {
    return (int) HashCommon.mix(Ids.run(id)) + Ids.placeInRun(id);
  }
}

package io.oneheap.node.object;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The values of a long body that is spliced in the middle, as a queue or a sorted map is. Its
 * leaves differ in length, so a splice copies those that it touches and the table of all, and moves
 * no other slot. Immutable.
 */
final class RaggedLeaves {
  /** A splice that would move fewer slots than this is as quick in an ordinary tree. */
  static final int MIN_SLOTS = 2048;

  /** No leaf that is cut here is longer than twice this, or shorter than a quarter of it. */
  private static final int LEAF_SLOTS = 256;

  /** Each is an {@code Object[]} or a {@link Piece}. */
  private final Object[] leaves;

  /** Each leaf's first slot, and then the length. */
  private final int[] starts;

  private final long savedBytes;

  private RaggedLeaves(Object[] leaves, int[] starts, long savedBytes) {
    this.savedBytes = savedBytes;
    this.leaves = leaves;
    this.starts = starts;
  }

  static RaggedLeaves of(int length, IntFunction<@Nullable Object> value) {
    @Nullable Object[] all = new Object[length];
    Arrays.setAll(all, value);
    return new RaggedLeaves(new Object[0], new int[1], 0).replace(0, 0, all);
  }

  /** Takes over leaves that, but for the last, are equally long. */
  static RaggedLeaves ofLeaves(Object[] leaves, int leafSlots, int length) {
    int[] starts = new int[leaves.length + 1];
    Arrays.setAll(starts, leaf -> Math.min(length, leaf * leafSlots));
    return new RaggedLeaves(leaves, starts, savedBy(leaves, 0, leaves.length));
  }

  private static long savedBy(Object[] leaves, int from, int to) {
    return Arrays.stream(leaves, from, to).mapToLong(Piece::savedBytes).sum();
  }

  /** Returns the sum of {@link Piece#savedBytes}. */
  long savedBytes() {
    return savedBytes;
  }

  long lostByWrite(int slot) {
    int leaf = leafOf(slot);
    return Piece.lostByWrite(leaves[leaf], slot - starts[leaf]);
  }

  @Nullable Object get(int slot) {
    int leaf = leafOf(slot);
    return Piece.values(leaves[leaf])[slot - starts[leaf]];
  }

  /** See {@link Slots#sharedRun}. */
  int sharedRun(int slot, RaggedLeaves other, int otherSlot) {
    int leaf = leafOf(slot);
    int otherLeaf = other.leafOf(otherSlot);
    return leaves[leaf] == other.leaves[otherLeaf]
            && slot - starts[leaf] == otherSlot - other.starts[otherLeaf]
        ? starts[leaf + 1] - slot
        : 0;
  }

  /** Returns a copy of the first slots. There must be no more than a quarter of a leaf of them. */
  @Nullable Object[] leading(int count) {
    return Arrays.copyOf(Piece.values(leaves[0]), count);
  }

  /** Leaves are mostly alike, so the first guess is mostly right. */
  private int leafOf(int slot) {
    int guess = (int) ((long) slot * leaves.length / starts[leaves.length]);
    if (starts[guess] <= slot && slot < starts[guess + 1]) {
      return guess;
    }
    int found = Arrays.binarySearch(starts, slot);
    return found >= 0 ? found : -found - 2;
  }

  RaggedLeaves with(int slot, @Nullable Object value) {
    int leaf = leafOf(slot);
    Object[] changed = leaves.clone();
    changed[leaf] = Piece.with(leaves[leaf], slot - starts[leaf], value);
    return new RaggedLeaves(changed, starts, savedBytes - lostByWrite(slot));
  }

  /** Replaces slots with nulls. At least {@link #MIN_SLOTS} must be left. */
  RaggedLeaves splice(int index, int removed, int inserted) {
    int last = starts[leaves.length] - 1;
    int from = leafOf(Math.min(index, last));
    int to = leafOf(Math.min(index + removed, last)) + 1;
    if (starts[to] - starts[from] - removed + inserted < LEAF_SLOTS / 2) {
      from = Math.max(0, from - 1);
      to = Math.min(leaves.length, to + 1);
    }
    int end = index + removed;
    @Nullable Object[] run = new Object[starts[to] - starts[from] - removed + inserted];
    copy(starts[from], index, run, 0);
    copy(end, starts[to], run, index - starts[from] + inserted);
    return replace(from, to, run);
  }

  private void copy(int from, int to, @Nullable Object[] into, int at) {
    for (int slot = from; slot < to; ) {
      int leaf = leafOf(slot);
      int count = Math.min(to, starts[leaf + 1]) - slot;
      System.arraycopy(
          Piece.values(leaves[leaf]), slot - starts[leaf], into, at + slot - from, count);
      slot += count;
    }
  }

  /** Puts a run of slots, cut into equal leaves, in the place of those from one up to another. */
  private RaggedLeaves replace(int from, int to, @Nullable Object[] run) {
    int cuts = Math.max(1, run.length / LEAF_SLOTS);
    Object[] next = Arrays.copyOf(leaves, leaves.length - (to - from) + cuts);
    int[] nextStarts = Arrays.copyOf(starts, next.length + 1);
    for (int cut = 0; cut < cuts; cut++) {
      int start = (int) ((long) run.length * cut / cuts);
      int end = (int) ((long) run.length * (cut + 1) / cuts);
      next[from + cut] = cuts == 1 ? run : Arrays.copyOfRange(run, start, end);
      nextStarts[from + cut] = starts[from] + start;
    }
    System.arraycopy(leaves, to, next, from + cuts, leaves.length - to);
    int gained = run.length - (starts[to] - starts[from]);
    for (int leaf = to; leaf <= leaves.length; leaf++) {
      nextStarts[leaf - to + from + cuts] = starts[leaf] + gained;
    }
    return new RaggedLeaves(next, nextStarts, savedBytes - savedBy(leaves, from, to));
  }
}

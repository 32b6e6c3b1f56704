package io.oneheap.runtime.collections;

import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.sharing.Places;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToLongFunction;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link BitSet} with 64 bits to a slot. The last slot is never zero. A change writes only the
 * words that differ, and what has to read every word is left to a copy in the JDK's class. It
 * extends that class only so that the JDK can call it.
 */
@SuppressWarnings({"UnnecessaryLambda", "serial"})
final class SlotBits extends BitSet {
  private static final LongBinaryOperator SET = (word, mask) -> word | mask;
  private static final LongBinaryOperator CLEAR = (word, mask) -> word & ~mask;
  private static final LongBinaryOperator FLIP = (word, mask) -> word ^ mask;

  /** Of a range, this many bits are checked against reads under an unshared lock. */
  private static final long MOST_CHECKED = 1 << 12;

  private final Contents contents;

  SlotBits(Contents contents) {
    super(0);
    this.contents = contents;
  }

  private static long word(Slots version, int index) {
    return index < version.length() && version.get(index) instanceof Long bits ? bits : 0;
  }

  private static int requireIndex(int index) {
    if (index < 0) {
      throw new IndexOutOfBoundsException("Negative bit index: " + index);
    }
    return index;
  }

  private static void requireRange(int from, int to) {
    if (requireIndex(from) > requireIndex(to)) {
      throw new IndexOutOfBoundsException("fromIndex: " + from + " > toIndex: " + to);
    }
  }

  /** Combines each word from {@code first} up to {@code end} with its mask. */
  private void change(int first, int end, IntToLongFunction masks, LongBinaryOperator how) {
    Slots version = contents.read();
    int firstKept = Integer.MAX_VALUE;
    int endKept = 0;
    for (int index = first; index < end; index++) {
      long mask = masks.applyAsLong(index);
      long word = how.applyAsLong(word(version, index), mask);
      if (word != word(version, index)) {
        contents.set(index, word);
      } else if (how.applyAsLong(0, mask) != 0 || how.applyAsLong(-1L, mask) != -1L) {
        firstKept = Math.min(firstKept, index);
        endKept = index + 1;
      }
    }
    if (firstKept < version.length()) {
      contents.wasSet(firstKept, endKept);
    } else if (firstKept < endKept) {
      contents.removal(false); // The words may have been dropped when they became zero.
    }
    Slots changed = contents.read();
    int inUse = changed.length();
    while (inUse > 0 && word(changed, inUse - 1) == 0) {
      inUse--;
    }
    if (inUse < changed.length()) {
      contents.splice(inUse, changed.length() - inUse, 0);
    }
  }

  private void change(int index, LongBinaryOperator how) {
    int word = requireIndex(index) / Long.SIZE;
    Runnable writes = () -> change(word, word + 1, any -> 1L << index, how);
    if (Places.areNoted()) {
      Places.setMember(contents.handle(), index, isSet(index), writes);
    } else {
      writes.run();
    }
  }

  private void change(int from, int to, LongBinaryOperator how) {
    requireRange(from, to);
    if (Places.areNoted()) {
      IntStream.range(from, (int) Math.min(to, from + MOST_CHECKED))
          .forEach(index -> Places.setMember(contents.handle(), index, isSet(index), () -> {}));
    }
    if (from < to) {
      int first = from / Long.SIZE;
      int last = (to - 1) / Long.SIZE;
      change(
          first,
          last + 1,
          word -> (word == first ? -1L << from : -1L) & (word == last ? -1L >>> -to : -1L),
          how);
    }
  }

  private void change(BitSet other, LongBinaryOperator how) {
    long[] masks = other.toLongArray();
    int end = Math.max(masks.length, contents.read().length());
    change(0, end, word -> word < masks.length ? masks[word] : 0, how);
  }

  @Override
  public void set(int index) {
    change(index, SET);
  }

  @Override
  public void set(int index, boolean value) {
    change(index, value ? SET : CLEAR);
  }

  @Override
  public void set(int from, int to) {
    change(from, to, SET);
  }

  @Override
  public void set(int from, int to, boolean value) {
    change(from, to, value ? SET : CLEAR);
  }

  @Override
  public void clear() {
    int words = contents.read().length();
    if (contents.removal(words > 0)) {
      contents.splice(0, words, 0);
    }
  }

  @Override
  public void clear(int index) {
    change(index, CLEAR);
  }

  @Override
  public void clear(int from, int to) {
    change(from, to, CLEAR);
  }

  @Override
  public void flip(int index) {
    change(index, FLIP);
  }

  @Override
  public void flip(int from, int to) {
    change(from, to, FLIP);
  }

  @Override
  public void and(BitSet other) {
    change(other, (word, mask) -> word & mask);
  }

  @Override
  public void andNot(BitSet other) {
    change(other, CLEAR);
  }

  @Override
  public void or(BitSet other) {
    change(other, SET);
  }

  @Override
  public void xor(BitSet other) {
    change(other, FLIP);
  }

  @Override
  public boolean get(int index) {
    boolean isSet = isSet(index);
    found(index, isSet);
    return isSet;
  }

  private boolean isSet(int index) {
    return (word(contents.read(), requireIndex(index) / Long.SIZE) & 1L << index) != 0;
  }

  /** Notes the bit that the program is told of, if there is one, and returns its index. */
  private int found(int index, boolean isSet) {
    if (index >= 0 && Places.areNoted()) {
      Places.sawMember(contents.handle().id(), index, isSet);
    }
    return index;
  }

  @Override
  public BitSet get(int from, int to) {
    return copy().get(from, to);
  }

  @Override
  public int nextSetBit(int from) {
    return found(next(from, 0), true);
  }

  @Override
  public int nextClearBit(int from) {
    return found(next(from, -1L), false);
  }

  /** Finds a bit that differs from {@code unwanted}'s. One word past the end has all clear. */
  private int next(int from, long unwanted) {
    Slots version = contents.read();
    int first = requireIndex(from) / Long.SIZE;
    long mask = -1L << from;
    for (int index = first; index <= Math.max(first, version.length()); index++, mask = -1L) {
      long found = (word(version, index) ^ unwanted) & mask;
      if (found != 0) {
        return index * Long.SIZE + Long.numberOfTrailingZeros(found);
      }
    }
    return -1;
  }

  @Override
  public int previousSetBit(int from) {
    Slots version = contents.read();
    int last = (int) Math.min(from, (long) version.length() * Long.SIZE);
    return found(previous(version, last, 0), true);
  }

  @Override
  public int previousClearBit(int from) {
    return found(previous(contents.read(), from, -1L), false);
  }

  private static int previous(Slots version, int from, long unwanted) {
    if (from == -1) {
      return -1;
    }
    long mask = -1L >>> ~from;
    for (int index = requireIndex(from) / Long.SIZE; index >= 0; index--, mask = -1L) {
      long found = (word(version, index) ^ unwanted) & mask;
      if (found != 0) {
        return index * Long.SIZE + Long.SIZE - 1 - Long.numberOfLeadingZeros(found);
      }
    }
    return -1;
  }

  @Override
  public int length() {
    return previousSetBit(Integer.MAX_VALUE) + 1;
  }

  @Override
  public int size() {
    return Math.max(1, contents.read().length()) * Long.SIZE;
  }

  @Override
  public boolean isEmpty() {
    return contents.read().length() == 0;
  }

  @Override
  public long[] toLongArray() {
    Slots version = contents.read();
    long[] words = new long[version.length()];
    Arrays.setAll(words, index -> word(version, index));
    return words;
  }

  BitSet copy() {
    return BitSet.valueOf(toLongArray());
  }

  @Override
  public byte[] toByteArray() {
    return copy().toByteArray();
  }

  @Override
  public int cardinality() {
    return copy().cardinality();
  }

  @Override
  public boolean intersects(BitSet other) {
    return copy().intersects(other);
  }

  @Override
  public IntStream stream() {
    return copy().stream();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return copy().equals(other);
  }

  @Override
  public int hashCode() {
    return copy().hashCode();
  }

  @Override
  public String toString() {
    return copy().toString();
  }
}

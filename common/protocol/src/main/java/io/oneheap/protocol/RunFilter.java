package io.oneheap.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of {@linkplain Ids#run runs}, by which a node says roughly what it caches. A run
 * sets two bits of one word, so a test loads one word, and a filter can be folded to half its size.
 */
public final class RunFilter {
  private static final int MAX_WORDS = 1 << 17;

  /** With at most one bit in this many set, under 3% of other runs pass. */
  private static final int BITS_PER_SET_BIT = 6;

  private long[] words;

  /** Makes an empty filter with room for about this many runs. */
  public RunFilter(int runs) {
    this(new long[Integer.highestOneBit(Math.min(MAX_WORDS, 1 + runs / 2))]);
  }

  private RunFilter(long[] words) {
    this.words = words;
  }

  /** Returns a filter of these ids that is as small as their runs allow. */
  public static RunFilter of(long[] ids) {
    RunFilter filter = new RunFilter(ids.length);
    for (long id : ids) {
      filter.add(id);
    }
    filter.shrink();
    return filter;
  }

  /** Returns an empty filter of the same size. */
  public RunFilter emptied() {
    return new RunFilter(new long[words.length]);
  }

  /** Returns what {@link #mayHave} takes. Both sides of a connection must get the same. */
  public static long hashOf(long id) {
    long hash = Ids.run(id) * 0x9E3779B97F4A7C15L;
    return (hash ^ hash >>> 32) * 0xD6E8FEB86659FD93L;
  }

  public void add(long id) {
    long hash = hashOf(id);
    words[wordOf(hash, words.length)] |= bitsOf(hash);
  }

  public boolean mayHave(long hash) {
    return (~words[wordOf(hash, words.length)] & bitsOf(hash)) == 0;
  }

  /** Returns how many words it has, which is a power of two. */
  public int words() {
    return words.length;
  }

  public long word(int index) {
    return words[index];
  }

  /** Returns which of so many words has a hash's bits. */
  public static int wordOf(long hash, int words) {
    return (int) (hash >>> 32) & (words - 1);
  }

  public static long bitsOf(long hash) {
    return 1L << (hash >>> 58) | 1L << (hash >>> 52 & 63);
  }

  private void shrink() {
    long set = 0;
    for (long word : words) {
      set += Long.bitCount(word);
    }
    int length = words.length;
    while (length > 1 && set * BITS_PER_SET_BIT <= (long) length / 2 * Long.SIZE) {
      length /= 2;
      for (int at = 0; at < length; at++) {
        words[at] |= words[at + length];
      }
    }
    words = Arrays.copyOf(words, length);
  }

  public void write(Output out) {
    out.writeVar(words.length);
    for (long word : words) {
      out.writeFixed(word);
    }
  }

  public static RunFilter read(Input in) {
    long[] words = new long[in.readCount(MAX_WORDS)];
    if (Integer.bitCount(words.length) != 1) {
      throw new MalformedException("a filter has " + words.length + " words");
    }
    for (int at = 0; at < words.length; at++) {
      words[at] = in.readFixed();
    }
    return new RunFilter(words);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RunFilter filter && Arrays.equals(words, filter.words);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(words);
  }

  @Override
  public String toString() {
    return "a filter of " + words.length + " words";
  }
}

package io.oneheap.runtime.types;

/** Hash functions that decide where saved entries are, and so may never change. */
public final class StableHash {
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  private StableHash() {}

  /** Returns an odd number. */
  public static long ofText(String text) {
    long hash = text.length();
    long block = 0;
    for (int i = 0; i < text.length(); i++) {
      block = block << Character.SIZE | text.charAt(i);
      if (i % 4 == 3) {
        hash = combine(hash, block);
      }
    }
    return combine(hash, block) | 1;
  }

  public static long ofBits(long bits) {
    return combine(1, bits) | 1;
  }

  /** Mixes two numbers, in order, with SplitMix64's finalizer. */
  public static long combine(long hash, long next) {
    long mixed = hash * GOLDEN + next;
    mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }
}

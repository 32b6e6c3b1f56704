package io.oneheap.node.strand;

import java.util.Arrays;

/**
 * The stripes whose objects a moment has shown, and for each a stamp through which those objects
 * are known not to have changed. The moment may take any stamp up to the lowest of these.
 */
public final class ShownStripes {
  private long stripes;
  private long[] unchangedThrough;
  private long lowest = Long.MAX_VALUE;

  ShownStripes(int count) {
    unchangedThrough = new long[count];
  }

  /** Returns the set of them. */
  public long stripes() {
    return stripes;
  }

  public long unchangedThrough(int stripe) {
    return unchangedThrough[stripe];
  }

  /** Returns the latest stamp that suits all that was shown, or the greatest number. */
  public long lowest() {
    return lowest;
  }

  /** Notes a read of a copy that was loaded after its stripe had reached {@code through}. */
  void add(int stripe, long through) {
    if ((stripes >>> stripe & 1) == 0) {
      if (stripe >= unchangedThrough.length) { // The strand is older than the node's first join.
        unchangedThrough = Arrays.copyOf(unchangedThrough, stripe + 1);
      }
      unchangedThrough[stripe] = through;
      stripes |= 1L << stripe;
      lowest = Math.min(lowest, through);
    }
  }

  /** Notes that what a stripe has shown is still the same at a later stamp. */
  public void extend(int stripe, long through) {
    unchangedThrough[stripe] = through;
    lowest = Long.MAX_VALUE;
    for (long left = stripes; left != 0; left &= left - 1) {
      lowest = Math.min(lowest, unchangedThrough[Long.numberOfTrailingZeros(left)]);
    }
  }

  void clear() {
    stripes = 0;
    lowest = Long.MAX_VALUE;
  }
}

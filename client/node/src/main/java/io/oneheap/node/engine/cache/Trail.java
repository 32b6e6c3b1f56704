package io.oneheap.node.engine.cache;

/**
 * What the node has learnt about one walk of a collection's keys, values or buckets. It sizes the
 * next {@link Lot}, and decides whether what the walk has passed is worth caching.
 */
public final class Trail {
  private static final int FIRST_WINDOW = 32;
  private static final int MAX_WINDOW = 1024;

  /** Parts are fetched for all elements if those of one in this many are read. */
  private static final int ELEMENTS_PER_LOOK = 16;

  /** The trail that sums up the whole walk: this one, or that of a map's buckets. */
  private final Trail whole;

  private volatile long length;
  private volatile int window = FIRST_WINDOW;
  private long elements;
  private long bytes;
  private double bytesPerElement;

  // Over all the trails that this one sums up.
  private double allBytesPerElement;
  private long allBytes;
  private boolean isTooLong;

  private boolean withParts = true;
  private boolean hasMissedParts;

  public Trail() {
    whole = this;
  }

  /** Begins a trail over another part of the same elements. */
  public Trail(Trail whole) {
    this.whole = whole;
  }

  /** Says that the collection has at least this many elements. Any thread may call this. */
  public void expect(long count) {
    if (count > length) {
      length = count;
    }
  }

  /** Returns how many elements to ask for next. Any thread may call this. */
  public int window() {
    return window;
  }

  boolean wantsParts() {
    return withParts;
  }

  /** Aims below the bound, since a lot that the stripe cuts short costs a round trip. */
  void brought(int count, long weight, int maxBytes) {
    long fitting = 3L * maxBytes / 4 * count / Math.max(1, weight);
    window =
        (int) Math.max(1, Math.min(fitting, Math.min(MAX_WINDOW, Math.max(window, 2 * count))));
    elements += count;
    bytes += weight;
    whole.allBytes += weight;
    whole.allBytesPerElement -= bytesPerElement;
    bytesPerElement = (double) bytes / Math.max(1, elements);
    whole.allBytesPerElement += bytesPerElement;
  }

  /** Hears how many parts of some elements were sent, were read, and had to be fetched singly. */
  void passed(int count, int sent, int read, int faults) {
    if (!withParts) {
      hasMissedParts = faults * ELEMENTS_PER_LOOK >= count;
      withParts = hasMissedParts;
    } else if (!hasMissedParts && sent > 0 && read == 0 && count >= ELEMENTS_PER_LOOK) {
      withParts = false;
    }
  }

  /** Returns whether caching all that the walk will bring would displace much else. */
  boolean passesBy(long capacityBytes, long freeBytes) {
    double all = whole.allBytesPerElement * whole.length;
    whole.isTooLong |= 4 * all > capacityBytes && all - whole.allBytes > freeBytes;
    return whole.isTooLong;
  }
}

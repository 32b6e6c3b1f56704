package io.oneheap.protocol.net;

import java.util.Optional;

/**
 * The id that a stripe gets when it is created, and that its servers keep on disk. It names the
 * stripe's place. Only the {@link StripeList} says which ids make up a heap now.
 *
 * <p>A heap that is founded with one stripe has a positive random id. With several, the bits are,
 * highest first: a one, their count less one, the stripe's index, and the heap's random number. A
 * stripe that is added later has zeros for the count, and a random number of its own.
 */
public final class StripeId {
  private static final int INDEX_BITS = 6;
  private static final int HEAP_BITS = Long.SIZE - 1 - 2 * INDEX_BITS;
  private static final long INDEX_MASK = (1 << INDEX_BITS) - 1;
  private static final long HEAP_MASK = (1L << HEAP_BITS) - 1;

  private StripeId() {}

  /** {@code random} is positive, and the same for all the stripes of one heap. */
  public static long of(long random, int stripe, int count) {
    return count == 1 ? random : added(random, stripe) | (count - 1L) << (HEAP_BITS + INDEX_BITS);
  }

  /** Returns an id for a stripe that will join a running heap. */
  public static long added(long random, int stripe) {
    return Long.MIN_VALUE | (long) stripe << HEAP_BITS | (random & HEAP_MASK);
  }

  public static boolean isAdded(long id) {
    return count(id) == 0;
  }

  /**
   * Returns the id that a stripe has after a recovery. Any other's new id serves as {@code random}.
   */
  public static long renewed(long id, long random) {
    return (id < 0 ? id & ~HEAP_MASK : 0) | (random & HEAP_MASK) | 1;
  }

  /** Returns whether a stripe owns a partition before any has moved. */
  public static boolean ownsAtFirst(long id, int partition) {
    return !isAdded(id) && partition % count(id) == stripe(id);
  }

  /** Given a founding stripe's id, returns the heap's, which is that of its first stripe. */
  public static long heap(long id) {
    return id < 0 ? id & ~(INDEX_MASK << HEAP_BITS) : id;
  }

  public static int stripe(long id) {
    return id < 0 ? (int) (id >> HEAP_BITS & INDEX_MASK) : 0;
  }

  /** Returns how many stripes the heap was founded with, or 0 if this one was added. */
  public static int count(long id) {
    int others = (int) (id >> (HEAP_BITS + INDEX_BITS) & INDEX_MASK);
    return id >= 0 ? 1 : others == 0 ? 0 : others + 1;
  }

  /** Given a founding stripe's id, returns another's. */
  public static long sibling(long id, int stripe) {
    return heap(id) | (long) stripe << HEAP_BITS;
  }

  /**
   * Says what is wrong, and how to mend it, if a server that should be in {@code stripe} holds this
   * id. The words follow the name of the server or of its directory.
   */
  public static Optional<String> misplacement(long id, int stripe) {
    if (stripe(id) != stripe) {
      return Optional.of(
          ("holds stripe %d, and the settings put stripe %d there. Give each server its own"
                  + " directory, and list the stripes in the same order everywhere")
              .formatted(stripe(id), stripe));
    }
    return Optional.empty();
  }
}

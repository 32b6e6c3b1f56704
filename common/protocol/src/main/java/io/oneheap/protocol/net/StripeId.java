package io.oneheap.protocol.net;

import java.util.Optional;

/**
 * The id that a stripe gets when its heap is created, and that its servers keep on disk. It says
 * which heap the stripe belongs to, its place there, and how many stripes there are.
 *
 * <p>A heap of one stripe has a positive random id. With several, the bits are, highest first: a
 * one, the count less one, the stripe's index, and the heap's random number.
 */
public final class StripeId {
  private static final int INDEX_BITS = 6;
  private static final int HEAP_BITS = Long.SIZE - 1 - 2 * INDEX_BITS;
  private static final long INDEX_MASK = (1 << INDEX_BITS) - 1;

  private StripeId() {}

  /** {@code random} is positive, and the same for all the stripes of one heap. */
  public static long of(long random, int stripe, int count) {
    if (count == 1) {
      return random;
    }
    long place = (count - 1L) << INDEX_BITS | stripe;
    return Long.MIN_VALUE | place << HEAP_BITS | (random & ((1L << HEAP_BITS) - 1));
  }

  /** Returns the id of the heap, which is that of its first stripe. */
  public static long heap(long id) {
    return id < 0 ? id & ~(INDEX_MASK << HEAP_BITS) : id;
  }

  public static int stripe(long id) {
    return id < 0 ? (int) (id >> HEAP_BITS & INDEX_MASK) : 0;
  }

  public static int count(long id) {
    return id < 0 ? (int) (id >> (HEAP_BITS + INDEX_BITS) & INDEX_MASK) + 1 : 1;
  }

  /** Returns the id of another stripe of the same heap. */
  public static long sibling(long id, int stripe) {
    return heap(id) | (long) stripe << HEAP_BITS;
  }

  /**
   * Says what is wrong, and how to mend it, if a server that should be in {@code stripe} of {@code
   * count} holds this id. The words follow the name of the server or of its directory.
   */
  public static Optional<String> misplacement(long id, int stripe, int count) {
    if (count(id) != count) {
      return Optional.of(
          ("belongs to a heap of %s, and the settings list %s. List the heap's own stripes. To"
                  + " change their number, back up the heap and restore it")
              .formatted(stripes(count(id)), stripes(count)));
    }
    if (stripe(id) != stripe) {
      return Optional.of(
          ("holds stripe %d, and the settings put stripe %d there. Give each server its own"
                  + " directory, and list the stripes in the same order everywhere")
              .formatted(stripe(id), stripe));
    }
    return Optional.empty();
  }

  /** Like {@link #misplacement}, for a server that should hold the stripe with the wanted id. */
  public static Optional<String> mismatch(long id, long wanted) {
    if (id == wanted) {
      return Optional.empty();
    }
    return misplacement(id, stripe(wanted), count(wanted))
        .or(
            () ->
                Optional.of(
                    ("holds stripe %d of the heap %016x, not of %016x. If its address is wrong,"
                            + " correct it. If the stripe has lost its data, restore the whole heap"
                            + " from a backup")
                        .formatted(stripe(id), heap(id), heap(wanted))));
  }

  private static String stripes(int count) {
    return count == 1 ? "1 stripe" : count + " stripes";
  }
}

package io.oneheap.stripe.copies;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Counts how often readers have waited for each version. Objects with the same hash share a place,
 * which goes to the one that has most of its waits.
 */
final class ReadWaits {
  private static final int PLACES = 1 << 15;

  // What each place has, side by side.
  private static final int ID = 0;
  private static final int STAMP = 1;
  private static final int COUNT = 2;
  private static final int NUMBERS = 3;

  /** It takes no room until the first wait. */
  private long[] places = {};

  /** Counts a wait, and returns how many are known for the version. */
  long add(long id, long stamp) {
    if (places.length == 0) {
      places = new long[PLACES * NUMBERS];
    }
    int at = ((int) HashCommon.mix(id) & (PLACES - 1)) * NUMBERS;
    if (places[at + ID] != id && --places[at + COUNT] > 0) {
      return 0;
    } else if (places[at + ID] != id || places[at + STAMP] != stamp) {
      places[at + ID] = id;
      places[at + STAMP] = stamp;
      places[at + COUNT] = 0;
    }
    return ++places[at + COUNT];
  }
}

package io.oneheap.runtime.collections.maps;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** The keys that a view of a sorted map may hold. A null bound leaves that side open. */
record KeyRange(@Nullable Bound low, @Nullable Bound high) {
  static final KeyRange ALL = new KeyRange(null, null);

  /** One end of a range. */
  record Bound(@Nullable Object key, boolean inclusive) {}

  boolean contains(@Nullable Object key, Comparator<@Nullable Object> order) {
    return admits(new Bound(key, true), order);
  }

  /** Returns the part of this range between two bounds, where null keeps this range's own. */
  KeyRange within(@Nullable Bound from, @Nullable Bound to, Comparator<@Nullable Object> order) {
    for (Bound bound : new Bound[] {from, to}) {
      // Comparing a key with itself refuses one that the order cannot take.
      if (bound != null && (order.compare(bound.key, bound.key) != 0 || !admits(bound, order))) {
        throw new IllegalArgumentException("key out of range");
      }
    }
    if (from != null && to != null && order.compare(from.key, to.key) > 0) {
      throw new IllegalArgumentException("fromKey > toKey");
    }
    return new KeyRange(from != null ? from : low, to != null ? to : high);
  }

  /**
   * Does {@link #within} as a skip list does, which lets a new lower bound be the old upper one,
   * and the other way round.
   */
  KeyRange withinOrEmpty(
      @Nullable Bound from, @Nullable Bound to, Comparator<@Nullable Object> order) {
    Bound newLow = new KeyRange(low, null).within(from, null, order).low;
    Bound newHigh = new KeyRange(null, high).within(null, to, order).high;
    return ALL.within(newLow, newHigh, order);
  }

  private boolean admits(Bound bound, Comparator<@Nullable Object> order) {
    return (low == null || isInside(order.compare(bound.key, low.key), low, bound))
        && (high == null || isInside(order.compare(high.key, bound.key), high, bound));
  }

  private static boolean isInside(int inwards, Bound edge, Bound bound) {
    return inwards > 0 || (inwards == 0 && (edge.inclusive || !bound.inclusive));
  }
}

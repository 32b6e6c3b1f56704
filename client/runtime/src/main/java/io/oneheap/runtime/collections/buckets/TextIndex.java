package io.oneheap.runtime.collections.buckets;

import org.jspecify.annotations.Nullable;

/**
 * Finds a map's keys by {@code equals}, and gives each one's <i>place</i>: the {@link KeyHash} of
 * its text. It is used under the {@linkplain MapHeader#locked map's guard}, on that strand.
 */
interface TextIndex {
  /** Stands for the places of equal keys that a map had before its index could tell. */
  long SEVERAL = KeyHash.NONE;

  @Nullable Long get(Object key);

  /** Returns the place that was there, if any. */
  @Nullable Long putIfAbsent(Object key, long place);

  void remove(Object key, long place);
}

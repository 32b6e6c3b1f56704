package io.oneheap.runtime.collections.buckets;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.types.Kinds;

/** Tells ahead of a write whether a shared concurrent map would take a key. */
public final class StorableKeys {
  private StorableKeys() {}

  public static boolean include(Object key) {
    try {
      KeyHash.requireStable(key);
    } catch (UnshareableException hashCouldDiffer) {
      return false;
    }
    return !KeyHash.hasChangeablePart(key, StorableKeys::isUnshareable);
  }

  private static boolean isUnshareable(Object part) {
    return Kinds.of(part.getClass()) instanceof Kinds.Refusal && KeyHash.of(part) == KeyHash.NONE;
  }
}

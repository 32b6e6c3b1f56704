package io.oneheap.runtime.collections.buckets;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Values that a cache stores in place of a changeable key during its load. To store the key would
 * share it, and the loader may still write to it.
 */
public final class StandIns {
  /** Stands for all the keys that have no hash until they are shared. */
  public static final Object FOR_UNHASHED = forHash(KeyHash.NONE);

  private StandIns() {}

  private static Object forHash(long hash) {
    return List.of("oneheap/stand-in", hash);
  }

  /** Returns null for an immutable key, which needs none. */
  public static @Nullable Object of(Object key) {
    return KeyHash.hasChangeablePart(key, any -> true) ? forHash(KeyHash.of(key)) : null;
  }

  /** Returns those under which a load of this key may have begun. */
  public static List<Object> allOf(Object key) {
    Object own = of(key);
    if (own == null) {
      return List.of();
    }
    return KeyHash.hasIdentity(key) ? List.of(own, FOR_UNHASHED) : List.of(own);
  }
}

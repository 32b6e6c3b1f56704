package io.oneheap.runtime.collections.buckets;

import io.oneheap.runtime.sharing.DeepCopy;
import java.util.List;
import java.util.function.Function;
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

  /**
   * Returns what a load is marked under. If it can be, that is equal to the key, so that even an
   * earlier release's eviction finds it. No copy is equal if it rests on an unshared identity.
   */
  public static Object forLoad(Object key) {
    return copyOrHash(key, DeepCopy::of);
  }

  /** A loader that holds no lock could not write to any part that the mark had shared. */
  public static Object forUnlockedLoad(Object key) {
    return copyOrHash(key, DeepCopy::ofWhole);
  }

  private static Object copyOrHash(Object key, Function<Object, @Nullable Object> copier) {
    Object byHash = of(key);
    if (byHash == null) {
      return key;
    }
    try {
      Object copy = copier.apply(key);
      return copy != null && key.equals(copy) && byHash.equals(of(copy)) ? copy : byHash;
    } catch (RuntimeException needsUncopiedPart) {
      return byHash;
    }
  }

  /** Returns one made of the key's hash, or null for an immutable key, which needs none. */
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

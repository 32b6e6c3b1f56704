package io.oneheap.runtime.collections.buckets;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.collections.contents.Contents;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How a cache's map differs from any other. A <i>stray</i> is a key that is not where this node
 * would put it, since it or its class has changed. One that has expired causes no exception.
 */
public final class CacheRules<V> {
  /** Whether a live stray causes none either, since its value can be worked out again. */
  final boolean allowStrays;

  private final BucketMap<?, V> map;
  private final Predicate<V> hasExpired;

  private CacheRules(BucketMap<?, V> map, Predicate<V> hasExpired, boolean allowStrays) {
    this.map = map;
    this.hasExpired = hasExpired;
    this.allowStrays = allowStrays;
  }

  /** The rules last on this node for as long as it keeps the map's instance. */
  public static <V> CacheRules<V> applyTo(
      BucketMap<?, V> map, Predicate<V> hasExpired, boolean allowStrays) {
    CacheRules<V> rules =
        new CacheRules<>(map, hasExpired, allowStrays || map.storedKeys.allowStrays());
    map.cacheRules = rules;
    return rules;
  }

  boolean hasExpired(@Nullable Object value) {
    return hasExpired.test(Contents.cast(value));
  }

  /** Removes the values that are unwanted, whatever has become of their keys. */
  public void sweep(Predicate<V> unwanted) {
    map.bulk.sweep(cursor -> unwanted.test(cursor.value()));
  }

  /** Removes the strays, if another version of the program may have stored this key elsewhere. */
  public void removeStraysLike(Object key) {
    try {
      map.storedKeys.walkIfDisputed(key);
    } catch (UnshareableException foundStray) {
      map.bulk.sweep(
          cursor -> {
            Object stored = StoredKeys.readableKey(cursor);
            return stored != null && map.table.bucketId(KeyHash.of(stored)) != cursor.bucket().id();
          });
    }
  }
}

package io.oneheap.runtime.cache;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.oneheap.Heap;
import io.oneheap.runtime.collections.buckets.CacheRules;
import io.oneheap.runtime.jvm.Apart;
import io.oneheap.runtime.stored.CacheState;
import io.oneheap.runtime.stored.Cached;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;

/** The caches that this node has asked for. Thread-safe. Not for programs. */
public final class SharedCaches {
  public static final String ROOT_PREFIX = "oneheap/cache/";

  private final Heap heap;
  private final Map<String, Asked> byName = new ConcurrentHashMap<>();

  private record Asked(long lifeNanos, long maxEntries, SharedCache<?, ?> cache) {}

  public SharedCaches(Heap heap) {
    this.heap = heap;
  }

  @SuppressWarnings("unchecked") // As for a root, the caller's casts check it.
  public <K, V> ConcurrentMap<K, V> named(String name, Duration life, long maxEntries) {
    check(name, life, maxEntries);
    long lifeNanos = NANOSECONDS.convert(life);
    Asked asked = byName.get(name);
    if (asked == null
        || asked.lifeNanos != lifeNanos
        || asked.maxEntries != maxEntries
        || asked.cache.hasOtherLimit(maxEntries)) {
      asked = Apart.call(() -> open(name, lifeNanos, maxEntries));
    }
    return (ConcurrentMap<K, V>) asked.cache;
  }

  private static void check(String name, Duration life, long maxEntries) {
    if (requireNonNull(name, "A cache needs a name.").isEmpty()) {
      throw new IllegalArgumentException("A cache's name cannot be empty.");
    } else if (requireNonNull(life, "A cache needs a life.").isNegative() || life.isZero()) {
      throw new IllegalArgumentException(
          "The life of cache \"" + name + "\" must be positive, but is " + life);
    } else if (maxEntries <= 0) {
      throw new IllegalArgumentException(
          "The maxEntries of cache \"" + name + "\" must be positive, but is " + maxEntries);
    }
  }

  private Asked open(String name, long lifeNanos, long maxEntries) {
    CacheState<Object, Object> state = heap.root(ROOT_PREFIX + name, CacheState::new);
    state.limit(lifeNanos, maxEntries);
    SharedCache<Object, Object> cache = new SharedCache<>(state, lifeNanos);
    CacheRules<Cached<Object>> rules = cache.applyRules(false);
    Asked asked = new Asked(lifeNanos, maxEntries, cache);
    if (byName.put(name, asked) == null) {
      Sweeper.start(name, state, rules);
    }
    return asked;
  }
}

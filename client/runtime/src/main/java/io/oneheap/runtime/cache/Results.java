package io.oneheap.runtime.cache;

import static java.util.Objects.requireNonNull;

import io.oneheap.ResultCache;
import io.oneheap.UnshareableException;
import io.oneheap.runtime.collections.buckets.BucketMap;
import io.oneheap.runtime.collections.buckets.CacheRules;
import io.oneheap.runtime.coordination.HeapClock;
import io.oneheap.runtime.stored.Cached;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A cache's entries as a framework's results. Thread-safe. */
final class Results implements ResultCache {
  /** Cached calls nest, and one that throws leaves its miss behind. */
  private static final int MOST_MISSES = 16;

  /** Hashes of the keys that the thread has lately missed, and not put since. */
  private static final ThreadLocal<Deque<Integer>> MISSES =
      ThreadLocal.withInitial(ArrayDeque::new);

  private final SharedCache<Object, Object> cache;
  private final BucketMap<Object, Cached<Object>> entries;
  private final CacheRules<Cached<Object>> rules;
  private final LateWrites late;

  Results(SharedCache<Object, Object> cache, BucketMap<Object, Cached<Object>> entries) {
    this.cache = cache;
    this.entries = entries;
    rules = cache.applyRules(true);
    late = new LateWrites(entries);
  }

  private static @Nullable Object resultIn(@Nullable Cached<Object> entry, Key key) {
    try {
      return entry != null && entry.suits(key.variant()) ? SharedCache.live(entry) : null;
    } catch (UnshareableException ofAnotherVersion) {
      return null;
    }
  }

  @Override
  public @Nullable Object get(Key key) {
    Object result = resultIn(late.entryOf(key.stored()), key);
    if (result == null) {
      Deque<Integer> misses = MISSES.get();
      misses.remove(missOf(key));
      misses.add(missOf(key));
      if (misses.size() > MOST_MISSES) {
        misses.remove();
      }
    }
    return result;
  }

  @Override
  public Object get(Key key, Supplier<Object> loader) {
    Object result = resultIn(late.entryOf(key.stored()), key);
    if (result != null) {
      return result;
    } else if (late.mustWait(key.stored())) {
      Consumer<Object> store = expect(key);
      result = loader.get();
      store.accept(result);
      return result;
    }
    cache.brake();
    Cached<Object> entry =
        entries.computeHere(
            key.stored(),
            old -> resultIn(old, key) != null ? old : cache.written(loader.get(), key.variant()),
            false);
    return requireNonNull(SharedCache.valueOf(entry));
  }

  private int missOf(Key key) {
    return hashCode() + key.hashCode();
  }

  @Override
  public Consumer<Object> expect(Key key) {
    MISSES.get().remove(missOf(key));
    if (late.mustWait(key.stored())) {
      Consumer<Cached<Object>> store = late.expect(key.stored(), old -> resultIn(old, key) == null);
      return result -> store.accept(cache.written(result, key.variant()));
    }
    cache.brake();
    Cached<Object> place = late.holdPlace(key.stored());
    return result -> {
      if (resultIn(place, key) == null) {
        entries.replace(key.stored(), place, cache.written(result, key.variant()));
      }
    };
  }

  @Override
  public void put(Key key, Object result) {
    boolean fillsMiss = MISSES.get().remove(missOf(key));
    if (!fillsMiss) {
      rules.removeStraysLike(key.stored());
    }
    cache.brake();
    Cached<Object> entry = cache.written(result, key.variant());
    if (late.mustWait(key.stored())) {
      late.put(key.stored(), entry, fillsMiss);
    } else {
      // A map's put under an unshared lock is refused if another node has just loaded too.
      entries.computeHere(key.stored(), old -> entry, false);
    }
  }

  @Override
  public @Nullable Object putIfAbsent(Key key, Object result) {
    cache.brake();
    late.makeNow(key.stored());
    Object present = resultIn(entries.get(key.stored()), key);
    if (present != null) {
      return present;
    }
    BucketMap.Update<Cached<Object>> update =
        entries.updateIf(
            key.stored(),
            old -> resultIn(old, key) == null,
            old -> cache.written(result, key.variant()),
            false);
    return update.applied() ? null : SharedCache.valueOf(update.before());
  }

  @Override
  public boolean evict(Key key) {
    rules.removeStraysLike(key.stored());
    Cached<Object> old =
        late.mustWait(key.stored()) ? late.remove(key.stored()) : entries.remove(key.stored());
    return old != null && !old.hasExpired(HeapClock.nanos());
  }

  @Override
  public void clear() {
    late.removeAll();
    entries.clear();
  }
}

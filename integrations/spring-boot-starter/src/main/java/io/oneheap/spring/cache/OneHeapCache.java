package io.oneheap.spring.cache;

import static java.util.Objects.requireNonNull;

import io.oneheap.ResultCache;
import io.oneheap.UnshareableException;
import io.oneheap.spring.stored.CacheParts;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.support.AbstractValueAdaptingCache;

/** One of Spring's caches, over one of the heap's. Thread-safe. */
final class OneHeapCache extends AbstractValueAdaptingCache {
  private final String name;
  private final ConcurrentMap<Object, Object> store;
  private final ResultCache results;

  OneHeapCache(String name, ConcurrentMap<Object, Object> store) {
    this(name, store, ((ResultCache.Source) store).results());
  }

  private OneHeapCache(String name, ConcurrentMap<Object, Object> store, ResultCache results) {
    super(true);
    this.name = name;
    this.store = store;
    this.results = results;
  }

  /** See {@link ResultCache#forCall}. */
  OneHeapCache forCall() {
    return new OneHeapCache(name, store, results.forCall());
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean equals(@Nullable Object other) {
    return other instanceof OneHeapCache cache && store == cache.store;
  }

  @Override
  public int hashCode() {
    return System.identityHashCode(store);
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public Object getNativeCache() {
    return store;
  }

  @Override
  protected Object toStoreValue(@Nullable Object result) {
    return result == null ? CacheParts.NULL : CacheParts.shareable(result);
  }

  @Override
  protected @Nullable Object fromStoreValue(@Nullable Object stored) {
    return stored == CacheParts.NULL ? null : stored;
  }

  @Override
  protected @Nullable Object lookup(Object key) {
    ResultCache.Key stored = Keys.of(key, results);
    return stored == null ? null : results.get(stored);
  }

  /** Of all the nodes' threads that miss at once, one loads. */
  @Override
  @SuppressWarnings("unchecked")
  public <T> @Nullable T get(Object key, Callable<T> loader) {
    ResultCache.Key stored = Keys.of(key, results);
    return (T)
        fromStoreValue(
            stored == null ? load(key, loader) : results.get(stored, () -> load(key, loader)));
  }

  private Object load(Object key, Callable<?> loader) {
    Object result;
    try {
      result = loader.call();
    } catch (Exception e) {
      throw new ValueRetrievalException(key, loader, e);
    }
    return toStoreValue(result);
  }

  @Override
  public @Nullable CompletableFuture<?> retrieve(Object key) {
    ValueWrapper found = get(key);
    return found == null ? null : CompletableFuture.completedFuture(found);
  }

  /** No lock can be held until a future completes, so threads that miss at once each load. */
  @Override
  @SuppressWarnings({"unchecked", "NullAway"}) // A future may complete with null.
  public <T> CompletableFuture<T> retrieve(Object key, Supplier<CompletableFuture<T>> loader) {
    ValueWrapper found = get(key);
    if (found != null) {
      return CompletableFuture.completedFuture((T) found.get());
    }
    ResultCache.Key stored = Keys.of(key, results);
    Consumer<Object> unlessEvicted = stored == null ? result -> {} : results.expect(stored);
    return requireNonNull(loader.get())
        .thenApply(
            result -> {
              unlessEvicted.accept(toStoreValue(result));
              return result;
            });
  }

  @Override
  public void put(Object key, @Nullable Object result) {
    ResultCache.Key stored = Keys.of(key, results);
    if (stored != null) {
      results.put(stored, toStoreValue(result));
    }
  }

  @Override
  public @Nullable ValueWrapper putIfAbsent(Object key, @Nullable Object result) {
    ResultCache.Key stored = Keys.of(key, results);
    if (stored == null) { // Its caller may take the answer for a lock.
      throw new UnshareableException(Keys.whyNotStored(key.getClass()));
    }
    return toValueWrapper(results.putIfAbsent(stored, toStoreValue(result)));
  }

  @Override
  public void evict(Object key) {
    evictIfPresent(key);
  }

  @Override
  public boolean evictIfPresent(Object key) {
    ResultCache.Key stored = Keys.of(key, results);
    return stored != null && results.evict(stored);
  }

  @Override
  public void clear() {
    results.clear();
  }

  @Override
  public boolean invalidate() {
    boolean hadAny = !store.isEmpty();
    clear();
    return hadAny;
  }
}

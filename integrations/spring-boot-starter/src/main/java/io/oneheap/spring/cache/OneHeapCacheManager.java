package io.oneheap.spring.cache;

import io.oneheap.FrameworkHooks;
import io.oneheap.Heap;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;

/** Makes a cache in the heap for any name that is asked for. Thread-safe. */
final class OneHeapCacheManager implements CacheManager {
  private final Heap heap;
  private final String prefix;
  private final OneHeapCachingProperties settings;
  private final Map<String, OneHeapCache> caches = new ConcurrentHashMap<>();

  OneHeapCacheManager(Heap heap, String namespace, OneHeapCachingProperties settings) {
    this.heap = heap;
    this.prefix = "spring/" + namespace + "/";
    this.settings = settings;
    settings.caches().keySet().forEach(this::getCache);
  }

  @Override
  public Cache getCache(String name) {
    OneHeapCache cache = caches.get(name);
    if (cache == null) {
      String inHeap = prefix + name;
      cache =
          new OneHeapCache(
              name, heap.cache(inHeap, settings.lifeOf(name), settings.maxEntriesOf(name)));
      caches.put(name, cache);
    }
    return cache.forCall(); // Spring asks anew for each call of a cached method.
  }

  /** Any node may have made a cache. The {@link Heap} bean may be the program's own wrapper. */
  @Override
  public Collection<String> getCacheNames() {
    List<String> inHeap = ((FrameworkHooks) Heap.connect()).cacheNames(prefix);
    return Stream.concat(caches.keySet().stream(), inHeap.stream()).distinct().sorted().toList();
  }
}

package check;

import io.oneheap.Heap;
import java.util.ArrayList;
import java.util.List;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** Evicts the first hundred keys of a cache, or misses later ones. */
@RestController
@EnableCaching
public class Fares {
  private final CacheManager caches;

  Fares(CacheManager caches) {
    this.caches = caches;
  }

  @GetMapping("/evict")
  void evict(@RequestParam String cache) {
    Cache fares = caches.getCache(cache);
    Heap heap = Heap.connect();
    Object lock = heap.root("fares", ArrayList::new);
    for (int i = 0; i < 100; i++) {
      String key = "train " + i;
      if (cache.equals("atomic")) {
        heap.atomically(List.of(lock), () -> fares.evict(key));
      } else {
        fares.evict(key);
      }
    }
  }

  /** Returns the milliseconds of the longest miss. */
  @GetMapping("/miss")
  long miss(@RequestParam String cache, @RequestParam int from) {
    long longest = 0;
    for (int i = from; i < from + 200; i++) {
      long start = System.nanoTime();
      caches.getCache(cache).get("train " + i);
      longest = Math.max(longest, System.nanoTime() - start);
    }
    return longest / 1_000_000;
  }
}

package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.failed;
import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Journal.ok;
import static promises.load.Load.heap;
import static promises.load.Load.loop;
import static promises.load.Load.random;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Two shared caches: one whose values are their puts' ids and expire soon, and one that counts. */
final class Caches {
  private static final String COUNTER = "cached";
  private static final int[] LIVES = {150, 1000, 5000};

  static void start() {
    loop("brief", 60, Caches::useBrief);
    loop("lasting", 200, Caches::useLasting);
  }

  static void audit() {
    log("total", COUNTER, lasting().getOrDefault(COUNTER, 0L));
  }

  private static Map<String, Long> lasting() {
    return heap.cache("lasting", Duration.ofDays(1), 1000);
  }

  private static void useLasting() {
    Map<String, Long> cache = lasting();
    if (random(2) == 0) {
      long start = now(), count = cache.getOrDefault(COUNTER, 0L);
      log("count", COUNTER, count, start, now());
    } else {
      long id = begin("add", COUNTER);
      ok(id, cache.merge(COUNTER, 1L, Long::sum));
    }
  }

  private static void useBrief() {
    int life = LIVES[random(LIVES.length)];
    Map<String, Long> cache = heap.cache("brief", Duration.ofMillis(life), 100_000);
    // The keys move on, since a write with an unknown outcome explains any later miss of its own.
    long start = now();
    String key = "brief" + (start / 3_000_000 - random(1 + random(8)));
    Long found =
        switch (random(12)) {
          case 0 -> remove(cache, key);
          case 1, 2 -> put(cache, key, life);
          case 3 -> load(cache, key, life);
          case 4 -> walk(cache).get(key);
          default -> cache.get(key);
        };
    log("found", key, found == null ? 0 : found, start, now());
  }

  private static Long remove(Map<String, Long> cache, String key) {
    long id = begin("remove", key);
    Long old = cache.remove(key);
    ok(id, old == null ? 0 : old);
    return old;
  }

  private static Long put(Map<String, Long> cache, String key, int life) {
    long id = beginPut(key, life);
    Long old = cache.put(key, id);
    ok(id, 0);
    return old;
  }

  /** Returns what was there, as a put does. */
  private static Long load(Map<String, Long> cache, String key, int life) {
    long id = beginPut(key, life), value = cache.computeIfAbsent(key, absent -> id);
    if (value == id) {
      ok(id, 0);
      return null;
    }
    failed(id, "present");
    return value;
  }

  private static long beginPut(String key, int life) {
    long id = begin("put", key);
    log("life", id, life * 1000L);
    return id;
  }

  private static Map<String, Long> walk(Map<String, Long> cache) {
    Map<String, Long> seen = new HashMap<>();
    cache.forEach(seen::put);
    return seen;
  }
}

package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Journal.ok;
import static promises.load.Load.heap;
import static promises.load.Load.random;
import static promises.load.Load.sleep;
import static promises.load.Load.slot;
import static promises.load.Load.steadyLoop;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A cache of a rising version. Loads are slow, and each rise is followed by a clear. Each node also
 * clears a map of its own, so that what is left there shows whether a clear's exception was true.
 */
final class Clears {
  /** Enough for a clear to take several batches. */
  private static final int OWN_ENTRIES = 24;

  /** The last clear of this node's own map, until its entries have been counted. */
  private static long uncounted;

  static void start() {
    Map<Integer, Long> cache = World.thing("cache");
    AtomicLong version = World.thing("version");
    steadyLoop(
        "cache-load",
        40,
        () -> {
          long start = now(),
              value = cache.computeIfAbsent(random(1 + random(6)), key -> load(version));
          log("cached", value, start, now());
        });
    steadyLoop(
        "cache-clear",
        600,
        () -> {
          long start = now(), next = version.incrementAndGet();
          Section.around(
              () -> {
                Section.signals(); // Other nodes refill it, so nothing shows what this one saved.
                cache.clear();
                return null;
              });
          log("cleared", next, start, now());
        });
    steadyLoop("own-clear", 100, Clears::clearOwn);
  }

  private static void clearOwn() {
    String name = "cleared" + slot;
    Map<Integer, Long> own = World.thing(name);
    if (uncounted != 0) {
      log("remaining", uncounted, own.size(), OWN_ENTRIES);
      uncounted = 0;
    }
    heap.atomically(
        List.of(World.<Object>thing("filling" + slot)),
        () -> {
          for (int key = 0; key < OWN_ENTRIES; key++) {
            own.put(key, 1L);
          }
        });
    long id = uncounted = begin("clear", name);
    Section.around(
        () -> {
          own.clear();
          return null;
        });
    ok(id, 0);
  }

  private static long load(AtomicLong version) {
    long value = version.get(), from = now();
    sleep(random(30) == 0 ? 1500 : random(60));
    log("loaded", value, from, now());
    return value;
  }
}

package promises.load;

import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Load.random;
import static promises.load.Load.sleep;
import static promises.load.Load.steadyLoop;

import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** A cache of a rising version. Loads are slow, and each rise is followed by a clear. */
final class Clears {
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
                Section.signals(); // A clear saves batch by batch, and those are not recorded.
                cache.clear();
                return null;
              });
          log("cleared", next, start, now());
        });
  }

  private static long load(AtomicLong version) {
    long value = version.get(), from = now();
    sleep(random(30) == 0 ? 1500 : random(60));
    log("loaded", value, from, now());
    return value;
  }
}

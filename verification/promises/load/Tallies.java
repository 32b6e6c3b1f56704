package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.failed;
import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Journal.ok;
import static promises.load.Load.loop;
import static promises.load.Load.random;
import static promises.load.Load.slot;

import java.util.List;
import java.util.concurrent.TimeUnit;
import promises.load.World.Counters;
import promises.load.World.Tally;

/** Things that count by themselves, and one plain counter that is updated under the wrong locks. */
final class Tallies {
  static final List<String> NAMES = List.of("atomic", "adder", "latch", "permits", "synced");

  static void start() {
    loop("counters", 15, Tallies::any);
    for (int i = 0; i < 2; i++) {
      Object lock = World.thing("wrong" + slot + i);
      loop("wrong" + i, 80, () -> incrementUnder(lock, World.thing("tally"), "tally"));
    }
  }

  static long read(Counters counters, String name) {
    return switch (name) {
      case "atomic" -> counters.atomic.get();
      case "adder" -> counters.adder.sum();
      case "latch" -> (1 << 30) - counters.latch.getCount();
      case "permits" -> counters.permits.availablePermits();
      default -> counters.synced.getOrDefault("count", 0L);
    };
  }

  private static void any() throws InterruptedException {
    Counters counters = World.thing("counters");
    String name = NAMES.get(random(NAMES.size()));
    if (random(3) == 0) {
      long start = now(), count = random(2) == 0 ? read(counters, name) : counters.readInCall(name);
      log("count", name, count, start, now());
    } else if (name.equals("permits") && random(5) < 3) {
      long id = begin("subtract", name);
      if (Journal.timed(() -> counters.permits.tryAcquire(5, TimeUnit.MILLISECONDS))) {
        ok(id, 0);
      } else {
        failed(id, "none");
      }
    } else {
      long id = begin("add", name);
      ok(id, add(counters, name));
    }
  }

  /** The new count, or 0 if the call does not tell. */
  private static long add(Counters counters, String name) {
    switch (name) {
      case "atomic":
        return random(2) == 0
            ? counters.atomic.incrementAndGet()
            : counters.atomic.updateAndGet(n -> n + 1);
      case "synced":
        return counters.synced.merge("count", 1L, Long::sum);
      case "adder":
        counters.adder.increment();
        return 0;
      case "latch":
        counters.latch.countDown();
        return 0;
      default:
        counters.permits.release();
        return 0;
    }
  }

  static void incrementUnder(Object lock, Tally tally, String name) {
    long id = begin("add", name), count;
    try {
      synchronized (lock) {
        count = tally.count + 1;
        Writes.dawdle();
        tally.count = count;
      }
      ok(id, count);
    } catch (io.oneheap.BatchRefusedException expected) {
      failed(id, "refused");
      Section.caught(expected, id);
    }
  }
}

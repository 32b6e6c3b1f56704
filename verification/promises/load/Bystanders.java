package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.now;
import static promises.load.Journal.ok;
import static promises.load.Load.loop;
import static promises.load.Load.sleep;
import static promises.load.Load.slot;
import static promises.load.Load.stopping;
import static promises.load.Load.stripes;

/**
 * Threads that each need one stripe and no other. Every node has them, and node 4 has nothing else.
 */
final class Bystanders {
  static void start() {
    for (int stripe = 0; stripe < stripes; stripe++) {
      String own = Keys.solo(stripe, slot),
          common = Keys.solo(stripe, 9),
          slow = Keys.solo(stripe, 8);
      loop("bystander-" + own, 50, () -> write(own));
      loop("bystander-" + common, 100, () -> write(common));
      if (slot < Keys.WRITERS) {
        continue;
      }
      for (int i = 0; i < 2; i++) {
        loop("slow" + i + "-" + slow, 100, () -> holdLong(slow));
      }
    }
  }

  private static void write(String key) {
    Cell cell = World.cell(key);
    long id = begin("bystander", key);
    String result = Writes.under(key, token -> Writes.append(key, id, token));
    ok(id, result);
    long start = now();
    Reads.record("unlocked", key, new Cell.Look(-1, cell.last, true), start, 0, 0);
  }

  /** Holds a lock for longer than the timeout, while its fellow waits for it. */
  private static void holdLong(String key) {
    long id = begin("slow", key);
    ok(
        id,
        Writes.under(
            key,
            token -> {
              for (long until = now() + 20_000_000; now() < until && !stopping; ) {
                sleep(100);
              }
              return Writes.append(key, id, token);
            }));
  }
}

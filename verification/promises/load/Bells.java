package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Journal.ok;
import static promises.load.Load.attempt;
import static promises.load.Load.loop;
import static promises.load.Load.number;
import static promises.load.Load.random;
import static promises.load.Load.sleep;
import static promises.load.Load.slot;

import java.util.concurrent.locks.Lock;
import promises.load.World.Bell;

/** Waits. Each is signalled only once, so a lost signal leaves its waiter asleep. */
final class Bells {
  static final int RUNG = 2 * Keys.WRITERS;
  private static Thread ringer;
  private static volatile boolean silenced;

  static void start() {
    for (int i = 0; i < 2; i++) {
      int number = slot * 2 + i;
      loop("wait" + i, 50, () -> Section.around(() -> await(number)));
    }
    ringer =
        Load.start(
            "ring",
            () -> {
              for (; !silenced; sleep(1 + random(50))) {
                attempt("ring", () -> ring(random(RUNG)));
              }
            });
  }

  /** The ringer outlasts every node's loops, since they wait for it. */
  static void stop() throws InterruptedException {
    silenced = true;
    if (ringer != null) {
      ringer.join(10_000);
    }
  }

  /** Each wait records the one before it that the bell knows of, which shows what was saved. */
  private static long await(int number) throws InterruptedException {
    Bell bell = World.thing("bell" + number);
    Lock lock = bell.lock;
    long id = begin("wait", "bell" + number);
    if (number % 2 == 0) {
      synchronized (bell) {
        log("asked", id, bell.asked);
        bell.asked = id;
        while (bell.rung != id) {
          bell.wait();
        }
      }
    } else {
      lock.lock();
      try {
        log("asked", id, bell.asked);
        bell.asked = id;
        while (bell.rung != id) {
          bell.ready.await();
        }
      } finally {
        lock.unlock();
      }
    }
    ok(id, 0);
    return id;
  }

  private static void ring(int number) {
    Bell bell = World.thing("bell" + number);
    Lock lock = bell.lock;
    long woken = 0;
    if (number % 2 == 1) {
      lock.lock();
      try {
        if (bell.rung != bell.asked) {
          woken = bell.rung = bell.asked;
          bell.ready.signal();
        }
      } finally {
        lock.unlock();
      }
    } else if (random(2) == 0) {
      woken = bell.ring();
    } else {
      synchronized (bell) {
        if (bell.rung != bell.asked) {
          woken = bell.rung = bell.asked;
          bell.notify();
        }
      }
    }
    if (woken != 0) {
      log("rang", woken, now());
    }
  }
}

package promises.load;

import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Load.heap;
import static promises.load.Load.loop;
import static promises.load.Load.random;
import static promises.load.Load.sleep;

import java.util.concurrent.Semaphore;

/** Holds permits that end with their node. One name has a single permit, so a leak stops all. */
final class Permits {
  static void start() {
    loop("permit-of-one", 1000, () -> hold(1));
    loop("permit-of-two", 300, () -> hold(2));
  }

  private static void hold(int count) throws InterruptedException {
    Semaphore permits = heap.permits("of" + count, count);
    permits.acquire();
    long entered = now();
    sleep(random(300));
    long left = now();
    permits.release();
    log("permit", count, entered, left, now());
  }
}

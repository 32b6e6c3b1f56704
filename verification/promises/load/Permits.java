package promises.load;

import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Load.heap;
import static promises.load.Load.loop;
import static promises.load.Load.random;
import static promises.load.Load.sleep;

import io.oneheap.HeapException;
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
    try {
      permits.release();
    } catch (HeapException e) {
      HeapException reason = (HeapException) Section.reason(e);
      log("lost-permit", e.getClass().getSimpleName(), reason.getClass().getSimpleName(), now());
      throw reason; // It still needs a cause in the run.
    }
    log("permit", count, entered, left, now());
  }
}

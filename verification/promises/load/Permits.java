package promises.load;

import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Load.heap;
import static promises.load.Load.loop;
import static promises.load.Load.random;
import static promises.load.Load.sleep;

import io.oneheap.HeapException;
import java.util.List;
import java.util.concurrent.Semaphore;

/** Holds permits that end with their node. One name has a single permit, so a leak stops all. */
final class Permits {
  static void start() {
    loop("permit-of-one", 1000, () -> hold(1));
    loop("permit-of-two", 300, () -> hold(2));
    loop("permit-undone", 500, Permits::takeAndFail);
  }

  /** Nobody releases this permit. It goes back since its atomic body throws. */
  private static void takeAndFail() {
    Semaphore permits = heap.permits("of1", 1);
    try {
      heap.atomically(
          List.of(World.cell("cold" + random(Keys.SIZES.get("cold")))),
          () -> {
            if (permits.tryAcquire()) {
              throw new Cell.Boom(0);
            }
          });
    } catch (Cell.Boom e) {
      log("permit-undone", now());
    }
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

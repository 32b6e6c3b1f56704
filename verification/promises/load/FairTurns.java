package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.failed;
import static promises.load.Journal.now;
import static promises.load.Journal.ok;
import static promises.load.Load.random;
import static promises.load.Load.sleep;
import static promises.load.Load.steadyLoop;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;

/** A fair lock and a fair semaphore, at which every node waits for much of the time. */
final class FairTurns {
  static final String LOCK = "fair-lock", PERMITS = "fair-permits";

  static void start() {
    steadyLoop(LOCK, 250, FairTurns::lock);
    steadyLoop(PERMITS, 500, FairTurns::acquire);
    steadyLoop("fair-feeder", 1200, FairTurns::release);
  }

  private static void lock() {
    Lock lock = World.thing(LOCK);
    long id = begin("turn", LOCK), entered, left;
    lock.lock();
    try {
      entered = now();
      sleep(random(8) == 0 ? 1200 : 10);
      World.<World.Tally>thing("turns").count++;
      left = now();
    } finally {
      lock.unlock();
    }
    ok(id, entered + " " + left);
  }

  /** A permit is never given back, since one that a dead node holds would be lost. */
  private static void acquire() throws InterruptedException {
    long id = begin("subtract", PERMITS);
    if (Journal.timed(() -> World.<Semaphore>thing(PERMITS).tryAcquire(15, TimeUnit.SECONDS))) {
      ok(id, 0);
    } else {
      failed(id, "none");
    }
  }

  private static void release() {
    Semaphore permits = World.thing(PERMITS);
    if (permits.availablePermits() > 0) {
      return;
    }
    long id = begin("add", PERMITS);
    permits.release();
    ok(id, 0);
  }
}

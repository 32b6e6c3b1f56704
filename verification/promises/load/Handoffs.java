package promises.load;

import static promises.load.Load.loop;
import static promises.load.Load.random;
import static promises.load.Load.sleep;
import static promises.load.Load.slot;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A thread tells another of its node, by unshared means, what it has saved or seen. That one looks.
 */
final class Handoffs {
  /** The cell has had at least this many writes. */
  record Fact(String key, long count) {}

  private static final ThreadLocal<Fact> written = new ThreadLocal<>(),
      toTell = new ThreadLocal<>();
  private static final BlockingQueue<Fact> queue = new ArrayBlockingQueue<>(2);
  private static final Object monitor = new Object();
  private static final ReentrantLock lock = new ReentrantLock();
  private static volatile Fact byVolatile;
  private static Fact byMonitor, byLock;

  static void start() {
    loop(
        "told-by-queue",
        5,
        () -> {
          Fact fact = queue.poll(100, TimeUnit.MILLISECONDS);
          if (fact != null) {
            Reads.sees("handoff-by-wait", fact);
          }
        });
    Fact[] last = new Fact[3];
    loop(
        "told-by-lock",
        0,
        () -> {
          int way = random(3);
          Fact fact = take(way);
          if (fact != last[way]) {
            Reads.sees("handoff-by-lock", last[way] = fact);
          } else {
            sleep(1);
          }
        });
  }

  static void wrote(String key, long count) {
    written.set(new Fact(key, count));
    toTell.set(written.get());
  }

  static void learned(Fact fact) {
    toTell.set(fact);
  }

  static Fact lastWrite() {
    return written.get();
  }

  /** Runs between steps, when the thread holds no shared lock. */
  static void passOn() {
    Fact fact = toTell.get();
    if (fact == null || slot >= Keys.WRITERS) {
      return;
    }
    toTell.remove();
    if (fact.key().startsWith("solo") || fact.key().startsWith("side")) {
      return;
    }
    switch (random(4)) {
      case 0 -> queue.offer(fact);
      case 1 -> byVolatile = fact;
      case 2 -> {
        synchronized (monitor) {
          byMonitor = fact;
        }
      }
      default -> {
        lock.lock();
        byLock = fact;
        lock.unlock();
      }
    }
  }

  private static Fact take(int way) {
    if (way == 0) {
      return byVolatile;
    }
    if (way == 1) {
      synchronized (monitor) {
        return byMonitor;
      }
    }
    lock.lock();
    try {
      return byLock;
    } finally {
      lock.unlock();
    }
  }
}

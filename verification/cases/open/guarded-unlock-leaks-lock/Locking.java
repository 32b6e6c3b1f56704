package library;

import java.util.concurrent.locks.Lock;

/** Code outside the agent's packages. It touches no shared field itself. */
public final class Locking {
  /** An object that hands out its lock. */
  public interface Lockable {
    Lock getLock();
  }

  public static void withLock(Lockable target, Runnable work) {
    target.getLock().lock();
    try {
      work.run();
    } finally {
      target.getLock().unlock();
    }
  }

  /**
   * As Spring MVC calls an interceptor: the last step always runs, and what it throws is logged.
   */
  public static void intercepted(Runnable before, Runnable work, Runnable after) {
    before.run();
    try {
      work.run();
    } finally {
      try {
        after.run();
      } catch (RuntimeException e) {
        System.out.println("  logged " + e.getClass().getSimpleName());
      }
    }
  }
}

package io.oneheap.unwoven;

import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** The ways in which a library locks around its caller's work. */
public final class LockHelpers {
  private LockHelpers() {}

  public static void inFinally(Supplier<Lock> lock, Runnable work) {
    lock.get().lock();
    try {
      work.run();
    } finally {
      lock.get().unlock();
    }
  }

  public static void inCatch(Lock lock, Runnable work) {
    lock.lock();
    try {
      work.run();
    } catch (RuntimeException e) {
      if (!(lock instanceof ReentrantLock owned) || owned.isHeldByCurrentThread()) {
        lock.unlock();
      }
      throw e;
    }
    lock.unlock();
  }

  /** As a web framework calls an interceptor: what the last step throws goes no further. */
  public static void intercepted(Runnable before, Runnable work, Runnable after) {
    before.run();
    try {
      work.run();
    } finally {
      try {
        after.run();
      } catch (RuntimeException e) {
        System.err.println("The last step threw " + e);
      }
    }
  }
}

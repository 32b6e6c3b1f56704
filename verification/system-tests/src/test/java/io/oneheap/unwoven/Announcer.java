package io.oneheap.unwoven;

import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;

/** A library that takes its caller's lock, says so where no hook sees it, and awaits an answer. */
public final class Announcer {
  public volatile boolean isInside;
  public volatile boolean mayGoOn;

  public void inMonitor(Object monitor, Runnable work) {
    synchronized (monitor) {
      announceAndRun(work);
    }
  }

  public void underLock(Lock lock, Runnable work) {
    lock.lock();
    try {
      announceAndRun(work);
    } finally {
      lock.unlock();
    }
  }

  public Runnable before(Runnable work) {
    return () -> announceAndRun(work);
  }

  private void announceAndRun(Runnable work) {
    isInside = true;
    while (!mayGoOn) {
      LockSupport.parkNanos(1_000_000);
    }
    work.run();
  }
}

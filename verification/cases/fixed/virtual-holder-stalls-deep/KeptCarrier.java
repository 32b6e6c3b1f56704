package io.oneheap.node.host;

import java.util.concurrent.FutureTask;

/** Times how long a waiter keeps the only carrier. A slow machine can only make that longer. */
public class KeptCarrier {
  public static void main(String[] args) throws Exception {
    Mutex mutex = new Mutex();
    long leastNanos = Long.MAX_VALUE;
    for (int round = 0; round < 100; round++) {
      leastNanos = Math.min(leastNanos, keptNanos(mutex));
    }
    String verdict = leastNanos > 1_000_000 ? "ok" : "NOT SO";
    System.out.println(verdict + ": it keeps its carrier for over 1 ms: " + leastNanos + " ns");
  }

  private static long keptNanos(Mutex mutex) throws Exception {
    FutureTask<Long> next = new FutureTask<>(System::nanoTime);
    long[] beganNanos = {0};
    mutex.lock();
    Thread waiter =
        Thread.startVirtualThread(
            () -> {
              beganNanos[0] = System.nanoTime();
              Thread.startVirtualThread(next);
              mutex.lock();
              mutex.unlock();
            });
    long nextRanNanos = next.get();
    mutex.unlock();
    waiter.join();
    return nextRanNanos - beganNanos[0];
  }
}

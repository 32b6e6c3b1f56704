package io.oneheap.runtime.quartz;

import io.oneheap.Heap;
import io.oneheap.HeapException;
import io.oneheap.runtime.coordination.LockOperations;
import io.oneheap.runtime.jvm.Background;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;

/** A named lock that this node holds for as long as it is in the heap. Thread-safe. */
final class Presence {
  static final String NAME = "quartz/node " + UUID.randomUUID();

  private static final CompletableFuture<Boolean> SHOWN = new CompletableFuture<>();

  static {
    Background.start(Presence::show).setName("oneheap-quartz-presence");
  }

  private Presence() {}

  /** Returns once other nodes can see it. */
  static void await() {
    SHOWN.join();
  }

  static boolean isShown(String name) {
    Lock lock = Heap.connect().lock(name);
    if (!lock.tryLock()) {
      return true;
    }
    lock.unlock();
    return false;
  }

  @SuppressWarnings("EmptyCatch")
  private static void show() {
    for (; ; pause()) {
      try {
        holdUntilLost(Heap.connect());
      } catch (HeapException lost) {
        // The node takes it again once it has rejoined.
      }
    }
  }

  private static void holdUntilLost(Heap heap) {
    Lock lock = heap.lock(NAME);
    lock.lock();
    try {
      SHOWN.complete(true);
      for (; ; pause()) {
        LockOperations.fencingToken(lock); // Throws once the lease is lost.
      }
    } finally {
      lock.unlock();
    }
  }

  static void pause() {
    LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
  }
}

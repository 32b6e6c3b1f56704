package io.oneheap.node;

import io.oneheap.protocol.Mode;
import org.jspecify.annotations.Nullable;

/** What wakes one strand, and its place in the queue of the lock that it waits for. */
final class Waiter {
  /** About twice what it takes to wake a sleeping thread. */
  private static final long STAND_BY_NANOS = 100_000;

  private final Runnable wake;

  Mode queuedFor = Mode.NONE;

  /** Whether it has been woken ahead of its place in a turn. */
  boolean roused;

  /** Set while the lock that it waits for is about to come free, and cleared by the wake-up. */
  volatile boolean standsBy;

  /** Whether it waits for a lock only until it hears that another thread is using it. */
  boolean probes;

  int probeNumber;
  boolean heardBusy;

  /** The lock that it last queued for, and since when, for operators. */
  @Nullable Handle awaited;

  long awaitedSinceNanos;

  Waiter(Runnable wake) {
    this.wake = wake;
  }

  void endProbe() {
    probes = false;
    probeNumber = 0;
    heardBusy = false;
  }

  /** Spins for a wake-up that is about to come. Returns false if the thread should sleep for it. */
  boolean standBy() {
    if (!standsBy) {
      return false;
    }
    long startNanos = System.nanoTime();
    while (standsBy && System.nanoTime() - startNanos < STAND_BY_NANOS) {
      Thread.onSpinWait();
    }
    return !standsBy;
  }

  void wake() {
    if (standsBy) {
      standsBy = false;
    }
    wake.run();
  }
}

package io.oneheap.node.host;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Gathers the frames of one round of the sockets, so that the core takes them in one visit.
 *
 * <p>Each visit ends by waking threads. On busy processors those displace the network thread, so
 * with a visit for each frame it would fall further behind with every one.
 */
final class Arrivals {
  /** This much goes to the core at once, which bounds the memory and the length of a visit. */
  static final int MAX_BYTES = 128 << 10;

  private final Queue<Runnable> frames = new ConcurrentLinkedQueue<>();
  private final AtomicInteger bytes = new AtomicInteger();
  private final Runnable visit;
  private final Executor afterReads;
  private final Runnable visitIfAny = this::visitIfAny;

  /**
   * @param visit takes the mutex, and calls {@link #deliver}
   * @param afterReads runs a task once the network thread has read all that has arrived
   */
  Arrivals(Runnable visit, Executor afterReads) {
    this.visit = visit;
    this.afterReads = afterReads;
  }

  /** Takes the delivery of a frame, which is never empty. It needs no mutex. */
  void add(Runnable delivery, int frameBytes) {
    frames.add(delivery);
    int before = bytes.getAndAdd(frameBytes);
    if (before + frameBytes >= MAX_BYTES) {
      visit.run();
    } else if (before == 0) {
      afterReads.execute(visitIfAny);
    }
  }

  private void visitIfAny() {
    if (!frames.isEmpty()) {
      visit.run();
    }
  }

  /** Comes before every other event, so that no close or time-out passes a frame. */
  void deliver() {
    bytes.set(0);
    for (Runnable delivery; (delivery = frames.poll()) != null; ) {
      delivery.run();
    }
  }
}

package io.oneheap.spring.session;

import io.oneheap.spring.support.Chores;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Knows whether a fault has lately held this node up. It may also have held up requests, on any
 * node, that came before their sessions' deadlines. So no session expires until those have had time
 * to go on. Thread-safe.
 */
final class Stalls {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration SHORTEST = Duration.ofSeconds(1);
  private static final Duration GRACE = Duration.ofSeconds(3);

  private volatile long graceEndNanos = System.nanoTime();

  void start(Chores chores, BooleanSupplier isServed) {
    chores.repeat(
        "Looking for outages",
        POLL,
        () -> {
          if (!isServed.getAsBoolean()) {
            note();
          }
        });
  }

  /** Notes a stall if a look at a session, which began then, has been slow. */
  void noteWaitSince(long nanos) {
    if (System.nanoTime() - nanos > SHORTEST.toNanos()) {
      note();
    }
  }

  private void note() {
    graceEndNanos = System.nanoTime() + GRACE.toNanos();
  }

  boolean isInGrace() {
    return graceEndNanos - System.nanoTime() > 0;
  }

  void awaitEndOfGrace() {
    BlockCopies.holdsWithin(GRACE, () -> !isInGrace());
  }
}

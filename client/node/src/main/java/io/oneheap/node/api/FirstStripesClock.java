package io.oneheap.node.api;

import io.oneheap.HeapUnavailableException;
import io.oneheap.node.host.CoreRunner;
import io.oneheap.protocol.message.ActiveClock;
import java.time.Duration;

/**
 * The clocks by which shared things fall due. Each stripe counts time for itself, so they are
 * always those of stripe 0, which is never removed, and never those of an object that can move.
 */
public final class FirstStripesClock {
  private final CoreRunner runner;
  private final Duration timeLimit;

  FirstStripesClock(CoreRunner runner, Duration timeLimit) {
    this.runner = runner;
    this.timeLimit = timeLimit;
  }

  /** Waits only if that stripe has never welcomed this node. */
  public ActiveClock read() {
    if (!runner.await(core -> core.memberships().get(0).knowsClock(), timeLimit)) {
      throw new HeapUnavailableException(
          "Stripe 0 keeps the heap's time, and has not served this node within "
              + timeLimit.toMillis()
              + " ms. See `oneheap status`.");
    }
    return runner.call(() -> runner.core().memberships().get(0).activeClock());
  }
}

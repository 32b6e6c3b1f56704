package io.oneheap.node.object;

import io.oneheap.protocol.Mode;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What wakes one strand, and its place in the queue of the lock that it waits for. */
public final class Waiter {
  private final Runnable wake;

  public Mode queuedFor = Mode.NONE;

  public boolean servesCalls;

  /**
   * Set while its thread offers a section that may log or print. It prints the lines of an answer
   * that the thread has stopped waiting for.
   */
  public @Nullable Consumer<@Nullable Object[]> printsLate;

  /** Set once that section's answer has come. */
  public @Nullable OutputTurn outputTurn;

  /** Whether the printers at the lock that it is queued for may be waiting for its thread. */
  boolean blocksPrinters;

  /** Whether it has been woken ahead of its place in a turn. */
  public boolean roused;

  /** Set while the lock that it waits for is about to come free, and cleared by the wake-up. */
  public volatile boolean standsBy;

  /** Whether it waits for a lock only until it hears that another thread is using it. */
  public boolean probes;

  /** Set before a try of another kind, and reset as that ends. */
  public TryKind tryKind = TryKind.IN_TURN;

  public int probeNumber;
  public boolean heardBusy;

  /** For how many ticks, outside any outage, its probe has had no answer. */
  public int probeTicks;

  /** When it last knew that a thread was using the lock that it waits for, or began to wait. */
  public long holderSeenNanos;

  /** Set while it waits for a lock only unless another thread keeps that. */
  public @Nullable KeeperWait keeperWait;

  /** The lock that it last queued for, and since when, for operators. */
  public @Nullable Handle awaited;

  public long awaitedSinceNanos;

  /**
   * Set from when it sends a call to the holder of {@link #awaited} until the call takes effect or
   * fails. After a decline it stays set until the strand asks for the lock itself.
   */
  public boolean hasCalled;

  /** Whether that call has yet to leave. */
  public boolean awaitsPlace;

  public Waiter(Runnable wake) {
    this.wake = wake;
  }

  public boolean awaitsLock() {
    return queuedFor != Mode.NONE || hasCalled;
  }

  /**
   * Returns whether it is queued for a lock whose grant is here, and so waits for other threads.
   */
  public boolean isBehindLocalThread() {
    Lock lock = queuedFor == Mode.NONE || awaited == null ? null : awaited.lock;
    return lock != null && lock.granted().covers(queuedFor);
  }

  /** Returns whether it is queued, and another thread is ahead of it or may go just as well. */
  public boolean hasRivalInQueue() {
    Lock lock = queuedFor == Mode.NONE || awaited == null ? null : awaited.lock;
    return lock != null && (lock.next() != this || lock.hasSeveralInTurn());
  }

  /** Returns whether it is trying to read, and may pass the writers that wait. */
  public boolean passesWriters() {
    return probes && tryKind != TryKind.IN_TURN;
  }

  public boolean onlyLooks() {
    return probes && tryKind == TryKind.LOOKING;
  }

  public void endProbe() {
    probes = false;
    probeNumber = 0;
    heardBusy = false;
    probeTicks = 0;
  }

  public void wake() {
    if (standsBy) {
      standsBy = false;
    }
    wake.run();
  }
}

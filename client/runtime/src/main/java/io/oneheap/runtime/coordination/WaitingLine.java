package io.oneheap.runtime.coordination;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.host.TimedCalls;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.monitors.FairLine;
import io.oneheap.runtime.monitors.HeapLock;
import io.oneheap.runtime.monitors.Waiters;
import io.oneheap.runtime.sharing.Additions;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.shipping.Traps;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's threads that wait for the same thing from a {@link Gauge}. Only the first watches it,
 * so a change wakes one thread on each node. A thread that holds shared locks stalls while any of
 * their stripes is down, and would hold up the rest. So it watches for itself, or in a fair line
 * does so once it has stalled.
 */
final class WaitingLine {
  private final Gauge gauge;
  private final ReentrantLock front;
  private final AtomicInteger waitingApart = new AtomicInteger();

  /** How long the first may wait before it tries again although nothing has changed. */
  private final LongSupplier patienceNanos;

  WaitingLine(Gauge gauge, boolean fair) {
    this(gauge, fair, () -> Waiters.FOREVER);
  }

  WaitingLine(Gauge gauge, boolean fair, LongSupplier patienceNanos) {
    this.patienceNanos = patienceNanos;
    this.gauge = gauge;
    this.front = new ReentrantLock(fair);
  }

  int length() {
    return front.getQueueLength() + (front.isLocked() ? 1 : 0) + waitingApart.get();
  }

  /** Repeats an attempt until it gives a result. Returns null if the time passes first. */
  <T> @Nullable T await(Supplier<@Nullable T> attempt, long limitNanos)
      throws InterruptedException {
    return await(attempt, TimeLimit.of(limitNanos));
  }

  /** If the limit is not interruptible, this throws only while the thread has no place to lose. */
  <T> @Nullable T await(Supplier<@Nullable T> attempt, TimeLimit limit)
      throws InterruptedException {
    throwIfInterrupted();
    T result = front.isFair() && length() > 0 ? null : gauge.attempt(attempt, limit);
    if (result != null) {
      return result;
    }
    throwIfInterrupted();
    if (limit.limitNanos() <= 0) {
      return null;
    } else if (gauge.oneheapHandle() != null) {
      Waiters.requireAbleToWait();
    }
    if (!front.isFair() && mayStall()) {
      return watchApart(attempt, limit);
    } else if (!limit.interruptible()) {
      front.lock();
    } else if (limit.limitNanos() == Waiters.FOREVER) {
      front.lockInterruptibly();
    } else if (!front.tryLock(limit.leftNanos(), TimeUnit.NANOSECONDS)) {
      // The first may be stalled by an outage, and so not know that there is nothing.
      return front.isFair() ? null : watchApart(attempt, limit);
    }
    try {
      result = limit.await(() -> watch(attempt, limit, true));
    } finally {
      front.unlock();
    }
    return result != null || limit.leftNanos() <= 0 ? result : watchApart(attempt, limit);
  }

  /** Does {@link #await} in one order with the threads of all nodes, once the gauge is shared. */
  @Nullable Object awaitInTurn(Supplier<@Nullable Object> attempt, TimeLimit limit)
      throws InterruptedException {
    return awaitInTurn(attempt, limit, () -> lineOf(gauge));
  }

  private @Nullable Object awaitInTurn(
      Supplier<@Nullable Object> attempt, TimeLimit limit, Supplier<FairLine> lines)
      throws InterruptedException {
    throwIfInterrupted();
    // Threads that wait as the gauge is shared take their numbers one by one, at the front.
    Supplier<@Nullable Object> step =
        () -> gauge.oneheapHandle() == null ? attempt.get() : arrive(limit, lines.get());
    Object result = gauge.oneheapHandle() == null ? await(step, limit) : arrive(limit, lines.get());
    if (result instanceof FairLine.Place place) {
      try (place) {
        result =
            limit.run(Shared.node().strand(), gauge.settle(), () -> awaitAt(place, attempt, limit));
      }
    }
    if (result == null) {
      throwIfInterrupted();
    }
    return result;
  }

  /** Returns null if the call gives up. If an interrupt ended it, the thread's flag is set. */
  private FairLine.@Nullable Place arrive(TimeLimit limit, FairLine line) {
    Handle shared = gauge.settle();
    try {
      return limit.run(
          Shared.node().strand(), shared, () -> line.arrive(Mode.WRITE, within(limit)));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return null;
    }
  }

  private FairLine lineOf(Assembly owner) {
    Traps.trap("waits its turn at a fair semaphore or queue");
    gauge.settle();
    return new FairLine(requireNonNull(owner.oneheapHandle()));
  }

  private @Nullable Object awaitAt(
      FairLine.Place place, Supplier<@Nullable Object> attempt, TimeLimit limit)
      throws InterruptedException {
    FairLine line = place.line();
    boolean mayTry = !line.mustQueue() || (line.isEmptyFor(Mode.WRITE) && !hasStalled());
    Object result = mayTry ? gauge.attempt(attempt, limit) : null;
    if (result != null || isOver(limit)) {
      return result;
    }
    Waiters.requireAbleToWait();
    if (place.awaitTurn(within(limit))) {
      result = limit.await(() -> watch(attempt, limit, true));
    }
    place.close();
    return result != null || isOver(limit) ? result : watchApart(attempt, limit);
  }

  private static HeapLock.Attempt<InterruptedException> within(TimeLimit limit) {
    return (node, strand, lock, mode) ->
        Boolean.TRUE.equals(limit.await(() -> node.acquire(strand, lock, mode, limit.leftNanos())));
  }

  private static boolean isOver(TimeLimit limit) throws InterruptedException {
    if (limit.interruptible()) {
      throwIfInterrupted();
    }
    return limit.leftNanos() <= 0;
  }

  private boolean mayStall() {
    return gauge.oneheapHandle() != null && Shared.node().strand().locks().any();
  }

  /**
   * Tells whether an outage has kept this thread from the gauge for 3 s, and would keep no other.
   */
  private boolean hasStalled() {
    return mayStall()
        && gauge.attempt(this::readUnlessStalled, TimeLimit.of(0)) == null
        && TimeLimit.isServed(gauge.settle());
  }

  private @Nullable Boolean readUnlessStalled() {
    return TimedCalls.unlessStalled(Shared.node().strand(), () -> gauge.read(() -> true));
  }

  private <T> @Nullable T watchApart(Supplier<@Nullable T> attempt, TimeLimit limit)
      throws InterruptedException {
    waitingApart.incrementAndGet();
    try {
      return watch(attempt, limit, false);
    } finally {
      waitingApart.decrementAndGet();
    }
  }

  /** Returns null once the time has passed, or the thread {@code isFirst} and has stalled. */
  private <T> @Nullable T watch(Supplier<@Nullable T> attempt, TimeLimit limit, boolean isFirst)
      throws InterruptedException {
    while (true) {
      Object version = gauge.version(limit);
      if (version != null && isFirst && hasStalled()) {
        return null;
      }
      T result = version == null ? null : gauge.attempt(attempt, limit);
      if (result != null) {
        return result;
      }
      throwIfInterrupted();
      long leftNanos = limit.leftNanos();
      if (version == null || leftNanos <= 0) {
        return null;
      }
      gauge.awaitChange(version, Math.min(leftNanos, Math.max(1, patienceNanos.getAsLong())));
    }
  }

  /**
   * Waits for a queue, which says that it is empty or full only if it is. So a thread whose turn in
   * a fair line has not come makes one attempt before it gives up, if more elements or places are
   * {@code available} than threads are waiting.
   *
   * @param owner has the {@link FairLine}, and differs for a queue's two ends
   */
  @SuppressWarnings("unchecked") // A result is the attempt's.
  <T> @Nullable T awaitOrTry(
      Supplier<@Nullable T> attempt, IntSupplier available, long limitNanos, Assembly owner)
      throws InterruptedException {
    if (!front.isFair()) {
      return await(attempt, limitNanos);
    }
    TimeLimit limit = TimeLimit.of(limitNanos);
    // Its takers may be what frees the store.
    Supplier<FairLine> lines = () -> lineOf(owner).evenInFullStore();
    Supplier<@Nullable T> spare =
        () -> {
          long waiting = gauge.oneheapHandle() == null ? length() : lines.get().length();
          return waiting == 0 || gauge.test(() -> available.getAsInt() > waiting)
              ? attempt.get()
              : null;
        };
    throwIfInterrupted();
    boolean isShared = gauge.oneheapHandle() != null;
    T result =
        isShared && length() == 0
            ? gauge.attempt(() -> ifFirst(attempt, lines.get()), limit)
            : null;
    if (result == null && (limitNanos > 0 || !isShared)) {
      Additions.save(); // Those ahead may be waiting for one.
      result = (T) awaitInTurn(attempt::get, limit, lines);
    }
    result = result == null ? gauge.attempt(spare, TimeLimit.of(0)) : result;
    if (result == null) {
      throwIfInterrupted();
    }
    return result;
  }

  private static <T> @Nullable T ifFirst(Supplier<@Nullable T> attempt, FairLine line) {
    return line.isEmptyFor(Mode.WRITE) ? attempt.get() : null;
  }

  static void throwIfInterrupted() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }
}

package io.oneheap.bench.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.oneheap.Heap;
import io.oneheap.bench.workload.RequestClass;
import io.oneheap.bench.workload.Workload.Client;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * One timed stretch of requests on one node.
 *
 * <p>In a closed loop each thread makes its next request when the last returns. In an open loop
 * requests fall due at a steady rate, any free thread takes the next, and the time that a request
 * waits for a thread is part of its latency.
 */
final class Run {
  private static final long SECOND_NANOS = SECONDS.toNanos(1);

  /** Lets a request that ended just inside a second be recorded before that second is collected. */
  private static final long COLLECT_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /** An open loop goes on serving overdue requests for this long after its end. */
  private static final long GRACE_NANOS = SECOND_NANOS;

  /** A request that has not returned this long after the end counts as unserved. */
  private static final long STUCK_NANOS = SECONDS.toNanos(60);

  private final Order order;
  private final Meter meter;
  private final long startNanos;
  private final long endNanos;
  private final long requestsDue;
  private final AtomicLong requestsTaken = new AtomicLong();

  Run(Heap heap, Order order) {
    this.order = order;
    this.meter = new Meter(heap);
    long delayMillis = order.startEpochMillis() - System.currentTimeMillis();
    this.startNanos = System.nanoTime() + MILLISECONDS.toNanos(delayMillis);
    this.endNanos = startNanos + SECONDS.toNanos(order.seconds());
    this.requestsDue = (long) Math.ceil(order.ratePerSecond() * order.seconds());
  }

  /** Gives each client a thread, and reports each second as it ends. */
  void execute(List<Client> clients, Consumer<Second> reports) throws InterruptedException {
    Consumer<Client> loop = requestsDue == 0 ? this::closedLoop : this::openLoop;
    List<Thread> threads =
        clients.stream().map(client -> new Thread(() -> loop.accept(client), "client")).toList();
    threads.forEach(Thread::start);
    for (int second = 0; second < order.seconds(); second++) {
      parkUntil(startNanos + SECONDS.toNanos(second + 1L) + COLLECT_DELAY_NANOS);
      reports.accept(meter.collect(second, 0));
    }
    for (Thread thread : threads) {
      NANOSECONDS.timedJoin(thread, endNanos + STUCK_NANOS - System.nanoTime());
    }
    long stuck = threads.stream().filter(Thread::isAlive).count();
    long neverTaken = Math.max(0, requestsDue - requestsTaken.get());
    reports.accept(meter.collect(order.seconds(), stuck + neverTaken));
  }

  private void closedLoop(Client client) {
    for (long nowNanos = parkUntil(startNanos); nowNanos - endNanos < 0; ) {
      nowNanos = request(client, nowNanos);
    }
  }

  private void openLoop(Client client) {
    double gapNanos = SECOND_NANOS / order.ratePerSecond();
    for (long nowNanos = startNanos; nowNanos - endNanos < GRACE_NANOS; ) {
      long number = requestsTaken.getAndIncrement();
      if (number >= requestsDue) {
        return;
      }
      long dueNanos = startNanos + (long) (number * gapNanos);
      parkUntil(dueNanos);
      nowNanos = request(client, dueNanos);
    }
  }

  /** Returns when the request ended. */
  private long request(Client client, long dueNanos) {
    try {
      RequestClass kind = client.request();
      long nowNanos = System.nanoTime();
      meter.served(secondOf(nowNanos), kind, nowNanos - dueNanos);
      return nowNanos;
    } catch (RuntimeException e) {
      long nowNanos = System.nanoTime();
      meter.failed(secondOf(nowNanos), e, nowNanos - dueNanos);
      return nowNanos;
    }
  }

  private int secondOf(long nanos) {
    return (int) Math.min((nanos - startNanos) / SECOND_NANOS, order.seconds());
  }

  private static long parkUntil(long deadlineNanos) {
    long nowNanos = System.nanoTime();
    for (; nowNanos - deadlineNanos < 0; nowNanos = System.nanoTime()) {
      LockSupport.parkNanos(deadlineNanos - nowNanos);
    }
    return nowNanos;
  }
}

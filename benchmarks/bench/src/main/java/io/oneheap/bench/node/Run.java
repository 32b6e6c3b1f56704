package io.oneheap.bench.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.oneheap.bench.workload.RequestClass;
import io.oneheap.bench.workload.Workload.Chore;
import io.oneheap.bench.workload.Workload.Client;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * One phase on one node.
 *
 * <p>In a closed loop each thread makes its next request when the last returns. In an open loop
 * requests fall due at a steady rate, any free thread takes the next, and the time that a request
 * waits for a thread is part of its latency. Chores always run in open loops.
 */
final class Run {
  private static final long SECOND_NANOS = SECONDS.toNanos(1);

  /** Lets a request that ended just inside a second be recorded before that second is collected. */
  private static final long COLLECT_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /** An open loop goes on serving overdue requests for this long after its end. */
  private static final long GRACE_NANOS = SECOND_NANOS;

  /** A request that has not returned this long after the end counts as unserved. */
  private static final long STUCK_NANOS = SECONDS.toNanos(60);

  private final Meter meter;
  private final ThreadFactory factory;
  private final int seconds;
  private final double stagger;
  private final long startNanos;
  private final long endNanos;
  private final List<Thread> threads = new ArrayList<>();

  /**
   * @param stagger from 0 to 1: when in each gap this node's requests fall due. If all nodes had
   *     the same, an open loop would arrive in bursts.
   */
  Run(Meter meter, ThreadFactory factory, long startEpochMillis, int seconds, double stagger) {
    this.meter = meter;
    this.factory = factory;
    this.seconds = seconds;
    this.stagger = stagger;
    long delayMillis = startEpochMillis - System.currentTimeMillis();
    this.startNanos = System.nanoTime() + MILLISECONDS.toNanos(delayMillis);
    this.endNanos = startNanos + SECONDS.toNanos(seconds);
  }

  /**
   * Gives each client a thread, and reports each second as it ends.
   *
   * @param ratePerSecond this node's share of an open loop, or 0 for a closed loop
   */
  void execute(
      List<Client> clients, double ratePerSecond, List<Chore> chores, Consumer<Second> reports)
      throws InterruptedException {
    meter.restart(); // On a node that is late, the clients begin at once.
    OpenLoop requests = new OpenLoop(ratePerSecond, GRACE_NANOS);
    start("client", clients, ratePerSecond == 0 ? this::closedLoop : requests::serve);
    for (Chore chore : chores) {
      long graceNanos = chore.mustFinish() ? STUCK_NANOS : GRACE_NANOS;
      start("chore", chore.clients(), new OpenLoop(chore.perSecond(), graceNanos)::serve);
    }
    for (int second = 0; second < seconds; second++) {
      parkUntil(startNanos + SECONDS.toNanos(second + 1L) + COLLECT_DELAY_NANOS);
      reports.accept(meter.collect(second, 0));
    }
    for (Thread thread : threads) {
      NANOSECONDS.timedJoin(thread, endNanos + STUCK_NANOS - System.nanoTime());
    }
    long stuck = threads.stream().filter(Thread::isAlive).count();
    reports.accept(meter.collect(seconds, stuck + requests.neverTaken()));
  }

  private void start(String name, List<Client> clients, Consumer<Client> loop) {
    for (Client client : clients) {
      Thread thread = factory.newThread(() -> loop.accept(client));
      thread.setName(name);
      threads.add(thread);
      thread.start();
    }
  }

  private void closedLoop(Client client) {
    for (long nowNanos = parkUntil(startNanos); nowNanos - endNanos < 0; ) {
      nowNanos = request(client, nowNanos);
    }
  }

  private final class OpenLoop {
    private final double gapNanos;
    private final long graceNanos;
    private final long due;
    private final AtomicLong taken = new AtomicLong();

    OpenLoop(double perSecond, long graceNanos) {
      this.gapNanos = SECOND_NANOS / perSecond;
      this.graceNanos = graceNanos;
      this.due = (long) Math.ceil(perSecond * seconds - stagger);
    }

    void serve(Client client) {
      for (long nowNanos = startNanos; nowNanos - endNanos < graceNanos; ) {
        long number = taken.getAndIncrement();
        if (number >= due) {
          return;
        }
        long dueNanos = startNanos + (long) ((number + stagger) * gapNanos);
        parkUntil(dueNanos);
        nowNanos = request(client, dueNanos);
      }
    }

    long neverTaken() {
      return Math.max(0, due - taken.get());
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
    return (int) Math.min((nanos - startNanos) / SECOND_NANOS, seconds);
  }

  private static long parkUntil(long deadlineNanos) {
    long nowNanos = System.nanoTime();
    for (; nowNanos - deadlineNanos < 0; nowNanos = System.nanoTime()) {
      LockSupport.parkNanos(deadlineNanos - nowNanos);
    }
    return nowNanos;
  }
}

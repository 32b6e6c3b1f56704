package io.oneheap.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BackThreadTest {
  private static final long MILLI = 1_000_000;

  private final BlockingQueue<Thread> runners = new LinkedBlockingQueue<>();
  private volatile long nowNanos;
  private volatile long workNanos;
  private long frontNanos;
  private double frontShare;

  private void work() {
    nowNanos += workNanos;
    runners.add(Thread.currentThread());
  }

  /** Has the back work for a share of each of 200 ms, and returns who did the last of that. */
  private Thread runnerAt(BackThread back, double share) throws InterruptedException {
    workNanos = (long) (share * MILLI);
    Thread runner = Thread.currentThread();
    for (int round = 0; round < 200; round++) {
      back.wake();
      runner = runners.take();
      while (back.thread().getState() == Thread.State.RUNNABLE) {
        Thread.yield();
      }
      nowNanos += MILLI - workNanos;
      frontNanos += (long) (frontShare * MILLI) + (runner.equals(back.thread()) ? 0 : workNanos);
      back.tick();
    }
    return runner;
  }

  @Test
  @Timeout(60)
  void theBackHasItsOwnThreadOnlyWhileItHasMuchWork() throws InterruptedException {
    try (BackThread back = new BackThread(() -> nowNanos, () -> frontNanos)) {
      back.start(this::work, 4);
      assertThat(runnerAt(back, 0.1)).isSameAs(Thread.currentThread());
      assertThat(runnerAt(back, 0.6)).isSameAs(back.thread());
      assertThat(runnerAt(back, 0.1)).isSameAs(Thread.currentThread());
    }
  }

  @Test
  @Timeout(60)
  void itAlsoHasTheThreadWhileThatRelievesABusyFront() throws InterruptedException {
    try (BackThread back = new BackThread(() -> nowNanos, () -> frontNanos)) {
      back.start(this::work, 4);
      frontShare = 0.9;
      assertThat(runnerAt(back, 0.02)).isSameAs(Thread.currentThread());
      frontShare = 0.5;
      assertThat(runnerAt(back, 0.2)).isSameAs(back.thread());
      frontShare = 0.1;
      assertThat(runnerAt(back, 0.2)).isSameAs(Thread.currentThread());
    }
  }

  @Test
  @Timeout(60)
  void onFewProcessorsItAlwaysSharesTheFronts() throws InterruptedException {
    try (BackThread back = new BackThread(() -> nowNanos, () -> frontNanos)) {
      back.start(this::work, 2);
      assertThat(runnerAt(back, 0.9)).isSameAs(Thread.currentThread());
    }
  }
}

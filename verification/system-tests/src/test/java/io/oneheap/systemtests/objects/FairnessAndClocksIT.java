package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;

/** Locks and queues keep the order that they promise. */
class FairnessAndClocksIT extends TwoNodes {
  @Test
  void aFairLocksHolderQueuesBehindThoseThatWait() {
    share(() -> new ReentrantLock(true))
        .on(
            alice,
            lock -> {
              List<Integer> served = new ArrayList<>();
              lock.lock();
              for (int place = 0; place < 4; place++) {
                int asked = place;
                Thread thread = new Thread(() -> serve(lock, served, asked));
                thread.start();
                while (!isQueued(thread)) {
                  Thread.sleep(5);
                }
              }
              lock.unlock();
              serve(lock, served, 4);
              assertThat(served).containsExactly(0, 1, 2, 3, 4);
            });
  }

  private static boolean isQueued(Thread thread) {
    return thread.getState() == Thread.State.TIMED_WAITING
        || thread.getState() == Thread.State.WAITING;
  }

  private static void serve(ReentrantLock lock, List<Integer> served, int place) {
    lock.lock();
    try {
      served.add(place);
    } finally {
      lock.unlock();
    }
  }

  interface Timer extends Delayed {
    @Override
    default int compareTo(Delayed other) {
      return 0;
    }
  }

  static class Uptime {
    static long nanos() {
      return System.nanoTime();
    }
  }

  static class SteadyDate {
    static final long OFFSET = System.currentTimeMillis() * 1_000_000 - System.nanoTime();

    static long nanos() {
      return OFFSET + System.nanoTime();
    }
  }

  record ByUptime(long due) implements Timer {
    @Override
    public long getDelay(TimeUnit unit) {
      return unit.convert(due - Uptime.nanos(), TimeUnit.NANOSECONDS);
    }
  }

  record ByDate(long due) implements Timer {
    @Override
    public long getDelay(TimeUnit unit) {
      return unit.convert(due - SteadyDate.nanos(), TimeUnit.NANOSECONDS);
    }
  }

  @Test
  void aDelayQueueRefusesAHelpersClockOnlyIfNodesDisagreeOnIt() {
    share(() -> new DelayQueue<Timer>())
        .on(
            bob,
            timers -> {
              assertThatThrownBy(() -> timers.add(new ByUptime(0)))
                  .hasMessageContaining("nanoTime");
              timers.add(new ByDate(0));
              assertThat(timers.poll()).isEqualTo(new ByDate(0));
            });
  }
}

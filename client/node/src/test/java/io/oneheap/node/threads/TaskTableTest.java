package io.oneheap.node.threads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class TaskTableTest {
  private static final long RACE_NANOS = 2_000_000_000L;

  /** One thread adds what another takes, as with forks. A concurrent map then miscounts itself. */
  @Test
  void aTaskIsFoundWhileOthersComeAndGo() throws InterruptedException {
    TaskTable<String> table = new TaskTable<>();
    AtomicReference<Object> passed = new AtomicReference<>();
    AtomicLong missed = new AtomicLong();
    long endNanos = System.nanoTime() + RACE_NANOS;
    Runnable race =
        () -> {
          while (System.nanoTime() - endNanos < 0) {
            Object task = new Object();
            table.merge(task, "moment", (earlier, later) -> later);
            Object taken = passed.getAndSet(task);
            if (taken != null && table.remove(taken) == null) {
              missed.incrementAndGet();
            }
          }
        };
    List<Thread> threads = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      threads.add(new Thread(race));
    }
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(missed).hasValue(0);
  }
}

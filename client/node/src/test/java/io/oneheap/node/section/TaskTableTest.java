package io.oneheap.node.section;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class TaskTableTest {
  private static final long RACE_NANOS = 2_000_000_000L;

  /** One thread adds what another takes, as with forks. A concurrent map then miscounts itself. */
  @Test
  void aTaskIsFoundWhileOthersComeAndGo() throws InterruptedException {
    TaskTable<String> table = new TaskTable<>();
    Object waiting = new Object();
    table.merge(waiting, "moment", (earlier, later) -> later);
    AtomicReference<Object> passed = new AtomicReference<>();
    AtomicBoolean over = new AtomicBoolean();
    Runnable churn =
        () -> {
          while (!over.get()) {
            Object taken = passed.getAndSet(null);
            if (taken == null) {
              Object task = new Object();
              table.merge(task, "other", (earlier, later) -> later);
              taken = passed.getAndSet(task);
            }
            if (taken != null) {
              table.remove(taken);
              Reference.reachabilityFence(taken); // A real task is still to run.
            }
          }
        };
    List<Thread> threads = List.of(new Thread(churn), new Thread(churn), new Thread(churn));
    threads.forEach(Thread::start);
    long missed = 0;
    for (long start = System.nanoTime(); System.nanoTime() - start < RACE_NANOS; ) {
      missed += table.get(waiting) == null ? 1 : 0;
    }
    over.set(true);
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(missed).isZero();
    assertThat(table.remove(waiting)).isEqualTo("moment");
  }
}

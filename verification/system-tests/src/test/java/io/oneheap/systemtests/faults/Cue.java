package io.oneheap.systemtests.faults;

import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;

/** Lets tasks on one node wait for each other, without the heap. */
final class Cue {
  private static final Map<String, CountDownLatch> CUES = new ConcurrentHashMap<>();

  private Cue() {}

  static void give(String name) {
    latch(name).countDown();
  }

  static boolean isGiven(String name) {
    return latch(name).getCount() == 0;
  }

  static void await(String name) throws InterruptedException {
    latch(name).await();
  }

  /** Waits in the test's JVM until a task gives this cue. Throws what the task threw before. */
  static void awaitFrom(TestNode node, Pending<?> task, String name) {
    if (!Await.within(
        Duration.ofMinutes(2), () -> task.isDone() || node.call(heap -> isGiven(name)))) {
      throw new AssertionError("The task did not get to: " + name);
    }
    if (task.isDone()) {
      task.get();
    }
  }

  private static CountDownLatch latch(String name) {
    return CUES.computeIfAbsent(name, unused -> new CountDownLatch(1));
  }
}

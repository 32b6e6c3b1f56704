package io.oneheap.systemtests.faults;

import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Lets tasks on one node wait for each other, without the heap. A cue is a counter, since a block
 * that opens a latch counts as having set off work.
 */
final class Cue {
  private static final Map<String, AtomicInteger> CUES = new ConcurrentHashMap<>();

  private Cue() {}

  static void give(String name) {
    times(name).incrementAndGet();
  }

  static boolean isGiven(String name) {
    return times(name).get() > 0;
  }

  static void await(String name) throws InterruptedException {
    while (!isGiven(name)) {
      Thread.sleep(1);
    }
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

  private static AtomicInteger times(String name) {
    return CUES.computeIfAbsent(name, unused -> new AtomicInteger());
  }
}

package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import java.io.Serializable;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;

/** Has one node stay inside a monitor, with its shared lock, while another comes to it. */
final class Turns {
  static final Duration LIMIT = Duration.ofSeconds(30);
  private static final Duration TIME_TO_GET_IN = Duration.ofMillis(200);

  /** Makes a node's own instance of the monitor. */
  interface Monitor extends Serializable {
    Object on(Heap heap) throws Exception;
  }

  /** Returns a call that reports {@link System#nanoTime}, which one machine's JVMs share. */
  interface Visitor extends Serializable {
    Callable<Long> prepare(Heap heap) throws Exception;
  }

  private Turns() {}

  /** Tells whether the time that the visitor reports is after the holder has left. */
  static boolean waits(TestNode holder, Monitor monitor, TestNode other, Visitor visitor) {
    String name = UUID.randomUUID().toString();
    Pending<Long> leaving = holder.submit(heap -> stay(monitor.on(heap), stepOf(heap, name)));
    long cameAt =
        other.call(
            heap -> {
              Callable<Long> visit = visitor.prepare(heap);
              AtomicInteger step = stepOf(heap, name);
              step.set(1);
              assertThat(Await.within(LIMIT, () -> step.compareAndSet(2, 3))).isTrue();
              return visit.call();
            });
    return cameAt - leaving.get() > 0;
  }

  private static AtomicInteger stepOf(Heap heap, String name) {
    return heap.root(name, AtomicInteger::new);
  }

  private static long stay(Object monitor, AtomicInteger step) {
    assertThat(Await.within(LIMIT, () -> step.get() == 1)).isTrue();
    synchronized (monitor) {
      step.set(2);
      assertThat(Await.within(LIMIT, () -> step.get() == 3)).isTrue();
      Await.sleep(TIME_TO_GET_IN);
      return System.nanoTime();
    }
  }

  static <T> T named(String name, T service) {
    Heap.shareMonitors(name, service);
    return service;
  }
}

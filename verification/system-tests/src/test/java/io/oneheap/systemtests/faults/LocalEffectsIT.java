package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.oneheap.Heap;
import io.oneheap.HeapException;
import io.oneheap.LeaseExpiredException;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.Hashtable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A block that keeps statistics can be repeated, and its exception says what stays of it. */
class LocalEffectsIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  private static final List<String> WITH_EFFECTS =
      List.of(
          "counter",
          "counter by reference",
          "adder",
          "meter",
          "merge",
          "cache miss",
          "table",
          "monitor",
          "class's monitor",
          "lock",
          "lock around",
          "task's counter",
          "counter, then wait");

  private static final List<String> WITHOUT =
      List.of("nothing", "log line", "cache hit", "look", "earlier block's counter");

  /** One node's own objects. */
  static final class Statistics {
    static final AtomicInteger COUNT = new AtomicInteger();
    static final LongAdder SUM = new LongAdder();
    static final Counter METER = new SimpleMeterRegistry().counter("sales");
    static final Map<String, Integer> BY_KIND = new ConcurrentHashMap<>(Map.of("cache hit", 1));
    static final Hashtable<String, Integer> TABLE = new Hashtable<>();
    static final ReentrantLock LOCK = new ReentrantLock();
    static int plain;

    private Statistics() {}

    static synchronized void countAndThrow() {
      plain++;
      throw new IllegalStateException();
    }
  }

  static final class Show {
    int sold;
  }

  @Test
  void aRetryLoopSellsOnce_andIsToldOfWhatAWorkerMayHaveFound() {
    TestNode paused = cluster.node();
    TestNode other = cluster.node();
    paused.run(heap -> Statistics.COUNT.set(0)); // No block loads the class.
    paused.run(heap -> Cue.isGiven("resumed")); // Nor does one make that cue's entry.
    Map<String, Pending<String>> sales = new LinkedHashMap<>();
    for (String kind : Stream.concat(WITH_EFFECTS.stream(), WITHOUT.stream()).toList()) {
      sales.put(kind, paused.submit(heap -> sellWithRetry(heap, kind)));
      Cue.awaitFrom(paused, sales.get(kind), kind);
    }
    paused.process().freeze();
    try {
      other.run(heap -> sold(heap, "nothing")); // So the lease has expired.
    } finally {
      paused.process().thaw();
    }
    paused.run(heap -> Cue.give("resumed"));

    SoftAssertions.assertSoftly(
        softly ->
            sales.forEach(
                (kind, sale) ->
                    softly
                        .assertThat(sale.get())
                        .as(kind)
                        .isEqualTo(WITHOUT.contains(kind) ? "repeated" : "told and repeated")));
    for (String kind : sales.keySet()) {
      assertThat(other.<Integer>call(heap -> sold(heap, kind))).as(kind).isOne();
    }
  }

  private static int sold(Heap heap, String kind) {
    Show show = heap.root(kind, Show::new);
    synchronized (show) {
      return show.sold;
    }
  }

  private static String sellWithRetry(Heap heap, String kind) throws InterruptedException {
    Show show = heap.root(kind, Show::new);
    if (kind.equals("earlier block's counter")) {
      synchronized (show) {
        Statistics.COUNT.incrementAndGet();
      }
    }
    // Giving a cue is an effect, so another thread gives it.
    Thread seller = Thread.currentThread();
    new Thread(() -> cueWhenAsleep(seller, kind)).start();
    try {
      sell(show, kind);
      return "not failed";
    } catch (LeaseExpiredException e) {
      sell(show, kind);
      return e.hasLocalEffects() ? "told and repeated" : "repeated";
    } catch (HeapException e) {
      return e.getClass().getSimpleName();
    }
  }

  private static void cueWhenAsleep(Thread seller, String kind) {
    while (Stream.of(seller.getStackTrace())
        .noneMatch(frame -> frame.getClassName().equals(Cue.class.getName()))) {
      Thread.yield();
    }
    Cue.give(kind);
  }

  private static void sell(Show show, String kind) throws InterruptedException {
    if (kind.equals("lock around")) {
      synchronized (new StringBuilder()) {
        sellUnderLock(show, kind);
      }
    } else {
      sellUnderLock(show, kind);
    }
  }

  private static void sellUnderLock(Show show, String kind) throws InterruptedException {
    synchronized (show) {
      keepStatistics(show, kind);
      show.sold++;
      Cue.await("resumed");
    }
  }

  private static void keepStatistics(Show show, String kind) throws InterruptedException {
    switch (kind) {
      case "counter" -> Statistics.COUNT.incrementAndGet();
      case "counter by reference" -> List.of(1).forEach(Statistics.COUNT::addAndGet);
      case "adder" -> Statistics.SUM.increment();
      case "meter" -> Statistics.METER.increment();
      case "merge" -> Statistics.BY_KIND.merge(kind, 1, Integer::sum);
      case "cache miss", "cache hit" -> Statistics.BY_KIND.computeIfAbsent(kind, String::length);
      case "table" -> Statistics.TABLE.merge(kind, 1, Integer::sum);
      case "monitor" -> {
        synchronized (Statistics.SUM) {
          Statistics.plain++;
        }
      }
      case "class's monitor" -> {
        try {
          Statistics.countAndThrow();
        } catch (IllegalStateException expected) {
          // The count stays.
        }
      }
      case "lock" -> {
        Statistics.LOCK.lock();
        try {
          Statistics.plain++;
        } finally {
          Statistics.LOCK.unlock();
        }
      }
      case "task's counter" -> CompletableFuture.runAsync(() -> Statistics.SUM.add(1)).join();
      case "counter, then wait" -> {
        Statistics.SUM.increment();
        show.wait(1);
      }
      case "log line" -> System.getLogger("sales").log(System.Logger.Level.INFO, "Selling");
      case "look" -> Statistics.BY_KIND.getOrDefault(kind, Statistics.COUNT.get());
      default -> {}
    }
  }
}

package io.oneheap.systemtests.speed;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Times locks, waits and atomics: from one thread, and from many threads on several nodes. */
class CoordinationTimings {
  private static final int NODES = 3;
  private static final int THREADS = 8;
  private static final long CONTENDED_MILLIS = Long.getLong("contendedMillis", 1500);
  private static final int VOLLEYS = 200;

  @RegisterExtension static final TestCluster CLUSTER = Stopwatch.cluster();

  private static final class Things {
    final Lock lock = new ReentrantLock();
    final Condition turned = lock.newCondition();
    final ReadWriteLock readWrite = new ReentrantReadWriteLock();
    final AtomicLong atomic = new AtomicLong();
    final LongAdder adder = new LongAdder();
    final Semaphore permits = new Semaphore(4);
    final CountDownLatch latch = new CountDownLatch(Integer.MAX_VALUE);
    final Map<String, Long> map = new ConcurrentHashMap<>();
    final List<BlockingQueue<Integer>> queues =
        List.of(new LinkedBlockingQueue<>(), new LinkedBlockingQueue<>());
    volatile int flag;
    long count;

    /** Each feature that counts adds one to this for each call. */
    synchronized long total() {
      return count
          + atomic.get()
          + adder.sum()
          + map.getOrDefault("key", 0L)
          + Integer.MAX_VALUE
          - latch.getCount();
    }

    void under(Lock held, boolean counting) {
      held.lock();
      try {
        if (counting) {
          count++;
        }
      } finally {
        held.unlock();
      }
    }

    synchronized void increment() {
      count++;
    }

    synchronized void wakeNobody() {
      notifyAll();
    }

    void swap() {
      long seen;
      do {
        seen = atomic.get();
      } while (!atomic.compareAndSet(seen, seen + 1));
    }

    static void borrow(Semaphore from) throws InterruptedException {
      from.acquire();
      from.release();
    }

    void putAndTake() throws InterruptedException {
      queues.get(0).put(1);
      queues.get(0).take();
    }

    synchronized void volleyByMonitor(int side) throws InterruptedException {
      while (count % 2 != side) {
        wait();
      }
      count++;
      notifyAll();
    }

    void volleyByCondition(int side) throws InterruptedException {
      lock.lock();
      try {
        while (count % 2 != side) {
          turned.await();
        }
        count++;
        turned.signalAll();
      } finally {
        lock.unlock();
      }
    }

    void volleyByQueues(int side) throws InterruptedException {
      if (side == 0) {
        queues.get(0).put(1);
        queues.get(1).take();
      } else {
        queues.get(1).put(queues.get(0).take());
      }
    }
  }

  private interface Use extends Serializable {
    void on(Things things) throws Exception;
  }

  private interface Volley extends Serializable {
    void on(Things things, int side) throws Exception;
  }

  private record Feature(String label, boolean counts, Use use) implements Serializable {}

  private static List<Feature> features() {
    return List.of(
        new Feature("`synchronized`, one write", true, Things::increment),
        new Feature("`ReentrantLock`, one write", true, it -> it.under(it.lock, true)),
        new Feature("Write lock, one write", true, it -> it.under(it.readWrite.writeLock(), true)),
        new Feature(
            "Named lock, one write", true, it -> it.under(Heap.connect().lock("name"), true)),
        new Feature("`ReentrantLock`, no write", false, it -> it.under(it.lock, false)),
        new Feature("Read lock", false, it -> it.under(it.readWrite.readLock(), false)),
        new Feature("`notifyAll`, nobody waiting", false, Things::wakeNobody),
        new Feature("Volatile read", false, it -> Stopwatch.sink = it.flag == 0),
        new Feature("Volatile write", false, it -> it.flag = 1),
        new Feature("`AtomicLong.get`", false, it -> it.atomic.get()),
        new Feature("`incrementAndGet`", true, it -> it.atomic.incrementAndGet()),
        new Feature("`updateAndGet`", true, it -> it.atomic.updateAndGet(old -> old + 1)),
        new Feature("A loop of `get` and `compareAndSet`", true, Things::swap),
        new Feature("`LongAdder.increment`", true, it -> it.adder.increment()),
        new Feature(
            "`ConcurrentHashMap.merge`, one key", true, it -> it.map.merge("key", 1L, Long::sum)),
        new Feature("`countDown`", true, it -> it.latch.countDown()),
        new Feature("`acquire` and `release`, 4 permits", false, it -> Things.borrow(it.permits)),
        new Feature("The same with `heap.permits`", false, it -> Things.borrow(Leased.PERMITS)),
        new Feature("`put` and `take`", false, Things::putAndTake),
        new Feature("`poll` of an empty queue", false, it -> it.queues.get(0).poll()));
  }

  /** Only nodes load this. */
  private static final class Leased {
    static final Semaphore PERMITS = Heap.connect().permits("leased", 4);
  }

  @Test
  void print() {
    List<TestNode> nodes = Stream.generate(() -> Stopwatch.node(CLUSTER)).limit(NODES).toList();
    StringBuilder table =
        new StringBuilder(
            "| | One thread | Calls a second, from %d nodes of %d threads |%n|---|---|---|%n"
                .formatted(NODES, THREADS));
    for (int round = 0; round < 3; round++) {
      contend(nodes, "warm-up " + round, features().get(0));
    }
    for (Feature feature : features()) {
      if (feature.label.matches(System.getProperty("only", ".*"))) {
        double rate = contend(nodes, feature.label, feature);
        double alone =
            nodes.get(0).call(heap -> alone(heap.root(feature.label, Things::new), feature));
        table.append("| %s | %s | %,.0f |%n".formatted(feature.label, Stopwatch.text(alone), rate));
      }
    }
    table.append("%n| There and back between two nodes | |%n|---|---|%n".formatted());
    table.append(volley(nodes, "`wait` and `notifyAll`", Things::volleyByMonitor));
    table.append(volley(nodes, "`await` and `signalAll`", Things::volleyByCondition));
    table.append(volley(nodes, "Two queues", Things::volleyByQueues));
    System.out.println(table);
  }

  private static double alone(Things things, Feature feature) throws Exception {
    return Stopwatch.time(
        any -> {
          feature.use.on(things);
          return things;
        });
  }

  private static double contend(List<TestNode> nodes, String name, Feature feature) {
    nodes.forEach(node -> node.run(heap -> heap.root(name, Things::new).total()));
    long start = System.nanoTime();
    long endMillis = System.currentTimeMillis() + CONTENDED_MILLIS;
    List<Pending<Long>> threads = new ArrayList<>();
    for (int i = 0; i < NODES * THREADS; i++) {
      threads.add(
          nodes
              .get(i % NODES)
              .submit(heap -> repeat(heap.root(name, Things::new), feature, endMillis)));
    }
    long calls = threads.stream().mapToLong(Pending::get).sum();
    long nanos = System.nanoTime() - start;
    long total = nodes.get(0).call(heap -> heap.root(name, Things::new).total());
    assertThat(total).isEqualTo(feature.counts ? calls : 0);
    return (double) calls * TimeUnit.SECONDS.toNanos(1) / nanos;
  }

  private static long repeat(Things things, Feature feature, long endMillis) throws Exception {
    long calls = 0;
    for (; System.currentTimeMillis() < endMillis; calls++) {
      feature.use.on(things);
    }
    return calls;
  }

  private static String volley(List<TestNode> nodes, String label, Volley volley) {
    Pending<Double> far =
        nodes.get(1).submit(heap -> play(heap.root(label, Things::new), volley, 1));
    double nanos = nodes.get(0).call(heap -> play(heap.root(label, Things::new), volley, 0));
    far.get();
    return "| %s | %s |%n".formatted(label, Stopwatch.text(nanos));
  }

  private static double play(Things things, Volley volley, int side) throws Exception {
    double[] nanos = new double[VOLLEYS];
    for (int i = 0; i < VOLLEYS; i++) {
      long start = System.nanoTime();
      volley.on(things, side);
      nanos[i] = (double) (System.nanoTime() - start);
    }
    return Stopwatch.median(nanos);
  }
}

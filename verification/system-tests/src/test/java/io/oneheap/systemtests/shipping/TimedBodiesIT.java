package io.oneheap.systemtests.shipping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.LeaseExpiredException;
import io.oneheap.LockBusyException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code heap.atomically} with a time limit. */
class TimedBodiesIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  private static final Duration SHORT = Duration.ofMillis(20);
  private static final int THREADS = 24;

  // Each node has its own.
  private static final Semaphore GATE = new Semaphore(0);
  private static final AtomicInteger RETURNED = new AtomicInteger();
  private static final List<Seller> SELLERS = new CopyOnWriteArrayList<>();
  private static volatile boolean isOver;

  private static TestNode first;
  private static TestNode second;

  static final class Train {
    final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();
    int sold;
  }

  @BeforeAll
  static void startNodes() {
    first = cluster.node();
    second = cluster.node();
  }

  @Test
  void aBusyCallSavesNothingAndKeepsNoLock() {
    Pending<Void> keeper = first.start(heap -> keep(train(heap, "kept")));
    require(() -> first.call(heap -> GATE.hasQueuedThreads()));

    for (TestNode node : List.of(first, second)) {
      node.run(TimedBodiesIT::expectBusy);
      first.run(heap -> sell(heap, train(heap, "free"), Duration.ofDays(1)));
      second.run(heap -> sell(heap, train(heap, "free"), Duration.ofDays(1)));
    }

    Pending<Integer> patient =
        second.submit(heap -> sell(heap, train(heap, "kept"), Duration.ofSeconds(Long.MAX_VALUE)));
    first.run(heap -> GATE.release());
    keeper.get();
    assertThat(patient.get()).isOne();
  }

  private static void expectBusy(Heap heap) {
    Train kept = train(heap, "kept");
    Train free = train(heap, "free");
    List<List<Object>> choices = List.of(List.of(kept), List.of(free, kept), List.of(kept.lock));
    for (Duration limit : List.of(Duration.ZERO, SHORT)) {
      for (List<Object> locks : choices) {
        assertThatThrownBy(() -> heap.atomically(locks, limit, () -> kept.sold++))
            .isInstanceOf(LockBusyException.class);
        assertThat(List.of(free, kept)).noneMatch(Thread::holdsLock);
      }
    }
  }

  @Test
  void aFreeLockIsTakenFromAnotherNodeWithNoTimeAtAll() {
    first.run(heap -> sell(heap, train(heap, "idle"), Duration.ZERO));
    assertThat(second.<Integer>call(heap -> sell(heap, train(heap, "idle"), Duration.ZERO)))
        .isEqualTo(2);
  }

  @Test
  void aBlockThatCatchesItGoesOnAndIsSaved() {
    Pending<Void> keeper = first.start(heap -> keep(train(heap, "inner")));
    require(() -> first.call(heap -> GATE.hasQueuedThreads()));

    second.run(
        heap -> {
          Train outer = train(heap, "outer");
          synchronized (outer) {
            outer.sold++;
            try {
              sell(heap, train(heap, "inner"), SHORT);
            } catch (LockBusyException e) {
              outer.sold++;
            }
          }
        });

    first.run(heap -> GATE.release());
    keeper.get();
    assertThat(first.<Integer>call(heap -> sold(heap, "outer"))).isEqualTo(2);
  }

  /** Calls are under way as a thread keeps the lock, and as its holder pauses. */
  @Test
  void onAHotLockExactlyTheCallsThatReturnTakeEffect() {
    List<TestNode> nodes = List.of(first, second);
    List<Pending<Void>> rushes = nodes.stream().map(it -> it.start(TimedBodiesIT::rush)).toList();
    for (TestNode keeping : nodes) {
      awaitSales(nodes);
      Pending<Void> keeper = keeping.start(heap -> keep(train(heap, "hot")));
      require(() -> keeping.call(heap -> GATE.hasQueuedThreads()));
      nodes.forEach(node -> node.run(heap -> awaitMoreCalls()));
      keeping.run(heap -> GATE.release());
      keeper.get();
    }
    for (TestNode paused : nodes) {
      awaitSales(nodes);
      paused.process().freeze();
      try {
        (paused.equals(first) ? second : first).run(heap -> awaitMoreCalls());
      } finally {
        paused.process().thaw();
      }
    }
    nodes.forEach(node -> node.run(heap -> isOver = true));
    rushes.forEach(Pending::get);

    assertThat(first.<Integer>call(heap -> sold(heap, "hot"))).isEqualTo(returned(nodes));
    assertThat(nodes).anyMatch(it -> it.call(heap -> heap.statistics().sectionsShipped() > 0));
  }

  /** Sells until the test is over. */
  private static final class Seller extends Thread {
    private final Heap heap;
    private final AtomicInteger calls = new AtomicInteger();

    Seller(Heap heap) {
      this.heap = heap;
    }

    @Override
    @SuppressWarnings("EmptyCatch")
    public void run() {
      Train train = train(heap, "hot");
      while (!isOver) {
        try {
          sell(heap, train, SHORT);
          RETURNED.incrementAndGet();
        } catch (LockBusyException | LeaseExpiredException e) {
          // Nothing is saved.
        }
        calls.incrementAndGet();
      }
    }
  }

  private static void rush(Heap heap) throws InterruptedException {
    for (int i = 0; i < THREADS; i++) {
      SELLERS.add(new Seller(heap));
    }
    SELLERS.forEach(Thread::start);
    for (Thread seller : SELLERS) {
      seller.join();
    }
  }

  private static void awaitMoreCalls() {
    List<Integer> before = SELLERS.stream().map(seller -> seller.calls.get()).toList();
    require(
        () ->
            IntStream.range(0, THREADS)
                .allMatch(i -> SELLERS.get(i).calls.get() > before.get(i) + 1));
  }

  private static void awaitSales(List<TestNode> nodes) {
    int before = returned(nodes);
    require(() -> returned(nodes) > before + 500);
  }

  private static int returned(List<TestNode> nodes) {
    return nodes.stream().mapToInt(node -> node.call(heap -> RETURNED.get())).sum();
  }

  private static Train train(Heap heap, String name) {
    return heap.root(name, Train::new);
  }

  private static int sell(Heap heap, Train train, Duration limit) {
    return heap.atomically(List.of(train), limit, () -> ++train.sold);
  }

  private static int sold(Heap heap, String name) {
    Train train = train(heap, name);
    synchronized (train) {
      return train.sold;
    }
  }

  private static void keep(Train train) {
    train.lock.readLock().lock();
    try {
      synchronized (train) {
        GATE.acquireUninterruptibly();
      }
    } finally {
      train.lock.readLock().unlock();
    }
  }

  private static void require(BooleanSupplier condition) {
    assertThat(Await.within(Duration.ofSeconds(60), condition)).isTrue();
  }
}

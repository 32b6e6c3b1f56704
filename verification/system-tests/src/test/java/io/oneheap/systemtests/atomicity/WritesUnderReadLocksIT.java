package io.oneheap.systemtests.atomicity;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Buyers pay under a till's read lock. A clerk who has its write lock sees every payment. */
class WritesUnderReadLocksIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static final Semaphore PAID = new Semaphore(0);
  private static final Semaphore MAY_END = new Semaphore(0);
  private static volatile boolean isOver;
  private static TestNode one;
  private static TestNode other;

  static final class Till {
    final ReadWriteLock gate = new ReentrantReadWriteLock();
    int paid;

    synchronized void pay() {
      gate.readLock().lock();
      try {
        paid++;
      } finally {
        gate.readLock().unlock();
      }
    }

    int count() {
      gate.writeLock().lock();
      try {
        return paid;
      } finally {
        gate.writeLock().unlock();
      }
    }
  }

  @BeforeAll
  static void startNodes() {
    one = CLUSTER.node();
    other = CLUSTER.node();
  }

  @Test
  void anAtomicBodyKeepsWritersOutUntilItIsSaved() {
    var buyer =
        one.start(
            heap -> {
              Till till = heap.root("kept", Till::new);
              Runnable body =
                  () -> {
                    till.pay();
                    PAID.release();
                    MAY_END.acquireUninterruptibly();
                  };
              heap.atomically(List.of(till), body);
            });
    one.run(heap -> PAID.acquire());
    boolean gotIn = other.call(heap -> heap.root("kept", Till::new).gate.writeLock().tryLock());
    one.run(heap -> MAY_END.release());
    buyer.get();

    assertThat(gotIn).isFalse();
    other.run(heap -> assertThat(heap.root("kept", Till::new).count()).isOne());
  }

  @Test
  void itMayStillGoOnToTakeTheWriteLock() {
    one.run(
        heap -> {
          Till till = heap.root("both", Till::new);
          Runnable body =
              () -> {
                till.pay();
                till.pay();
                assertThat(till.count()).isEqualTo(2);
                till.pay();
              };
          heap.atomically(List.of(till), body);
          Runnable nested =
              () -> {
                till.pay();
                heap.atomically(List.of(till.gate), till::pay);
              };
          heap.atomically(List.of(till), nested);
        });
    other.run(heap -> assertThat(heap.root("both", Till::new).count()).isEqualTo(5));
  }

  @Test
  @ExpectedToFail(
      value =
          "read-unlock-saves-nothing: a body that asks for the write lock lets the read lock go",
      withExceptions = AssertionError.class)
  void aWriterThatGetsInFirstThenSeesThePayment() {
    int seen =
        one.call(
            heap -> {
              Till till = heap.root("gap", Till::new);
              FutureTask<Integer> count = new FutureTask<>(till::count);
              var mayCount = new AtomicInteger();
              Thread clerk =
                  new Thread(
                      () -> {
                        Await.within(Duration.ofMinutes(1), () -> mayCount.get() > 0);
                        count.run();
                      });
              clerk.start();
              Runnable body =
                  () -> {
                    till.gate.readLock().lock();
                    mayCount.incrementAndGet();
                    Await.within(Duration.ofMinutes(1), () -> isQueued(clerk));
                    till.paid++;
                    till.gate.readLock().unlock();
                    till.count();
                  };
              till.count(); // So that the clerk waits for no grant.
              heap.atomically(List.of(till), body);
              return count.get();
            });
    assertThat(seen).isOne();
  }

  private static boolean isQueued(Thread clerk) {
    return Arrays.toString(clerk.getStackTrace()).contains(".sleepLong(");
  }

  @Test
  void noShippedPaymentIsSavedUnderTheWriteLock() {
    var buyers =
        IntStream.range(0, 4)
            .mapToObj(i -> (i % 2 == 0 ? one : other).start(WritesUnderReadLocksIT::keepPaying))
            .toList();
    TestNode clerk = CLUSTER.node();
    try {
      for (int audit = 0; audit < 30; audit++) {
        clerk.run(WritesUnderReadLocksIT::audit);
      }
    } finally {
      List.of(one, other).forEach(node -> node.run(heap -> isOver = true));
    }
    buyers.forEach(Pending::get);
  }

  private static void keepPaying(Heap heap) {
    Till till = heap.root("hot", Till::new);
    while (!isOver) {
      till.pay();
    }
  }

  private static void audit(Heap heap) {
    Till till = heap.root("hot", Till::new);
    int enough = till.paid + 100; // By then the section is shipped again.
    assertThat(Await.within(Duration.ofMinutes(1), () -> till.paid >= enough)).isTrue();
    till.gate.writeLock().lock();
    try {
      int seen = till.paid;
      assertThat(heap.snapshot(() -> till.paid)).isEqualTo(seen);
    } finally {
      till.gate.writeLock().unlock();
    }
  }
}

package io.oneheap.systemtests.atomicity;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.UnshareableException;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Buyers pay under a till's read lock. A clerk who has its write lock sees every payment. */
class WritesUnderReadLocksIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static final Semaphore PAID = new Semaphore(0);
  private static final Semaphore MAY_END = new Semaphore(0);
  private static volatile boolean isOver;
  private static TestNode one;
  private static TestNode other;

  static final class Till {
    final ReadWriteLock gate;
    int paid;
    int counts;

    Till() {
      this(false);
    }

    Till(boolean isFair) {
      gate = new ReentrantReadWriteLock(isFair);
    }

    synchronized void pay() {
      gate.readLock().lock();
      try {
        paid++;
      } finally {
        gate.readLock().unlock();
      }
    }

    int countAndNote() {
      gate.writeLock().lock();
      try {
        counts++;
        return paid;
      } finally {
        gate.writeLock().unlock();
      }
    }

    void payAndCount() {
      pay();
      count();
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

  /** The body found the till open, so a clerk who closes it must count the payment. */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aWriterThatWasWaitingThenSeesThePayment(boolean isFair, boolean isElsewhere) {
    String name = "gap" + isFair + isElsewhere;
    one.run(heap -> heap.root(name, () -> new Till(isFair)).count());
    var buyer = one.start(heap -> assertThat(payAndCount(heap, name, name)).isTrue());
    one.run(heap -> PAID.acquire());
    TestNode office = isElsewhere ? other : one;
    var clerk = office.start(heap -> assertThat(heap.root(name, Till::new).count()).isOne());
    office.run(heap -> awaitQueuedClerk());
    one.run(heap -> MAY_END.release());

    buyer.get();
    clerk.get();
  }

  @Test
  void ofTwoSuchBodiesOneIsRefusedAndSavesNothing() {
    one.run(
        heap -> {
          Till till = heap.root("two", Till::new);
          var first = new FutureTask<>(() -> payAndCount(heap, "two", "first"));
          var second = new FutureTask<>(() -> payAndCount(heap, "two", "second"));
          List.of(first, second).forEach(task -> new Thread(task).start());
          PAID.acquire(2);
          MAY_END.release(2);

          assertThat(first.get()).isNotEqualTo(second.get());
          till.count();
          assertThat(heap.root("first", Till::new).paid + heap.root("second", Till::new).paid)
              .isOne();
        });
  }

  /** The clerks' sections are hot, and may be shipped. */
  @Test
  void noBodyIsRefusedAmongBusyWriters() {
    var all =
        IntStream.range(0, 8)
            .mapToObj(
                i ->
                    (i % 2 == 0 ? one : other)
                        .start(
                            i < 2
                                ? WritesUnderReadLocksIT::buy
                                : WritesUnderReadLocksIT::keepCounting))
            .toList();
    all.forEach(Pending::get);
  }

  private static void buy(Heap heap) {
    Till till = heap.root("busy", Till::new);
    for (int round = 0; round < 20; round++) {
      int enough = till.counts + 30;
      Await.within(Duration.ofMinutes(1), () -> till.counts >= enough);
      heap.atomically(List.of(till), till::payAndCount);
    }
  }

  private static void keepCounting(Heap heap) {
    Till till = heap.root("busy", Till::new);
    int seen = 0;
    while (seen < 40) {
      seen = till.countAndNote();
    }
  }

  @Test
  void aBodyWhoseTryHasFailedStillPassesAFairLocksWriter() {
    one.run(
        heap -> {
          Till till = heap.root("retry", () -> new Till(true));
          Runnable body =
              () -> {
                till.pay();
                assertThat(till.gate.writeLock().tryLock()).isFalse();
                PAID.release();
                MAY_END.acquireUninterruptibly();
                till.count();
              };
          var buyer = new FutureTask<>(() -> heap.atomically(List.of(till), body), true);
          var clerk = new FutureTask<>(till::count);
          till.gate.readLock().lock();
          new Thread(buyer).start();
          PAID.acquire();
          till.gate.readLock().unlock();
          new Thread(clerk).start();
          awaitQueuedClerk();
          MAY_END.release();

          assertThat(clerk.get()).isOne();
          buyer.get();
        });
  }

  @Test
  void aWriterGivesWayToFewBodies() {
    one.run(heap -> heap.root("starved", Till::new).count());
    var buyers =
        IntStream.range(0, 2)
            .mapToObj(i -> one.start(WritesUnderReadLocksIT::buyUntilCounted))
            .toList();
    other.run(
        heap -> {
          Till till = heap.root("starved", Till::new);
          int[] passed = new int[9];
          for (int round = 0; round < passed.length; round++) {
            int enough = till.paid + 5;
            Await.within(Duration.ofMinutes(1), () -> till.paid >= enough);
            int before = till.paid;
            passed[round] = till.countAndNote() - before;
          }
          Arrays.sort(passed);
          assertThat(passed[4]).as("the median of %s", Arrays.toString(passed)).isLessThan(20);
        });
    buyers.forEach(Pending::get);
  }

  private static void buyUntilCounted(Heap heap) {
    Till till = heap.root("starved", Till::new);
    while (till.counts < 9) {
      heap.atomically(List.of(till), till::payAndCount);
    }
  }

  /** Pays into one till under the read lock of another, or the same. Returns false if refused. */
  private static boolean payAndCount(Heap heap, String guard, String payee) {
    Till locked = heap.root(guard, Till::new);
    Till till = heap.root(payee, Till::new);
    Runnable body =
        () -> {
          locked.gate.readLock().lock();
          PAID.release();
          MAY_END.acquireUninterruptibly();
          till.paid++;
          locked.gate.readLock().unlock();
          locked.count();
        };
    try {
      heap.atomically(List.of(till), body);
      return true;
    } catch (UnshareableException e) {
      assertThat(e).hasMessageContaining("List that lock");
      return false;
    }
  }

  /** A wait for a grant is short, so one that is seen again and again is for the lock. */
  private static void awaitQueuedClerk() {
    var sightings = new AtomicInteger();
    assertThat(
            Await.within(
                Duration.ofMinutes(1),
                () ->
                    Thread.getAllStackTraces().values().stream()
                            .map(Arrays::toString)
                            .anyMatch(
                                stack ->
                                    stack.contains("Till.count(") && stack.contains(".sleepLong("))
                        && sightings.incrementAndGet() > 20))
        .isTrue();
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

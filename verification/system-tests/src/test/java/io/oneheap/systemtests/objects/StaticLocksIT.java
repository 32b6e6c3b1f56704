package io.oneheap.systemtests.objects;

import static io.oneheap.systemtests.objects.Turns.LIMIT;
import static io.oneheap.systemtests.objects.Turns.named;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A static lock, and a service's explicit lock, keep out other nodes once they guard shared data.
 */
class StaticLocksIT extends TwoNodes {
  private static final int SEATS = 40;
  private static final Object MONITOR = new Object();
  private static final Lock LOCK = new ReentrantLock();
  private static final Condition CHANGED = LOCK.newCondition();
  private static final Lock SECOND = new ReentrantLock();
  private static final Office SINGLETON = new Office();
  private static final CountDownLatch IS_INSIDE = new CountDownLatch(1);
  private static final CountDownLatch MAY_LEAVE = new CountDownLatch(1);
  private static Object notFinal = new Object();

  static final class Show {
    final AtomicInteger step = new AtomicInteger();
    final List<Integer> tickets = new ArrayList<>();
    int sold;
  }

  static final class Office {
    static final List<Office> SERVICES = List.of(named("static locks", new Office()));

    final Lock lock = new ReentrantLock();

    synchronized void run(Runnable work) {
      work.run();
    }
  }

  enum Guard {
    METHOD,
    CLASS,
    FIELD,
    PLAIN_FIELD,
    LITERAL,
    SINGLETONS_METHOD,
    STATIC_LOCK,
    SERVICES_LOCK;

    void run(Runnable work) {
      switch (this) {
        case METHOD -> inMethod(1, work);
        case CLASS -> inMonitor(Show.class, work);
        case FIELD -> inMonitor(MONITOR, work);
        case PLAIN_FIELD -> inMonitor(notFinal, work);
        case LITERAL -> {
          synchronized ("box office") {
            work.run();
          }
        }
        case SINGLETONS_METHOD -> SINGLETON.run(work);
        case STATIC_LOCK -> inLock(LOCK, work);
        default -> inLock(Office.SERVICES.get(0).lock, work);
      }
    }
  }

  private static synchronized long inMethod(long result, Runnable work) {
    work.run();
    return result;
  }

  private static void inMonitor(Object monitor, Runnable work) {
    synchronized (monitor) {
      work.run();
    }
  }

  private static void inLock(Lock lock, Runnable work) {
    lock.lock();
    try {
      work.run();
    } finally {
      lock.unlock();
    }
  }

  private static void sell(Show show) {
    if (show.sold < SEATS) {
      show.tickets.add(show.sold++);
    }
  }

  @ParameterizedTest
  @EnumSource
  void twoNodesSellEachSeatOnce(Guard guard) {
    Stream.of(alice, alice, bob, bob)
        .map(
            node ->
                node.start(
                    heap -> {
                      Show show = heap.root("sold " + guard, Show::new);
                      int[] cart = heap.root("cart " + UUID.randomUUID(), () -> new int[1]);
                      Runnable sale = () -> guard.run(() -> sell(show));
                      for (int i = 0; i < SEATS / 4; i++) {
                        sale.run();
                        heap.atomically(
                            List.of(cart), () -> List.of(sale, sale).forEach(Runnable::run));
                      }
                    }))
        .toList()
        .forEach(Pending::get);
    bob.run(
        heap -> {
          Show show = heap.root("sold " + guard, Show::new);
          guard.run(() -> assertThat(show.tickets).hasSize(SEATS).doesNotHaveDuplicates());
        });
  }

  @ParameterizedTest
  @EnumSource
  void localWorkWaitsForNoOtherNode(Guard guard) {
    Pending<Void> holding = stayInside("local " + guard, guard);
    bob.run(
        heap -> {
          Show show = heap.root("local " + guard, Show::new);
          int[] count = {0};
          for (int i = 0; i < 100; i++) { // Its earlier uses of shared data wear off.
            guard.run(() -> count[0]++);
          }
          show.step.set(1);
          assertThat(Await.within(LIMIT, () -> show.step.get() == 2)).isTrue();
          guard.run(() -> count[0]++);
          assertThat(show.step.getAndSet(3)).isEqualTo(2);
        });
    holding.get();
  }

  /** Alice enters at step 1, and stays from step 2 until step 3. */
  private Pending<Void> stayInside(String name, Guard guard) {
    return alice.start(
        heap -> {
          AtomicInteger step = heap.root(name, Show::new).step;
          assertThat(Await.within(LIMIT, () -> step.get() == 1)).isTrue();
          guard.run(
              () -> {
                step.set(2);
                assertThat(Await.within(LIMIT, () -> step.get() == 3)).isTrue();
              });
        });
  }

  /** Alice stays until Bob has been inside too, so the outcome rests on no timing. */
  @Test
  void blocksThatOnlyReadSharedDataDoNotWaitForEachOther() {
    Pending<Void> reading = alice.start(heap -> format(heap.root("formatted", Show::new)));
    alice.run(heap -> IS_INSIDE.await());
    bob.run(
        heap -> {
          MAY_LEAVE.countDown();
          assertThat(format(heap.root("formatted", Show::new))).isEqualTo("0 sold");
        });
    alice.run(heap -> MAY_LEAVE.countDown());
    reading.get();
  }

  private static synchronized String format(Show show) throws InterruptedException {
    String text = show.sold + " sold";
    IS_INSIDE.countDown();
    MAY_LEAVE.await();
    return text;
  }

  @Test
  void aBlockThatWritesInItsOwnCodeTakesTheLockToWrite() {
    Stream.of(alice, bob)
        .map(node -> node.start(heap -> sellMany(heap.root("direct", Show::new))))
        .toList()
        .forEach(Pending::get);
    assertThat(bob.<Integer>call(heap -> sellOne(heap.root("direct", Show::new))))
        .isEqualTo(2 * SEATS);
  }

  private static void sellMany(Show show) {
    for (int i = 0; i < SEATS; i++) {
      sellOne(show);
    }
  }

  private static synchronized int sellOne(Show show) {
    return show.sold++;
  }

  @Test
  void aTryThatWouldUseSharedDataFailsForAnotherNode() {
    Pending<Void> holding = stayInside("tried", Guard.STATIC_LOCK);
    bob.run(
        heap -> {
          Show show = heap.root("tried", Show::new);
          show.step.set(1);
          assertThat(Await.within(LIMIT, () -> show.step.get() == 2)).isTrue();
          assertThat(tryToSell(show)).isFalse();
          show.step.set(3);
        });
    holding.get();
    bob.run(heap -> assertThat(tryToSell(heap.root("tried", Show::new))).isTrue());
  }

  private static boolean tryToSell(Show show) {
    if (!LOCK.tryLock()) {
      return false;
    }
    try {
      return ++show.sold > 0;
    } finally {
      LOCK.unlock();
    }
  }

  @Test
  void twoNodesTakeTurnsByACondition() {
    Pending<Void> even = alice.start(heap -> takeTurns(heap.root("turns", Show::new), 0));
    bob.run(heap -> takeTurns(heap.root("turns", Show::new), 1));
    even.get();
    alice.run(
        heap -> inLock(LOCK, () -> assertThat(heap.root("turns", Show::new).sold).isEqualTo(20)));
  }

  private static void takeTurns(Show show, int first) throws InterruptedException {
    for (int turn = first; turn < 20; turn += 2) {
      LOCK.lock();
      try {
        while (show.sold != turn) {
          CHANGED.await();
        }
        show.sold++;
        CHANGED.signal();
      } finally {
        LOCK.unlock();
      }
    }
  }

  @Test
  @SuppressWarnings("LockNotBeforeTry")
  void locksMayBeLeftOutOfOrder() {
    alice.run(
        heap -> {
          Show show = heap.root("hand over hand", Show::new);
          LOCK.lock();
          synchronized (MONITOR) {
            SECOND.lock();
            show.sold++;
            LOCK.unlock();
          }
          show.sold++;
          SECOND.unlock();
        });
    bob.run(
        heap -> {
          Show show = heap.root("hand over hand", Show::new);
          Runnable check = () -> assertThat(show.sold).isEqualTo(2);
          inLock(LOCK, () -> inMonitor(MONITOR, () -> inLock(SECOND, check)));
        });
  }
}

package io.oneheap.systemtests.atomicity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * An update under the wrong lock is saved whole or refused, and the right lock is never refused.
 */
class WrongLockIT {
  private static final int THREADS = 4;
  private static final int ROUNDS = 50;
  private static final Object CONTROLLER = new Object();

  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode one;
  private static TestNode other;

  /** What the threads compete for. */
  static final class Show {
    int sold;
    int held;
    final long[] rows = new long[2 * THREADS];
    final List<Integer> buyers = new ArrayList<>();
    final Map<Integer, Integer> bySeller = new HashMap<>();
    final AtomicLong visits = new AtomicLong();
  }

  /** A lock that guards nothing of a show. */
  static final class Cart {}

  @BeforeAll
  static void startNodes() {
    one = cluster.node();
    other = cluster.node();
  }

  @Test
  void aLocalMonitorInsideDifferentSharedLocksLosesNoUpdate() {
    one.run(
        heap -> {
          Show show = heap.root("one node", Show::new);
          int returned =
              race(
                  heap,
                  0,
                  seller -> {
                    synchronized (CONTROLLER) {
                      show.sold++;
                    }
                  });
          synchronized (show) {
            assertThat(show.sold).isEqualTo(returned).isPositive();
          }
        });
  }

  @Test
  void twoNodesUnderDifferentLocksLoseNoUpdateOfAFieldOrAList() {
    Pending<Integer> first = one.submit(heap -> sellAndList(heap, 0));
    int returned = other.call(heap -> sellAndList(heap, THREADS)) + first.get();
    cluster
        .node()
        .run(
            heap -> {
              Show show = heap.root("two nodes", Show::new);
              assertThat(show.sold + show.buyers.size()).isEqualTo(returned).isPositive();
            });
  }

  private static int sellAndList(Heap heap, int firstSeller) throws Exception {
    Show show = heap.root("two nodes", Show::new);
    return race(
        heap,
        firstSeller,
        seller -> {
          if (seller % 2 == 0) {
            show.sold++;
          } else {
            show.buyers.add(seller);
          }
        });
  }

  @Test
  void locksThatEachGuardPartOfAnObjectAreNeverRefused() {
    one.run(
        heap -> {
          Show show = heap.root("parts", Show::new);
          synchronized (show) {
            for (int seller = 0; seller < 2 * THREADS; seller++) {
              show.bySeller.put(seller, 0);
              show.buyers.add(0);
            }
          }
        });
    Pending<Integer> first = one.submit(heap -> updateOwnParts(heap, 0));
    int returned = other.call(heap -> updateOwnParts(heap, THREADS)) + first.get();
    assertThat(returned).isEqualTo(2 * THREADS * ROUNDS);
    cluster
        .node()
        .run(
            heap -> {
              Show show = heap.root("parts", Show::new);
              assertThat(show.rows).containsOnly(ROUNDS);
              assertThat(show.buyers).containsOnly(ROUNDS);
              assertThat(show.bySeller.values()).containsOnly(ROUNDS);
              assertThat(List.of(show.sold, show.held)).containsExactly(ROUNDS, returned);
            });
  }

  private static int updateOwnParts(Heap heap, int firstSeller) throws Exception {
    Show show = heap.root("parts", Show::new);
    return race(
        heap,
        firstSeller,
        seller -> {
          if (seller == 0) {
            show.sold++;
          }
          show.rows[seller]++;
          show.buyers.set(seller, show.buyers.get(seller) + 1);
          show.bySeller.merge(seller, 1, Integer::sum);
          synchronized (show) {
            show.held++;
          }
        });
  }

  @Test
  void aChangeBetweenAReadAndItsWriteIsRefusedByNameThoughTheCopyIsFresh() {
    one.run(
        heap -> {
          Show show = heap.root("refreshed", Show::new);
          assertThatThrownBy(
                  () -> {
                    synchronized (cart(heap, 0)) {
                      int sold = show.sold;
                      sellOnAnotherThread(heap, show);
                      assertThat(show.visits.get()).isOne();
                      show.sold = sold + 1;
                    }
                  })
              .isInstanceOf(BatchRefusedException.class)
              .hasMessageMatching(
                  "(?s).*Show\\.sold .* holds the lock of \\S*Cart .* under the lock of \\S*Cart .*");
          assertThat(show.sold).isOne();
        });
  }

  @Test
  void aChangeThatTheThreadReadIsNoConflict() {
    one.run(
        heap -> {
          Show show = heap.root("read late", Show::new);
          synchronized (cart(heap, 0)) {
            sellOnAnotherThread(heap, show);
            show.sold++;
          }
          assertThat(show.sold).isEqualTo(2);
        });
  }

  @Test
  void aRefusalFailsNoUnrelatedThread() {
    one.run(
        heap -> {
          List<String> full = heap.root("full", () -> new ArrayList<String>());
          synchronized (full) {
            full.addAll(Collections.nCopies(31, "x".repeat(1 << 20)));
          }
          Show show = heap.root("bystanders", Show::new);
          AtomicBoolean stop = new AtomicBoolean();
          List<FutureTask<Integer>> others = new ArrayList<>();
          for (int i = 0; i < 8; i++) {
            others.add(start(() -> sellUntil(stop, show)));
          }
          for (int i = 0; i < 10; i++) {
            assertThatThrownBy(
                    () -> {
                      synchronized (full) {
                        full.add("y".repeat(1_500_000));
                      }
                    })
                .isInstanceOf(BatchRefusedException.class);
          }
          stop.set(true);
          assertThat(sum(others)).isEqualTo(show.sold).isPositive();
        });
  }

  private static int sellUntil(AtomicBoolean stop, Show show) {
    int sold = 0;
    for (; !stop.get(); sold++) {
      synchronized (show) {
        show.sold++;
      }
    }
    return sold;
  }

  private static void sellOnAnotherThread(Heap heap, Show show) throws Exception {
    start(
            () -> {
              synchronized (cart(heap, 1)) {
                show.sold++;
              }
              return (int) show.visits.incrementAndGet();
            })
        .get();
  }

  /** Has each seller do the work under its own cart. Returns how often that was not refused. */
  private static int race(Heap heap, int firstSeller, IntConsumer work) throws Exception {
    List<FutureTask<Integer>> sellers = new ArrayList<>();
    for (int i = 0; i < THREADS; i++) {
      int seller = firstSeller + i;
      sellers.add(start(() -> repeat(cart(heap, seller), () -> work.accept(seller))));
    }
    return sum(sellers);
  }

  private static int repeat(Cart cart, Runnable work) {
    int returned = 0;
    for (int round = 0; round < ROUNDS; round++) {
      try {
        synchronized (cart) {
          work.run();
        }
        returned++;
      } catch (BatchRefusedException e) {
        assertThat(e)
            .hasMessageContaining("never saw")
            .hasMessageMatching("(?s).*(Show\\.sold|ArrayList).*Cart.*");
      }
    }
    return returned;
  }

  private static Cart cart(Heap heap, int seller) {
    return heap.root("cart " + seller, Cart::new);
  }

  private static FutureTask<Integer> start(Callable<Integer> work) {
    FutureTask<Integer> task = new FutureTask<>(work);
    new Thread(task).start();
    return task;
  }

  private static int sum(List<FutureTask<Integer>> tasks) throws Exception {
    int sum = 0;
    for (FutureTask<Integer> task : tasks) {
      sum += task.get();
    }
    return sum;
  }
}

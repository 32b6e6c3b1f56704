package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.LaterBatchRefusedException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Stranger;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A task's refusal that leaves the block around it tells whether that block has saved anything. */
class RethrownRefusalsIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode node;

  static final class Order {
    final ReentrantLock lock = new ReentrantLock();
    final Counter debits = new Counter();
    final Counter seats = new Counter();
    final Counter wrongLock = new Counter();
  }

  static final class Counter {
    int count;

    synchronized void add() {
      count++;
    }
  }

  @BeforeAll
  static void startNode() {
    node = cluster.node();
    node.run(heap -> Stranger.hire());
  }

  @ParameterizedTest
  @CsvSource({"monitor, true", "monitor, false", "lock, true", "lock, false"})
  void itsClassAsksForARepeatOnlyIfNothingWasSaved(String kind, boolean debits) {
    node.run(
        heap -> {
          Order order = heap.root(kind + debits, Order::new);
          assertThatThrownBy(() -> book(order, kind, debits))
              .isExactlyInstanceOf(
                  debits ? LaterBatchRefusedException.class : BatchRefusedException.class);
          assertThat(order.debits.count).isEqualTo(debits ? 1 : 0);
          assertThat(order.lock.isHeldByCurrentThread() || Thread.holdsLock(order)).isFalse();
        });
  }

  private static void book(Order order, String kind, boolean debits) {
    if (kind.equals("monitor")) {
      synchronized (order) {
        debitAndReserve(order, debits);
      }
      return;
    }
    order.lock.lock();
    try {
      debitAndReserve(order, debits);
    } finally {
      order.lock.unlock();
    }
  }

  private static void debitAndReserve(Order order, boolean debits) {
    if (debits) {
      order.debits.add();
    }
    var seen = new CompletableFuture<Boolean>();
    var changed = new CompletableFuture<Boolean>();
    var task =
        CompletableFuture.runAsync(
            () -> {
              synchronized (order.wrongLock) {
                int count = order.seats.count;
                seen.complete(true);
                changed.join();
                order.seats.count = count + 1;
              }
            });
    seen.join();
    Stranger.start(Executors.callable(order.seats::add)).join();
    changed.complete(true);
    try {
      task.join();
    } catch (CompletionException e) {
      throw (RuntimeException) e.getCause();
    }
  }
}

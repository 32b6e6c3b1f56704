package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.oneheap.BatchRefusedException;
import io.oneheap.LaterBatchRefusedException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Stranger;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @CsvSource({"monitor, true", "monitor, false", "lock, true", "lock, false", "catch, true"})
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

  @Test
  void theProgramsOwnExceptionStays_andAFuturesKeepsItsClass() {
    node.run(
        heap -> {
          Order order = heap.root("wrapped", Order::new);
          assertThatThrownBy(() -> bookAndWrap(order, CompletionException::new))
              .isExactlyInstanceOf(CompletionException.class)
              .hasCauseInstanceOf(LaterBatchRefusedException.class);
          assertThatThrownBy(() -> bookAndWrap(order, ExecutionException::new))
              .isExactlyInstanceOf(ExecutionException.class)
              .hasCauseInstanceOf(LaterBatchRefusedException.class);
          assertThatThrownBy(() -> bookAndWrap(order, IllegalStateException::new))
              .isExactlyInstanceOf(IllegalStateException.class)
              .satisfies(
                  own ->
                      assertThat(own.getSuppressed())
                          .hasExactlyElementsOfTypes(LaterBatchRefusedException.class));
        });
  }

  @Test
  void anAtomicBodyTellsOfItsTasksSave() {
    node.run(
        heap -> {
          Order order = heap.root("atomic", Order::new);
          Runnable body =
              () -> {
                CompletableFuture.runAsync(order.debits::add).join();
                debitAndReserve(order, false);
              };
          assertThatThrownBy(() -> heap.atomically(List.of(order), body))
              .isInstanceOf(LaterBatchRefusedException.class);
        });
  }

  @Test
  @ExpectedToFail(
      value = "late-fork-saves-after-plain-exception: the task saves once the block has ended",
      withExceptions = AssertionError.class)
  void aTaskThatIsStillRunningCountsToo() {
    node.run(
        heap -> {
          Order order = heap.root("late", Order::new);
          var blockHasEnded = new CompletableFuture<Boolean>();
          var slowTasks = new ArrayList<CompletableFuture<?>>();
          Runnable slow =
              () -> {
                blockHasEnded.join();
                order.debits.add();
              };
          Throwable thrown =
              catchThrowable(
                  () -> {
                    synchronized (order) {
                      slowTasks.add(
                          CompletableFuture.runAsync(slow, task -> new Thread(task).start()));
                      debitAndReserve(order, false);
                    }
                  });
          blockHasEnded.complete(true);
          slowTasks.forEach(CompletableFuture::join);
          assertThat(order.debits.count).isOne();
          assertThat(thrown).isInstanceOf(LaterBatchRefusedException.class);
        });
  }

  private static void bookAndWrap(Order order, Function<Throwable, Exception> wrap)
      throws Exception {
    synchronized (order) {
      try {
        debitAndReserve(order, true);
      } catch (BatchRefusedException e) {
        throw wrap.apply(e);
      }
    }
  }

  private static void book(Order order, String kind, boolean debits) {
    if (kind.equals("monitor")) {
      synchronized (order) {
        debitAndReserve(order, debits);
      }
      return;
    }
    order.lock.lock();
    if (kind.equals("catch")) {
      try {
        debitAndReserve(order, debits);
      } catch (RuntimeException e) {
        order.lock.unlock();
        throw e;
      }
      order.lock.unlock();
      return;
    }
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

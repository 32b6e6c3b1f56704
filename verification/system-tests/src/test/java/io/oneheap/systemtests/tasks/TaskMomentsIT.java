package io.oneheap.systemtests.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Stranger;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class TaskMomentsIT {
  private static final int SEATS = 200;

  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode node;

  static final class Seat {
    int price;
  }

  static final class Hall {
    final List<Seat> seats = new ArrayList<>(Stream.generate(Seat::new).limit(SEATS).toList());

    volatile boolean open;

    synchronized int raisePrices() {
      seats.forEach(seat -> seat.price++);
      return seats.get(0).price;
    }

    /** Returns the prices that a parallel stream finds after {@code meanwhile}. */
    List<Integer> prices(Runnable meanwhile) {
      int first = seats.get(0).price;
      meanwhile.run();
      return Stream.concat(Stream.of(first), seats.parallelStream().map(seat -> seat.price))
          .distinct()
          .toList();
    }

    <T> T during(Supplier<T> body) {
      return body.get();
    }

    List<Integer> twoPrices(Runnable between) {
      int first = seats.get(0).price;
      between.run();
      return List.of(first, seats.get(1).price);
    }
  }

  @BeforeAll
  static void startNode() {
    node = cluster.node("-Djava.util.concurrent.ForkJoinPool.common.parallelism=3");
    node.run(heap -> Stranger.hire());
  }

  /** Waits without starting a new moment, as a thread does that is merely slow. */
  private static void spinFor(CompletableFuture<?> work) {
    while (work.toString().contains("Not completed")) {
      // Both isDone and Thread.onSpinWait would start one.
    }
  }

  private static Hall hall(Heap heap, String name) {
    return heap.root(name, Hall::new);
  }

  @Test
  void aParallelStreamReadsTheMomentOfTheCallThatRunsIt() {
    node.run(
        heap -> {
          Hall hall = hall(heap, "call");
          assertThat(hall.prices(() -> spinFor(Stranger.start(hall::raisePrices))))
              .containsExactly(0);
          assertThat(hall.prices(() -> {})).containsExactly(1);
        });
  }

  @Test
  void aParallelStreamReadsItsCallersSnapshotAndThenLeavesIt() {
    node.run(
        heap -> {
          Hall hall = hall(heap, "snapshot");
          Runnable raise = () -> Stranger.start(hall::raisePrices).join();
          assertThat(heap.snapshot(() -> hall.prices(raise))).containsExactly(0);
          hall.seats.parallelStream().limit(20).forEach(seat -> hall.raisePrices());
          assertThat(hall.prices(() -> {})).containsExactly(21);
        });
  }

  @Test
  void aCallSeesWhatItsForkHasSeenThroughAVolatileField() {
    node.run(
        heap -> {
          Hall hall = hall(heap, "volatile");
          ForkJoinTask<Integer> price =
              ForkJoinTask.adapt(() -> hall.open ? 0 : hall.seats.get(0).price);
          Runnable raiseAndFork =
              () -> {
                spinFor(Stranger.start(() -> hall.raisePrices() + (hall.open ? 1 : 0)));
                price.fork();
                spinUntilRun(price);
                assertThat(Stream.of(1).parallel().map(one -> one).toList()).hasSize(1);
              };
          assertThat(hall.twoPrices(raiseAndFork)).containsExactly(0, 1);
        });
  }

  private static void spinUntilRun(ForkJoinTask<Integer> task) {
    while (task.getRawResult() == null) {
      // A join would start a new moment.
    }
  }

  @Test
  void aForkKeepsItsMomentWhenItsCallerJoinsIt() {
    node.run(
        heap -> {
          Hall hall = hall(heap, "joined");
          ForkJoinPool pool = new ForkJoinPool(1);
          Supplier<List<Integer>> prices =
              () -> {
                ForkJoinTask<Integer> last = ForkJoinTask.adapt(() -> hall.seats.get(1).price);
                last.fork();
                int first = hall.seats.get(0).price;
                spinFor(Stranger.start(hall::raisePrices));
                return List.of(first, last.join());
              };
          assertThat(pool.submit(() -> hall.during(prices)).get()).containsExactly(0, 0);
          pool.shutdown();
        });
  }

  /** The pool's only thread runs the other call's fork while it is in a snapshot of its own. */
  @Test
  void aThreadThatHelpsOutKeepsItsMomentApartFromTheForks() {
    node.run(
        heap -> {
          Hall hall = hall(heap, "helping");
          Seat seat = hall.seats.get(0);
          ForkJoinPool pool = new ForkJoinPool(1);
          ForkJoinTask<Integer> fork = ForkJoinTask.adapt(() -> seat.price);
          ForkJoinPool other = new ForkJoinPool(1);
          Supplier<List<Integer>> helps = () -> List.of(seat.price, fork.invoke(), seat.price);
          Supplier<List<Integer>> forks =
              () -> {
                assertThat(seat.price).isZero();
                fork.fork();
                Stranger.start(hall::raisePrices).join();
                CompletableFuture<List<Integer>> seen =
                    CompletableFuture.supplyAsync(() -> heap.snapshot(helps), other);
                spinFor(seen);
                return seen.join();
              };
          assertThat(pool.submit(() -> heap.snapshot(forks)).get()).containsExactly(1, 0, 1);
          pool.shutdown();
          other.shutdown();
        });
  }

  @Test
  void aCallSeesWhatTheForksOfItsParallelStreamWrote() {
    node.run(
        heap -> {
          Hall hall = hall(heap, "written by a fork");
          Thread caller = Thread.currentThread();
          CompletableFuture<Void> raised = new CompletableFuture<>();
          Supplier<Integer> price =
              () -> {
                assertThat(hall.seats.get(0).price).isZero();
                Stream.of(1, 2)
                    .parallel()
                    .forEach(
                        part -> {
                          if (Thread.currentThread().equals(caller)) {
                            spinFor(raised);
                          } else {
                            hall.raisePrices();
                            raised.complete(null);
                          }
                        });
                return hall.seats.get(0).price;
              };
          assertThat(hall.during(price)).isPositive();
        });
  }

  @Test
  void aForkOnAnotherThreadReadsTheSnapshot() {
    node.run(
        heap -> {
          Seat seat = hall(heap, "fork").seats.get(0);
          int seen =
              heap.snapshot(
                  () -> {
                    Stranger.start(hall(heap, "fork")::raisePrices).join();
                    CompletableFuture<Integer> price = new CompletableFuture<>();
                    ForkJoinTask.adapt(() -> price.complete(seat.price)).fork();
                    return price.join();
                  });
          assertThat(seen).isZero();
          assertThat(ForkJoinPool.commonPool().submit(() -> seat.price).get()).isOne();
        });
  }

  @Test
  void aTasksCallKeepsItsParentsWritesOnceSavedAndSeesNoLaterOnes() {
    node.run(
        heap -> {
          Hall hall = hall(heap, "saved meanwhile");
          CountDownLatch readOne = new CountDownLatch(1);
          CompletableFuture<Void> saved = new CompletableFuture<>();
          Runnable between =
              () -> {
                readOne.countDown();
                spinFor(saved);
              };
          CompletableFuture<List<Integer>> seen;
          synchronized (hall) {
            hall.seats.forEach(seat -> seat.price = 7);
            seen = Helper.POOL_EXECUTE.start(() -> hall.twoPrices(between));
            readOne.await();
          }
          hall.raisePrices();
          saved.complete(null);
          assertThat(seen.get()).containsExactly(7, 7);
        });
  }
}

package io.oneheap.systemtests.tasks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.UnlockedWriteException;
import io.oneheap.UnshareableException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Stranger;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("newer-java") // The agent weaves each JDK's own executors.
class TasksIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode one;
  private static TestNode other;

  static final class Seat {
    boolean sold;
  }

  static final class Report {
    int sold;
  }

  static final class Show {
    final List<Seat> seats = new ArrayList<>();
    final Map<String, Integer> prices = new ConcurrentHashMap<>();
    final int[] rows = new int[2];
    final Report report = new Report();
    int capacity = 10;
    int sold;
    volatile boolean open;

    int copyToReport(int count) {
      synchronized (report) {
        report.sold = count;
      }
      return count;
    }
  }

  @BeforeAll
  static void startNodes() {
    one = cluster.node("-Djava.util.concurrent.ForkJoinPool.common.parallelism=3");
    other = cluster.node();
    one.run(heap -> Stranger.hire());
  }

  @ParameterizedTest
  @EnumSource
  void aTaskReadsTheWritesOfTheThreadThatHandedItOver(Helper helper) {
    one.run(
        heap -> {
          Show show = heap.root("read " + helper, Show::new);
          for (int round = 1; round <= 3; round++) { // A pool's thread is new only at first.
            synchronized (show) {
              show.sold = round;
              show.rows[1] = round;
              show.seats.add(new Seat());
              assertThat(
                      helper.start(() -> List.of(show.sold, show.rows[1], show.seats.size())).get())
                  .containsOnly(round);
              assertThat(Stranger.start(() -> show.sold).get()).isEqualTo(round - 1);
            }
          }
        });
  }

  @Test
  void aParallelStreamReadsTheWritesOfItsCaller() {
    one.run(
        heap -> {
          List<Seat> seats =
              heap.root(
                  "seats",
                  () -> new ArrayList<>(Stream.generate(Seat::new).limit(10_000).toList()));
          synchronized (seats) {
            seats.forEach(seat -> seat.sold = true);
            assertThat(seats.parallelStream().filter(seat -> seat.sold).count()).isEqualTo(10_000);
          }
        });
  }

  @Test
  void aTaskReadsWhatItsParentWritesLater() {
    one.run(
        heap -> {
          Show show = heap.root("later", Show::new);
          CountDownLatch written = new CountDownLatch(1);
          synchronized (show) {
            show.sold = 1;
            CompletableFuture<Integer> seen = Helper.THREAD.start(() -> after(written, show));
            show.sold = 2;
            written.countDown();
            assertThat(seen.get()).isEqualTo(2);
          }
        });
  }

  private static int after(CountDownLatch latch, Show show) throws InterruptedException {
    latch.await();
    return show.sold;
  }

  @Test
  void aTaskInheritsNothingFromItsParentsNextSection() {
    one.run(
        heap -> {
          Show show = heap.root("next", Show::new);
          CountDownLatch written = new CountDownLatch(1);
          CompletableFuture<Integer> seen;
          synchronized (show) {
            show.sold = 1;
            seen = Helper.THREAD.start(() -> after(written, show));
          }
          synchronized (show) {
            show.sold = 2;
            Stranger.start(Executors.callable(written::countDown)); // Its own signal hands over.
            assertThat(seen.get()).isOne();
          }
        });
  }

  @Test
  void aPoolsThreadKeepsNothingForItsNextTask() {
    one.run(
        heap -> {
          Show show = heap.root("pool", Show::new);
          ExecutorService pool = Executors.newSingleThreadExecutor();
          synchronized (show) {
            show.sold = 1;
            assertThat(pool.submit(() -> show.sold).get()).isOne();
            assertThat(Stranger.start(() -> pool.submit(() -> show.sold)).get().get()).isZero();
          }
          pool.shutdown();
        });
  }

  @Test
  void aTaskReadsTheMapsAndVolatileFieldsOfAnAtomicBody() {
    one.run(
        heap -> {
          Show show = heap.root("atomic", Show::new);
          heap.atomically(
              List.of(show),
              () -> {
                show.prices.put("stalls", 40);
                show.open = true;
                assertThat(
                        Helper.FUTURE
                            .start(
                                () ->
                                    List.of(
                                        show.open,
                                        show.prices.get("stalls"),
                                        List.copyOf(show.prices.keySet())))
                            .join())
                    .isEqualTo(List.of(true, 40, List.of("stalls")));
              });
        });
  }

  @ParameterizedTest
  @EnumSource
  void aTaskMayReadFirstAndTakeTheSameLockLater(Helper helper) {
    one.run(
        heap -> {
          Show show = heap.root("same lock " + helper, Show::new);
          CountDownLatch read = new CountDownLatch(1);
          CompletableFuture<Integer> task;
          synchronized (show) {
            show.sold = 1;
            task =
                helper.start(
                    () -> {
                      int seen = show.sold;
                      read.countDown();
                      synchronized (show) {
                        return show.sold += seen;
                      }
                    });
            read.await();
          }
          assertThat(task.get()).isEqualTo(2);
        });
    assertThat(other.<List<Integer>>call(heap -> saved(heap, "same lock " + helper)))
        .containsExactly(2, 0);
  }

  /** Returns the show's count and its report's. */
  private static List<Integer> saved(Heap heap, String name) {
    Show show = heap.root(name, Show::new);
    return heap.snapshot(() -> List.of(show.sold, show.report.sold));
  }

  @Test
  void aTaskThatReadNoDraftPublishesAtOnce() {
    one.run(
        heap -> {
          Show show = heap.root("apart", Show::new);
          synchronized (show) {
            show.sold = 1;
            Helper.FUTURE.start(() -> show.copyToReport(show.capacity)).get();
            assertThat(Stranger.start(() -> saved(heap, "apart")).get()).containsExactly(0, 10);
          }
        });
  }

  @Test
  void aTaskThatReadADraftPublishesAfterIt() {
    one.run(
        heap -> {
          Show show = heap.root("after", Show::new);
          CountDownLatch read = new CountDownLatch(1);
          CompletableFuture<Integer> task;
          synchronized (show) {
            show.sold = 1;
            task = Helper.FUTURE.start(() -> show.copyToReport(readThen(show, read)));
            read.await();
            assertThatThrownBy(() -> task.get(200, TimeUnit.MILLISECONDS))
                .isInstanceOf(TimeoutException.class);
            assertThat(Stranger.start(() -> saved(heap, "after")).get()).containsExactly(0, 0);
          }
          task.get();
          assertThat(saved(heap, "after")).containsExactly(1, 1);
        });
  }

  private static int readThen(Show show, CountDownLatch read) {
    int sold = show.sold;
    read.countDown();
    return sold;
  }

  @Test
  void aTaskThatWouldPublishAheadOfAWaitingParentThrows() {
    one.run(
        heap -> {
          Show show = heap.root("ahead", Show::new);
          synchronized (show) {
            show.sold = 1;
            assertThatThrownBy(Helper.FUTURE.start(() -> show.copyToReport(show.sold))::get)
                .cause()
                .isInstanceOf(UnshareableException.class)
                .hasMessageContaining("return a result");
          }
          assertThat(saved(heap, "ahead")).containsExactly(1, 0);
        });
  }

  @Test
  void aTaskThatReadDroppedWritesSavesNothingUntilItTriesAgain() {
    one.run(
        heap -> {
          Show show = heap.root("dropped", Show::new);
          CompletableFuture<Integer> read = new CompletableFuture<>();
          CountDownLatch dropped = new CountDownLatch(1);
          List<CompletableFuture<Integer>> task = new ArrayList<>();
          Runnable body =
              () -> {
                show.sold = 5;
                task.add(Helper.THREAD.start(() -> reportTwice(show, read, dropped)));
                assertThat(read.join()).isEqualTo(5);
                throw new ArithmeticException();
              };
          assertThatThrownBy(() -> heap.atomically(List.of(show), body))
              .isInstanceOf(ArithmeticException.class);
          dropped.countDown();
          task.get(0).get();
          assertThat(saved(heap, "dropped")).containsExactly(0, 100);
        });
  }

  private static int reportTwice(Show show, CompletableFuture<Integer> read, CountDownLatch dropped)
      throws InterruptedException {
    int seen = show.sold;
    read.complete(seen);
    dropped.await();
    assertThatThrownBy(() -> show.copyToReport(seen)).isInstanceOf(BatchRefusedException.class);
    assertThat(show.report.sold).isZero();
    return show.copyToReport(show.sold + 100);
  }

  @Test
  void aTaskInheritsNoLock() {
    one.run(
        heap -> {
          Show show = heap.root("no lock", Show::new);
          synchronized (show) {
            assertThatThrownBy(Helper.FUTURE.start(() -> show.sold++)::get)
                .cause()
                .isInstanceOf(UnlockedWriteException.class)
                .hasMessageContainingAll("sold", "does not inherit the locks");
          }
        });
  }

  @Test
  void aTaskReadsTheUnsavedBatchThatItsParentDependsOn() {
    one.run(
        heap -> {
          Show show = heap.root("behind", Show::new);
          for (int round = 1; round <= 200; round++) {
            int sold = round;
            CountDownLatch inside = new CountDownLatch(1);
            CompletableFuture<Boolean> writer = Stranger.start(() -> sell(show, sold, inside));
            inside.await();
            synchronized (show) { // It is handed on before the writer's batch is saved.
              assertThat(Helper.POOL_EXECUTE.start(() -> show.sold).get()).isEqualTo(sold);
            }
            writer.get();
          }
        });
  }

  private static boolean sell(Show show, int sold, CountDownLatch inside) {
    synchronized (show) {
      show.sold = sold;
      inside.countDown();
    }
    return true;
  }
}

package io.oneheap.systemtests.executor;

import static io.oneheap.systemtests.executor.Board.until;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.contentOf;

import io.oneheap.FrameworkHooks;
import io.oneheap.Heap;
import io.oneheap.HeapUnavailableException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.executor.Board.Gate;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.channels.Selector;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A failure of the node's leaves a task for another run, and none is repeated for ever. */
class RepeatsIT {
  private static final AtomicInteger STARTS = new AtomicInteger();
  private static final AtomicInteger ADDITIONS = new AtomicInteger();
  private static final int BUSY_STARTS = 17;
  private static volatile boolean isPoolClosed;

  @RegisterExtension final TestCluster cluster = new TestCluster(spec -> spec.withSize(1));

  private record Query(Board board) implements Runnable {
    @Override
    public void run() {
      assertThat(catchThrowable(Gate::pass)).isNull();
      if (isPoolClosed) {
        throw new IllegalStateException("The pool is closed");
      }
      board.mark(1);
    }
  }

  private static ScheduledFuture<?> startQueries(Heap heap) {
    Gate.close();
    Board board = Board.of(heap, "board");
    board.keep(heap.executor("jobs").scheduleAtFixedRate(new Query(board), 0, 100, MILLISECONDS));
    until(() -> Gate.arrived() >= 1);
    return board.future;
  }

  private static Throwable closePoolAndAwait(Future<?> queries) {
    isPoolClosed = true;
    Gate.open();
    return catchThrowable(queries::get);
  }

  private static void queriesGoOn(Heap heap) {
    Board board = Board.of(heap, "board");
    heap.executor("jobs");
    assertThat(board.future.isDone()).isFalse();
    until(() -> board.marks().size() >= 2);
  }

  @Test
  void aRunThatThrowsAsItsJvmExitsIsLeftToOthers_andNoHookWaitsForIt() {
    TestNode stopping = cluster.node();
    stopping.run(
        heap -> {
          Future<?> queries = startQueries(heap);
          Runtime.getRuntime()
              .addShutdownHook(new Thread(() -> closePoolAndAwait(queries).printStackTrace()));
        });
    stopping.process().stop();
    cluster.node().run(RepeatsIT::queriesGoOn);
    assertThat(contentOf(stopping.process().log().toFile()))
        .contains("another node will repeat it");
  }

  @Test
  void soIsOneThatThrowsOnceTheLastApplicationStops() {
    TestNode stopping = cluster.node();
    stopping.run(
        heap -> {
          Runnable stop = ((FrameworkHooks) heap).applicationRuns();
          Future<?> queries = startQueries(heap);
          stop.run();
          assertThat(closePoolAndAwait(queries)).isInstanceOf(OutcomeUnknownException.class);
        });
    stopping.process().stop();
    cluster.node().run(RepeatsIT::queriesGoOn);
  }

  private static final class Report implements Callable<Integer> {
    private final int[] first = {0};
    private final int[] second = {0};

    @Override
    public Integer call() throws IOException {
      try (Selector mailServer = Selector.open()) {
        STARTS.incrementAndGet();
        int sum = first[0];
        mailServer.select(SECONDS.toMillis(35));
        return sum + second[0];
      }
    }

    synchronized void change() {
      first[0]++;
      second[0]--;
    }
  }

  @Test
  void aRunThatIsTooLongForItsMomentFailsOnce() {
    cluster
        .node()
        .run(
            heap -> {
              Report report = heap.root("report", Report::new);
              Future<?> future = heap.executor("jobs").submit(report);
              until(
                  () -> {
                    report.change();
                    return future.isDone() || STARTS.get() > 1;
                  });
              assertThat(STARTS).hasValue(1);
              assertThatThrownBy(future::get).hasMessageContaining("put it in heap.snapshot");
            });
  }

  private record Throws(boolean hasNoText) implements Runnable {
    @Override
    public void run() {
      STARTS.incrementAndGet();
      if (hasNoText) {
        throw new IllegalStateException() {
          private static final long serialVersionUID = 1;
          private final Thread thrower = Thread.currentThread();

          @Override
          public String toString() {
            throw new UnsupportedOperationException(thrower.getName());
          }
        };
      }
      throw new HeapUnavailableException("A moment is lost");
    }
  }

  @Test
  void withNoFaultARunIsRepeatedTwelveTimes_andEachIsLogged() {
    TestNode node = cluster.node();
    node.run(
        heap -> {
          Future<?> future = heap.executor("jobs").submit(new Throws(false));
          until(() -> future.isDone() || STARTS.get() > 15);
          assertThat(STARTS).hasValueBetween(13, 15); // A late renewal of the lease is a fault.
          assertThatThrownBy(future::get).hasMessageContaining("A moment is lost");
        });
    assertThat(contentOf(node.process().log().toFile()).lines())
        .filteredOn(line -> line.contains("will run again"))
        .hasSizeGreaterThanOrEqualTo(12);
  }

  /** Its first runs wait until another thread has added to the counter that they have read. */
  private record Reset(AtomicInteger requests, Board board) implements Runnable {
    @Override
    public void run() {
      int count = requests.get();
      int start = STARTS.incrementAndGet();
      if (start <= BUSY_STARTS) {
        until(() -> ADDITIONS.get() >= start);
      }
      requests.set(0);
      board.mark(count);
    }
  }

  @Test
  void aPeriodicTaskOutlivesItsRefusals_andLosesNoUpdate() {
    TestNode node = cluster.node();
    node.run(
        heap -> {
          Board board = Board.of(heap, "board");
          AtomicInteger requests = heap.root("requests", AtomicInteger::new);
          Future<?> future =
              heap.executor("jobs")
                  .scheduleWithFixedDelay(new Reset(requests, board), 0, 100, MILLISECONDS);
          while (ADDITIONS.get() < BUSY_STARTS) {
            until(() -> future.isDone() || STARTS.get() > ADDITIONS.get());
            assertThat(future.isDone()).isFalse();
            requests.incrementAndGet();
            ADDITIONS.incrementAndGet();
          }
          until(() -> board.marks().size() >= 2);
          assertThat(board.marks()).startsWith(BUSY_STARTS, 0);
        });
    assertThat(contentOf(node.process().log().toFile())).contains("skips this period");
  }

  /** Each run waits a while for an addition to the counter that it has read. */
  private record Tally(AtomicInteger requests) implements Callable<Integer> {
    @Override
    public Integer call() throws InterruptedException {
      int count = requests.get();
      for (int i = 0; i < 20 && requests.get() == count; i++) {
        Thread.sleep(10);
      }
      requests.set(0);
      return count;
    }
  }

  @Test
  void aTaskThatResetsABusyCounterIsSaved_andLosesNoUpdate() {
    cluster
        .node()
        .run(
            heap -> {
              AtomicInteger requests = heap.root("requests", AtomicInteger::new);
              Future<Integer> reported = heap.executor("jobs").submit(new Tally(requests));
              int added = 0;
              for (; !reported.isDone(); added++) {
                requests.incrementAndGet();
              }
              assertThat(reported.get() + requests.get()).isEqualTo(added);
            });
  }

  @Test
  void aFailureThatCannotBeSavedStillEndsItsTask() {
    cluster
        .node()
        .run(
            heap -> {
              Future<?> future = heap.executor("jobs").submit(new Throws(true));
              until(() -> future.isDone() || STARTS.get() > 1);
              assertThat(STARTS).hasValue(1);
              assertThatThrownBy(future::get).hasMessageContaining("could not be saved");
            });
  }

  @Test
  void aWatchsCallIsNotRepeatedForEverEither() {
    TestNode node = cluster.node();
    node.run(
        heap -> {
          Board board = Board.of(heap, "board");
          heap.watch(board, new Throws(false));
          board.mark(1);
        });
    until(
        () ->
            contentOf(node.process().log().toFile()).contains("A watch's call has failed")
                || node.call(heap -> STARTS.get()) > 40);
    node.run(heap -> assertThat(STARTS).hasValueBetween(13, 40));
  }
}

package io.oneheap.systemtests.executor;

import static io.oneheap.systemtests.executor.Board.until;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.UnlockedWriteException;
import io.oneheap.UnshareableException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.executor.Board.Gate;
import io.oneheap.systemtests.executor.Board.Gated;
import io.oneheap.systemtests.executor.Board.Mark;
import io.oneheap.systemtests.executor.Board.Tick;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.Serializable;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a program sees of an executor while nothing fails. */
@SuppressWarnings("FutureReturnValueIgnored")
class ExecutorIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static TestNode first;
  private static TestNode second;

  private final String name = UUID.randomUUID().toString();

  private interface Use extends Serializable {
    void accept(ScheduledExecutorService executor, Board board) throws Exception;
  }

  private record Throwing(Board board, boolean isShareable) implements Callable<Integer> {
    @Override
    public Integer call() throws SQLException {
      board.mark(1);
      if (isShareable) {
        throw new IllegalStateException("sold out");
      }
      throw new SQLException("no table", new IllegalArgumentException("SEATS"));
    }
  }

  private record Unshareable(Board board) implements Callable<Thread> {
    @Override
    public Thread call() {
      board.mark(1);
      return Thread.currentThread();
    }
  }

  private record Holding(Thread thread) implements Runnable {
    @Override
    public void run() {}
  }

  private record CancelsItself(Board board) implements Runnable {
    @Override
    public void run() {
      if (board.mark(0) == 3) {
        board.future.cancel(false);
      }
    }
  }

  private record Countdown(String executor, Board board, int number) implements Runnable {
    @Override
    public void run() {
      board.mark(number);
      if (number > 0) {
        Heap.connect().executor(executor).execute(new Countdown(executor, board, number - 1));
      }
    }
  }

  private record Now() implements Callable<Long> {
    @Override
    public Long call() {
      return System.currentTimeMillis();
    }
  }

  @BeforeAll
  static void startNodes() {
    first = CLUSTER.node();
    second = CLUSTER.node();
  }

  @AfterEach
  void stopTheExecutor() {
    for (TestNode node : List.of(first, second)) {
      on(node, (executor, board) -> executor.shutdownNow());
    }
  }

  private void on(TestNode node, Use use) {
    String own = name;
    node.run(heap -> use.accept(heap.executor(own), Board.of(heap, own)));
  }

  @Test
  void eachWayToSubmitGivesItsResult() {
    on(
        first,
        (executor, board) -> {
          assertThat(executor.submit(new Mark(board, 7)).get()).isEqualTo(1);
          assertThat(executor.submit(new Tick(board, 9)).get()).isNull();
          Future<String> given = executor.submit(new Tick(board, 9), "given");
          assertThat(given.get()).isEqualTo("given");
          assertThat(given.isDone()).isTrue();
          assertThat(given.cancel(true)).isFalse();
          assertThat(given.isCancelled()).isFalse();
          assertThat(executor.schedule(new Mark(board, 8), -1, DAYS).get()).isEqualTo(4);
          executor.execute(new Tick(board, 9));
          until(() -> board.marks().equals(List.of(7, 0, 0, 8, 0)));
        });
  }

  @Test
  void noTaskRunsEarly_soonOrLater() {
    on(
        first,
        (executor, board) -> {
          long start = System.currentTimeMillis();
          List<Integer> delays = List.of(200, 2_500, 3_500, 5_000);
          List<ScheduledFuture<Long>> futures =
              delays.stream()
                  .map(each -> executor.schedule(new Now(), each, MILLISECONDS))
                  .toList();
          ScheduledFuture<Long> never = executor.schedule(new Now(), Long.MAX_VALUE, DAYS);
          for (int i = 0; i < delays.size(); i++) {
            assertThat(futures.get(i).get()).isGreaterThanOrEqualTo(start + delays.get(i));
            assertThat(futures.get(i).getDelay(MILLISECONDS)).isNotPositive();
            assertThat(futures.get(i).compareTo(never)).isNegative();
          }
          assertThat(never.getDelay(DAYS)).isGreaterThan(50_000);
          assertThatThrownBy(() -> never.get(10, MILLISECONDS))
              .isInstanceOf(TimeoutException.class);
          Thread.currentThread().interrupt();
          assertThatThrownBy(never::get).isInstanceOf(InterruptedException.class);
        });
  }

  @Test
  void aSharedFutureIsAwaitedOnAnotherNode() {
    on(first, (executor, board) -> board.keep(executor.schedule(new Mark(board, 1), 4, SECONDS)));
    on(second, (executor, board) -> assertThat(board.future.get()).isEqualTo(1));
  }

  @Test
  void aSharedFutureIsCancelledOnAnotherNode() {
    on(first, (executor, board) -> board.keep(executor.schedule(new Mark(board, 1), 1, HOURS)));
    on(
        second,
        (executor, board) -> {
          assertThat(board.future.getDelay(MINUTES)).isBetween(50L, 60L);
          assertThat(board.future.cancel(false)).isTrue();
          assertThat(board.future.cancel(false)).isFalse();
        });
    on(
        first,
        (executor, board) -> {
          assertThat(board.future.isCancelled()).isTrue();
          assertThat(board.future.isDone()).isTrue();
          assertThatThrownBy(board.future::get).isInstanceOf(CancellationException.class);
        });
  }

  @Test
  void aTaskIsSavedOrDroppedWithItsCallersBody() {
    on(
        first,
        (executor, board) -> {
          List<Future<?>> dropped = new ArrayList<>();
          Runnable failing =
              () -> {
                dropped.add(executor.submit(new Mark(board, 1)));
                dropped.add(executor.schedule(new Mark(board, 2), 3_500, MILLISECONDS));
                throw new IllegalStateException("undone");
              };
          assertThatThrownBy(() -> Heap.connect().atomically(List.of(board), failing))
              .hasMessage("undone");
          Future<?> saved =
              Heap.connect()
                  .atomically(
                      List.of(board),
                      () -> {
                        Future<?> last = executor.schedule(new Mark(board, 4), 4, SECONDS);
                        assertThatThrownBy(last::get).isInstanceOf(UnshareableException.class);
                        board.mark(3);
                        return last;
                      });
          saved.get();
          assertThat(board.marks()).containsExactly(3, 4);
          assertThat(dropped).hasSize(2).allMatch(Future::isCancelled);
        });
  }

  @Test
  void aTaskDoesNotStartBeforeItsCallersBodyIsSaved() {
    on(
        first,
        (executor, board) -> {
          Gate.close();
          Gate.open();
          Board other = Board.of(Heap.connect(), UUID.randomUUID().toString());
          Future<Long> future =
              Heap.connect()
                  .atomically(
                      List.of(board),
                      () -> {
                        Future<Long> task = executor.submit(new Gated(other, 1));
                        Await.sleep(Duration.ofMillis(500));
                        assertThat(Gate.arrived()).isZero();
                        return task;
                      });
          future.get();
          assertThat(Gate.arrived()).isEqualTo(1);
        });
  }

  @Test
  void oneBodySchedulesMoreThanAPage_andATaskSchedulesTheNext() {
    String own = name;
    on(
        first,
        (executor, board) -> {
          Heap.connect()
              .atomically(
                  List.of(board),
                  () -> IntStream.range(4, 600).forEach(i -> executor.submit(new Mark(board, i))));
          executor.execute(new Countdown(own, board, 3));
          until(() -> board.marks().size() >= 600);
          assertThat(board.marks().stream().sorted())
              .containsExactlyElementsOf(IntStream.range(0, 600).boxed().toList());
        });
  }

  @Test
  void aTaskThatThrowsSavesOnlyItsFailure() {
    on(
        first,
        (executor, board) -> {
          board.keep(executor.schedule(new Throwing(board, true), 0, SECONDS));
          assertThatThrownBy(executor.submit(new Throwing(board, false))::get)
              .isInstanceOf(ExecutionException.class)
              .hasStackTraceContaining("java.sql.SQLException: no table")
              .hasStackTraceContaining("IllegalArgumentException: SEATS")
              .hasStackTraceContaining("Throwing.call");
          assertThatThrownBy(executor.submit(new Unshareable(board))::get)
              .hasMessageContaining("UnshareableException: Cannot share");
        });
    on(
        second,
        (executor, board) -> {
          assertThatThrownBy(board.future::get)
              .isInstanceOf(ExecutionException.class)
              .cause()
              .isInstanceOf(IllegalStateException.class)
              .hasMessage("sold out");
          assertThat(board.future.isCancelled()).isFalse();
          assertThat(board.marks()).isEmpty();
        });
  }

  @Test
  void aPeriodicTaskRunsUntilItThrows() {
    on(
        first,
        (executor, board) -> {
          long start = System.nanoTime();
          Future<?> atRate = executor.scheduleAtFixedRate(new Tick(board, 300), 0, 2, MILLISECONDS);
          assertThatThrownBy(atRate::get).hasRootCauseMessage("one too many");
          assertThat(board.marks()).hasSize(300);
          assertThat(System.nanoTime() - start).isGreaterThan(MILLISECONDS.toNanos(600));

          start = System.nanoTime();
          Future<?> apart =
              executor.scheduleWithFixedDelay(new Tick(board, 301), 0, 3_200, MILLISECONDS);
          assertThatThrownBy(apart::get).hasRootCauseMessage("one too many");
          assertThat(board.marks()).hasSize(301);
          assertThat(System.nanoTime() - start).isGreaterThan(MILLISECONDS.toNanos(3_200));
        });
  }

  @Test
  void aPeriodicTaskCancelsItself_andThatRunCounts() {
    on(
        first,
        (executor, board) -> {
          Runnable task = new CancelsItself(board);
          Heap.connect()
              .atomically(
                  List.of(board),
                  () -> board.keep(executor.scheduleWithFixedDelay(task, 0, 1, MILLISECONDS)));
          assertThatThrownBy(board.future::get).isInstanceOf(CancellationException.class);
          assertThat(board.marks()).hasSize(3);
        });
  }

  @Test
  void aCancelUnderTheLockThatTheRunningTaskNeedsDropsItsWrites() {
    on(
        first,
        (executor, board) -> {
          Gate.close();
          Future<Long> future = executor.submit(new Gated(board, 1));
          until(() -> Gate.arrived() == 1);
          synchronized (board) {
            Gate.open();
            assertThat(future.cancel(false)).isTrue();
          }
          executor.shutdown();
          assertThat(executor.awaitTermination(1, MINUTES)).isTrue();
          assertThat(board.marks()).isEmpty();
        });
  }

  @Test
  void aBodyThatCancelsAndThenLocksDoesNotDeadlockWithTheTask() {
    on(
        first,
        (executor, board) -> {
          Gate.close();
          Board other = Board.of(Heap.connect(), UUID.randomUUID().toString());
          Future<Long> future = executor.submit(new Gated(board, 1));
          until(() -> Gate.arrived() == 1);
          Heap.connect()
              .atomically(
                  List.of(other),
                  () -> {
                    assertThat(future.cancel(false)).isTrue();
                    Gate.open();
                    Await.sleep(Duration.ofMillis(300));
                    board.mark(2);
                  });
          executor.shutdown();
          assertThat(executor.awaitTermination(1, MINUTES)).isTrue();
          assertThat(board.marks()).containsExactly(2);
        });
  }

  @Test
  void aCancelInterruptsTheTaskOnAnotherNode() {
    on(
        first,
        (executor, board) -> {
          Gate.close();
          board.keep(executor.schedule(new Gated(board, 1), 0, SECONDS));
          until(() -> Gate.arrived() == 1);
        });
    on(second, (executor, board) -> assertThat(board.future.cancel(true)).isTrue());
    on(first, (executor, board) -> until(() -> Gate.interrupted() == 1));
  }

  @Test
  void invokeAllAndInvokeAnyWaitAndCancelAsInTheJdk() {
    on(
        first,
        (executor, board) -> {
          Callable<Integer> throwing = new Throwing(board, true);
          List<Future<Integer>> all = executor.invokeAll(List.of(new Mark(board, 1), throwing));
          assertThat(all).hasSize(2).allMatch(Future::isDone);
          assertThat(all.get(0).get()).isEqualTo(1);
          assertThat(executor.invokeAny(List.of(throwing, new Mark(board, 2)))).isEqualTo(2);
          assertThatThrownBy(() -> executor.invokeAny(List.of(throwing, throwing)))
              .hasRootCauseMessage("sold out");

          Gate.close();
          List<Gated> stuck = List.of(new Gated(board, 3));
          assertThat(executor.invokeAll(stuck, 200, MILLISECONDS).get(0).isCancelled()).isTrue();
          assertThatThrownBy(() -> executor.invokeAny(stuck, 200, MILLISECONDS))
              .isInstanceOf(TimeoutException.class);
          executor.shutdown();
          assertThat(executor.awaitTermination(1, MINUTES)).isTrue();
          assertThat(board.marks()).containsExactly(1, 2);
        });
  }

  @Test
  void aShutdownFinishesWhatIsDue_andLeavesTheRestToOtherNodes() {
    on(
        first,
        (executor, board) -> {
          Gate.close();
          IntStream.range(0, 100).forEach(i -> executor.submit(new Gated(board, i)));
          board.keep(executor.schedule(new Mark(board, 100), 2_900, MILLISECONDS));
          executor.shutdown();
          assertThat(executor.isShutdown()).isTrue();
          assertThatThrownBy(() -> executor.submit(new Mark(board, 101)))
              .isInstanceOf(RejectedExecutionException.class);
          assertThat(executor.awaitTermination(1_500, MILLISECONDS)).isFalse();
          Gate.open();
          assertThat(executor.awaitTermination(1, MINUTES)).isTrue();
          assertThat(executor.isTerminated()).isTrue();
          assertThat(board.marks()).hasSize(100).doesNotHaveDuplicates();
        });
    on(second, (executor, board) -> assertThat(board.future.get()).isEqualTo(101));
  }

  @Test
  void shutdownNowInterruptsATask_whichAnotherNodeThenRuns() {
    on(
        first,
        (executor, board) -> {
          Gate.close();
          board.keep(executor.schedule(new Gated(board, 1), 0, SECONDS));
          until(() -> Gate.arrived() == 1);
          assertThat(executor.shutdownNow()).isEmpty();
          assertThat(executor.awaitTermination(1, MINUTES)).isTrue();
          assertThat(Gate.interrupted()).isEqualTo(1);
        });
    long pid = second.process().pid();
    on(second, (executor, board) -> assertThat(board.future.get()).isEqualTo(pid));
  }

  @Test
  void anotherNodeHelpsOneThatIsBehind() {
    on(second, (executor, board) -> Gate.open());
    on(
        first,
        (executor, board) -> {
          Gate.close();
          IntStream.range(0, 1000).forEach(i -> executor.submit(new Gated(board, i)));
          until(() -> board.marks().size() >= 1000 - Gate.arrived());
          Gate.open();
          until(() -> board.marks().size() >= 1000);
          assertThat(board.marks()).hasSize(1000).doesNotHaveDuplicates();
        });
  }

  @Test
  void aNodeWhoseThreadsAreAllStuckGivesBackWhatItHasClaimed() {
    on(
        first,
        (executor, board) -> {
          Gate.close();
          Heap.connect()
              .atomically(
                  List.of(board),
                  () ->
                      IntStream.range(0, 200)
                          .forEach(i -> executor.schedule(new Gated(board, i), 4, SECONDS)));
          until(() -> Gate.arrived() == 64);
        });
    on(second, (executor, board) -> until(() -> board.marks().size() == 200 - 64));
    on(
        first,
        (executor, board) -> {
          Gate.open();
          until(() -> board.marks().size() >= 200);
          assertThat(board.marks()).hasSize(200).doesNotHaveDuplicates();
        });
  }

  @Test
  void aBadTaskOrArgumentIsRefusedAtTheCall() {
    on(
        first,
        (executor, board) -> {
          Heap heap = Heap.connect();
          Runnable task = new Tick(board, 9);
          assertThatThrownBy(() -> executor.submit(() -> board.mark(1)))
              .isInstanceOf(UnshareableException.class)
              .hasMessageContainingAll("Heap.executor(", "lambda", "named class");
          assertThatThrownBy(() -> executor.execute(new Holding(Thread.currentThread())))
              .isInstanceOf(UnshareableException.class)
              .hasMessageContainingAll("java.lang.Thread", "Holding.thread", "Nothing was stored");
          assertThatThrownBy(() -> heap.snapshot(() -> executor.submit(task)))
              .isInstanceOf(UnlockedWriteException.class)
              .hasMessageContaining("inside a snapshot");
          assertThatNullPointerException().isThrownBy(() -> executor.execute(null));
          assertThatNullPointerException().isThrownBy(() -> executor.schedule(task, 1, null));
          assertThatNullPointerException().isThrownBy(() -> heap.executor(null));
          assertThatIllegalArgumentException().isThrownBy(() -> heap.executor(""));
          assertThatIllegalArgumentException().isThrownBy(() -> executor.invokeAny(List.of()));
          assertThatIllegalArgumentException()
              .isThrownBy(() -> executor.scheduleAtFixedRate(task, 0, 0, SECONDS))
              .withMessageContaining("must be positive");
          assertThatIllegalArgumentException()
              .isThrownBy(() -> executor.scheduleWithFixedDelay(task, 0, -1, SECONDS));
          assertThat(executor.submit(new Mark(board, 2)).get()).isEqualTo(1);
        });
  }
}

package io.oneheap.systemtests.executor;

import static io.oneheap.systemtests.executor.Board.until;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.executor.Board.Gate;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import javax.security.auth.x500.X500Principal;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** No one task, and no error, stops the other tasks for good. */
@SuppressWarnings("FutureReturnValueIgnored")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HarmfulTasksIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final Logger LOG = Logger.getLogger("io.oneheap.runtime.executor.Failures");
  private static final int UNREADABLE = 250;

  private static TestNode unable;
  private static long locksAtStart;

  /** Ends its JVM, once its gate opens. */
  private record Fatal() implements Callable<Long> {
    @Override
    public Long call() throws InterruptedException {
      Gate.pass();
      Runtime.getRuntime().halt(1);
      return 0L;
    }
  }

  private record Greet(X500Principal whom, Board board) implements Runnable {
    @Override
    public void run() {
      board.mark(0);
    }
  }

  private record Fails() implements Runnable {
    @Override
    public void run() {
      throw new IllegalStateException("Expected by the test");
    }
  }

  /** These tasks wait while the other tests run. */
  @BeforeAll
  static void scheduleWhatNoNodeCanRead() {
    TestNode planner = CLUSTER.node();
    unable = CLUSTER.node();
    planner.run(
        heap -> {
          registerNames(heap);
          Greet task = new Greet(new X500Principal("CN=Ada"), Board.of(heap, "greetings"));
          ScheduledExecutorService executor = heap.executor("greetings");
          heap.atomically(
              List.of(task.board),
              () -> {
                IntStream.range(0, UNREADABLE).forEach(any -> executor.schedule(task, 5, SECONDS));
                executor.shutdown();
              });
        });
    unable.run(heap -> heap.executor("greetings"));
    locksAtStart = unable.call(heap -> heap.statistics().grants());
  }

  private static void registerNames(Heap heap) {
    heap.registerValue(X500Principal.class, X500Principal::getName, X500Principal::new);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void tasksThatNoNodeCanReadCostFewLocks_andRunOnANodeThatCan() {
    long locks = unable.<Long>call(heap -> heap.statistics().grants()) - locksAtStart;
    // A look takes two for each task. With one every 3 s, the other tests would leave time for ten.
    assertThat(locks).as("those of fewer than three looks").isLessThan(6 * UNREADABLE);
    CLUSTER
        .node()
        .run(
            heap -> {
              registerNames(heap);
              heap.executor("greetings");
              until(() -> Board.of(heap, "greetings").marks().size() == UNREADABLE);
            });
  }

  private static Future<?> fatalFuture(Heap heap) {
    Board board = Board.of(heap, "fatal");
    synchronized (board) {
      return board.future;
    }
  }

  /** Returns true once the task has begun on this node, or false once it has been given up. */
  private static boolean beginsHere(Heap heap) {
    Gate.close();
    ScheduledExecutorService executor = heap.executor("fatal");
    if (fatalFuture(heap) == null) {
      Board.of(heap, "fatal").keep(executor.schedule(new Fatal(), 0, SECONDS));
    }
    until(() -> Gate.arrived() == 1 || fatalFuture(heap).isDone());
    return Gate.arrived() == 1;
  }

  /** A slow node may hand the task's page back just before it dies. That death is not counted. */
  @Test
  void aTaskThatEndsItsJvmFailsAfterAboutFourNodes_andAnOrderlyExitDoesNotCount() {
    int deaths = 0;
    for (int turn = 0; ; turn++) {
      TestNode node = CLUSTER.node();
      if (!node.call(HarmfulTasksIT::beginsHere)) {
        node.run(
            heap ->
                assertThatThrownBy(fatalFuture(heap)::get)
                    .hasMessageContaining("3 nodes in turn died"));
        break;
      } else if (turn == 2) {
        node.process().stop();
      } else {
        assertThat(++deaths).isLessThanOrEqualTo(6);
        node.start(heap -> Gate.open());
        until(() -> !node.process().isRunning());
      }
    }
    assertThat(deaths).isGreaterThanOrEqualTo(4);
  }

  @Test
  void aNodeLeavesTheHeapIfAnErrorEndsAThreadOfItsExecutor() {
    CLUSTER
        .node()
        .run(
            heap -> {
              LOG.setFilter(
                  any -> {
                    throw new OutOfMemoryError("Expected by the test");
                  });
              heap.executor("errors").execute(new Fails());
              until(() -> catchThrowable(() -> heap.root("errors", Board::new)) != null);
              assertThatThrownBy(() -> heap.root("errors", Board::new))
                  .hasMessageContaining("has left the heap");
            });
  }
}

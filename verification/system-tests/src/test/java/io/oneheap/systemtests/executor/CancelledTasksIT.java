package io.oneheap.systemtests.executor;

import static io.oneheap.systemtests.executor.Board.until;
import static java.util.concurrent.TimeUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.executor.Board.Mark;
import io.oneheap.systemtests.executor.Board.Tick;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Has a heap of its own, in which every object can be accounted for. */
class CancelledTasksIT {
  private static final int EACH = 1000;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void theyAreFreedLongBeforeTheyAreDue_evenBesideTasksThatWait() {
    TestNode shop = cluster.node();
    shop.run(
        heap -> {
          Board board = Board.of(heap, "board");
          ScheduledExecutorService executor = heap.executor("later");
          List<Future<?>> all = new ArrayList<>();
          heap.atomically(
              List.of(board),
              () -> {
                for (int i = 0; i < EACH; i++) {
                  all.add(executor.schedule(new Mark(board, i), 30, DAYS));
                  all.add(executor.scheduleAtFixedRate(new Tick(board, 1), 90, 1, DAYS));
                }
              });
          List<Future<?>> waiting = heap.root("waiting", ArrayList::new);
          heap.atomically(
              List.of(waiting),
              () -> {
                for (int i = 0; i < all.size(); i++) {
                  assertThat(i % 200 == 0 ? waiting.add(all.get(i)) : all.get(i).cancel(false))
                      .isTrue();
                }
              });
        });
    shop.process().stop();
    assertThat(cluster.objects()).isGreaterThan(2 * EACH);

    TestNode worker = cluster.node();
    worker.run(heap -> heap.executor("later"));
    until(
        () -> {
          worker.run(heap -> System.gc()); // Its JVM may keep a job that it has looked at.
          return cluster.objects() < EACH / 4;
        });
    worker.run(
        heap -> {
          List<Future<?>> waiting = heap.root("waiting", ArrayList::new);
          assertThat(waiting).hasSize(10).noneMatch(Future::isDone);
        });
  }
}

package io.oneheap.systemtests.executor;

import static io.oneheap.systemtests.executor.Board.until;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.executor.Board.Gate;
import io.oneheap.systemtests.executor.Board.Gated;
import io.oneheap.systemtests.executor.Board.Mark;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What executors, caches and watches keep on a node must outlive a body that made it and threw. */
@SuppressWarnings("FutureReturnValueIgnored")
class FailedBodiesIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static TestNode node;

  @BeforeAll
  static void startNode() {
    node = CLUSTER.node();
  }

  private static void undone(Heap heap, Runnable work) {
    Runnable body =
        () -> {
          work.run();
          throw new IllegalStateException("undone");
        };
    assertThatThrownBy(() -> heap.atomically(List.of(heap.lock("body")), body))
        .hasMessage("undone");
  }

  @Test
  void anExecutorAndItsPagesThatItMadeServeLaterTasks() {
    node.run(
        heap -> {
          Board board = Board.of(heap, "made");
          List<Future<?>> dropped = new ArrayList<>();
          Mark again = new Mark(board, 1);
          undone(
              heap,
              () -> {
                board.mark(-1);
                for (int i = 0; i < 300; i++) { // More than fit on a page.
                  dropped.add(heap.executor("made").schedule(again, i % 2 * 4L, SECONDS));
                  dropped.add(heap.executor("made").submit(again));
                }
              });
          ScheduledExecutorService executor = heap.executor("made");
          executor.submit(again).get(1, MINUTES);
          executor.schedule(new Mark(board, 2), 4, SECONDS).get(1, MINUTES);
          executor.shutdown();

          assertThat(executor.awaitTermination(1, MINUTES)).isTrue();
          assertThat(board.marks()).containsExactly(1, 2);
          assertThat(dropped).allMatch(Future::isCancelled);
        });
  }

  @Test
  void anInnerBodyDropsOnlyItsOwnTasks() {
    node.run(
        heap -> {
          Board board = Board.of(heap, "inner");
          ScheduledExecutorService executor = heap.executor("inner");
          List<Future<?>> all = new ArrayList<>();
          heap.atomically(
              List.of(board),
              () -> {
                all.add(executor.submit(new Mark(board, 1)));
                undone(heap, () -> all.add(executor.submit(new Mark(board, -1))));
                undone(heap, () -> all.get(0).cancel(true));
                all.add(executor.submit(new Mark(board, 2)));
              });
          until(() -> all.stream().allMatch(Future::isDone));

          assertThat(all).map(Future::isCancelled).containsExactly(false, true, false);
          assertThat(board.marks()).containsExactlyInAnyOrder(1, 2);
        });
  }

  @Test
  void itsCancelNeitherDropsNorInterruptsATask() {
    node.run(
        heap -> {
          Board board = Board.of(heap, "cancel");
          ScheduledExecutorService executor = heap.executor("cancel");
          Gate.close();
          Future<?> running = executor.submit(new Gated(board, 1));
          until(() -> Gate.arrived() == 1);
          Future<?> soon = executor.schedule(new Mark(board, 2), 3500, MILLISECONDS);
          long end = System.nanoTime() + SECONDS.toNanos(4);
          undone(
              heap,
              () -> {
                List.of(running, soon).forEach(future -> future.cancel(true));
                until(() -> System.nanoTime() > end); // The second falls due meanwhile.
              });
          Gate.open();
          running.get(1, MINUTES);
          soon.get(1, MINUTES);

          assertThat(Gate.interrupted()).isZero();
          assertThat(board.marks()).containsExactlyInAnyOrder(1, 2);
        });
  }

  @Test
  void aCacheThatItOpenedIsSwept_andHasNoneOfItsEntries() {
    node.run(
        heap -> {
          Duration life = Duration.ofHours(1);
          undone(heap, () -> heap.cache("opened", life, 10).computeIfAbsent(-1, key -> 1));
          Map<Integer, Integer> cache = heap.cache("opened", life, 10);
          assertThat(cache).isEmpty();
          IntStream.range(0, 30).forEach(key -> cache.put(key, key));

          until(() -> cache.size() <= 10);
        });
  }

  @Test
  void aWatchThatItBeganSeesOnlySavedChanges_evenOfAnObjectThatItShared() {
    node.run(
        heap -> {
          Map<String, Object> shelf = heap.root("shelf", ConcurrentHashMap::new);
          Board board = new Board();
          Map<String, Integer> map = new ConcurrentHashMap<>();
          AtomicReference<List<Integer>> marks = new AtomicReference<>(List.of());
          AtomicInteger size = new AtomicInteger();
          undone(
              heap,
              () -> {
                shelf.put("both", List.of(board, map));
                board.mark(-1);
                map.put("dropped", 1);
                heap.watch(board, () -> marks.set(board.marks()));
                heap.watch(map, () -> size.set(map.size()));
              });
          shelf.put("both", List.of(board, map));
          for (int i = 1; i <= 2; i++) {
            int count = i;
            board.mark(count);
            map.put("key " + count, count);
            until(() -> marks.get().size() == count && size.get() == count);
          }

          assertThat(marks.get()).containsExactly(1, 2);
        });
  }

  @Test
  void aWatchStillFollowsAPartThatItReplaced() {
    node.run(
        heap -> {
          List<Board> boards = heap.root("boards", () -> new ArrayList<>(List.of(new Board())));
          Board kept = boards.get(0);
          AtomicInteger seen = new AtomicInteger();
          undone(
              heap,
              () -> {
                synchronized (boards) {
                  boards.set(0, new Board());
                }
                heap.watch(boards, () -> seen.set(kept.marks().size()));
              });
          kept.mark(1);

          until(() -> seen.get() == 1);
        });
  }
}

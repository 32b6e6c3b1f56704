package io.oneheap.systemtests.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.Vector;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Two threads that have met sell seats in one array or collection, with a lock for each row. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ElementsIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode node;

  static final class Hall {
    final Object[] rows = {new Object(), new Object()};
    final int[] ints = {0, 0};
    final Integer[] boxes = {0, 0};
    final List<Integer> list = new ArrayList<>(List.of(0, 0));
    final Map<Integer, Integer> hashed = new HashMap<>(Map.of(0, 0, 1, 0));
    final Map<Integer, Integer> sorted = new TreeMap<>(hashed);
    final Map<Integer, Integer> linked = new LinkedHashMap<>(hashed);
  }

  enum Store {
    INTS,
    BOXES,
    LIST,
    HASHED,
    SORTED,
    SORTED_ON_DEMAND,
    LINKED;

    int sold(Hall hall, int row) {
      return switch (this) {
        case INTS -> hall.ints[row];
        case BOXES -> hall.boxes[row];
        case LIST -> row < hall.list.size() ? hall.list.get(row) : -1;
        case HASHED -> hall.hashed.containsKey(2) ? -1 : hall.hashed.get(row);
        case SORTED -> hall.sorted.get(row);
        case SORTED_ON_DEMAND -> hall.sorted.computeIfAbsent(row, absent -> -1);
        case LINKED -> hall.linked.get(row);
      };
    }

    void sell(Hall hall, int row) {
      int next = sold(hall, row) + 1;
      switch (this) {
        case INTS -> hall.ints[row] = next;
        case BOXES -> hall.boxes[row] = next;
        case LIST -> hall.list.set(row, next);
        case HASHED -> hall.hashed.merge(row, 1, Integer::sum);
        case SORTED, SORTED_ON_DEMAND -> hall.sorted.put(row, next);
        case LINKED -> hall.linked.put(row, next);
      }
    }

    int sellSecondRow(Hall hall) {
      synchronized (hall.rows[1]) {
        sell(hall, 1);
        return sold(hall, 1);
      }
    }
  }

  @BeforeAll
  static void startNode() {
    node = cluster.node();
  }

  @ParameterizedTest
  @EnumSource
  void aTaskSavesItsOwnElementAheadOfItsParent(Store store) {
    node.run(
        heap -> {
          Hall hall = heap.root("task " + store, Hall::new);
          synchronized (hall.rows[0]) {
            store.sell(hall, 0);
            assertThat(inTask(() -> store.sellSecondRow(hall))).isEqualTo(1);
            assertThat(inTask(() -> store.sold(hall, 0))).isEqualTo(1);
          }
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"INTS", "LIST", "HASHED"})
  void butNotOnceItHasReadTheParents(Store store) {
    node.run(
        heap -> {
          Hall hall = heap.root("reading task " + store, Hall::new);
          synchronized (hall.rows[0]) {
            store.sell(hall, 0);
            assertThat(inTask(() -> store.sold(hall, 0) + store.sellSecondRow(hall)))
                .asString()
                .contains("cannot save its own ahead of them");
          }
        });
  }

  /** A wait for the wrong element would use up the reader's patience, and it would read 0. */
  @ParameterizedTest
  @EnumSource
  void aThreadThatHasPassedACounterWaitsOnlyForTheWrittenElement(Store store) {
    node.run(
        heap -> {
          Hall hall = heap.root("counter " + store, Hall::new);
          AtomicInteger sales = new AtomicInteger();
          List<Integer> own = new Vector<>();
          FutureTask<Integer> other =
              new FutureTask<>(
                  () -> {
                    while (sales.get() == 0) {
                      Thread.yield();
                    }
                    own.add(store.sellSecondRow(hall));
                    return store.sold(hall, 0);
                  });
          Thread thread = new Thread(other);
          thread.start();
          synchronized (hall.rows[0]) {
            store.sell(hall, 0);
            sales.incrementAndGet();
            while (thread.isAlive()
                && (own.isEmpty() || thread.getState() == Thread.State.RUNNABLE)) {
              Thread.yield();
            }
          }
          assertThat(other.get()).isOne();
          assertThat(own).containsExactly(1);
        });
  }

  /** Returns the result, or what was thrown. */
  private static Object inTask(Callable<Object> work) throws InterruptedException {
    FutureTask<Object> task = new FutureTask<>(work);
    new Thread(task).start();
    try {
      return task.get();
    } catch (ExecutionException e) {
      return e.getCause();
    }
  }
}

package io.oneheap.systemtests.collections;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.systemtests.harness.Pending;
import io.oneheap.systemtests.harness.Task;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.systemtests.harness.TestNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.RandomAccess;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Synchronized wrappers and copy-on-write lists, used with no lock from two nodes. */
class SelfLockingIT {
  private static final int ROUNDS = 40;

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static TestNode first;
  private static TestNode second;

  static final class Tallies {
    final CopyOnWriteArrayList<Integer> claimed = new CopyOnWriteArrayList<>();
    final List<Integer> log = Collections.synchronizedList(new ArrayList<>());
    final Map<String, Integer> counts = Collections.synchronizedMap(new HashMap<>());
  }

  @BeforeAll
  static void startNodes() {
    first = CLUSTER.node();
    second = CLUSTER.node();
  }

  @Test
  void eachCallIsAtomicAndTheWrappersMonitorExcludesThem() {
    Task.Action work =
        heap -> {
          Tallies tallies = heap.root("tallies", Tallies::new);
          for (int round = 0; round < ROUNDS; round++) {
            if (tallies.claimed.addIfAbsent(round)) {
              tallies.log.add(round);
            }
            tallies.counts.merge("count", 1, Integer::sum);
            synchronized (tallies.counts) {
              tallies.counts.put("count", tallies.counts.get("count") + 1);
            }
          }
        };
    List.of(first.start(work), first.start(work), second.start(work)).forEach(Pending::get);
    second.run(
        heap -> {
          Tallies tallies = heap.root("tallies", Tallies::new);
          List<Integer> rounds = IntStream.range(0, ROUNDS).boxed().toList();
          assertThat(tallies.claimed).isEqualTo(rounds);
          assertThat(tallies.log).containsExactlyInAnyOrderElementsOf(rounds);
          assertThat(tallies.counts.get("count")).isEqualTo(6 * ROUNDS);
        });
  }

  @Test
  void everyWrapperTravelsAndItsViewsTakeItsLock() {
    first.run(
        heap -> {
          List<Integer> list = Collections.synchronizedList(new ArrayList<>());
          Shelf.of(heap, "wrappers")
              .share(
                  List.of(
                      Collections.synchronizedNavigableMap(new TreeMap<>(Map.of(1, 1, 2, 2))),
                      Collections.synchronizedSortedMap(new TreeMap<>(Map.of(1, 1))),
                      Collections.unmodifiableList(list),
                      list,
                      Collections.synchronizedCollection(new ArrayList<>()),
                      Collections.synchronizedSet(new HashSet<>()),
                      Collections.synchronizedSortedSet(new TreeSet<>())));
        });
    second.run(
        heap -> {
          List<NavigableMap<Integer, Integer>> maps = Shelf.of(heap, "wrappers").item();
          maps.get(0).descendingMap().headMap(1).keySet().clear();
          List<Collection<Integer>> all = Shelf.of(heap, "wrappers").item();
          all.subList(3, 7).forEach(each -> each.add(7));
          assertThat(all.get(3)).isInstanceOf(RandomAccess.class);
        });
    first.run(
        heap ->
            assertThat(Shelf.of(heap, "wrappers").<Object>item())
                .hasToString("[{1=1}, {1=1}, [7], [7], [7], [7], [7]]"));
  }

  @Test
  void copyOnWriteIteratorsKeepTheirVersionAndItsMonitorBlocksNoCall() {
    first.run(
        heap -> {
          List<Integer> list = new CopyOnWriteArrayList<>(new Integer[] {1, 2});
          Iterator<Integer> early = list.iterator();
          Shelf.of(heap, "listeners").share(list);
          for (int element : list) {
            list.add(-element);
          }
          assertThat(early).toIterable().containsExactly(1, 2);
          synchronized (list) {
            CompletableFuture.runAsync(() -> list.add(3)).join();
          }
          assertThat(list).containsExactly(1, 2, -1, -2, 3);
        });
  }
}

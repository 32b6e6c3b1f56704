package io.oneheap.systemtests.collections;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.junit.Pending;
import io.oneheap.junit.Task;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.ConcurrentModificationException;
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
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Synchronized wrappers and copy-on-write lists, used with no lock from two nodes. */
class SelfLockingIT {
  private static final int ROUNDS = 40;

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static TestNode first;
  private static TestNode second;
  private static List<Integer> earlyView;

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

  /** Element 0 of the view is the list's last, so reading it takes the size and then the slot. */
  @Test
  @Tag("newer-java")
  void reversedCopyOnWriteListsAreAtomicWheneverTheyWereTaken() {
    Assumptions.assumeTrue(first.call(heap -> Runtime.version().feature()) >= 21);
    first.run(
        heap -> {
          List<Integer> list = new CopyOnWriteArrayList<>(List.of(0));
          earlyView = reversed(list);
          Shelf.of(heap, "reversed").share(list);
        });
    Pending<Void> early = first.start(heap -> pushAndPeek(earlyView, 1));
    second.run(heap -> pushAndPeek(reversed(Shelf.of(heap, "reversed").item()), -1));
    early.get();
    first.run(
        heap -> {
          List<Integer> list = Shelf.of(heap, "reversed").item();
          List<Integer> rounds = IntStream.rangeClosed(1, 5 * ROUNDS).boxed().toList();
          assertThat(list.stream().filter(each -> each > 0)).isEqualTo(rounds);
          assertThat(list.stream().filter(each -> each < 0).map(Math::abs)).isEqualTo(rounds);
          List<Integer> newest = earlyView.subList(0, 2);
          newest.add(Integer.MAX_VALUE);
          assertThat(reversed(newest)).isEqualTo(list.subList(list.size() - 3, list.size()));
          assertThat(earlyView.get(2)).isEqualTo(Integer.MAX_VALUE);
        });
  }

  private static void pushAndPeek(List<Integer> view, int sign) {
    for (int round = 1; round <= 5 * ROUNDS; round++) {
      view.add(0, sign * round);
      view.add(0, 0);
      view.remove((Integer) 0);
      assertThat(view.get(0)).isNotNull();
      assertThat(view.toArray()).endsWith(0).contains(sign * round);
    }
  }

  @SuppressWarnings("unchecked")
  private static List<Integer> reversed(List<Integer> list) throws ReflectiveOperationException {
    return (List<Integer>) List.class.getMethod("reversed").invoke(list);
  }

  @Test
  void aSublistOfAnEmptyCopyOnWriteListFailsOnceTheListIsShared() {
    first.run(
        heap -> {
          List<Integer> list = new CopyOnWriteArrayList<>();
          List<Integer> early = list.subList(0, 0);
          Shelf.of(heap, "sublist").share(list).add(1);
          assertThatThrownBy(early::size).isInstanceOf(ConcurrentModificationException.class);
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

package io.oneheap.systemtests.collections;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A walk of a concurrent map changes an entry's partner, which it may not have reached. */
class OwnWritesInWalksIT {
  private static final int PAIRS = 30;

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static TestNode node;

  @BeforeAll
  static void startNode() {
    node = CLUSTER.node();
  }

  @ParameterizedTest
  @ValueSource(strings = {"forEach", "iterator", "removeIf", "atomic"})
  void itIsGivenTheValueThatItHasWritten(String walk) {
    node.run(
        heap -> {
          Map<Integer, Integer> cents = pairs(heap);
          walk(
              heap,
              cents,
              walk,
              (key, value) -> {
                cents.put(key, 0);
                cents.merge(key ^ 1, value, Integer::sum);
              });
          assertThat(cents.values().stream().mapToInt(each -> each).sum()).isEqualTo(20 * PAIRS);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"forEach", "iterator", "removeIf", "atomic"})
  void itIsNotGivenWhatItHasRemoved(String walk) {
    node.run(
        heap -> {
          Map<Integer, Integer> trips = pairs(heap);
          List<Integer> handled = new ArrayList<>();
          walk(
              heap,
              trips,
              walk,
              (key, value) -> {
                trips.remove(key ^ 1);
                handled.add(key / 2);
              });
          assertThat(handled).hasSize(PAIRS).doesNotHaveDuplicates();
        });
  }

  @Test
  void norOnceTheCacheHasDroppedThat() {
    CLUSTER
        .node("-Doneheap.cache.size=1m")
        .run(
            heap -> {
              Map<Integer, Integer> trips = pairs(heap);
              AtomicReference<byte[]> flood = heap.root("flood", AtomicReference::new);
              List<Integer> handled = new ArrayList<>();
              trips.forEach(
                  (key, value) -> {
                    if (handled.isEmpty()) {
                      IntStream.range(0, 2 * PAIRS).forEach(trips::remove);
                      IntStream.range(0, 300).forEach(i -> flood.set(new byte[20_000]));
                    }
                    handled.add(key);
                  });
              assertThat(handled).hasSize(1);
            });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsWritesElsewhereBringInNoOtherThreadsBatch(boolean isSkipList) {
    node.run(
        heap -> {
          Map<Integer, Integer> cents =
              heap.root(
                  "copied " + isSkipList,
                  () -> isSkipList ? new ConcurrentSkipListMap<>() : new ConcurrentHashMap<>());
          cents.putAll(Map.of(1, 10, 2, 10, 3, 10, 4, 10));
          Map<Integer, Integer> copy = heap.root("copy " + isSkipList, ConcurrentHashMap::new);
          cents.forEach(
              (key, value) -> {
                Unseen.run(
                    () -> heap.atomically(List.of(cents), () -> cents.replaceAll((k, v) -> 0)));
                copy.put(key, value);
              });
          assertThat(copy.values()).containsExactly(10, 10, 10, 10);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsGivenNothingOfABodyThatIsUndone(boolean removes) {
    node.run(
        heap -> {
          Map<Integer, Integer> cents =
              heap.root(
                  "undone " + removes,
                  () -> new ConcurrentHashMap<>(Map.of(0, 10, 1, 10, 2, 10, 3, 10)));
          Iterator<Integer> walk = cents.values().iterator();
          List<Integer> seen = new ArrayList<>(List.of(walk.next()));
          Runnable body =
              () -> {
                IntStream.range(0, 4)
                    .forEach(key -> cents.compute(key, (k, v) -> removes ? null : -1));
                throw new IllegalStateException("More: " + walk.hasNext());
              };
          assertThatIllegalStateException().isThrownBy(() -> heap.atomically(List.of(cents), body));
          walk.forEachRemaining(seen::add);
          assertThat(seen).hasSize(4).containsOnly(10);
        });
  }

  private static Map<Integer, Integer> pairs(Heap heap) {
    Map<Integer, Integer> map = new ConcurrentHashMap<>();
    IntStream.range(0, 2 * PAIRS).forEach(key -> map.put(key, 10));
    return heap.root(UUID.randomUUID().toString(), () -> map);
  }

  private static void walk(
      Heap heap, Map<Integer, Integer> map, String walk, BiConsumer<Integer, Integer> action) {
    switch (walk) {
      case "forEach" -> map.forEach(action);
      case "atomic" -> heap.atomically(List.of(map), () -> map.forEach(action));
      case "removeIf" ->
          map.entrySet()
              .removeIf(
                  entry -> {
                    action.accept(entry.getKey(), entry.getValue());
                    return false;
                  });
      default -> {
        for (Map.Entry<Integer, Integer> entry : map.entrySet()) {
          action.accept(entry.getKey(), entry.getValue());
        }
      }
    }
  }
}

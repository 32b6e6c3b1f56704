package io.oneheap.systemtests.collections;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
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

package io.oneheap.systemtests.collections;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a {@code ConcurrentSkipListMap} has beyond a concurrent map, from two nodes and no lock. */
class SkipListRangesIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static List<TestNode> nodes;

  @BeforeAll
  static void startNodes() {
    nodes = CLUSTER.nodes(2);
  }

  private static ConcurrentNavigableMap<Integer, Integer> newMap() {
    return new ConcurrentSkipListMap<>();
  }

  private static List<String> randomCalls(ConcurrentNavigableMap<Integer, Integer> all, int seed) {
    Random random = new Random(seed);
    List<String> seen = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      int key = random.nextInt(20);
      all.put(random.nextInt(20), i);
      ConcurrentNavigableMap<Integer, Integer> map =
          List.of(
                  all.descendingMap(),
                  all.headMap(15, true),
                  all.tailMap(5).descendingMap(),
                  all.subMap(3, false, 17, true))
              .get(random.nextInt(4));
      NavigableSet<Integer> keys = map.keySet();
      try {
        Object result =
            switch (random.nextInt(7)) {
              case 0 -> map.putIfAbsent(key, i);
              case 1 -> map.pollLastEntry();
              case 2 -> keys.pollFirst();
              case 3 -> keys.tailSet(key, false).stream().toList();
              case 4 -> map.headMap(key).values().removeIf(value -> value % 7 == 0);
              case 5 -> Arrays.asList(map.lowerEntry(key), map.ceilingKey(key), map.size());
              default -> Arrays.asList(keys.floor(key), keys.higher(key), map.remove(key));
            };
        seen.add(result + " " + map);
      } catch (IllegalArgumentException e) {
        seen.add("out of range");
      }
    }
    return seen;
  }

  @Test
  void rangesAreAsTheJdks() {
    ConcurrentNavigableMap<Integer, Integer> jdk = newMap();
    for (int turn = 0; turn < 4; turn++) {
      int seed = turn;
      List<String> expected = randomCalls(jdk, seed);
      List<String> shared =
          nodes
              .get(turn % 2)
              .call(heap -> randomCalls(heap.root("ranges", SkipListRangesIT::newMap), seed));
      assertThat(shared).isEqualTo(expected);
      if (turn == 0) {
        List<String> unshared = nodes.get(0).call(heap -> randomCalls(newMap(), seed));
        assertThat(unshared).isEqualTo(expected);
      }
    }
  }

  @Test
  void aViewFromBeforeTheSharingFollowsAndEachEntryIsPolledOnce() {
    nodes
        .get(0)
        .run(
            heap -> {
              ConcurrentNavigableMap<Integer, Integer> map = newMap();
              ConcurrentNavigableMap<Integer, Integer> view = map.tailMap(0);
              heap.root("polled", () -> map);
              IntStream.range(0, 60).forEach(key -> view.put(key, key));
            });
    List<Pending<List<Integer>>> takers =
        nodes.stream()
            .map(
                node ->
                    node.<List<Integer>>submit(
                        heap -> {
                          var map = heap.root("polled", SkipListRangesIT::newMap);
                          return IntStream.range(0, 30)
                              .mapToObj(any -> map.pollFirstEntry().getKey())
                              .toList();
                        }))
            .toList();
    assertThat(takers.stream().flatMap(taker -> taker.get().stream()))
        .hasSize(60)
        .doesNotHaveDuplicates();
  }
}

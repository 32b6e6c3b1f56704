package io.oneheap.systemtests.collections;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.cluster.ClusterException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A populated concurrent map takes many batches to share, and any of them may be the last. */
class FailedSharingIT {
  private static final String TEXT = "x".repeat(32 << 10);
  private static final int ENTRIES = 150;

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(spec -> spec.withArguments(server -> List.of("--capacity=16m")));

  private static TestNode survivor;

  @BeforeAll
  static void startNode() {
    survivor = CLUSTER.node();
  }

  @Test
  void nodeThatDiesMidwayLeavesNoPartOfTheMapInSight() {
    TestNode victim = CLUSTER.node();
    victim.run(heap -> Shelf.of(heap, "killed").share(new ConcurrentHashMap<>(Map.of(0, "old"))));
    assertThatThrownBy(
            () ->
                victim.run(
                    heap -> {
                      Map<Integer, String> map = filled(200_000, "new");
                      long batches = heap.statistics().batches();
                      new Thread(() -> haltAt(heap, batches + 5)).start();
                      Shelf.of(heap, "killed").share(map);
                    }))
        .isInstanceOf(ClusterException.class);
    survivor.run(
        heap -> {
          Shelf shelf = Shelf.of(heap, "killed");
          assertThat(shelf.<Object>item()).isEqualTo(Map.of(0, "old"));
          assertThat(shelf.share(filled(10, "again"))).isEqualTo(filled(10, "again"));
        });
  }

  private static void haltAt(Heap heap, long batches) {
    while (heap.statistics().batches() < batches) {
      LockSupport.parkNanos(100_000);
    }
    Runtime.getRuntime().halt(1);
  }

  @Test
  void refusedMapIsStoredWholeOrNotAtAll() {
    TestNode sharer = CLUSTER.node();
    int tooMany = 1_000 * CLUSTER.servers().stripes();
    sharer.run(
        heap -> {
          Shelf shelf = Shelf.of(heap, "refused");
          shelf.share("old");
          Queue<Object> queue = heap.root("queue", LinkedBlockingQueue::new);
          Map<Integer, String> ballast = heap.root("ballast", ConcurrentHashMap::new);
          assertThatThrownBy(() -> IntStream.range(0, tooMany).forEach(i -> ballast.put(i, TEXT)))
              .isInstanceOf(BatchRefusedException.class);
          IntStream.range(0, ENTRIES / 2).forEach(ballast::remove);

          List<String> bystander = new ArrayList<>(List.of("leads to no map"));
          Map<Integer, Object> outer = new ConcurrentHashMap<>();
          List<Object> holder = new ArrayList<>(List.of(filled(ENTRIES, TEXT), outer, bystander));
          outer.putAll(Map.of(0, holder, 1, filled(3, "inner")));
          for (Object stored : List.of(holder, holder, List.of(holder), holder.get(0))) {
            assertThatThrownBy(() -> shareInOneSection(shelf, stored))
                .isInstanceOf(BatchRefusedException.class);
            assertThat(shelf.<Object>item()).isEqualTo("old");
          }
          // The offer fails, and then so does the release of the queue's own lock.
          assertThatThrownBy(() -> queue.offer(holder)).isInstanceOf(BatchRefusedException.class);
          assertThat(queue).isEmpty();
          ballast.clear();
          assertThat(shelf.share(bystander)).hasSize(1);
          shelf.share(holder);
        });
    sharer.process().kill();
    survivor.run(
        heap -> {
          List<Map<?, ?>> holder = Shelf.of(heap, "refused").item();
          assertThat(holder.get(0).equals(filled(ENTRIES, TEXT))).isTrue();
          assertThat(holder.get(1).get(0) == holder).isTrue();
          assertThat(holder.get(1).get(1)).isEqualTo(filled(3, "inner"));
          holder.get(0).clear();
        });
  }

  private static void shareInOneSection(Shelf shelf, Object stored) {
    synchronized (shelf) {
      shelf.share("must be dropped with the rest of the section");
      shelf.share(stored);
    }
  }

  private static Map<Integer, String> filled(int entries, String value) {
    Map<Integer, String> map = new ConcurrentHashMap<>();
    IntStream.range(0, entries).forEach(key -> map.put(key, value));
    return map;
  }
}

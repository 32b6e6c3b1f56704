package io.oneheap.systemtests.cache;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.NodeStatistics;
import io.oneheap.ResultCache;
import io.oneheap.ResultCache.Key;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CyclicBarrier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two nodes miss the same keys, as cached methods do whose results are never stored. */
class MissesIT {
  private static final List<Key> KEYS =
      IntStream.range(0, 20).mapToObj(i -> new Key("key " + i, "")).toList();

  /** Each node has its own. */
  private static final CyclicBarrier IN_STEP = new CyclicBarrier(2);

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  @RegisterExtension
  static final TestCluster SMALL =
      new TestCluster(
          spec -> spec.withStripes(1).withSize(1).withArguments(any -> List.of("--capacity=4m")));

  private static TestNode first;
  private static TestNode second;

  @BeforeAll
  static void startNodes() {
    first = CLUSTER.node();
    second = CLUSTER.node();
  }

  private static ResultCache results(Heap heap, String name) {
    return ((ResultCache.Source) heap.cache(name, Duration.ofHours(1), 1000)).results();
  }

  @Test
  void repeatedMissesTakeNoWriteLock() {
    assertMissesOnlyRead("never evicted");
  }

  @Test
  void norDoTheyOnceABodysEvictionIsSaved() {
    duringEviction(first, "evicted", () -> missAll(second, "evicted"));
    assertMissesOnlyRead("evicted");
  }

  private static void assertMissesOnlyRead(String name) {
    missAll(first, name);
    long writes = 0;
    for (int round = 0; round < 25; round++) {
      writes += missAll(first, name) + missAll(second, name);
    }
    // The sweepers make a few.
    assertThat(writes).as("write locks and batches during 1,000 misses").isLessThan(50);
  }

  private static long missAll(TestNode node, String name) {
    return node.call(
        heap -> {
          ResultCache results = results(heap, name);
          NodeStatistics before = heap.statistics();
          KEYS.forEach(key -> assertThat(results.get(key)).isNull());
          NodeStatistics after = heap.statistics();
          return after.acquisitions() - before.acquisitions() + after.batches() - before.batches();
        });
  }

  @Test
  void aMissStoresNothingUntilTheLastBodyThatEvictedIsSaved() {
    String name = "two bodies";
    Runnable storesNothing = () -> assertThat(loadAll(second, name, KEYS)).isZero();
    for (int round = 0; round < 3; round++) {
      duringEviction(
          first,
          name,
          () -> {
            duringEviction(second, name, storesNothing);
            storesNothing.run();
          });
      assertThat(loadAll(second, name, KEYS)).isEqualTo(KEYS.size());
      second.run(heap -> results(heap, name).clear());
    }
  }

  /** There are so many that some share a partition with an evicted key. */
  @Test
  void missesOfOtherKeysAreStoredMeanwhile() {
    List<Key> others = IntStream.range(0, 500).mapToObj(i -> new Key(i, "")).toList();
    duringEviction(
        first, "others", () -> assertThat(loadAll(second, "others", others)).isEqualTo(500));
  }

  @Test
  void aBodyEvictsFromAFullStore() {
    String name = "full";
    TestNode evictor = SMALL.node();
    TestNode other = SMALL.node();
    assertThat(loadAll(other, name, KEYS.subList(0, 10))).isEqualTo(10);
    evictor.run(heap -> results(heap, name));
    evictor.run(heap -> fill(heap));
    // A miss that tried to store its result would be refused.
    duringEviction(
        evictor, name, () -> assertThat(loadAll(other, name, KEYS.subList(10, 20))).isZero());
    missAll(other, name);
  }

  private static void fill(Heap heap) {
    Map<Integer, byte[]> filling = heap.root("filling", ConcurrentHashMap::new);
    for (int bytes : new int[] {200_000, 10_000, 300, 8}) {
      assertThatThrownBy(
              () -> {
                while (true) {
                  filling.put(filling.size(), new byte[bytes]);
                }
              })
          .isInstanceOf(BatchRefusedException.class)
          .hasMessageContaining("store is full");
    }
  }

  /** Returns how many results were stored. */
  private static long loadAll(TestNode node, String name, List<Key> keys) {
    List<Object> stored = keys.stream().map(Key::stored).toList();
    return node.call(
        heap -> {
          ResultCache results = results(heap, name);
          long count = 0;
          for (Object each : stored) {
            Key key = new Key(each, "");
            assertThat(results.get(key)).isNull();
            results.put(key, "loaded");
            count += results.get(key) == null ? 0 : 1;
          }
          return count;
        });
  }

  /** Does some work after a body has evicted the keys, and before it is saved. */
  private static void duringEviction(TestNode node, String name, Runnable work) {
    Pending<Void> body =
        node.start(
            heap -> {
              ResultCache results = results(heap, name);
              heap.atomically(
                  List.of(heap.lock("body " + ProcessHandle.current().pid())),
                  () -> {
                    KEYS.forEach(results::evict);
                    meet();
                    meet();
                  });
            });
    node.run(heap -> meet());
    try {
      work.run();
    } finally {
      node.run(heap -> meet());
      body.get();
    }
  }

  private static void meet() {
    assertDoesNotThrow(() -> IN_STEP.await(90, SECONDS));
  }
}

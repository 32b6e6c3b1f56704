package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What goes on while a new active waits for a node that was lost with the last one. */
class MissingNodeIT {
  private static final int KEYS = 100;

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(spec -> spec.withStripes(1).withArguments(any -> List.of("--lease", "60s")));

  @Test
  void lookUpsAreAnsweredBeforeItsLeaseHasRunOut() {
    TestNode lost = cluster.node();
    TestNode reader = cluster.node();
    lost.run(heap -> IntStream.range(0, KEYS).forEach(key -> map(heap).put(key, 1)));
    assertThat(reader.<Integer>call(heap -> map(heap).get(0))).isOne();

    lost.process().freeze();
    cluster.servers().active().kill();
    int sum =
        reader.call(
            heap -> IntStream.range(-KEYS, KEYS).map(key -> map(heap).getOrDefault(key, 0)).sum());

    assertThat(sum).isEqualTo(KEYS);
    assertThat(cluster.servers().active().awaitStatus().warnings())
        .anyMatch(warning -> warning.contains("1 nodes to check in"));
    lost.process().thaw();
    lost.run(heap -> map(heap).put(1, 2));
    assertThat(reader.<Integer>call(heap -> map(heap).get(1))).isEqualTo(2);
  }

  private static Map<Integer, Integer> map(Heap heap) {
    return heap.root("map", ConcurrentHashMap::new);
  }
}

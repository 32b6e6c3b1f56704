package io.oneheap.systemtests.cache;

import static io.oneheap.systemtests.cache.CacheIT.numbers;
import static io.oneheap.systemtests.cache.CacheIT.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Has a heap of its own, in which every object can be accounted for. */
class SweepingIT {
  private static final int ENTRIES = 5000;
  private static final Duration BRIEF = Duration.ofSeconds(2);
  private static final Duration HOUR = Duration.ofHours(1);

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void expiredEntriesAreFreedWithNoReads_andOnlyOneNodeWorksForThat() {
    List<TestNode> nodes = cluster.nodes(4);
    nodes.forEach(node -> node.run(heap -> heap.cache("brief", BRIEF, ENTRIES)));
    TestNode writer = cluster.node();
    writer.run(heap -> heap.cache("brief", BRIEF, ENTRIES).putAll(numbers(0, ENTRIES)));
    writer.process().stop();
    // Each entry is a bucket and an object. A sweeper's own JVM may keep the second for long.
    until(() -> cluster.objects() < ENTRIES + 100);
    assertThat(nodes)
        .map(node -> node.call(heap -> heap.statistics().bytesReceived()))
        .filteredOn(bytes -> bytes > 10L * ENTRIES)
        .hasSize(1);
    nodes.forEach(node -> node.process().stop());
    until(() -> cluster.objects() < 100);
  }

  @Test
  void theSweeperAndAnActiveAreKilled_andEntriesAndLimitHold() {
    TestNode doomed = cluster.node();
    doomed.run(
        heap -> {
          Map<Integer, Integer> cache = heap.cache("kept", HOUR, 1000);
          cache.putAll(numbers(-1100, 0));
          until(() -> cache.size() <= 1000); // So it has the turn.
          cache.putAll(numbers(0, 50));
        });
    TestNode survivor = cluster.node();
    survivor.run(heap -> heap.cache("kept", HOUR, 1000));
    doomed.process().kill();
    cluster.servers().active(0).kill();
    survivor.run(
        heap -> {
          Map<Integer, Integer> cache = heap.cache("kept", HOUR, 1000);
          cache.putAll(numbers(50, 800));
          until(() -> cache.size() <= 1000);
          assertThat(cache).containsAllEntriesOf(numbers(0, 800));
        });
  }
}

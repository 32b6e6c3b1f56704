package io.oneheap.systemtests.cache;

import static io.oneheap.systemtests.cache.CacheIT.numbers;
import static io.oneheap.systemtests.cache.CacheIT.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Has a heap of its own, in which every object can be accounted for. */
class SweepingIT {
  private static final int ENTRIES = 5000;
  private static final Duration BRIEF = Duration.ofSeconds(2);
  private static final Duration HOUR = Duration.ofHours(1);

  // Each node has its own.
  private static final Semaphore BEGUN = new Semaphore(0);
  private static final Semaphore MAY_END = new Semaphore(0);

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
  void aSlowFunctionOnAnyNodeHoldsUpOnlyItsOwnKey() {
    List<TestNode> nodes = cluster.nodes(2);
    nodes.get(0).run(heap -> heap.cache("slow", HOUR, 100).putAll(numbers(-2, 0)));
    List<Pending<Void>> slow = new ArrayList<>();
    for (TestNode node : nodes) {
      int key = -1 - slow.size();
      slow.add(node.start(heap -> heap.cache("slow", HOUR, 100).compute(key, SweepingIT::pause)));
      node.run(heap -> BEGUN.acquire());
    }
    nodes
        .get(0)
        .run(
            heap -> {
              Map<Integer, Integer> cache = heap.cache("slow", HOUR, 100);
              for (int round = 0; round < 2; round++) {
                cache.putAll(numbers(round * 500, round * 500 + 500));
                until(() -> cache.size() <= 100);
              }
            });

    nodes.forEach(node -> node.run(heap -> MAY_END.release()));
    slow.forEach(Pending::get);
  }

  private static Object pause(Object key, Object value) {
    BEGUN.release();
    MAY_END.acquireUninterruptibly();
    return value;
  }

  /** A body keeps every key, so that no sweep can remove one. */
  @Test
  void writersAreSlowedHarderWhileTheCacheGrows_thoughNoSweepCanEnd() {
    TestNode node = cluster.node();
    node.run(heap -> heap.cache("braked", HOUR, 20_000).putAll(numbers(0, 11_000)));
    Pending<Void> body =
        node.start(
            heap ->
                heap.atomically(
                    List.of(heap.lock("all")),
                    () -> {
                      heap.cache("braked", HOUR, 20_000).putAll(numbers(0, 11_000));
                      pause(0, 0);
                    }));
    node.run(
        heap -> {
          BEGUN.acquire();
          Map<Integer, Integer> cache = heap.cache("braked", HOUR, 100);
          Object state = heap.root("oneheap/cache/braked", Object::new);
          until(() -> ask(state, "isOverfull").equals(true));
          assertThat(ask(state, "brakeDoublings")).isEqualTo(0);
          until(
              () -> {
                // A thread with a lock is not slowed.
                heap.atomically(List.of(heap.lock("more")), () -> cache.putAll(numbers(-5000, 0)));
                return !ask(state, "brakeDoublings").equals(0);
              });
          MAY_END.release();
          until(() -> ask(state, "isOverfull").equals(false));
        });
    body.get();
  }

  private static Object ask(Object state, String method) {
    return assertDoesNotThrow(() -> state.getClass().getMethod(method).invoke(state));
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

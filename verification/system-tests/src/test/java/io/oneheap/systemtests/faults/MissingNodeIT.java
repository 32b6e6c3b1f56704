package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.File;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.Lock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What goes on while a new active waits for a node that was lost with the last one. */
class MissingNodeIT {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int KEYS = 100;
  private static final CountDownLatch LOADING = new CountDownLatch(1);
  private static final CountDownLatch MAY_END = new CountDownLatch(1);

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(spec -> spec.withStripes(1).withArguments(any -> List.of("--lease", "60s")));

  @Test
  void itHoldsUpOnlyTheLockThatItHas() {
    TestNode lost = cluster.node();
    TestNode other = cluster.node();
    other.run(heap -> map(heap).put(0, 0));
    lost.run(heap -> take(heap, "its own"));
    File log = cluster.servers().active().log().toFile();
    assertThat(Await.within(PATIENCE, () -> contentOf(log).contains("each of 2 nodes may hold")))
        .isTrue();

    lost.process().freeze();
    cluster.servers().active().kill();
    Pending<Boolean> rival = other.submit(heap -> take(heap, "its own"));
    other.run(
        heap -> {
          take(heap, "a free one");
          IntStream.range(1, KEYS).forEach(key -> map(heap).put(key, key));
        });

    assertThat(cluster.servers().active().awaitStatus().warnings())
        .anyMatch(warning -> warning.contains("1 nodes to check in"));
    assertThat(rival.isDone()).isFalse();
    lost.process().thaw();
    assertThat(rival.get()).isTrue();
    assertThat(lost.<Integer>call(heap -> map(heap).size())).isEqualTo(KEYS);
  }

  private static boolean take(Heap heap, String name) {
    Lock lock = heap.lock(name);
    lock.lock();
    lock.unlock();
    return true;
  }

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

  /** The load must read the count of clears under its lock, so it cannot go round that. */
  @Test
  void aLoadThatAClearHasOvertakenWaitsForItAndIsNotRefused() {
    TestNode lost = cluster.node();
    TestNode loader = cluster.node();
    Pending<Integer> load = loader.submit(MissingNodeIT::loadUnderALock);
    loader.run(heap -> LOADING.await());
    lost.run(heap -> map(heap).clear());

    lost.process().freeze();
    cluster.servers().active().kill();
    loader.run(
        heap -> {
          assertThat(map(heap).get(1)).isNull();
          MAY_END.countDown();
          IntStream.range(2, 20).forEach(key -> assertThat(map(heap).get(key)).isNull());
        });
    lost.process().thaw();

    assertThat(load.get()).isEqualTo(7);
    assertThat(lost.<Boolean>call(heap -> map(heap).isEmpty())).isTrue();
  }

  private static int loadUnderALock(Heap heap) {
    Map<Integer, Integer> map = map(heap);
    Lock outer = heap.lock("outer");
    outer.lock();
    try {
      return map.computeIfAbsent(0, key -> loadSlowly());
    } finally {
      outer.unlock();
    }
  }

  private static int loadSlowly() {
    LOADING.countDown();
    try {
      MAY_END.await();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
    return 7;
  }

  private static Map<Integer, Integer> map(Heap heap) {
    return heap.root("map", ConcurrentHashMap::new);
  }
}

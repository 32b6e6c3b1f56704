package io.oneheap.systemtests.cache;

import static io.oneheap.systemtests.cache.CacheIT.numbers;
import static io.oneheap.systemtests.cache.CacheIT.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In races too, a cache keeps the promises of a shared {@code ConcurrentHashMap}. */
class LikeAMapIT {
  private static final Duration HOUR = Duration.ofHours(1);
  private static final int KEYS = 1500;

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static TestNode first;
  private static TestNode second;

  @BeforeAll
  static void startNodes() {
    first = CLUSTER.node();
    second = CLUSTER.node();
  }

  private static Map<Integer, Integer> cache(Heap heap, String name) {
    return heap.cache(name, HOUR, 2 * KEYS);
  }

  private static AtomicInteger step(Heap heap, String name) {
    return heap.root(name, AtomicInteger::new);
  }

  @ParameterizedTest
  @ValueSource(strings = {"replace any", "replace this", "remove this"})
  void aConditionalWriteWaitsForASlowLoad(String call) {
    second.run(heap -> cache(heap, call));
    Pending<Void> load =
        first.start(
            heap ->
                cache(heap, call)
                    .computeIfAbsent(
                        0,
                        absent -> {
                          step(heap, call).set(1);
                          Await.sleep(Duration.ofSeconds(3));
                          return 100;
                        }));
    second.run(
        heap -> {
          Map<Integer, Integer> cache = cache(heap, call);
          until(() -> step(heap, call).get() == 1);
          switch (call) {
            case "replace any" -> assertThat(cache.replace(0, 120)).isEqualTo(100);
            case "replace this" -> assertThat(cache.replace(0, 100, 120)).isTrue();
            default -> assertThat(cache.remove(0, 100)).isTrue();
          }
        });
    load.get();
  }

  @ParameterizedTest
  @ValueSource(strings = {"replace", "compute", "computeIfPresent", "merge"})
  void underAnUnsharedLock_aWriteThatIgnoresTheOldValueLosesNoUpdate(String call) {
    Pending<Void> increment =
        first.start(
            heap -> {
              Map<Integer, Integer> cache = cache(heap, call);
              AtomicInteger step = step(heap, call);
              cache.put(0, 1);
              synchronized (LikeAMapIT.class) {
                int next = cache.get(0) + 1;
                step.incrementAndGet();
                until(() -> step.get() == 2);
                switch (call) {
                  case "replace" -> cache.replace(0, next);
                  case "compute" -> cache.compute(0, (key, old) -> next);
                  case "computeIfPresent" -> cache.computeIfPresent(0, (key, old) -> next);
                  default -> cache.merge(0, next, (old, given) -> given);
                }
              }
            });
    second.run(
        heap -> {
          until(() -> step(heap, call).get() == 1);
          cache(heap, call).put(0, 7);
          step(heap, call).incrementAndGet();
        });
    assertThatThrownBy(increment::get).isInstanceOf(BatchRefusedException.class);
  }

  @Test
  void eachCallThatWalksShowsWholeBatches() {
    first.run(heap -> cache(heap, "quotas").putAll(numbers(0, KEYS)));
    Pending<Void> moves = first.start(LikeAMapIT::moveUnits);
    try {
      second.run(
          heap -> {
            List<ToIntFunction<Map<Integer, Integer>>> sums =
                List.of(
                    map -> map.values().stream().mapToInt(units -> units).sum(),
                    map -> map.entrySet().parallelStream().mapToInt(Map.Entry::getValue).sum(),
                    map ->
                        Arrays.stream(map.values().toArray()).mapToInt(Integer.class::cast).sum(),
                    map -> {
                      int[] sum = {0};
                      map.forEach((key, units) -> sum[0] += units);
                      return sum[0];
                    });
            for (int round = 0; round < 10; round++) {
              assertThat(sums)
                  .map(sum -> sum.applyAsInt(cache(heap, "quotas")))
                  .containsOnly(KEYS * (KEYS - 1) / 2);
            }
          });
    } finally {
      second.run(heap -> step(heap, "quotas").set(1));
    }
    moves.get();
  }

  private static void moveUnits(Heap heap) {
    Map<Integer, Integer> quotas = cache(heap, "quotas");
    Random random = new Random(1);
    while (step(heap, "quotas").get() == 0) {
      heap.atomically(
          List.of(heap.lock("quotas")),
          () -> {
            quotas.merge(random.nextInt(KEYS), -1, Integer::sum);
            quotas.merge(random.nextInt(KEYS), 1, Integer::sum);
          });
    }
  }

  @Test
  void aSlowIteratorMeetsAKeyThatWasRenewed_andNoneThatHasExpired() {
    first.run(
        heap -> {
          heap.cache("renewed", Duration.ofSeconds(10), 2 * KEYS).putAll(numbers(0, 10));
          Map<Integer, Integer> cache = cache(heap, "renewed");
          Iterator<Integer> keys = cache.keySet().iterator();
          Map<Integer, Integer> renewed = numbers(0, 5);
          renewed.remove(keys.next());
          cache.putAll(renewed);
          until(() -> cache.size() == renewed.size());
          assertThat(keys).toIterable().containsExactlyInAnyOrderElementsOf(renewed.keySet());
        });
  }

  @Test
  void aRemovalThatMeetsOnlyAnExpiredEntryIsARead() {
    first.run(
        heap -> {
          Map<Integer, Integer> stillborn = heap.cache("expired", Duration.ofNanos(1), 2 * KEYS);
          Map<Integer, Integer> cache = cache(heap, "expired");
          for (int round = 0; round < 3; round++) { // A sweep may come between.
            stillborn.put(0, 0);
            assertThat(heap.snapshot(() -> cache.remove(0))).isNull();
            assertThat(heap.snapshot(() -> cache.computeIfPresent(0, Integer::sum))).isNull();
          }
        });
  }

  @Test
  void aNodeThatRepeatsItsLimitSetsItAgain() {
    first.run(heap -> heap.cache("limited", HOUR, 1000));
    second.run(heap -> heap.cache("limited", HOUR, 10));
    first.run(
        heap -> {
          Object state = heap.root("oneheap/cache/limited", Object::new);
          synchronized (state) {
            assertThat(state.getClass().getMethod("maxEntries").invoke(state)).isEqualTo(10L);
          }
          heap.cache("limited", HOUR, 1000);
          synchronized (state) {
            assertThat(state.getClass().getMethod("maxEntries").invoke(state)).isEqualTo(1000L);
          }
        });
  }
}

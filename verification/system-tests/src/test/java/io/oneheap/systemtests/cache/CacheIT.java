package io.oneheap.systemtests.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.testing.ConcurrentMapTestSuiteBuilder;
import com.google.common.collect.testing.TestStringMapGenerator;
import com.google.common.collect.testing.features.CollectionFeature;
import com.google.common.collect.testing.features.CollectionSize;
import com.google.common.collect.testing.features.MapFeature;
import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.UnshareableException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.Serializable;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import junit.framework.TestResult;
import junit.framework.TestSuite;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a program sees of a cache while nothing fails. */
class CacheIT {
  private static final Duration HOUR = Duration.ofHours(1);
  private static final int SLICES = 8;

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static TestNode first;
  private static TestNode second;

  @BeforeAll
  static void startNodes() {
    first = CLUSTER.node();
    second = CLUSTER.node();
  }

  static void until(BooleanSupplier condition) {
    assertThat(Await.within(Duration.ofSeconds(90), condition)).isTrue();
  }

  /** Returns a map of each number to itself. */
  static Map<Integer, Integer> numbers(int from, int to) {
    Map<Integer, Integer> numbers = new HashMap<>();
    IntStream.range(from, to).forEach(i -> numbers.put(i, i));
    return numbers;
  }

  /** Every key that the suite uses starts out with an entry that has expired. */
  @Test
  void guavasSuiteForConcurrentMapsPassesOverExpiredEntries() {
    IntStream.range(0, SLICES)
        .mapToObj(slice -> first.start(heap -> passSlice(heap, slice)))
        .toList()
        .forEach(Pending::get);
  }

  private static void passSlice(Heap heap, int slice) {
    // Each of the two keeps the life that it was asked for with.
    Map<String, String> stillborn = heap.cache("suite " + slice, Duration.ofNanos(1), 100);
    Map<String, String> cache = heap.cache("suite " + slice, HOUR, 100);
    TestStringMapGenerator maps =
        new TestStringMapGenerator() {
          @Override
          protected Map<String, String> create(Map.Entry<String, String>[] entries) {
            Map<String, String> all = new HashMap<>();
            samples().forEach(entry -> all.put(entry.getKey(), entry.getValue()));
            cache.clear();
            stillborn.putAll(all);
            Stream.of(entries).forEach(entry -> cache.put(entry.getKey(), entry.getValue()));
            return cache;
          }
        };
    List<junit.framework.Test> tests =
        leaves(
                ConcurrentMapTestSuiteBuilder.using(maps)
                    .named("cache")
                    .withFeatures(
                        MapFeature.GENERAL_PURPOSE,
                        CollectionFeature.SUPPORTS_ITERATOR_REMOVE,
                        CollectionSize.ANY)
                    .createTestSuite())
            .toList();
    assertThat(tests.size()).isGreaterThan(500);
    TestResult result = new TestResult();
    for (int i = slice; i < tests.size(); i += SLICES) {
      tests.get(i).run(result);
    }
    assertThat(
            Stream.of(result.errors(), result.failures())
                .flatMap(failures -> Collections.list(failures).stream())
                .limit(5)
                .map(failure -> failure.failedTest() + ": " + failure.exceptionMessage()))
        .isEmpty();
  }

  private static Stream<junit.framework.Test> leaves(junit.framework.Test test) {
    return test instanceof TestSuite suite
        ? Collections.list(suite.tests()).stream().flatMap(CacheIT::leaves)
        : Stream.of(test);
  }

  @Test
  void anEntryExpiresAfterItsLastWrite_onEveryNode_howeverOftenItIsRead() {
    Duration life = Duration.ofSeconds(3);
    second.run(heap -> heap.cache("expiring", life, 10));
    long[] write =
        first.call(
            heap -> {
              Map<String, String> cache = heap.cache("expiring", life, 10);
              cache.put("fare", "old");
              Await.sleep(life.dividedBy(2));
              long began = System.currentTimeMillis();
              cache.put("fare", "new");
              return new long[] {began, System.currentTimeMillis()};
            });
    second.run(
        heap -> {
          Map<String, String> cache = heap.cache("expiring", life, 10);
          for (long asked = System.currentTimeMillis();
              cache.containsKey("fare");
              asked = System.currentTimeMillis()) {
            assertThat(asked).isLessThanOrEqualTo(write[1] + life.toMillis() + 1);
          }
          assertThat(System.currentTimeMillis()).isGreaterThan(write[0] + life.toMillis() - 2);
          assertThat(cache).isEmpty();
        });
  }

  @Test
  void aHitSendsNothing_yetIsNeverStale() {
    first.run(heap -> heap.cache("hits", HOUR, 1000).putAll(numbers(0, 1000)));
    second.run(
        heap -> {
          Map<Integer, Integer> cache = heap.cache("hits", HOUR, 1000);
          // Not the first round, nor one in which the node's own work sends something.
          until(
              () -> {
                long before = heap.statistics().bytesSent();
                IntStream.range(0, 1000).forEach(i -> assertThat(cache.get(i)).isEqualTo(i));
                return heap.statistics().bytesSent() == before;
              });
        });
    first.run(heap -> heap.cache("hits", HOUR, 1000).put(7, -7));
    second.run(heap -> assertThat(heap.cache("hits", HOUR, 1000).get(7)).isEqualTo(-7));
  }

  @Test
  void underAnUnsharedLock_aPutIsRefusedOverAnothersPutButNotOverARemoval() {
    Pending<Void> afterRemoval = incrementSlowly("removed");
    second.run(heap -> meddle(heap, "removed", cache -> cache.remove(0)));
    afterRemoval.get();

    Pending<Void> afterPut = incrementSlowly("replaced");
    second.run(heap -> meddle(heap, "replaced", cache -> cache.put(0, 7)));
    assertThatThrownBy(afterPut::get).isInstanceOf(BatchRefusedException.class);
  }

  private static Pending<Void> incrementSlowly(String name) {
    return first.start(
        heap -> {
          Map<Integer, Integer> cache = heap.cache(name, HOUR, 10);
          AtomicInteger step = heap.root(name, AtomicInteger::new);
          cache.put(0, 1);
          synchronized (CacheIT.class) {
            int seen = cache.get(0);
            step.incrementAndGet();
            until(() -> step.get() == 2);
            cache.put(0, seen + 1);
          }
        });
  }

  private static void meddle(Heap heap, String name, Consumer<Map<Integer, Integer>> change) {
    AtomicInteger step = heap.root(name, AtomicInteger::new);
    until(() -> step.get() == 1);
    change.accept(heap.cache(name, HOUR, 10));
    step.incrementAndGet();
  }

  @Test
  void aFilterLeavesAWriteThatItHasNotSeen() {
    first.run(
        heap -> {
          Map<Integer, Integer> cache = heap.cache("filtered", HOUR, 10);
          cache.put(0, 1);
          cache.values().removeIf(value -> value.equals(cache.put(0, 2)));
          assertThat(cache.get(0)).isEqualTo(2);
          cache.entrySet().removeIf(entry -> entry.getValue().equals(cache.put(0, 3)));
          assertThat(cache.get(0)).isEqualTo(3);
        });
  }

  @Test
  void expiredEntriesDoNotCountTowardsTheLimit() {
    first.run(
        heap -> {
          Map<Integer, Integer> stillborn = heap.cache("nearly full", Duration.ofNanos(1), 100);
          Map<Integer, Integer> cache = heap.cache("nearly full", HOUR, 100);
          Object state = heap.root("oneheap/cache/nearly full", Object::new);
          Map<?, ?> stored = (Map<?, ?>) state.getClass().getMethod("entries").invoke(state);
          cache.putAll(numbers(0, 98));
          stillborn.putAll(numbers(100, 150));
          until(() -> stored.size() <= 98);
          assertThat(cache).containsAllEntriesOf(numbers(0, 98));
        });
  }

  @Test
  void theOldestGoFromASmallCache() {
    first.run(
        heap -> {
          Map<Integer, Integer> cache = heap.cache("small", ChronoUnit.FOREVER.getDuration(), 50);
          IntStream.range(0, 200).forEach(i -> cache.put(i, i));
          until(() -> cache.size() <= 50);
          assertThat(cache).containsAllEntriesOf(numbers(155, 200)).doesNotContainKey(149);
        });
  }

  @Test
  void aFloodFromTwoNodesIsCutBackToTheLimit() {
    Stream.of(0, 1)
        .map(
            half ->
                (half == 0 ? first : second)
                    .start(
                        heap -> {
                          Map<Integer, Integer> cache = heap.cache("flood", HOUR, 5000);
                          for (int i = half * 1000; i < 30_000; i += 2000) {
                            cache.putAll(numbers(i, i + 1000));
                          }
                        }))
        .toList()
        .forEach(Pending::get);
    first.run(
        heap -> {
          Map<Integer, Integer> cache = heap.cache("flood", HOUR, 5000);
          cache.putAll(numbers(-100, 0));
          until(() -> cache.size() <= 5000);
          assertThat(cache.size()).isGreaterThan(3500);
          assertThat(cache).containsAllEntriesOf(numbers(-100, 0));
        });
  }

  @Test
  void ofAllThatMissAtOnceOneLoads_andNoMergeIsLost() {
    Stream.of(first, second, first, second)
        .map(
            node ->
                node.start(
                    heap -> {
                      AtomicInteger loads = heap.root("loads", AtomicInteger::new);
                      ConcurrentMap<Integer, Integer> cache = heap.cache("racing", HOUR, 1000);
                      for (int key = 0; key < 100; key++) {
                        cache.computeIfAbsent(key, absent -> loads.incrementAndGet());
                        cache.merge(-1, 1, Integer::sum);
                      }
                    }))
        .toList()
        .forEach(Pending::get);
    first.run(
        heap -> {
          assertThat(heap.root("loads", AtomicInteger::new).get()).isEqualTo(100);
          assertThat(heap.cache("racing", HOUR, 1000).get(-1)).isEqualTo(400);
        });
  }

  @Test
  void aMergeOnAHotKeyOfAConcurrentMapIsShipped() {
    assertThat(shipsAMerge(heap -> heap.root("hot map", ConcurrentHashMap::new))).isTrue();
  }

  @Test
  void soIsOneOnAHotKeyOfACache() {
    assertThat(shipsAMerge(heap -> heap.cache("hot cache", HOUR, 10))).isTrue();
  }

  private interface Counts extends Serializable {
    ConcurrentMap<String, Integer> in(Heap heap);
  }

  /** The first node keeps taking the key's lock back, and the second merges in between. */
  private static boolean shipsAMerge(Counts counts) {
    long before = second.call(heap -> heap.statistics().sectionsShipped());
    for (int round = 0; round < 100; round++) {
      for (int use = 0; use < 3; use++) { // A node hands back a lock that it uses only once.
        first.run(heap -> counts.in(heap).merge("key", 1, CacheIT::sumInPlace));
      }
      second.run(heap -> counts.in(heap).merge("key", 1, Integer::sum));
      if (second.call(heap -> heap.statistics().sectionsShipped() > before)) {
        return true;
      }
    }
    return false;
  }

  private static int sumInPlace(int old, int more) {
    Thread.yield(); // This traps.
    return old + more;
  }

  @Test
  void aWriteIsUndoneWithItsBody_whichMayAskForTheCache() {
    first.run(
        heap -> {
          Runnable failing =
              () -> {
                heap.cache("undone", HOUR, 10).put("key", "value");
                throw new IllegalStateException("undone");
              };
          assertThatThrownBy(() -> heap.atomically(List.of(heap.lock("any")), failing))
              .hasMessage("undone");
          assertThat(heap.snapshot(() -> heap.cache("undone", HOUR, 10).get("key"))).isNull();
        });
  }

  @Test
  void aBadArgumentIsRefusedAtTheCall() {
    first.run(
        heap -> {
          assertThatNullPointerException().isThrownBy(() -> heap.cache(null, HOUR, 1));
          assertThatNullPointerException().isThrownBy(() -> heap.cache("bad", null, 1));
          assertThatIllegalArgumentException().isThrownBy(() -> heap.cache("", HOUR, 1));
          assertThatIllegalArgumentException()
              .isThrownBy(() -> heap.cache("bad", Duration.ZERO, 1))
              .withMessageContaining("life of cache \"bad\" must be positive");
          assertThatIllegalArgumentException()
              .isThrownBy(() -> heap.cache("bad", HOUR, 0))
              .withMessageContaining("maxEntries");
          Map<Object, Object> cache = heap.cache("bad", HOUR, 1);
          assertThatThrownBy(() -> cache.put("key", Thread.currentThread()))
              .isInstanceOf(UnshareableException.class)
              .hasMessageContainingAll("java.lang.Thread", "Nothing was stored");
          assertThatThrownBy(() -> cache.put(new StringBuffer(), 1))
              .isInstanceOf(UnshareableException.class)
              .hasMessageContaining("StringBuffer");
          assertThat(cache).isEmpty();
        });
  }
}

package io.oneheap.systemtests.collections;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.NodeStatistics;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Stranger;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What collections send and fetch. */
class TrafficIT {
  private static final int LARGE = 100_000;
  private static final int TRIES = 5;
  private static final int MAX_CHANGE_BYTES = 128;

  /** On several stripes a batch's stamp follows the date, and takes up to eight bytes, not two. */
  private static final int DATED_STAMP_BYTES = 6;

  private static final long SMALL_CACHE_BYTES = 2 << 20;

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static TestNode writer;
  private static TestNode reader;

  record Fare(int pence) {}

  @BeforeAll
  static void startNodes() {
    writer = CLUSTER.node();
    reader = CLUSTER.node("-Doneheap.cache.size=2m");
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {
        "KEY_SET",
        "CONCURRENT_HASH_MAP",
        "ENUM_SET",
        "LARGE_ENUM_SET",
        "ENUM_MAP",
        "PRIORITY_QUEUE"
      })
  void oneChangeInAHundredThousandShipsAboutOneElement(Species species) {
    long limit = MAX_CHANGE_BYTES + (CLUSTER.servers().stripes() == 1 ? 0 : DATED_STAMP_BYTES);
    writer.run(
        heap -> {
          Object shared = species.create();
          List<IntConsumer> changes =
              shared instanceof Map
                  ? fillMap(cast(shared))
                  : shared instanceof BitSet bits ? fillBits(bits) : fillCollection(cast(shared));
          Shelf.of(heap, species.name()).share(shared);
          // A change that takes an inner lock ends with a note that waits for the next frame or
          // tick. So one change alone can be charged for two notes, and the next for none.
          List<Long> bytes =
              changes.stream().map(each -> bytesSent(heap, shared, 2, each)).toList();
          System.err.println(species + " sent these bytes to add, remove and replace: " + bytes);
          assertThat(bytes).allMatch(sent -> sent > 0 && sent <= limit);
        });
  }

  /** The worst case: each change moves an element on every one of the heap's 17 levels. */
  @Test
  void aPriorityQueueShipsOnePathOfItsHeap() {
    writer.run(
        heap -> {
          Queue<Integer> queue = new PriorityQueue<>(IntStream.range(0, LARGE).boxed().toList());
          Shelf.of(heap, "heap").share(queue);
          List<Long> bytes =
              List.of(
                  bytesSent(heap, queue, 1, i -> queue.add(-1 - i)),
                  bytesSent(heap, queue, 1, i -> queue.poll()));
          System.err.println("PRIORITY_QUEUE sent these bytes to add and poll: " + bytes);
          assertThat(bytes).allMatch(sent -> sent > 0 && sent <= MAX_CHANGE_BYTES);
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"LARGE_ENUM_SET", "ENUM_MAP"})
  void oneConstantAmongAllShipsAlone(Species species) {
    // An id takes five bytes on the first stripe, and eight on the others.
    long limit = CLUSTER.servers().stripes() == 1 ? 48 : 48 + 3 + DATED_STAMP_BYTES;
    writer.run(
        heap -> {
          Object shared = species.create();
          IntConsumer add = number -> species.add(shared, number);
          IntStream.range(TRIES, species == Species.ENUM_MAP ? 12 : 150).forEach(add);
          Shelf.of(heap, species.name()).share(shared);
          assertThat(bytesSent(heap, shared, 1, add)).isBetween(1L, limit);
        });
  }

  private static List<IntConsumer> fillBits(BitSet bits) {
    bits.set(0, LARGE);
    return List.of(i -> bits.set(2 * LARGE + i), i -> bits.clear(5 + i), i -> bits.flip(LARGE / 2));
  }

  private static List<IntConsumer> fillMap(Map<Integer, Integer> map) {
    IntStream.range(0, LARGE).forEach(key -> map.put(key, key));
    return List.of(i -> map.put(-1 - i, 0), i -> map.remove(5 + i), i -> map.put(LARGE / 2 + i, 0));
  }

  private static List<IntConsumer> fillCollection(Collection<Integer> elements) {
    elements.addAll(IntStream.range(0, LARGE).boxed().toList());
    return elements instanceof List<Integer> list
        ? List.of(i -> list.add(3, -1), i -> list.remove(5), i -> list.set(LARGE / 2 + i, 0))
        : List.of(i -> elements.add(-1 - i), i -> elements.remove(5 + i));
  }

  /**
   * Returns the bytes of one change, rounded up. Takes the median of several tries, since the node
   * also answers the stripe's garbage cycles.
   */
  private static long bytesSent(Heap heap, Object lock, int changesPerTry, IntConsumer change) {
    long[] sent = new long[TRIES];
    for (int i = 0; i < TRIES * changesPerTry; i++) {
      long before;
      synchronized (lock) {
        before = heap.statistics().bytesSent();
        change.accept(i);
      }
      sent[i / changesPerTry] += heap.statistics().bytesSent() - before;
    }
    Arrays.sort(sent);
    return (sent[TRIES / 2] + changesPerTry - 1) / changesPerTry;
  }

  /** Takes the median, since a garbage cycle may have the node give up an absent key meanwhile. */
  @Test
  void callsThatChangeNothingSendNothingAndSplitNoBatch() {
    writer.run(
        heap -> {
          long[] sent =
              IntStream.range(0, TRIES)
                  .mapToLong(i -> bytesSentToChangeNothing(heap, "quiet " + i))
                  .sorted()
                  .toArray();
          assertThat(sent[TRIES / 2]).isZero();
        });
  }

  private static long bytesSentToChangeNothing(Heap heap, String name) {
    Map<String, String> map = heap.root(name, ConcurrentHashMap::new);
    Shelf shelf = Shelf.of(heap, name + " shelf");
    shelf.share("before");
    map.put("here", "value");
    map.get("absent");
    shelf.item(); // Its stripe may have to catch up with the map's.

    NodeStatistics before = heap.statistics();
    long sent;
    synchronized (shelf) {
      shelf.share("private until the end");
      map.get("here");
      map.computeIfAbsent("here", key -> "other");
      map.putIfAbsent("here", "other");
      map.remove("here", "other");
      map.replace("here", "other", "third");
      map.remove("absent");
      map.replace("absent", "other");
      map.computeIfPresent("absent", (key, old) -> "other");
      sent = heap.statistics().bytesSent() - before.bytesSent();
    }
    assertThat(heap.statistics().batches()).isEqualTo(before.batches() + 1);
    return sent;
  }

  @Test
  void sharingAPopulatedConcurrentMapLeavesTheCallersWritesPrivate() {
    reader.run(heap -> Shelf.of(heap, "watched").share(new ArrayList<>(List.of("before"))));
    writer.run(
        heap -> {
          List<Object> watched = Shelf.of(heap, "watched").item();
          Stranger.hire();
          synchronized (watched) {
            watched.set(0, "after");
            watched.add(new ConcurrentHashMap<>(Map.of("key", "value")));
            assertThat(Stranger.start(watched::toString).get()).isEqualTo("[before]");
          }
          assertThat(watched).hasToString("[after, {key=value}]");
        });
  }

  @Test
  void iteratingReferencesFetchesAhead() {
    int count = 2_000;
    writer.run(
        heap ->
            Shelf.of(heap, "fares")
                .share(new ArrayList<>(IntStream.range(0, count).mapToObj(Fare::new).toList())));
    reader.run(
        heap -> {
          List<Fare> fares = Shelf.of(heap, "fares").item();
          long before = heap.statistics().faults();
          assertThat(fares.stream().mapToInt(Fare::pence).sum()).isEqualTo(count * (count - 1) / 2);
          assertThat(heap.statistics().faults() - before).isLessThan(count / 10);
        });
  }

  /** {@code -Dentries} takes a larger multiple of 10,000. */
  @Test
  void largeConcurrentMapIsNeverLoadedWhole() {
    int entries = Integer.getInteger("entries", 30_000);
    int chunk = 10_000;
    for (int from = 0; from < entries; from += chunk) {
      int start = from;
      writer.run(
          heap -> {
            Map<String, Fare> fares = new HashMap<>();
            IntStream.range(start, start + chunk).forEach(i -> fares.put("fare " + i, new Fare(i)));
            heap.root("large", ConcurrentHashMap::new).putAll(fares);
          });
    }
    reader.run(
        heap -> {
          long before = heap.statistics().bytesReceived();
          Map<String, Fare> fares = heap.root("large", ConcurrentHashMap::new);
          assertThat(fares.size()).isEqualTo(entries);
          assertThat(fares.get("fare 12345")).isEqualTo(new Fare(12345));
          assertThat(heap.statistics().bytesReceived() - before).isLessThan(20_000);
          long faults = heap.statistics().faults();
          assertThat(fares.values().stream().mapToLong(Fare::pence).sum())
              .isEqualTo((long) entries * (entries - 1) / 2);
          assertThat(heap.statistics().faults() - faults)
              .as("what is fetched ahead stays until it is used")
              .isLessThan(entries / 10);
          assertThat(heap.statistics().evictions()).isGreaterThan(entries / 2);
          assertThat(heap.statistics().cachedBytes()).isLessThan(2 * SMALL_CACHE_BYTES);
          fares.clear();
          assertThat(fares.isEmpty()).isTrue();
        });
  }

  @SuppressWarnings("unchecked")
  private static <T> T cast(Object collection) {
    return (T) collection;
  }
}

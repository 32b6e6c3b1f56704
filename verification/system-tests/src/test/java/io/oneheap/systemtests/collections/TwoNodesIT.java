package io.oneheap.systemtests.collections;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.junit.Pending;
import io.oneheap.junit.Task;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.math.BigDecimal;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Two JVMs, whose identity hash codes differ, use the same collections. */
class TwoNodesIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static TestNode first;
  private static TestNode second;

  /** Equal by its name, which may change. Most of them collide. */
  static final class Label {
    String name;

    Label(String name) {
      this.name = name;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Label label && label.name.equals(name);
    }

    @Override
    public int hashCode() {
      return name.length();
    }
  }

  record ByLength(int sign) implements Comparator<String> {
    @Override
    public int compare(String one, String other) {
      return sign * Integer.compare(one.length(), other.length());
    }
  }

  record Trip(TimeUnit length, Shelf train) {}

  @BeforeAll
  static void startNodes() {
    first = CLUSTER.node();
    // Identity hash codes then count up, rather than follow the usual generator.
    second = CLUSTER.node("-XX:+UnlockExperimentalVMOptions", "-XX:hashCode=3");
    Task<Integer> hash = heap -> TimeUnit.DAYS.hashCode();
    assertThat(first.call(hash)).isNotEqualTo(second.call(hash));
  }

  @ParameterizedTest
  @EnumSource
  void randomCallsMatchTheJdk(Species species) {
    long seed = Long.getLong("seed", 1);
    Random random = new Random(seed);
    Object model = species.create();
    for (int turn = 0; turn < (species.isConcurrent() || species.hasOwnLock() ? 12 : 60); turn++) {
      long turnSeed = random.nextLong();
      int calls = 1 + random.nextInt(50);
      List<String> outcomes =
          (random.nextBoolean() ? first : second)
              .call(
                  heap -> {
                    Object shared = heap.root(species.name(), species::create);
                    synchronized (shared) {
                      return new RandomCalls(species, turnSeed).make(shared, calls);
                    }
                  });
      assertThat(outcomes)
          .as("-Dseed=%d, turn %d", seed, turn)
          .isEqualTo(new RandomCalls(species, turnSeed).make(model, calls));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HASH_MAP", "LINKED_HASH_MAP", "CONCURRENT_HASH_MAP"})
  void keysOfEveryKindAreFoundFromAnotherJvm(Species species) {
    String name = "keys " + species;
    first.run(
        heap -> {
          Map<Object, Integer> map = species.create();
          keys(Shelf.of(heap, "train"), "HTTP://Rail/a").forEach(key -> map.put(key, map.size()));
          Shelf.of(heap, name).share(map);
        });
    second.run(
        heap -> {
          Map<Object, Integer> map = Shelf.of(heap, name).item();
          List<Object> keys = keys(Shelf.of(heap, "train"), "http://rail/a");
          assertThat(keys.stream().map(map::get)).isEqualTo(numbers(keys.size()));
          assertThat(map.get(new ArrayList<>(List.of(TimeUnit.HOURS, 1)))).isNotNull();
          assertThat(map.get(new Shelf())).isNull();
          assertThat(map.get(new Trip(TimeUnit.DAYS, new Shelf()))).isNull();
        });
  }

  private static List<Object> keys(Shelf train, String uri) {
    return List.of(
        TimeUnit.DAYS,
        train,
        new Trip(TimeUnit.DAYS, train),
        Optional.of(new Trip(TimeUnit.MINUTES, null)),
        List.of(TimeUnit.HOURS, 1),
        Set.of(TimeUnit.values()),
        Map.of(TimeUnit.DAYS, 1, TimeUnit.SECONDS, 2),
        new UUID(1, 2),
        new BigDecimal("1.50"),
        URI.create(uri),
        Double.NaN,
        -0.0f,
        "\ud800 unpaired");
  }

  @Test
  void keysThatShareABucketStayApart() {
    // A key's class is not hashed, so these are all in one bucket.
    List<Object> twins = List.of(65, 65L, (short) 65, (byte) 65, 'A');
    first.run(
        heap -> {
          Map<Object, Integer> map = heap.root("twins", ConcurrentHashMap::new);
          map.put(65, 0); // The put that creates an entry keeps only a read grant.
          map.put(65, 0);
          long grants = heap.statistics().grants();
          twins.forEach(key -> map.put(key, twins.indexOf(key)));
          assertThat(heap.statistics().grants()).as("one bucket, so one grant").isEqualTo(grants);
        });
    second.run(
        heap -> {
          Map<Object, Integer> map = heap.root("twins", ConcurrentHashMap::new);
          assertThat(twins.stream().map(map::get)).isEqualTo(numbers(5));
          map.compute((byte) 65, (key, old) -> map.remove(65L) + old);
          assertThat(map.keySet()).containsExactlyInAnyOrder(65, (short) 65, (byte) 65, 'A');
        });
    first.run(
        heap -> {
          Map<Object, Integer> map = heap.root("twins", ConcurrentHashMap::new);
          assertThat(map).isEqualTo(Map.of(65, 0, (short) 65, 2, (byte) 65, 4, 'A', 4));
          map.clear();
          assertThat(map.size()).isZero();
        });
  }

  @Test
  void keyThatWasRemovedChangedAndPutBackIsFound() {
    first.run(
        heap -> {
          Map<Label, Integer> map = new HashMap<>();
          numbers(20).forEach(number -> map.put(new Label("label " + number), number));
          Shelf.of(heap, "labels").share(map);
          synchronized (map) {
            map.put(new Label("last"), -1);
          }
        });
    assertThat(second.call(lookUp("last"))).isEqualTo(-1);
    first.run(
        heap -> {
          Map<Label, Integer> map = Shelf.of(heap, "labels").item();
          synchronized (map) {
            Label last = map.keySet().stream().filter(new Label("last")::equals).findAny().get();
            map.remove(last);
            last.name = "renamed and longer";
            map.put(last, -1);
          }
        });
    assertThat(second.call(lookUp("renamed and longer"))).isEqualTo(-1);
    assertThat(second.call(lookUp("label 13"))).isEqualTo(13);
  }

  private static Task<Integer> lookUp(String name) {
    return heap -> {
      Map<Label, Integer> map = Shelf.of(heap, "labels").item();
      synchronized (map) {
        return map.get(new Label(name));
      }
    };
  }

  @Test
  void mergeAndComputeIfAbsentAreAtomicAcrossNodes() {
    Task<Integer> count =
        heap -> {
          Map<Integer, Integer> counts = heap.root("counts", ConcurrentHashMap::new);
          List<Integer> claimed = new ArrayList<>();
          for (int i = 0; i < 100; i++) {
            counts.merge(-1, 1, Integer::sum);
            counts.computeIfAbsent(i, key -> claimed.add(key) ? key : null);
          }
          return claimed.size();
        };
    List<Pending<Integer>> threads =
        List.of(
            first.submit(count), first.submit(count), second.submit(count), second.submit(count));
    assertThat(threads.stream().mapToInt(Pending::get).sum()).isEqualTo(100);
    second.run(
        heap -> assertThat(heap.root("counts", ConcurrentHashMap::new).get(-1)).isEqualTo(400));
  }

  @Test
  void bulkWritesDoNotDeadlockWithNestedOnes() {
    Task.Action putAll =
        heap -> {
          Map<Integer, Integer> map = heap.root("bulk", ConcurrentHashMap::new);
          Map<Integer, Integer> all = new HashMap<>();
          numbers(40).forEach(key -> all.put(key, key));
          numbers(20).forEach(round -> map.putAll(all));
        };
    Task.Action nested =
        heap -> {
          Map<Integer, Integer> map = heap.root("bulk", ConcurrentHashMap::new);
          numbers(100).forEach(i -> map.compute(39, (key, old) -> map.merge(0, 0, Integer::sum)));
        };
    List.of(first.start(putAll), second.start(putAll), second.start(nested)).forEach(Pending::get);
    first.run(heap -> assertThat(heap.root("bulk", ConcurrentHashMap::new).size()).isEqualTo(40));
  }

  @ParameterizedTest
  @EnumSource(names = {"ARRAY_LIST", "HASH_SET", "LINKED_HASH_SET", "TREE_SET"})
  void unlockedIterationSeesOneVersion(Species species) {
    String name = "versions " + species;
    Task.Action write =
        heap -> {
          Collection<Integer> shared = heap.root(name, species::create);
          for (int round = 1; round <= 100; round++) {
            synchronized (shared) {
              shared.clear();
              shared.addAll(IntStream.range(100 * round, 101 * round).boxed().toList());
            }
          }
        };
    Task.Action read =
        heap -> {
          Collection<Integer> shared = heap.root(name, species::create);
          for (int round = 0; round < 100; ) {
            List<Integer> seen =
                round % 2 == 0 ? new ArrayList<>(shared) : shared.stream().toList();
            round = seen.size();
            assertThat(seen)
                .containsExactlyInAnyOrderElementsOf(
                    IntStream.range(100 * round, 101 * round).boxed().toList());
          }
        };
    List.of(first.start(read), second.start(read), first.start(write)).forEach(Pending::get);
  }

  @Test
  void comparatorsAndReadOnlyCollectionsTravel() {
    first.run(
        heap -> {
          List<String> stops = new ArrayList<>(List.of("York"));
          Set<String> reversed = new TreeSet<>(String.CASE_INSENSITIVE_ORDER.reversed());
          reversed.addAll(List.of("a", "B", "c"));
          Shelf.of(heap, "read only")
              .share(
                  List.of(
                      Collections.unmodifiableList(stops),
                      reversed,
                      new TreeSet<>(Comparator.reverseOrder()),
                      new TreeSet<>(Comparator.naturalOrder()),
                      Map.of("stops", stops),
                      Collections.singleton(null),
                      Collections.emptyList(),
                      stops.stream().map(stop -> null).toList()));
          synchronized (stops) {
            stops.add("Leeds");
          }
        });
    second.run(
        heap -> {
          List<?> all = Shelf.of(heap, "read only").item();
          assertThat(all)
              .hasToString(
                  "[[York, Leeds], [c, B, a], [], [], {stops=[York, Leeds]}, [null], [], [null]]");
          assertThat(((Set<?>) all.get(1)).contains("C")).isTrue();
          assertThat(((TreeSet<?>) all.get(2)).comparator()).isSameAs(Comparator.reverseOrder());
          assertThatThrownBy(((List<?>) all.get(0))::clear)
              .isInstanceOf(UnsupportedOperationException.class);
        });
  }

  @Test
  void sortedSetKeepsAWovenComparator() {
    first.run(
        heap -> {
          Set<String> stops = new TreeSet<>(new ByLength(1).reversed());
          stops.addAll(List.of("Ely", "Durham", "York"));
          Shelf.of(heap, "longest first").share(stops);
        });
    second.run(
        heap -> {
          Set<String> stops = Shelf.of(heap, "longest first").item();
          synchronized (stops) {
            stops.addAll(List.of("Leeds", "Hull"));
          }
          assertThat(stops).containsExactly("Durham", "Leeds", "York", "Ely");
        });
  }

  private static List<Integer> numbers(int count) {
    return IntStream.range(0, count).boxed().toList();
  }
}

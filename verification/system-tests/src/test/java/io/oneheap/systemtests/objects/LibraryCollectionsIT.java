package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableBiMap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.ImmutableTable;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Range;
import com.google.common.collect.Table;
import com.google.common.collect.TreeMultimap;
import com.google.common.collect.TreeMultiset;
import com.google.gson.Gson;
import com.google.gson.reflect.TypeToken;
import io.oneheap.UnshareableException;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.systemtests.objects.TwoNodes.Maker;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.io.Serializable;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.collections4.bag.HashBag;
import org.apache.commons.collections4.bidimap.DualHashBidiMap;
import org.apache.commons.collections4.list.TreeList;
import org.apache.commons.collections4.map.HashedMap;
import org.apache.commons.collections4.map.LRUMap;
import org.apache.commons.collections4.map.LinkedMap;
import org.apache.commons.collections4.queue.CircularFifoQueue;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Collections of libraries in the named packages, which keep their contents in transient fields.
 */
class LibraryCollectionsIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final String PACKAGES =
      "io.oneheap.systemtests,io.oneheap.junit,com.google.common.collect,"
          + "org.apache.commons.collections4,it.unimi.dsi.fastutil,com.google.gson.internal";

  /** Enough for each table to grow. */
  private static final int PER_NODE = 40;

  private static TestNode alice;
  private static TestNode bob;

  interface Add<T> extends BiConsumer<T, Integer>, Serializable {}

  interface Find<T> extends BiFunction<T, Integer, Object>, Serializable {}

  record Sample<T>(String name, Maker<T> maker, Add<T> add, Find<T> find) implements Serializable {
    void fill(T container, int from) {
      IntStream.range(from, from + PER_NODE).forEach(i -> add.accept(container, i));
    }

    /** What an iteration shows, in any order, and what each look-up finds. */
    String describe(T container) {
      return new TreeSet<>(List.of(container.toString().split("[\\[\\]{}, ]+")))
          + " "
          + IntStream.rangeClosed(0, 2 * PER_NODE)
              .mapToObj(i -> String.valueOf(find.apply(container, i)))
              .toList();
    }

    @Override
    public String toString() {
      return name;
    }
  }

  @BeforeAll
  static void startNodes() {
    NodeSpec spec =
        new NodeSpec(
            TestCluster.jvm().plusOptions(CLUSTER.servers().nodeOption()),
            PACKAGES,
            CLUSTER.servers().addresses());
    alice = CLUSTER.node(spec);
    bob = CLUSTER.node(spec);
  }

  private static Sample<Collection<Integer>> collection(
      String name, Maker<Collection<Integer>> maker) {
    return new Sample<>(name, maker, Collection::add, Collection::contains);
  }

  private static Sample<Map<String, Integer>> map(String name, Maker<Map<String, Integer>> maker) {
    return new Sample<>(name, maker, (map, i) -> map.put("k" + i, i), (map, i) -> map.get("k" + i));
  }

  private static Sample<Multimap<Integer, Integer>> multimap(
      String name, Maker<Multimap<Integer, Integer>> maker) {
    return new Sample<>(
        name, maker, (map, i) -> map.put(i % 7, i), (map, i) -> map.containsEntry(i % 7, i));
  }

  private static <T> Sample<T> unchanging(Sample<T> sample) {
    return new Sample<>(sample.name, sample.maker, (container, i) -> {}, sample.find);
  }

  static Stream<Sample<?>> samples() {
    return Stream.of(
        multimap("ArrayListMultimap", () -> ArrayListMultimap.create()),
        multimap("HashMultimap", () -> HashMultimap.create()),
        multimap("LinkedHashMultimap", () -> LinkedHashMultimap.create()),
        multimap("LinkedListMultimap", () -> LinkedListMultimap.create()),
        multimap("TreeMultimap", () -> TreeMultimap.create()),
        collection("HashMultiset", () -> HashMultiset.create()),
        collection("TreeMultiset", () -> TreeMultiset.create()),
        collection("EvictingQueue", () -> EvictingQueue.create(9)),
        map("HashBiMap", () -> HashBiMap.create()),
        new Sample<Table<Integer, Integer, Integer>>(
            "HashBasedTable",
            () -> HashBasedTable.create(),
            (table, i) -> table.put(i % 7, i, i),
            (table, i) -> table.get(i % 7, i)),
        unchanging(collection("ImmutableList", () -> ImmutableList.of(1, 2))),
        unchanging(collection("ImmutableSet", () -> ImmutableSet.of(1, 2, 3))),
        unchanging(map("ImmutableMap", () -> ImmutableMap.of("k1", 1, "k2", 2))),
        unchanging(map("ImmutableSortedMap", () -> ImmutableSortedMap.of("k1", 1, "k2", 2))),
        unchanging(multimap("ImmutableListMultimap", () -> ImmutableListMultimap.of(1, 1, 1, 8))),
        collection("CircularFifoQueue", () -> new CircularFifoQueue<>(9)),
        collection("HashBag", () -> new HashBag<>()),
        collection("TreeList", () -> new TreeList<>()),
        map(
            "Gson's map",
            () -> new Gson().fromJson("{}", new TypeToken<Map<String, Integer>>() {})),
        map("HashedMap", () -> new HashedMap<>()),
        map("LinkedMap", () -> new LinkedMap<>()),
        map("LRUMap", () -> new LRUMap<>(50)),
        map("DualHashBidiMap", () -> new DualHashBidiMap<>()),
        collection("IntArrayList", () -> new IntArrayList()),
        collection("ObjectOpenHashSet", () -> new ObjectOpenHashSet<>()),
        map("Object2IntOpenHashMap", () -> new Object2IntOpenHashMap<>()));
  }

  @ParameterizedTest
  @MethodSource("samples")
  <T> void filledOnTwoNodesItIsAsInOneJvm(Sample<T> sample) {
    T plain = sample.maker.get();
    sample.fill(plain, 0);
    sample.fill(plain, PER_NODE);
    String name = sample.name;
    alice.run(
        heap -> {
          T container = sample.maker.get();
          sample.fill(container, 0);
          heap.root(name, () -> new Box(container));
        });
    bob.run(
        heap -> {
          Box box = heap.root(name, Box::new);
          synchronized (box) {
            sample.fill(box.get(), PER_NODE);
          }
        });
    for (TestNode node : List.of(alice, bob)) {
      String shared =
          node.call(
              heap -> {
                Box box = heap.root(name, Box::new);
                synchronized (box) {
                  return sample.describe(box.get());
                }
              });
      assertThat(shared).isEqualTo(sample.describe(plain));
    }
  }

  @Test
  void aViewNeedsNoLock() {
    alice.run(heap -> heap.root("view", () -> HashMultimap.create(ImmutableListMultimap.of(1, 2))));
    bob.run(
        heap -> {
          Multimap<Integer, Integer> map = heap.root("view", () -> null);
          assertThat(map.keySet() + " " + map.values() + " " + map.asMap())
              .isEqualTo("[1] [2] {1=[2]}");
        });
  }

  @Test
  void gsonsMapCanBeReadWithNoLock() {
    alice.run(heap -> heap.root("json", () -> new Gson().fromJson("{'a':{'b':[1]}}", Map.class)));
    bob.run(
        heap -> {
          Map<?, ?> map = heap.root("json", () -> null);
          assertThat(map.keySet() + " " + map).isEqualTo("[a] {a={b=[1.0]}}");
        });
  }

  @Test
  void aTableOfKeysThatHashByIdentityIsRefusedAtTheStore() {
    for (Maker<?> table :
        List.<Maker<?>>of(
            () -> ImmutableSet.of(new Box(), new Box()),
            () -> ImmutableMap.of(new Box(), 1, new Box(), 2),
            () -> new HashedMap<>(Map.of(new Box(), 1)),
            () -> new ObjectOpenHashSet<>(List.of(new Box())))) {
      assertThatThrownBy(() -> alice.run(heap -> heap.root(UUID.randomUUID().toString(), table)))
          .isInstanceOf(UnshareableException.class)
          .hasMessageContainingAll("Box", "differs between JVMs", "Use a HashMap");
    }
  }

  @Test
  void aSharedTableRefusesAKeyThatHashesByIdentity() {
    for (Maker<Map<Object, Integer>> table :
        List.<Maker<Map<Object, Integer>>>of(
            () -> new HashedMap<>(),
            () -> new Object2IntOpenHashMap<>(),
            () -> HashBiMap.create())) {
      alice.run(
          heap -> {
            Map<Object, Integer> map = heap.root(UUID.randomUUID().toString(), table);
            synchronized (map) {
              assertThatThrownBy(() -> map.put(new Box(), 1))
                  .isInstanceOf(UnshareableException.class)
                  .hasMessageContainingAll("Box", "differs between JVMs", "Use a HashMap");
              assertThat(map.size()).isZero();
            }
          });
    }
  }

  static class Defaults {
    static final ImmutableList<String> ZONES = ImmutableList.of("north", "south");
    static final ImmutableSet<String> ROLES = ImmutableSet.of("user", "guest");
    static final ImmutableMap<String, Integer> RATES = ImmutableMap.of("a", 1, "b", 2);

    static List<Object> all() {
      return List.of(
          ZONES,
          ROLES,
          RATES,
          ImmutableList.of(),
          ImmutableSet.of(),
          ImmutableMap.of(),
          ImmutableSortedSet.of(),
          ImmutableSortedMap.of(),
          ImmutableBiMap.of(),
          ImmutableMultiset.of(),
          ImmutableListMultimap.of(),
          ImmutableTable.of(),
          Range.all());
    }
  }

  @Test
  void guavasConstantsAreEachNodesOwn() {
    alice.run(heap -> heap.root("constants", Defaults::all));
    bob.run(
        heap ->
            assertThat(heap.root("constants", Defaults::all))
                .zipSatisfy(
                    Defaults.all(),
                    (stored, own) -> assertThat(stored).as("%s", own.getClass()).isSameAs(own)));
  }
}

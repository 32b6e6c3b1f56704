package io.oneheap.systemtests.calls;

import static io.oneheap.systemtests.calls.ExposedBlocksIT.AFTER_THE_SALE;
import static io.oneheap.systemtests.calls.ExposedBlocksIT.besideAnExposedSale;
import static io.oneheap.systemtests.calls.ExposedBlocksIT.fresh;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.calls.RenderingLocksIT.Plain;
import io.oneheap.systemtests.calls.RenderingLocksIT.Show;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A rendering has a shared object that locks, and an unshared one that may not be storable. */
class RenderedNeighboursIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static TestNode node;

  @BeforeAll
  static void startNode() {
    node = CLUSTER.node();
  }

  @Test
  void anyCollectionOrViewIsPrinted() {
    node.run(
        heap -> {
          Show show = fresh(heap, Plain::new);
          for (Object neighbour : neighbours()) {
            assertThat(render(neighbour, show)).isEqualTo("[" + neighbour + ", " + show + "]");
          }
        });
  }

  @Test
  void aViewThatCouldNotBeStoredKeepsTheSeal() {
    node.run(
        heap -> {
          Show show = fresh(heap, Plain::new);
          Object view = Collections.unmodifiableSet(Set.of("a"));
          assertThat(besideAnExposedSale(show, () -> render(view, show))).contains(AFTER_THE_SALE);
        });
  }

  private static String render(Object neighbour, Show show) {
    return new ArrayList<>(List.of(neighbour, show)).toString();
  }

  private static List<Object> neighbours() {
    Map<String, Integer> map = new HashMap<>(Map.of("a", 1));
    TreeMap<String, Integer> sorted = new TreeMap<>(map);
    List<String> list = new ArrayList<>(List.of("a", "b"));
    return List.of(
        Collections.unmodifiableSet(map.keySet()),
        Collections.unmodifiableCollection(map.values()),
        Collections.unmodifiableMap(map).entrySet(),
        Collections.unmodifiableMap(Map.of("a", 1)),
        Collections.unmodifiableNavigableMap(sorted.descendingMap()),
        Collections.unmodifiableList(list.subList(0, 1)),
        Collections.synchronizedList(list),
        Collections.checkedList(list, String.class),
        Collections.singletonMap(null, null),
        Collections.nCopies(2, "a"),
        Collections.emptyNavigableSet(),
        Stream.of("a", null).toList(),
        Arrays.asList("a", null),
        List.of("a", "b", "c").subList(1, 2),
        sorted.headMap("b"),
        sorted.firstEntry(),
        Optional.of(map.entrySet()),
        EnumSet.of(TimeUnit.DAYS),
        new EnumMap<>(Map.of(TimeUnit.DAYS, 1)),
        new ArrayDeque<>(list),
        new PriorityQueue<>(list),
        new WeakHashMap<>(map),
        new ConcurrentHashMap<>(map).keySet(),
        Comparator.comparing(String::length),
        Logger.getAnonymousLogger());
  }
}

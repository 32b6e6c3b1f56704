package io.oneheap.systemtests.atomicity;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A service reads thread-safe state under its own monitor, and a rival acts before its write. */
class LocalLockIT {
  private static final String SAVED = "saved";
  private static final String REFUSED = "An unshared lock";
  private static final Object SERVICE = new Object();
  private static final Semaphore HAS_READ = new Semaphore(0);
  private static final Semaphore RIVAL_IS_DONE = new Semaphore(0);

  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode one;
  private static TestNode other;
  private static int shows;

  static final class Seat {
    int sold;
  }

  static final class Show {
    int sold;
    int held;
    volatile int visits;
    final Object session = new Object();
    final Seat seat = new Seat();
    final int[] rows = new int[2];
    final Integer[] boxes = {0};
    final AtomicInteger atomic = new AtomicInteger();
    final Map<String, Integer> concurrent = new ConcurrentHashMap<>();
    final Map<String, Integer> sorted = new ConcurrentSkipListMap<>();
    final NavigableMap<String, Integer> counts = new ConcurrentSkipListMap<>(Map.of("a", 0));
    final Map<String, Integer> scanned = new ConcurrentHashMap<>(Map.of("a", 0));
    final Map<String, Integer> map = Collections.synchronizedMap(new HashMap<>());
    final Set<String> set = Collections.synchronizedSet(new HashSet<>());
    final Set<String> keys = ConcurrentHashMap.newKeySet();
    final List<Integer> list = Collections.synchronizedList(new ArrayList<>(List.of(0, 0)));
    final List<Integer> copying = new CopyOnWriteArrayList<>(List.of(0));

    synchronized int getSold() {
      return sold;
    }

    synchronized void setSold(int sold) {
      this.sold = sold;
    }

    synchronized void locked(Runnable work) {
      work.run();
    }
  }

  @SuppressWarnings("ImmutableEnumChecker")
  enum Counter {
    GETTER(Show::getSold, Show::setSold),
    FIELD(show -> show.sold, Show::setSold),
    SECOND_WRITE(Show::getSold, (show, n) -> show.locked(() -> show.sold = (show.held = n))),
    ELEMENT(show -> show.rows[1], (show, n) -> show.locked(() -> show.rows[1] = n)),
    REFERENCE(show -> show.boxes[0], (show, n) -> show.locked(() -> show.boxes[0] = n)),
    CLONE(show -> show.rows.clone()[1], (show, n) -> show.locked(() -> show.rows[1] = n)),
    COPY(s -> Arrays.copyOf(s.rows, 2)[1], (show, n) -> show.locked(() -> show.rows[1] = n)),
    ITERATOR(show -> show.list.iterator().next(), (show, n) -> show.list.set(0, n)),
    ENTRY(show -> show.counts.firstEntry().getValue(), (show, n) -> show.counts.put("a", n)),
    VALUES(show -> show.counts.values().iterator().next(), (show, n) -> show.counts.put("a", n)),
    SCAN(show -> show.scanned.values().iterator().next(), (show, n) -> show.scanned.put("a", n)),
    VOLATILE(show -> show.visits, (show, n) -> show.visits = n),
    ATOMIC(show -> show.atomic.get(), (show, n) -> show.atomic.set(n)),
    CONCURRENT(show -> show.concurrent.getOrDefault("a", 0), (s, n) -> s.concurrent.put("a", n)),
    SORTED(show -> show.sorted.getOrDefault("a", 0), (show, n) -> show.sorted.put("a", n)),
    MAP(show -> show.map.getOrDefault("a", 0), (show, n) -> show.map.put("a", n)),
    ALL(show -> show.map.getOrDefault("a", 0), (show, n) -> show.map.putAll(Map.of("a", n))),
    ALL_CONCURRENT(s -> s.scanned.getOrDefault("a", 0), (s, n) -> s.scanned.putAll(Map.of("a", n))),
    SET(show -> show.set.contains("a") ? 1 : 0, (show, n) -> show.set.add("a")),
    KEYS(show -> show.keys.contains("a") ? 1 : 0, (show, n) -> show.keys.add("a")),
    LIST(show -> show.list.get(0), (show, n) -> show.list.set(0, n)),
    COPYING(show -> show.copying.get(0), (show, n) -> show.copying.set(0, n));

    final ToIntFunction<Show> read;
    final ObjIntConsumer<Show> write;

    Counter(ToIntFunction<Show> read, ObjIntConsumer<Show> write) {
      this.read = read;
      this.write = write;
    }

    void increment(Show show, Runnable between) {
      int seen = read.applyAsInt(show);
      between.run();
      write.accept(show, seen + 1);
    }
  }

  interface Sale extends BiConsumer<Show, Runnable>, Serializable {}

  interface Rival extends Consumer<Show>, Serializable {}

  @BeforeAll
  static void startNodes() {
    one = cluster.node();
    other = cluster.node();
  }

  @ParameterizedTest
  @EnumSource
  void anotherNodesChangeRefusesTheWrite(Counter counter) {
    Rival rival = show -> counter.increment(show, () -> {});
    assertThat(stage(other, counter::increment, rival)).contains(REFUSED);
    Sale inRequest =
        (show, between) -> {
          synchronized (show.session) {
            counter.increment(show, between);
          }
        };
    assertThat(stage(other, inRequest, rival)).contains(REFUSED);
  }

  @ParameterizedTest
  @EnumSource
  void aRaceOnOneNode_aNewReadAndAChangeElsewhereAreNoConflict(Counter counter) {
    Rival rival = show -> counter.increment(show, () -> {});
    assertThat(stage(one, counter::increment, rival)).isEqualTo(SAVED);
    Sale doubleCheck =
        (show, between) -> {
          assertThat(counter.read.applyAsInt(show)).isZero();
          between.run();
          assertThat(show.visits + show.getSold()).isNotNegative();
          counter.increment(show, () -> {});
          counter.write.accept(show, 7);
        };
    assertThat(stage(other, doubleCheck, rival)).isEqualTo(SAVED);
    Rival neighbour =
        show -> {
          show.locked(() -> show.rows[0] = ++show.held);
          List.of(show.map, show.sorted, show.concurrent).forEach(map -> map.put("A", 1));
          show.set.add("b");
          show.list.set(1, 1);
        };
    assertThat(stage(other, counter::increment, neighbour)).isEqualTo(SAVED);
  }

  @Test
  void anAtomicCallIsNeverRefused() {
    Rival calls =
        show -> {
          show.atomic.incrementAndGet();
          for (Map<String, Integer> map : List.of(show.map, show.sorted, show.concurrent)) {
            map.merge("a", 1, Integer::sum);
            map.putIfAbsent("b", 1);
          }
        };
    Sale sale =
        (show, between) -> {
          assertThat(show.atomic.get()).isZero();
          for (Map<String, Integer> map : List.of(show.map, show.sorted, show.concurrent)) {
            assertThat(map.containsKey("a") || map.containsKey("b")).isFalse();
          }
          between.run();
          calls.accept(show);
        };
    assertThat(stage(other, sale, calls)).isEqualTo(SAVED);
  }

  @Test
  void aReadFromAnOlderMomentCountsThoughTheNodeNeverCachedTheObject() {
    Sale sale =
        (show, between) -> {
          int sold =
              Heap.connect()
                  .snapshot(
                      () -> {
                        between.run();
                        return show.seat.sold;
                      });
          show.locked(() -> show.seat.sold = sold + 1);
        };
    assertThat(stage(other, sale, show -> show.locked(() -> show.seat.sold++))).contains(REFUSED);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aWriteThatRestsOnACollectionsSizeIsRefused() {
    Sale sale =
        (show, between) -> {
          int number = show.list.size();
          between.run();
          show.list.add(number);
        };
    assertThat(stage(other, sale, show -> show.list.add(show.list.size()))).contains(REFUSED);
  }

  /** Returns {@link #SAVED}, or the message that refused the sale. */
  private static String stage(TestNode rivalNode, Sale sale, Rival rival) {
    String name = "show " + ++shows;
    other.run(heap -> heap.root(name, Show::new));
    var outcome = one.submit(heap -> outcomeOf(sale, heap.root(name, Show::new)));
    one.run(heap -> HAS_READ.acquire());
    rivalNode.run(heap -> rival.accept(heap.root(name, Show::new)));
    one.run(heap -> RIVAL_IS_DONE.release());
    return outcome.get();
  }

  private static String outcomeOf(Sale sale, Show show) {
    try {
      synchronized (SERVICE) {
        sale.accept(show, LocalLockIT::awaitRival);
      }
      return SAVED;
    } catch (BatchRefusedException e) {
      return requireNonNull(e.getMessage());
    }
  }

  private static void awaitRival() {
    HAS_READ.release();
    RIVAL_IS_DONE.acquireUninterruptibly();
  }
}

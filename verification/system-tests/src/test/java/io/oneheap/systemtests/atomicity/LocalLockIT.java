package io.oneheap.systemtests.atomicity;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Monitor;
import com.google.common.util.concurrent.Striped;
import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.unwoven.Gate;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.ToIntFunction;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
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
  private static final Logger LOG = Logger.getLogger("sales");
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
    final Set<String> tree = new TreeSet<>();
    final Queue<String> priorities = new PriorityQueue<>();
    final AtomicLong left = new AtomicLong(2);
    final Queue<Integer> queue = new LinkedBlockingQueue<>();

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
    SWAP(
        show -> show.atomic.get(),
        (show, n) -> assertThat(show.atomic.getAndSet(n)).isNotNegative()),
    CLAIM(show -> show.atomic.get(), (show, n) -> show.atomic.getAndSet(1)),
    CONCURRENT(show -> show.concurrent.getOrDefault("a", 0), (s, n) -> s.concurrent.put("a", n)),
    SORTED(show -> show.sorted.getOrDefault("a", 0), (show, n) -> show.sorted.put("a", n)),
    MAP(show -> show.map.getOrDefault("a", 0), (show, n) -> show.map.put("a", n)),
    ALL(show -> show.map.getOrDefault("a", 0), (show, n) -> show.map.putAll(Map.of("a", n))),
    ALL_CONCURRENT(s -> s.scanned.getOrDefault("a", 0), (s, n) -> s.scanned.putAll(Map.of("a", n))),
    SET(show -> show.set.contains("a") ? 1 : 0, (show, n) -> show.set.add("a")),
    KEYS(show -> show.keys.contains("a") ? 1 : 0, (show, n) -> show.keys.add("a")),
    UPDATE(show -> show.atomic.get(), (show, n) -> show.atomic.getAndUpdate(old -> n)),
    ACCUMULATE(show -> show.atomic.get(), (s, n) -> s.atomic.accumulateAndGet(n, (old, it) -> it)),
    COMPUTE(show -> show.map.getOrDefault("a", 0), (s, n) -> s.map.compute("a", (key, old) -> n)),
    COMPUTE_SORTED(
        s -> s.sorted.getOrDefault("a", 0), (s, n) -> s.sorted.compute("a", (k, v) -> n)),
    PRESENT(
        s -> s.scanned.getOrDefault("a", 0),
        (s, n) -> s.scanned.computeIfPresent("a", (k, v) -> n)),
    PRESENT_SORTED(
        s -> s.counts.getOrDefault("a", 0), (s, n) -> s.counts.computeIfPresent("a", (k, v) -> n)),
    MERGE(show -> show.map.getOrDefault("a", 0), (s, n) -> s.map.merge("a", n, (old, it) -> it)),
    MERGE_CONCURRENT(
        s -> s.concurrent.getOrDefault("a", 0),
        (s, n) -> s.concurrent.merge("a", n, (old, it) -> it)),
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
          int step = show.rows.length;
          show.atomic.updateAndGet(old -> old + step);
          for (Map<String, Integer> map : List.of(show.map, show.sorted, show.concurrent)) {
            map.compute("b", (key, old) -> old == null ? step : old + step);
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

  @SuppressWarnings("ImmutableEnumChecker")
  enum Addition {
    SIZE(show -> show.list.size(), (show, n) -> show.list.add(n)),
    SCAN(show -> (int) show.list.stream().count(), (show, n) -> show.list.addAll(List.of(n))),
    CONTAINS(show -> show.list.contains(9) ? 1 : 0, (show, n) -> show.list.add(9)),
    COPYING(show -> show.copying.size(), (show, n) -> show.copying.add(n)),
    EMPTY_SET(show -> show.set.isEmpty() ? 0 : 1, (show, n) -> show.set.add(unique())),
    MAP(show -> show.map.size(), (show, n) -> show.map.put(unique(), n)),
    SORTED(show -> show.sorted.size(), (show, n) -> show.sorted.put(unique(), n)),
    CONCURRENT(show -> show.concurrent.size(), (show, n) -> show.concurrent.put(unique(), n)),
    KEYS(show -> show.keys.size(), (show, n) -> show.keys.addAll(List.of(unique(), unique()))),
    EMPTY_KEYS(show -> show.keys.isEmpty() ? 0 : 1, (show, n) -> show.keys.add(unique())),
    QUEUE(show -> show.queue.size(), (show, n) -> show.queue.add(n)),
    EMPTY_QUEUE(show -> show.queue.isEmpty() ? 0 : 1, (show, n) -> show.queue.add(n));

    final ToIntFunction<Show> ask;
    final ObjIntConsumer<Show> add;

    Addition(ToIntFunction<Show> ask, ObjIntConsumer<Show> add) {
      this.ask = ask;
      this.add = add;
    }

    void make(Show show, Runnable between) {
      int answer = ask.applyAsInt(show);
      between.run();
      add.accept(show, answer);
    }

    private static String unique() {
      return UUID.randomUUID().toString();
    }
  }

  @ParameterizedTest
  @EnumSource
  void anAdditionThatRestsOnAnOutdatedAnswerIsRefused(Addition addition) {
    Rival rival = show -> addition.make(show, () -> {});
    assertThat(stage(other, addition::make, rival)).contains(REFUSED);
    assertThat(stage(one, addition::make, rival)).isEqualTo(SAVED);
    Sale asksAgain =
        (show, between) -> {
          assertThat(addition.ask.applyAsInt(show)).isNotNegative();
          between.run();
          addition.make(show, () -> {});
        };
    assertThat(stage(other, asksAgain, rival)).isEqualTo(SAVED);
    Sale neverAsks =
        (show, between) -> {
          addition.add.accept(show, 1);
          between.run();
          addition.add.accept(show, 2);
        };
    assertThat(stage(other, neverAsks, rival)).isEqualTo(SAVED);
  }

  @SuppressWarnings("ImmutableEnumChecker")
  enum Filled {
    LIST(show -> show.list),
    COPYING(show -> show.copying),
    SET(show -> show.set),
    KEYS(show -> show.keys),
    QUEUE(show -> show.queue),
    TREE(show -> show.tree),
    PRIORITIES(show -> show.priorities);

    private final Function<Show, Collection<?>> field;

    Filled(Function<Show, Collection<?>> field) {
      this.field = field;
    }

    @SuppressWarnings("unchecked")
    Collection<Object> in(Show show) {
      return (Collection<Object>) field.apply(show);
    }

    void add(Show show, int count) {
      for (int i = 0; i < count; i++) {
        show.locked(() -> in(show).add(Addition.unique()));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSizeThatIsOnlyComparedRefusesOnlyIfTheOutcomeHasChanged(Filled filled) {
    int limit = filled.in(new Show()).size() + 3;
    Sale direct =
        (show, between) -> {
          if (filled.in(show).size() < limit) {
            between.run();
            filled.add(show, 1);
          }
        };
    Sale byVariable =
        (show, between) -> {
          int size = filled.in(show).size();
          between.run();
          if (size < 0 || size == limit) {
            throw new IllegalStateException("full");
          }
          LOG.log(Level.FINE, "There were " + size);
          filled.add(show, 1);
        };
    for (Sale sale : List.of(direct, byVariable)) {
      assertThat(stage(other, sale, show -> filled.add(show, 2))).isEqualTo(SAVED);
      assertThat(stage(other, sale, show -> filled.add(show, 3))).contains(REFUSED);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSizeThatIsOnlyLoggedRefusesNothing_andExcusesNoOtherUse(Filled filled) {
    Sale logs =
        (show, between) -> {
          LOG.log(Level.FINE, "{0} of {1}", new Object[] {filled.in(show).size() + 1, filled});
          between.run();
          filled.add(show, 1);
        };
    assertThat(stage(other, logs, show -> filled.add(show, 1))).isEqualTo(SAVED);
    Sale alsoNumbers =
        (show, between) -> {
          int number = filled.in(show).size();
          logs.accept(show, between);
          show.setSold(number);
        };
    assertThat(stage(other, alsoNumbers, show -> filled.add(show, 1))).contains(REFUSED);
  }

  @Test
  void aSweepOfAViewRefusesNoNewKey() {
    Sale sale =
        (show, between) -> {
          show.map.values().removeIf(value -> value < 0);
          between.run();
          show.map.put(Addition.unique(), 1);
        };
    assertThat(stage(other, sale, show -> sale.accept(show, () -> {}))).isEqualTo(SAVED);
  }

  @Test
  void twoNodesThatStayUnderTheirLimitAreNeverRefused() {
    Stream.of(one, other)
        .map(node -> node.start(heap -> addUnderLimit(heap.root("roomy", Show::new))))
        .toList()
        .forEach(adding -> adding.get());
    assertThat(one.<Integer>call(heap -> heap.root("roomy", Show::new).set.size())).isEqualTo(100);
  }

  private static void addUnderLimit(Show show) {
    for (int i = 0; i < 50; i++) {
      for (Collection<String> each : List.of(show.set, show.keys)) {
        synchronized (SERVICE) {
          if (each.size() < 100) {
            each.add(Addition.unique());
          }
        }
      }
    }
  }

  @Test
  void anAdditionToAnAtomicIsRefusedIfTheTestThatLedToItNoLongerHolds() {
    Sale sells =
        (show, between) -> {
          if (show.atomic.get() < 2) {
            between.run();
            show.atomic.incrementAndGet();
          }
        };
    Sale takes =
        (show, between) -> {
          long left = show.left.get();
          between.run();
          if (left <= 0) {
            throw new IllegalStateException("sold out");
          }
          show.setSold((int) show.left.decrementAndGet());
        };
    for (Sale sale : List.of(sells, takes)) {
      Rival once = show -> sale.accept(show, () -> {});
      assertThat(stage(other, sale, once)).isEqualTo(SAVED);
      assertThat(stage(other, sale, show -> once.andThen(once).accept(show))).contains(REFUSED);
    }
  }

  @Test
  void anAdditionToAnAtomicThatIsTestedAgainOrMadeEitherWayIsNotRefused() {
    Sale testsAgain =
        (show, between) -> {
          if (show.atomic.get() < 1) {
            between.run();
            if (show.atomic.incrementAndGet() > 1) {
              show.atomic.decrementAndGet();
            }
          }
        };
    Sale eitherWay =
        (show, between) -> {
          if (show.atomic.get() < 1) {
            LOG.fine("The first");
          }
          between.run();
          show.atomic.incrementAndGet();
        };
    for (Sale sale : List.of(testsAgain, eitherWay)) {
      assertThat(stage(other, sale, show -> show.atomic.set(1))).isEqualTo(SAVED);
    }
  }

  @Test
  void twoNodesNeverFillAConcurrentMapPastTheirLimit() {
    Stream.of(one, other)
        .map(node -> node.start(heap -> fill(heap.root("limited", Show::new).keys)))
        .toList()
        .forEach(filling -> filling.get());
    assertThat(one.<List<String>>call(heap -> List.copyOf(heap.root("limited", Show::new).keys)))
        .hasSize(100);
  }

  private static void fill(Set<String> keys) {
    for (boolean hasRoom = true; hasRoom; ) {
      try {
        synchronized (SERVICE) {
          hasRoom = keys.size() < 100 && keys.add(Addition.unique());
        }
      } catch (BatchRefusedException e) {
        assertThat(e).hasMessageContaining(REFUSED);
      }
    }
  }

  @Test
  void anAnswerThatStillHoldsRefusesNothing() {
    Sale sale =
        (show, between) -> {
          show.queue.addAll(List.of(1, 2));
          assertThat(!show.list.contains(9) && !show.copying.isEmpty()).isTrue();
          int waiting = show.queue.size() + show.atomic.get();
          between.run();
          show.list.add(9);
          show.copying.add(9);
          show.queue.add(waiting + show.atomic.getAndSet(0));
        };
    Rival rival =
        show -> {
          show.list.add(8);
          show.copying.add(8);
          show.queue.remove();
          show.atomic.incrementAndGet();
        };
    assertThat(stage(other, sale, rival)).isEqualTo(SAVED);
  }

  @Test
  void aRemovalByIndexOfAnotherElementThanWasReadIsRefused() {
    Sale sale =
        (show, between) -> {
          int first = show.copying.get(0);
          between.run();
          show.copying.remove(first);
        };
    assertThat(stage(other, sale, show -> show.copying.add(0, 5))).contains(REFUSED);
  }

  @SuppressWarnings("ImmutableEnumChecker")
  enum Exclusion {
    SEMAPHORE(work -> holding(new Semaphore(1), work)),
    SEMAPHORE_IN_METHODS(
        work -> {
          Semaphore semaphore = new Semaphore(1);
          holding(semaphore, () -> {});
          Runnable take = semaphore::acquireUninterruptibly;
          take.run();
          try {
            work.run();
          } finally {
            semaphore.release();
          }
        }),
    STRIPED_SEMAPHORE(work -> holding(Striped.semaphore(4, 1).get("show"), work)),
    STRIPED(work -> holding(Striped.lock(4).get("show"), work)),
    WRAPPED(work -> holding(Striped.lazyWeakReadWriteLock(4).get("show").writeLock(), work)),
    VIEW(work -> holding(new StampedLock().asWriteLock(), work)),
    STAMPED(
        work -> {
          StampedLock lock = new StampedLock();
          long stamp = lock.writeLock();
          try {
            work.run();
          } finally {
            lock.unlockWrite(stamp);
          }
        }),
    CONVERTED(
        work -> {
          StampedLock lock = new StampedLock();
          long stamp = lock.tryOptimisticRead();
          work.run();
          lock.unlock(lock.tryConvertToWriteLock(stamp));
        }),
    MONITOR(
        work -> {
          Monitor monitor = new Monitor();
          monitor.enter();
          try {
            work.run();
          } finally {
            monitor.leave();
          }
        }),
    KEY(
        work ->
            new ConcurrentHashMap<String, Integer>()
                .compute(
                    "show",
                    (key, none) -> {
                      work.run();
                      return none;
                    })),
    LIBRARY_METHOD(work -> new Gate().pass(work)),
    LIBRARY_BLOCK(work -> new Gate().passInBlock(work));

    final Consumer<Runnable> around;

    Exclusion(Consumer<Runnable> around) {
      this.around = around;
    }

    private static void holding(Lock lock, Runnable work) {
      assertThat(lock.tryLock()).isTrue();
      Runnable unlock = lock::unlock;
      try {
        work.run();
      } finally {
        unlock.run();
      }
    }

    private static void holding(Semaphore semaphore, Runnable work) {
      semaphore.acquireUninterruptibly();
      try {
        work.run();
      } finally {
        semaphore.release();
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void anyExclusiveLockCountsUntilItIsLeft(Exclusion lock) {
    Rival rival = show -> Counter.GETTER.increment(show, () -> {});
    Sale inside =
        (show, between) -> lock.around.accept(() -> Counter.GETTER.increment(show, between));
    assertThat(stageUnlocked(other, inside, rival)).contains(REFUSED);
    Sale after =
        (show, between) -> {
          lock.around.accept(show::getSold);
          between.run();
          lock.around.accept(() -> show.setSold(7));
        };
    assertThat(stageUnlocked(other, after, rival)).isEqualTo(SAVED);
  }

  @Test
  @ExpectedToFail(
      value = "singleton-monitor-two-nodes: nothing shows that the write rests on the read",
      withExceptions = AssertionError.class)
  void anUpdateOnEachNodesOnlySellingThreadIsRefused() {
    Rival rival = show -> Counter.GETTER.increment(show, () -> {});
    assertThat(stageUnlocked(other, Counter.GETTER::increment, rival)).contains(REFUSED);
  }

  @Test
  void anAtomicsFunctionThatRestsOnAnEarlierReadIsRefused() {
    Sale sale =
        (show, between) -> {
          int seen = show.atomic.get();
          between.run();
          show.atomic.updateAndGet(ignored -> seen + 1);
        };
    assertThat(stage(other, sale, show -> sale.accept(show, () -> {}))).contains(REFUSED);
  }

  @Test
  void aMapsFunctionThatRestsOnAnEarlierReadIsRefused() {
    Sale sale =
        (show, between) -> {
          int seen = show.concurrent.getOrDefault("a", 0);
          between.run();
          show.concurrent.compute("a", (key, ignored) -> seen + 1);
        };
    assertThat(stage(other, sale, show -> sale.accept(show, () -> {}))).contains(REFUSED);
  }

  @Test
  @ExpectedToFail(
      value = "singleton-monitor-two-nodes: it looks like a write that rests on a setting",
      withExceptions = AssertionError.class)
  void aWriteThatRestsOnOtherDataIsRefused() {
    Sale sale =
        (show, between) -> {
          if (show.getSold() < 1) {
            between.run();
            show.queue.add(1);
          }
        };
    assertThat(stage(other, sale, show -> show.setSold(1))).contains(REFUSED);
  }

  @Test
  void aWriteThatRestsOnASettingIsNotRefusedAsThatChanges() {
    Sale sale =
        (show, between) -> {
          if (show.visits < 1) { // Sales are open.
            between.run();
            show.queue.add(1);
          }
        };
    assertThat(stage(other, sale, show -> show.visits = 5)).isEqualTo(SAVED);
  }

  @Test
  void aSemaphoreThatSignalsOrCountsIsNoLock() {
    Sale sale =
        (show, between) -> {
          Semaphore signal = new Semaphore(0);
          CompletableFuture.runAsync(signal::release).join();
          signal.acquireUninterruptibly();
          Semaphore budget = new Semaphore(2);
          assertThat(budget.tryAcquire() && budget.tryAcquire()).isTrue();
          Semaphore throttle = new Semaphore(1);
          throttle.acquireUninterruptibly();
          CompletableFuture.runAsync(throttle::release).join();
          assertThat(isFirst(new Semaphore(1), false)).isTrue();
          Counter.GETTER.increment(show, between);
        };
    assertThat(stageUnlocked(other, sale, show -> show.setSold(5))).isEqualTo(SAVED);
  }

  /** A gate that opens once. */
  private static boolean isFirst(Semaphore gate, boolean givesUp) {
    boolean isFirst = gate.tryAcquire();
    if (givesUp) {
      gate.release();
    }
    return isFirst;
  }

  @Test
  void aKeyThatWasWorkedOutFromTheSizeOverwritesNoOtherNodesEntry() {
    for (int kind = 0; kind < 3; kind++) {
      int index = kind;
      Sale sale =
          (show, between) -> {
            Map<String, Integer> map = List.of(show.map, show.sorted, show.concurrent).get(index);
            int number = map.size();
            between.run();
            map.put("ticket " + number, 1);
          };
      assertThat(stage(other, sale, show -> sale.accept(show, () -> {}))).contains(REFUSED);
    }
  }

  private static String stage(TestNode rivalNode, Sale sale, Rival rival) {
    Sale inService =
        (show, between) -> {
          synchronized (SERVICE) {
            sale.accept(show, between);
          }
        };
    return stageUnlocked(rivalNode, inService, rival);
  }

  /** Returns {@link #SAVED}, or the message that refused the sale. */
  private static String stageUnlocked(TestNode rivalNode, Sale sale, Rival rival) {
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
      sale.accept(show, LocalLockIT::awaitRival);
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

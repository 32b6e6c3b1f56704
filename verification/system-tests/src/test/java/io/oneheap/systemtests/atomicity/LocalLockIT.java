package io.oneheap.systemtests.atomicity;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Monitor;
import com.google.common.util.concurrent.Striped;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.unwoven.Gate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A service with no name reads thread-safe state under its own monitor, and a rival acts before its
 * write.
 */
class LocalLockIT extends RivalSales {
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
    REPLACE(show -> show.map.getOrDefault("c", 0), (show, n) -> show.map.replace("c", n)),
    REPLACE_SORTED(s -> s.counts.getOrDefault("a", 0), (s, n) -> s.counts.replace("a", n)),
    EACH(show -> sumOf(show.scanned), (show, n) -> show.scanned.put("a", n)),
    SKIPPING(show -> show.skipping.contains("a") ? 1 : 0, (show, n) -> show.skipping.add("a")),
    COPYING_SET(s -> s.copyingSet.contains("a") ? 1 : 0, (show, n) -> show.copyingSet.add("a")),
    WRAPPED(show -> show.wrapped.get(0), (show, n) -> show.locked(() -> show.wrapped.set(0, n))),
    BIT(show -> show.bits.nextClearBit(0), (show, n) -> show.locked(() -> show.bits.set(n - 1))),
    DATE(show -> (int) show.date.getTime(), (show, n) -> show.locked(() -> show.date.setTime(n))),
    FILL(show -> show.rows[1], (show, n) -> show.locked(() -> Arrays.fill(show.rows, 1, 2, n))),
    LIST(show -> show.list.get(0), (show, n) -> show.list.set(0, n)),
    COPYING(show -> show.copying.get(0), (show, n) -> show.copying.set(0, n));

    final ToIntFunction<Show> read;
    final ObjIntConsumer<Show> write;

    Counter(ToIntFunction<Show> read, ObjIntConsumer<Show> write) {
      this.read = read;
      this.write = write;
    }

    private static int sumOf(Map<String, Integer> map) {
      int[] sum = {0};
      map.forEach((key, value) -> sum[0] += value);
      return sum[0];
    }

    void increment(Show show, Runnable between) {
      int seen = read.applyAsInt(show);
      between.run();
      write.accept(show, seen + 1);
    }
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
          List.of(show.set, show.skipping, show.copyingSet).forEach(set -> set.add("b"));
          show.locked(() -> show.bits.set(9));
          show.list.set(1, 1);
        };
    assertThat(stage(other, counter::increment, neighbour)).isEqualTo(SAVED);
  }

  @Test
  void anAtomicCallIsNotRefusedOverTheValueThatItReplaces() {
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
          if (show.atomic.get() > 100) {
            throw new AssertionError("A limit that nobody reaches");
          }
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
    WALK_KEYS(show -> show.keys.toArray().length, (show, n) -> show.keys.add(unique())),
    WALK_MAP(
        s -> new ArrayList<>(s.concurrent.keySet()).size(), (s, n) -> s.concurrent.put("" + n, n)),
    ALL(show -> show.concurrent.size(), (show, n) -> show.concurrent.putAll(Map.of("" + n, n))),
    SKIPPING(show -> show.skipping.size(), (show, n) -> show.skipping.add("" + n)),
    COPYING_SET(show -> show.copyingSet.size(), (show, n) -> show.copyingSet.add("" + n)),
    WALK_QUEUE(show -> show.queue.iterator().hasNext() ? 1 : 0, (show, n) -> show.queue.add(n)),
    COPY_QUEUE(show -> show.queue.toArray().length, (show, n) -> show.queue.add(n)),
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
          hasRoom = keys.size() < 100 && keys.add(unique());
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
    SUBCLASS(work -> holding(new ReentrantLock() {}, work)),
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
    ONE_THREAD(work -> runOn(Executors.newSingleThreadExecutor(), work)),
    ONE_SCHEDULED_THREAD(work -> runOn(Executors.newScheduledThreadPool(1), work)),
    TIMER(
        work -> {
          Timer timer = new Timer(true);
          FutureTask<?> result = new FutureTask<>(work, true);
          timer.schedule(
              new TimerTask() {
                @Override
                public void run() {
                  timer.cancel();
                  result.run();
                }
              },
              0);
          awaitResult(result);
        }),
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
  void whereThreadsShareNoLock_theLaterWriteWinsAsInOneJvm() {
    Sale sale =
        (show, between) -> {
          runOn(Executors.newCachedThreadPool(), () -> Counter.GETTER.increment(show, between));
          assertThat(show.getSold()).isOne();
        };
    assertThat(stageUnlocked(other, sale, show -> show.setSold(5))).isEqualTo(SAVED);
  }

  static void runOn(ExecutorService pool, Runnable work) {
    Future<?> result = pool.submit(work);
    pool.shutdown();
    awaitResult(result);
  }

  private static void awaitResult(Future<?> result) {
    try {
      Futures.getUnchecked(result);
    } catch (UncheckedExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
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
      value = "singleton-monitor-two-nodes: only written objects are checked",
      withExceptions = AssertionError.class)
  void aWriteThatRestsOnOtherDataIsRefusedIfItOutlastsTheKeptGrant() {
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

  @Test
  void aKeyThatIsOnlyPutIsNotRefused() {
    Sale twice =
        (show, between) -> {
          show.concurrent.put("a", 1);
          between.run();
          show.concurrent.put("a", 3);
        };
    assertThat(stage(other, twice, show -> show.concurrent.put("a", 2))).isEqualTo(SAVED);
  }
}

package io.oneheap.systemtests.watch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;

import io.oneheap.Delegated;
import io.oneheap.Heap;
import io.oneheap.HeapUnavailableException;
import io.oneheap.PartlySavedException;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a program sees of its watches. The watching node's cache is small. */
class WatchIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  /** Each node's own, by name. */
  private static final Map<String, Screen> SCREENS = new ConcurrentHashMap<>();

  private static final List<Change> CHANGES =
      List.of(
          new Change(train -> train, train -> train.sold++),
          new Change(train -> train, train -> train.delay = train.sold),
          new Change(train -> train, Train::sellByDelegation),
          new Change(train -> train.bits, train -> train.bits[1][1]++),
          new Change(train -> train.seats, train -> train.seats.add(new Seat())),
          new Change(train -> train.seats, train -> train.seats.get(0).sales++),
          new Change(train -> train.seats, train -> train.seats.get(0).notes.add("window")),
          new Change(train -> train.seats, train -> train.seats.clear()),
          new Change(train -> train, train -> train.fixed.get(99).sales++),
          new Change(train -> train.byName, train -> train.byName.put("1A", new Seat())),
          new Change(train -> train.byName, train -> train.byName.get("1A").sales++),
          new Change(train -> train.free, train -> train.free.flip(70)),
          new Change(train -> train.stops, train -> train.stops.add("Ely")),
          new Change(train -> train.holds, train -> train.holds.put("a", 1)),
          new Change(train -> train.holds, train -> train.holds.put("a", 2)),
          new Change(train -> train.holds, train -> train.holds.putAll(Map.of("b", 1, "c", 1))),
          new Change(train -> train.holds, train -> train.holds.remove("a")),
          new Change(train -> train.holds, train -> train.holds.clear()),
          new Change(train -> train.crew, train -> train.crew.add(train.sold)),
          new Change(train -> train.waiting, train -> train.waiting.add("Ann")),
          new Change(train -> train.waiting, train -> train.waiting.remove()),
          new Change(train -> train.tickets, train -> train.tickets.incrementAndGet()),
          new Change(train -> train.visits, train -> train.visits.increment()),
          new Change(train -> train.visits, train -> train.visits.increment()),
          new Change(train -> train.best, train -> train.best.get().sales++),
          new Change(train -> train.best, train -> train.best.set(new Seat())));

  private static TestNode watcher;
  private static TestNode writer;

  private record Change(Function<Train, Object> part, Consumer<Train> make) {}

  static final class Seat {
    final List<String> notes = new ArrayList<>();
    int sales;

    @Override
    public String toString() {
      return sales + " " + notes;
    }
  }

  static final class Train {
    final long[][] bits = new long[2][2];
    final List<Seat> seats = new ArrayList<>();
    final List<Seat> fixed = Stream.generate(Seat::new).limit(100).toList();
    final Map<String, Seat> byName = Collections.synchronizedMap(new HashMap<>());
    final BitSet free = new BitSet();
    final List<String> stops = new CopyOnWriteArrayList<>();
    final Map<String, Integer> holds = new ConcurrentHashMap<>();
    final Set<Integer> crew = ConcurrentHashMap.newKeySet();
    final Queue<String> waiting = new LinkedBlockingQueue<>();
    final AtomicLong tickets = new AtomicLong();
    final LongAdder visits = new LongAdder();
    final AtomicReference<Seat> best = new AtomicReference<>(new Seat());
    Seat linked = new Seat();
    int sold;
    volatile int delay;

    synchronized void sell() {
      sold++;
    }

    @Delegated
    synchronized void sellByDelegation() {
      sold++;
    }

    @Override
    public String toString() {
      return text(
          new Object[] {
            sold, delay, bits, seats, fixed, byName, free, stops, holds, crew, waiting, tickets,
            visits, best
          });
    }
  }

  /** Shows what its watch's last call has read. */
  private static final class Screen {
    final AtomicInteger calls = new AtomicInteger();
    final AutoCloseable watch;
    volatile String text = "";

    Screen(Heap heap, Object shared) {
      watch =
          heap.watch(
              shared,
              () -> {
                calls.incrementAndGet();
                text = text(shared);
              });
    }

    void comesToShow(String expected) {
      Await.within(Duration.ofSeconds(30), () -> text.equals(expected));
      assertThat(text).isEqualTo(expected);
    }
  }

  @BeforeAll
  static void startNodes() {
    writer = CLUSTER.node();
    watcher =
        CLUSTER.node(
            new NodeSpec(
                TestCluster.jvm().plusOptions("-Doneheap.cache.size=1m"),
                "io.oneheap.systemtests",
                CLUSTER.servers().addresses()));
  }

  private static String text(Object shared) {
    return Arrays.deepToString(new Object[] {shared});
  }

  private static Train train(Heap heap, String name) {
    return heap.root(name, Train::new);
  }

  private static void show(String name) {
    watcher.run(heap -> SCREENS.put(name, new Screen(heap, train(heap, name))));
  }

  private static void awaitShown(String name) {
    String expected = writer.call(heap -> lockedText(train(heap, name), train -> train));
    watcher.run(heap -> SCREENS.get(name).comesToShow(expected));
  }

  private static String lockedText(Train train, Function<Train, Object> part) {
    synchronized (train) {
      return text(part.apply(train));
    }
  }

  private static void change(Train train, Consumer<Train> change) {
    synchronized (train) {
      change.accept(train);
    }
  }

  private static void sellAfter(CountDownLatch go, Train train) {
    until(() -> go.getCount() == 0);
    train.sell();
  }

  private static void until(BooleanSupplier condition) {
    assertThat(Await.within(Duration.ofSeconds(60), condition)).isTrue();
  }

  @Test
  void aWatchThatBeginsInASnapshotIsCalledOnceThatHasEnded() {
    writer.run(heap -> train(heap, "older"));
    watcher.run(
        heap -> {
          Train train = train(heap, "older");
          CountDownLatch hasRead = new CountDownLatch(1);
          Thread seller = new Thread(() -> sellAfter(hasRead, train));
          seller.start();
          heap.snapshot(
              () -> {
                String shown = text(train);
                hasRead.countDown();
                until(() -> !seller.isAlive());
                Screen screen = new Screen(heap, train);
                screen.text = shown;
                return SCREENS.put("older", screen);
              });
        });

    awaitShown("older");
  }

  @Test
  void eachKindOfChangeOnEitherNodeReachesTheWatchesOfThePartAndOfTheWhole() {
    show("kinds");
    for (TestNode changer : List.of(writer, watcher)) {
      IntStream.range(0, CHANGES.size()).forEach(number -> checkChange(changer, number));
    }
  }

  private static void checkChange(TestNode changer, int number) {
    watcher.run(
        heap ->
            SCREENS.put(
                "part", new Screen(heap, CHANGES.get(number).part.apply(train(heap, "kinds")))));
    changer.run(heap -> change(train(heap, "kinds"), CHANGES.get(number).make));
    String part = writer.call(heap -> lockedText(train(heap, "kinds"), CHANGES.get(number).part));
    awaitShown("kinds");
    watcher.run(
        heap -> {
          SCREENS.get("part").comesToShow(part);
          SCREENS.get("part").watch.close();
        });
  }

  @Test
  void nothingButASavedChangeToAPartBringsACall() {
    watcher.run(
        heap -> {
          Train train = train(heap, "quiet");
          Seat removed = new Seat();
          change(train, it -> it.seats.add(removed));
          Screen screen = new Screen(heap, train);
          Screen closed = new Screen(heap, train);
          closed.watch.close();
          closed.watch.close();
          change(train, it -> it.seats.clear());
          screen.comesToShow(text(train));

          Screen last = new Screen(heap, removed);
          change(train, it -> it.linked.sales++);
          synchronized (train) {
            train.wait(1);
          }
          for (int i = 0; i < 3; i++) {
            change(train, it -> removed.sales++);
            last.comesToShow(text(removed));
          }
          assertThat(screen.calls).hasValue(1);
          assertThat(closed.calls).hasValue(0);
        });
  }

  @Test
  void aWatchCanBeginInTheBodyThatSharesItsObject() {
    watcher.run(
        heap -> {
          Train train = train(heap, "new");
          Seat seat = new Seat();
          heap.atomically(
              List.of(train),
              () -> {
                train.linked = seat;
                SCREENS.put("new", new Screen(heap, seat));
                seat.sales++;
              });
          SCREENS.get("new").comesToShow("[1 []]");
        });
    writer.run(heap -> change(train(heap, "new"), train -> train.linked.notes.add("aisle")));
    watcher.run(heap -> SCREENS.get("new").comesToShow("[1 [aisle]]"));
  }

  @Test
  void badArgumentsAreRefusedAtTheCall() {
    watcher.run(
        heap -> {
          assertThatNullPointerException()
              .isThrownBy(() -> heap.watch(null, () -> {}))
              .withMessageContaining("shared object");
          assertThatNullPointerException()
              .isThrownBy(() -> heap.watch(train(heap, "bad"), null))
              .withMessageContaining("Runnable");
          for (Object bad : List.of(new Seat(), "text", train(heap, "bad").fixed, new int[1])) {
            assertThatIllegalArgumentException()
                .isThrownBy(() -> heap.watch(bad, () -> {}))
                .withMessageContaining("not a shared object");
          }
        });
  }

  @Test
  void callsThatBlockOrThrowHarmNoWriterAndNoOtherWatch() {
    watcher.run(
        heap -> {
          Train train = train(heap, "slow");
          Semaphore gate = new Semaphore(0);
          AtomicInteger blocked = new AtomicInteger();
          AtomicInteger thrown = new AtomicInteger();
          for (int i = 0; i < 50; i++) {
            heap.watch(
                train,
                () -> {
                  blocked.incrementAndGet();
                  gate.acquireUninterruptibly();
                });
          }
          heap.watch(
              train,
              () -> {
                throw new AssertionError("call " + thrown.incrementAndGet());
              });
          Screen screen = new Screen(heap, train);
          for (int i = 0; i < 3; i++) {
            train.sell();
            screen.comesToShow(text(train));
            until(() -> thrown.get() >= train.sold && blocked.get() >= 50);
          }
          assertThat(blocked).hasValue(50);
          gate.release(1000);
          until(() -> blocked.get() == 100);
        });
  }

  @Test
  void aCallThatAnOutageCutsShortIsMadeAgain() {
    watcher.run(
        heap -> {
          AtomicInteger calls = new AtomicInteger();
          heap.watch(
              train(heap, "again"),
              () -> {
                if (calls.incrementAndGet() == 1) {
                  throw new HeapUnavailableException("No server");
                } else if (calls.get() == 2) {
                  throw new PartlySavedException("No server, after a call into a library");
                }
              });
          train(heap, "again").sell();
          until(() -> calls.get() == 3);
        });
  }

  @Test
  void tenThousandWatchesOutlastEvictionsOnFewThreads() {
    int count = 10_000;
    writer.run(heap -> heap.root("many", () -> new int[count][1]));
    Pending<Void> work =
        watcher.start(
            heap -> {
              int[][] all = heap.root("many", () -> new int[0][]);
              AtomicIntegerArray shown = new AtomicIntegerArray(count);
              long evictions = heap.statistics().evictions();
              int threads = Thread.activeCount();
              List<AutoCloseable> watches =
                  IntStream.range(0, count)
                      .mapToObj(i -> heap.watch(all[i], () -> shown.set(i, all[i][0])))
                      .toList();
              assertThat(heap.statistics().evictions()).isGreaterThan(evictions + count / 2);
              assertThat(Thread.activeCount()).isLessThan(threads + 10);
              synchronized (all) {
                Stream.of(all).forEach(each -> each[0] = 7);
              }
              until(() -> IntStream.range(0, count).allMatch(i -> shown.get(i) == 7));
              for (AutoCloseable watch : watches) {
                watch.close();
              }
            });
    // It makes some 26,000 round trips in a row, so only a lack of progress is a failure.
    for (long first = faults(); !work.isDone(); ) {
      long before = faults();
      assertThat(before - first).isLessThan(20L * count);
      until(() -> work.isDone() || faults() > before);
    }
    work.get();
  }

  private static long faults() {
    return watcher.call(heap -> heap.statistics().faults());
  }

  @Test
  void theLastOfManyShippedOrSpeculatedChangesIsShown() {
    show("hot");
    until(
        () -> {
          IntStream.range(0, 16)
              .mapToObj(i -> (i % 2 == 0 ? writer : watcher).start(WatchIT::sellMany))
              .toList()
              .forEach(Pending::get);
          awaitShown("hot");
          return watcher.call(
              heap ->
                  heap.statistics().sectionsShipped() + heap.statistics().sectionsSpeculated() > 0);
        });
  }

  private static void sellMany(Heap heap) {
    Train train = train(heap, "hot");
    for (int i = 0; i < 50; i++) {
      train.sell();
    }
  }

  @Test
  void changesAreShownAfterAFailoverAndAnExpiry() {
    List.of("entry", "later").forEach(WatchIT::show);
    watcher.run(
        heap -> SCREENS.put("plain", new Screen(heap, heap.root("plain", AtomicLong::new))));
    watcher.run(heap -> heap.lock("alive").lock());
    watcher.process().freeze();
    CLUSTER.servers().active(0).kill();
    writer.run(
        heap -> {
          heap.lock("alive").lock(); // So the watcher has expired.
          heap.lock("alive").unlock();
          train(heap, "entry").holds.put("a", 1);
          heap.root("plain", AtomicLong::new).set(5);
        });
    watcher.process().thaw();
    awaitShown("entry");
    watcher.run(heap -> SCREENS.get("plain").comesToShow("[5]"));
    writer.run(heap -> train(heap, "later").sell());
    awaitShown("later");
  }
}

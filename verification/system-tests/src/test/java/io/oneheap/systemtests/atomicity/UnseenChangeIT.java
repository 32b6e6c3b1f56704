package io.oneheap.systemtests.atomicity;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A rival acts between a section's read and its write, on the same node and on another. */
class UnseenChangeIT {
  private static final String SAVED = "saved";
  private static final Semaphore HAS_READ = new Semaphore(0);
  private static final Semaphore RIVAL_IS_DONE = new Semaphore(0);

  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode one;
  private static TestNode other;
  private static int shows;

  static final class Seat {
    int sold;
    int held;
  }

  static final class Show {
    int sold;
    int held;
    final Object cart = new Object();
    final Object rivalCart = new Object();
    final Object inner = new Object();
    final Seat seat = new Seat();
    final AtomicLong visits = new AtomicLong();
    final int[] rows = new int[2];
    final char[] letters = new char[2];
    final String[] names = new String[1];
    final BitSet taken = BitSet.valueOf(new long[] {1});
    final Set<Integer> set = new HashSet<>(Set.of(1));
    final TreeSet<Integer> sorted = new TreeSet<>(Set.of(1));
    final Map<Integer, Integer> map = new HashMap<>(Map.of(1, 0, 2, 0));
    final List<Integer> list = new ArrayList<>(List.of(1));
    final Deque<Integer> deque = new ArrayDeque<>(List.of(1));
    final Queue<Integer> heap = new PriorityQueue<>(List.of(1));

    int look() {
      int collections = set.size() + sorted.size() + map.size() + list.size() + deque.size();
      return sold
          + rows[0]
          + letters[0]
          + taken.length()
          + collections
          + heap.size()
          + Arrays.hashCode(names);
    }
  }

  /** Each changes a new show, and changes nothing the second time. */
  @SuppressWarnings("ImmutableEnumChecker")
  enum Sale {
    SET_BIT(show -> show.taken.set(1)),
    CLEAR_BIT(show -> show.taken.clear(0)),
    CLEAR_BITS(show -> show.taken.clear()),
    FILL(show -> Arrays.fill(show.rows, 1)),
    FILL_RANGE(show -> Arrays.fill(show.rows, 1, 2, 1)),
    GET_CHARS(show -> "ab".getChars(1, 2, show.letters, 1)),
    TO_ARRAY(show -> List.of("a").toArray(show.names)),
    ADD(show -> show.set.add(2)),
    ADD_ALL(show -> show.set.addAll(List.of(2))),
    REMOVE(show -> show.set.remove(1)),
    REMOVE_ALL(show -> show.set.removeAll(List.of(1))),
    POLL_SORTED(show -> show.sorted.pollFirst()),
    PUT_IF_ABSENT(show -> show.map.putIfAbsent(3, 1)),
    COMPUTE_IF_ABSENT(show -> show.map.computeIfAbsent(3, key -> 1)),
    PUT_ALL(show -> show.map.putAll(Map.of(1, 1))),
    REPLACE(show -> show.map.replace(1, 0, 1)),
    REMOVE_KEY(show -> show.map.remove(1)),
    REMOVE_ELEMENT(show -> show.list.remove((Integer) 1)),
    REMOVE_IF(show -> show.list.removeIf(seat -> seat == 1)),
    REPLACE_ALL(show -> show.list.replaceAll(seat -> 2)),
    CLEAR(show -> show.list.clear()),
    POLL(show -> show.deque.poll()),
    POLL_HEAP(show -> show.heap.poll());

    final Consumer<Show> action;

    Sale(Consumer<Show> action) {
      this.action = action;
    }
  }

  /** Runs under the show's cart, and calls {@code rival} after its read. */
  interface Section extends BiConsumer<Show, Runnable>, Serializable {}

  interface Rival extends Consumer<Show>, Serializable {}

  /** The ways to hold a lock that is not shared. */
  @SuppressWarnings("ImmutableEnumChecker")
  enum Unshared {
    MONITOR(Unshared::inMonitor),
    CLASS(Unshared::inClass),
    EXPLICIT(Unshared::inExplicit);

    final Consumer<Runnable> holding;

    Unshared(Consumer<Runnable> holding) {
      this.holding = holding;
    }

    private static void inMonitor(Runnable work) {
      synchronized (MONITOR) {
        work.run();
      }
    }

    private static synchronized void inClass(Runnable work) {
      work.run();
    }

    private static void inExplicit(Runnable work) {
      ReentrantLock lock = new ReentrantLock();
      lock.lock();
      try {
        work.run();
      } finally {
        lock.unlock();
      }
    }
  }

  @BeforeAll
  static void startNodes() {
    one = cluster.node();
    other = cluster.node();
  }

  @ParameterizedTest
  @EnumSource
  void aWriteThatTheRivalHasMadeNeedlessIsRefusedUnlessBothHoldOneLock(Sale sale) {
    Rival plain = show -> sale.action.accept(show);
    assertRefused(afterALook(plain), plain);
    Rival locked = show -> underInner(show, () -> sale.action.accept(show));
    assertSaved(afterALook(locked), locked);
  }

  @Test
  void needlessWritesToOtherPartsAreSaved() {
    assertSaved(
        afterALook(
            show -> {
              Arrays.fill(show.rows, 0, 1, 0);
              "\0".getChars(0, 1, show.letters, 0);
              show.map.putIfAbsent(1, 5);
              assertThat(Arrays.toString(show.rows)).isEqualTo("[0, 1]");
            }),
        show -> {
          show.rows[1]++;
          show.letters[1]++;
          show.map.put(2, 1);
        });
  }

  @Test
  void aTasksReadCountsAsTheSections() {
    assertRefused(
        (show, rival) -> {
          int sold = CompletableFuture.supplyAsync(() -> show.sold).join();
          rival.run();
          show.sold = sold + 1;
        },
        show -> show.sold++);
  }

  @Test
  void aTasksReadStillCountsAfterManyOtherTasksAndBesideOneThatWrites() {
    assertRefused(
        (show, rival) -> {
          int sold = CompletableFuture.supplyAsync(() -> show.sold).join();
          CompletableFuture.runAsync(() -> underInner(show, () -> show.sold++)).join();
          IntStream.range(0, 200).forEach(i -> CompletableFuture.runAsync(() -> {}).join());
          rival.run();
          show.sold = sold + 1;
        },
        show -> {});
  }

  @Test
  void aSectionsReadCountsAsItsTasks() {
    assertRefused(
        (show, rival) -> {
          int sold = show.sold;
          rival.run();
          Runnable write = () -> underInner(show, () -> show.sold = sold + 1);
          if (CompletableFuture.runAsync(write).handle((done, e) -> e).join() != null) {
            throw new BatchRefusedException("The task never saw the change");
          }
        },
        show -> show.sold++);
  }

  @Test
  void aTasksReadCountsAsALaterTasks() {
    assertRefused(
        (show, rival) -> {
          Seat seat = show.seat;
          int sold = CompletableFuture.supplyAsync(() -> seat.sold).join();
          rival.run();
          Runnable write = () -> underInner(show, () -> seat.sold = sold + 1);
          if (CompletableFuture.runAsync(write).handle((done, e) -> e).join() != null) {
            throw new BatchRefusedException("The task never saw the change");
          }
        },
        show -> show.seat.sold++);
  }

  @Test
  void aSectionMayOverwriteWhatItsTasksWroteInTurn() {
    assertSaved(
        (show, rival) -> {
          Seat seat = show.seat;
          rival.run();
          for (int i = 0; i < 100; i++) {
            CompletableFuture.runAsync(() -> underInner(show, () -> seat.sold++)).join();
          }
          assertThat(seat.sold).isEqualTo(100);
          seat.sold = 0;
        },
        show -> {});
  }

  @ParameterizedTest
  @EnumSource
  void aReadAheadOfTheSectionCountsUnderAnUnsharedLock(Unshared lock) {
    Section sale = (show, rival) -> lock.holding.accept(() -> sellFromALook(show, rival));
    assertThat(stageUnlocked(other, sale, show -> show.sold++)).contains("Show.sold");
    assertThat(stageUnlocked(other, sale, show -> show.held++)).isEqualTo(SAVED);
    assertThat(stageUnlocked(other, sale, show -> underInner(show, () -> show.sold++)))
        .as("one JVM would have kept the rival out")
        .contains("Show.sold");
  }

  @Test
  void aReadInACallCountsThereToo() {
    Section sale =
        (show, rival) ->
            Unshared.inMonitor(
                () -> {
                  Object lock = show.inner;
                  int sum = show.look();
                  rival.run();
                  synchronized (lock) {
                    show.sold = sum;
                  }
                });
    assertThat(stageUnlocked(other, sale, show -> show.sold++)).contains("Show.sold");
  }

  /** No lock spans the read and the write, or the rival could have taken it and did not. */
  @Test
  void aRaceThatOneJvmHasTooIsNotRefused() {
    Rival rival = show -> show.sold++;
    assertThat(stageUnlocked(other, UnseenChangeIT::sellFromALook, rival)).isEqualTo(SAVED);
    Section locked = (show, wait) -> Unshared.inMonitor(() -> sellFromALook(show, wait));
    assertThat(stageUnlocked(one, locked, rival)).isEqualTo(SAVED);
  }

  @Test
  void dataMayPassToAThreadThatKeepsAnUnsharedLock() {
    Section passed =
        (show, rival) ->
            Unshared.inMonitor(
                () -> {
                  assertThat(show.sold).isZero();
                  rival.run();
                  assertThat(show.visits.get()).isOne();
                  underInner(show, () -> show.sold++);
                });
    assertThat(stageUnlocked(other, passed, show -> show.sold++)).isEqualTo(SAVED);
    Section polled =
        (show, rival) ->
            Unshared.inMonitor(
                () -> {
                  assertThat(show.sold).isZero();
                  rival.run();
                  while (show.sold == 0) {
                    Await.sleep(Duration.ofMillis(1));
                  }
                  underInner(show, () -> show.sold = 0);
                });
    assertThat(stageUnlocked(other, polled, show -> show.sold++)).isEqualTo(SAVED);
  }

  private static void sellFromALook(Show show, Runnable rival) {
    Object lock = show.inner;
    int sold = show.sold;
    rival.run();
    synchronized (lock) {
      show.sold = sold + 1;
    }
  }

  @Test
  void aDraftIsNeverReadOverACollectionWhoseEntriesHaveMoved() {
    Section section =
        (show, rival) -> {
          show.map.put(2, 7);
          rival.run();
          assertThat(show.map.get(3)).isIn(null, 9);
        };
    Rival moves =
        show -> {
          show.map.remove(1);
          show.map.remove(2);
          show.map.put(4, 9);
          show.map.put(3, 9);
          show.map.put(5, 9);
        };
    Section first =
        (show, rival) -> {
          show.list.set(0, 7);
          rival.run();
          assertThat(show.list).isIn(List.of(7), List.of(0, 7));
        };
    assertThat(stage(other, section, moves)).contains("never saw");
    assertThat(stage(other, first, show -> show.list.add(0, 0))).contains("never saw");
  }

  @Test
  void anInnerLockExcusesOnlyWhatWasChangedUnderIt() {
    Section section = afterALook(show -> underInner(show, () -> show.sold = 1));
    assertRefused(section, show -> show.sold++);
    assertRefused(
        section,
        show -> {
          underInner(show, () -> show.held++);
          show.sold++;
        });
    assertSaved(section, show -> underInner(show, () -> show.sold++));
  }

  @Test
  void anInnerLockExcusesWhatATaskOfItsHolderChanged() {
    assertSaved(
        afterALook(show -> underInner(show, () -> show.sold++)),
        show -> {
          Runnable sell =
              () -> {
                synchronized (show) {
                  show.sold++;
                }
              };
          underInner(show, () -> CompletableFuture.runAsync(sell).join());
        });
  }

  @Test
  void aReadFromAnOlderMomentCountsThoughTheNodeNeverCachedTheObject() {
    assertThat(readInAnOlderMoment("unguarded", false, seat -> seat.sold++)).contains("Seat.sold");
    assertThat(readInAnOlderMoment("other part", false, seat -> seat.held++)).isEqualTo(SAVED);
    assertThat(readInAnOlderMoment("guarded", true, seat -> seat.sold++)).isEqualTo(SAVED);
  }

  interface SeatChange extends Consumer<Seat>, Serializable {}

  private static String readInAnOlderMoment(String name, boolean guarded, SeatChange change) {
    other.run(heap -> heap.root(name, () -> new Seat[][] {{new Seat()}}));
    Section section =
        (show, rival) -> {
          Seat[][] seats = Heap.connect().root(name, () -> new Seat[0][]);
          int sold =
              Heap.connect()
                  .snapshot(
                      () -> {
                        int before = show.held;
                        rival.run();
                        return before + seats[0][0].sold;
                      });
          synchronized (guarded ? seats : show.cart) {
            seats[0][0].sold = sold + 1;
          }
        };
    return stage(
        other,
        section,
        show -> {
          Seat[][] seats = Heap.connect().root(name, () -> new Seat[0][]);
          synchronized (guarded ? seats : show.rivalCart) {
            show.held++;
            change.accept(seats[0][0]);
          }
        });
  }

  @Test
  void aSectionThatReadsManyObjectsIsJudgedByEachRead() {
    one.run(heap -> seats(heap));
    assertRefused(
        (show, rival) -> {
          Seat[] seats = seats(Heap.connect());
          int sold = Stream.of(seats).mapToInt(seat -> seat.sold).sum();
          rival.run();
          seats[seats.length - 1].sold = sold + 1;
        },
        show -> seats(Heap.connect())[9_999].sold++);
    assertSaved(
        (show, rival) -> {
          Seat[] seats = seats(Heap.connect());
          assertThat(Stream.of(seats).limit(9_000).mapToInt(seat -> seat.sold).sum()).isZero();
          rival.run();
          seats[seats.length - 1].sold++;
        },
        show -> seats(Heap.connect())[9_999].sold++);
  }

  @Test
  void aTaskAnswersForWhatItsSectionHasReadPastItsList() {
    Section section =
        (show, rival) -> {
          Seat[] crowd =
              Heap.connect()
                  .root(
                      "crowd",
                      () -> Stream.generate(Seat::new).limit(140_000).toArray(Seat[]::new));
          int sold = Stream.of(crowd).mapToInt(seat -> seat.sold).sum() + show.seat.sold;
          rival.run();
          Runnable task = () -> underInner(show, () -> show.seat.sold = sold + 1);
          try {
            CompletableFuture.runAsync(task).join();
          } catch (CompletionException e) {
            throw (RuntimeException) requireNonNull(e.getCause());
          }
        };
    assertThat(stage(one, section, show -> show.seat.sold++)).contains("never saw");
  }

  private static Seat[] seats(Heap heap) {
    return heap.root("seats", () -> Stream.generate(Seat::new).limit(10_000).toArray(Seat[]::new));
  }

  private static void underInner(Show show, Runnable work) {
    synchronized (show.inner) {
      work.run();
    }
  }

  private static Section afterALook(Rival write) {
    return (show, rival) -> {
      assertThat(show.look()).isPositive();
      rival.run();
      write.accept(show);
    };
  }

  private static void assertRefused(Section section, Rival rival) {
    assertThat(stage(one, section, rival)).as("on one node").contains("never saw");
    assertThat(stage(other, section, rival)).as("on two nodes").contains("never saw");
  }

  private static void assertSaved(Section section, Rival rival) {
    assertThat(stage(one, section, rival)).as("on one node").isEqualTo(SAVED);
    assertThat(stage(other, section, rival)).as("on two nodes").isEqualTo(SAVED);
  }

  /** Returns {@link #SAVED}, or the message that refused the section. */
  private static String stage(TestNode rivalNode, Section section, Rival rival) {
    Section locked =
        (show, awaitRival) -> {
          synchronized (show.cart) {
            section.accept(show, () -> hearOfRival(show, awaitRival));
          }
        };
    return stageUnlocked(rivalNode, locked, rival);
  }

  private static String stageUnlocked(TestNode rivalNode, Section section, Rival rival) {
    String name = "show " + ++shows;
    var outcome = one.submit(heap -> outcomeOf(section, heap.root(name, Show::new)));
    one.run(heap -> HAS_READ.acquire());
    rivalNode.run(
        heap -> {
          Show show = heap.root(name, Show::new);
          synchronized (show.rivalCart) {
            rival.accept(show);
          }
          show.visits.incrementAndGet();
        });
    one.run(heap -> RIVAL_IS_DONE.release());
    return outcome.get();
  }

  private static String outcomeOf(Section section, Show show) {
    try {
      section.accept(show, UnseenChangeIT::awaitRival);
      return SAVED;
    } catch (BatchRefusedException e) {
      return requireNonNull(e.getMessage());
    }
  }

  private static void awaitRival() {
    HAS_READ.release();
    RIVAL_IS_DONE.acquireUninterruptibly();
  }

  /** Reading the atomic brings this node's copies up to date, which is what hides a change. */
  private static void hearOfRival(Show show, Runnable awaitRival) {
    awaitRival.run();
    assertThat(show.visits.get()).isLessThanOrEqualTo(1);
  }
}

package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import java.io.File;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each node has its own instance of a service, and their monitors count as one. */
class ServiceMonitorsIT extends TwoNodes {
  private static final Duration LIMIT = Duration.ofSeconds(60);
  private static final int ROUNDS = 40;

  @TempDir File directory;

  static final class Show {
    private int sold;
    final AtomicInteger tickets = new AtomicInteger();

    synchronized int getSold() {
      return sold;
    }

    synchronized void setSold(int sold) {
      this.sold = sold;
    }

    /** It is exact only under one lock from the read to the writes. */
    void sellUpTo(int limit) {
      int seen = sold;
      if (seen < limit) {
        LockSupport.parkNanos(1_000_000);
        tickets.incrementAndGet();
        setSold(seen + 1);
      }
    }
  }

  static final class Till {
    synchronized void sell(Show show) {
      show.sellUpTo(ROUNDS);
    }
  }

  static class BoxOffice {
    private final Object lock = new Object();
    private final Object[] stripes = {new Object(), new Object()};
    private final Till till = new Till();

    synchronized void sell(Show show) {
      show.sellUpTo(ROUNDS);
    }

    void sell(String way, Show show) {
      switch (way) {
        case "method" -> sell(show);
        case "helper" -> till.sell(show);
        case "this" -> {
          synchronized (this) {
            sell(show);
          }
        }
        case "field" -> {
          synchronized (lock) {
            show.sellUpTo(ROUNDS);
          }
        }
        default -> {
          synchronized (stripes[1]) {
            show.sellUpTo(ROUNDS);
          }
        }
      }
    }

    synchronized void awaitSold(Show show, int count) throws InterruptedException {
      while (show.getSold() < count) {
        wait();
      }
    }

    /** It touches nothing shared, but its waiters do. */
    synchronized void wake() {
      notifyAll();
    }

    synchronized void run(Runnable work) {
      work.run();
    }
  }

  private static <T> T named(String name, T service) {
    Heap.shareMonitors(name, service);
    return service;
  }

  @ParameterizedTest
  @ValueSource(strings = {"method", "this", "field", "stripe", "helper"})
  void twoNodesSellNoMoreThanOneWould(String way) {
    List<Pending<Void>> runs =
        Stream.of(alice, bob).map(node -> node.start(heap -> sellAll(heap, way))).toList();
    runs.forEach(Pending::get);
    alice.run(heap -> assertThat(heap.root(way, Show::new).tickets.get()).isEqualTo(ROUNDS));
  }

  private static void sellAll(Heap heap, String way) {
    BoxOffice office = named("office", new BoxOffice());
    Show show = heap.root(way, Show::new);
    AtomicInteger ready = heap.root(way + " is ready", AtomicInteger::new);
    ready.incrementAndGet();
    assertThat(Await.within(LIMIT, () -> ready.get() == 2)).isTrue();
    for (int sale = 0; sale < ROUNDS; sale++) {
      office.sell(way, show);
    }
  }

  @Test
  void theNodesTakeTurnsByWaitAndNotify_whileOtherThreadsKeepTheMonitorBusy() {
    Pending<Void> even = alice.start(heap -> takeTurns(heap, 0));
    bob.run(heap -> takeTurns(heap, 1));
    even.get();
  }

  private static void takeTurns(Heap heap, int first) throws Exception {
    BoxOffice office = named("turns", new BoxOffice());
    Show show = heap.root("turns", Show::new);
    AtomicBoolean isDone = new AtomicBoolean();
    List<FutureTask<Boolean>> crowd = new ArrayList<>();
    for (int thread = 0; thread < 3; thread++) {
      crowd.add(MonitorsIT.inThread(() -> keepBusy(office, isDone)));
    }
    for (int turn = first; turn < ROUNDS; turn += 2) {
      office.awaitSold(show, turn);
      show.setSold(turn + 1);
      office.wake();
    }
    isDone.set(true);
    for (FutureTask<Boolean> thread : crowd) {
      assertThat(thread.get(LIMIT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    }
  }

  private static boolean keepBusy(BoxOffice office, AtomicBoolean isDone) {
    while (!isDone.get()) {
      office.run(Thread::yield);
    }
    return true;
  }

  @Test
  void aWaitThatTimesOutOrIsInterruptedReturnsWithBothLocks() {
    alice.run(
        heap -> {
          BoxOffice office = named("waits", new BoxOffice());
          Show show = heap.root("waits", Show::new);
          synchronized (office) {
            Thread waiter = Thread.currentThread();
            FutureTask<Boolean> interrupter =
                MonitorsIT.inThread(
                    () -> {
                      office.run(waiter::interrupt);
                      return true;
                    });
            assertThat(Await.within(LIMIT, () -> isInterruptedIn(office))).isTrue();
            assertThat(interrupter.get()).isTrue();
            assertThat(isInterruptedIn(office)).isFalse();
            show.sold = 7; // This needs a shared lock.
          }
        });
    bob.run(heap -> assertThat(heap.root("waits", Show::new).getSold()).isEqualTo(7));
  }

  @SuppressWarnings("WaitNotInLoop")
  private static boolean isInterruptedIn(Object monitor) {
    try {
      monitor.wait(20);
      return Thread.interrupted();
    } catch (InterruptedException e) {
      return true;
    }
  }

  @Test
  void anAtomicBodyMayEnterAgain_whileAnotherThreadWantsIn() {
    alice.run(
        heap -> {
          BoxOffice office = named("atomic", new BoxOffice());
          Show show = heap.root("atomic", Show::new);
          AtomicBoolean isDone = new AtomicBoolean();
          FutureTask<Boolean> other = MonitorsIT.inThread(() -> keepBusy(office, isDone));
          for (int round = 0; round < ROUNDS / 2; round++) {
            heap.atomically(
                List.of(show),
                () -> {
                  office.sell(show);
                  office.sell(show);
                });
          }
          isDone.set(true);
          assertThat(other.get(LIMIT.toSeconds(), TimeUnit.SECONDS)).isTrue();
          assertThat(show.getSold()).isEqualTo(ROUNDS);
        });
  }

  /** All that it guards is its own. */
  static class Tally {
    private final Map<String, Integer> counts = new HashMap<>();
    private final Queue<String> words = new ArrayDeque<>();

    synchronized void put(String word) {
      counts.merge(word, 1, Integer::sum);
      words.add(word);
      notifyAll();
    }

    synchronized String take() throws InterruptedException {
      while (words.isEmpty()) {
        wait();
      }
      return words.remove();
    }
  }

  @Test
  void aServiceThatGuardsOnlyItsOwnStateWaitsForNoOtherNode_nor_doesOneOfAnotherName() {
    File flag = new File(directory, "both were inside");
    Pending<Void> holding =
        alice.start(
            heap -> {
              synchronized (named("tally", new Tally())) {
                synchronized (named("east", new BoxOffice())) {
                  heap.root("holds", AtomicBoolean::new).set(true);
                  assertThat(Await.within(LIMIT, flag::exists)).isTrue();
                }
              }
            });
    bob.run(
        heap -> {
          assertThat(Await.within(LIMIT, heap.root("holds", AtomicBoolean::new)::get)).isTrue();
          Tally tally = named("tally", new Tally());
          FutureTask<String> taker = MonitorsIT.inThread(tally::take);
          tally.put("word");
          assertThat(taker.get(LIMIT.toSeconds(), TimeUnit.SECONDS)).isEqualTo("word");
          synchronized (named("west", new BoxOffice())) {
            Files.createFile(flag.toPath());
          }
        });
    holding.get();
  }

  @Test
  @SuppressWarnings("WaitNotInLoop")
  void aThreadThatHasWaitedSinceBeforeTheNameIsStillNotified() {
    alice.run(
        heap -> {
          BoxOffice office = new BoxOffice();
          Show show = heap.root("early", Show::new);
          CountDownLatch isInside = new CountDownLatch(1);
          FutureTask<Boolean> waiter =
              MonitorsIT.inThread(
                  () -> {
                    synchronized (office) {
                      isInside.countDown();
                      office.awaitSold(show, 1);
                    }
                    return true;
                  });
          isInside.await();
          named("early", office).sell(show);
          office.wake();
          assertThat(waiter.get(LIMIT.toSeconds(), TimeUnit.SECONDS)).isTrue();
        });
  }
}

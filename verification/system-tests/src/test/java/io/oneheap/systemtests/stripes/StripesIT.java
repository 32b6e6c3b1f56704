package io.oneheap.systemtests.stripes;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Homes;
import io.oneheap.systemtests.harness.Stranger;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.systemtests.stripes.Signal.Way;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class StripesIT {
  private static final int KEYS = 120;

  @RegisterExtension static final TestCluster CLUSTER = Homes.cluster();

  /** On a node: holds a task at a step until the test releases it. */
  private static final Semaphore GO_ON = new Semaphore(0);

  private static TestNode alice;
  private static TestNode bob;

  /** On a node: a task has come as far as the test wants. */
  private static volatile boolean arrived;

  /** On a node: kept from one task to the next. */
  private static Counter counter;

  static final class Cell {
    final Lock lock = new ReentrantLock();
    int value;

    static Cell on(Heap heap, int stripe, String name) {
      return Homes.on(heap, stripe, name, Cell::new);
    }

    synchronized void set(int newValue) {
      value = newValue;
    }
  }

  @BeforeAll
  static void start() {
    alice = CLUSTER.node();
    bob = CLUSTER.node("-Doneheap.timeout=2m");
    Homes.build(CLUSTER);
  }

  @Test
  void nestedMonitorsLoseNoUpdate() {
    List<Pending<Void>> threads = new ArrayList<>();
    for (TestNode node : List.of(alice, bob)) {
      threads.add(node.start(heap -> transfer(heap, 0, 1)));
      threads.add(node.start(heap -> transfer(heap, 0, 2)));
      threads.add(node.start(heap -> transfer(heap, 1, 2)));
    }
    threads.forEach(Pending::get);

    bob.run(
        heap -> {
          List<Cell> accounts = Homes.onEach(heap, "account", Cell::new);
          assertThat(heap.snapshot(() -> accounts.stream().map(each -> each.value).toList()))
              .containsExactly(-100, 0, 100);
        });
  }

  private static void transfer(Heap heap, int fromStripe, int toStripe) {
    Cell from = Cell.on(heap, fromStripe, "account");
    Cell to = Cell.on(heap, toStripe, "account");
    for (int i = 0; i < 25; i++) {
      synchronized (from) {
        synchronized (to) {
          from.value--;
          to.value++;
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSignalOnOneStripePublishesDataOnAnother(Way way) {
    Pending<Void> other = alice.start(heap -> takeTurns(heap, way, true));
    bob.run(heap -> takeTurns(heap, way, false));
    other.get();
  }

  /** Each side reads with no lock what the other has written, and has the old value cached. */
  private static void takeTurns(Heap heap, Way way, boolean begins) throws InterruptedException {
    Signal out = Homes.on(heap, begins ? 0 : 2, "signal " + way, Signal::new);
    Signal in = Homes.on(heap, begins ? 2 : 0, "signal " + way, Signal::new);
    Cell turns = Cell.on(heap, 1, "turns " + way);
    for (int round = 1; round <= Signal.ROUNDS; round++) {
      if (begins) {
        turns.set(2 * round - 1);
        out.send(way, round);
      }
      in.await(way, round);
      assertThat(turns.value).isEqualTo(begins ? 2 * round : 2 * round - 1);
      if (!begins) {
        turns.set(2 * round);
        out.send(way, round);
      }
    }
  }

  @Test
  void aConcurrentMapIsCountedWalkedAndClearedWhole() {
    alice.run(heap -> map(heap, "whole").putAll(numbers(KEYS)));
    bob.run(heap -> assertThat(new HashMap<>(map(heap, "whole"))).isEqualTo(numbers(KEYS)));

    for (TestNode node : List.of(alice, bob)) {
      node.run(
          heap -> counter = Homes.on(heap, 0, "counter", () -> new Counter(map(heap, "whole"))));
    }
    // No lock passes between the two, so Bob's node has not heard of the change.
    for (int key : IntStream.range(KEYS, KEYS + 20).toArray()) {
      alice.run(heap -> counter.map.put(key, key));
      bob.run(heap -> assertThat(counter.count()).isEqualTo(key + 1));
    }

    bob.run(heap -> map(heap, "whole").clear());
    alice.run(heap -> assertThat(map(heap, "whole").entrySet()).isEmpty());
  }

  /** Counts in a call, whose moment has by then shown an object of one stripe. */
  static final class Counter {
    private Map<Integer, Integer> map;

    Counter(Map<Integer, Integer> map) {
      this.map = map;
    }

    int count() {
      return map.size();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLockThatIsSharedWhileHeldGuardsAnotherStripesObject(boolean explicit) {
    String name = "held " + explicit;
    Pending<Void> holder =
        alice.start(
            heap -> {
              Cell guarded = Cell.on(heap, 1, name);
              Cell guard = new Cell();
              Stranger.hire();
              locked(
                  guard,
                  explicit,
                  () -> {
                    Stranger.start(() -> Homes.on(heap, 0, name, () -> guard)).join();
                    arrived = true;
                    GO_ON.acquireUninterruptibly();
                    guard.value = 1;
                    guarded.value = 2;
                  });
            });
    awaitArrival(alice);
    Pending<Void> next =
        bob.start(
            heap -> {
              Cell guard = Cell.on(heap, 0, name);
              Cell guarded = Cell.on(heap, 1, name);
              assertThat(guarded.value).isZero();
              arrived = true;
              locked(
                  guard,
                  explicit,
                  () -> assertThat(List.of(guard.value, guarded.value)).containsExactly(1, 2));
            });
    awaitArrival(bob);

    alice.run(heap -> GO_ON.release());
    holder.get();
    next.get();
  }

  private static void locked(Cell cell, boolean explicit, Runnable work) {
    if (explicit) {
      cell.lock.lock();
      try {
        work.run();
      } finally {
        cell.lock.unlock();
      }
    } else {
      synchronized (cell) {
        work.run();
      }
    }
  }

  @Test
  void lookUpsOnOtherStripesGoOnWhileTheMapsOwnIsDown() {
    alice.run(heap -> map(heap, "outage").putAll(numbers(KEYS)));
    Pending<Void> lookUps = bob.start(StripesIT::lookUpInAnOutage);
    awaitArrival(bob);
    LocalServer server = CLUSTER.servers().active(0);
    server.freeze();
    try {
      awaitArrival(bob);
    } finally {
      server.thaw();
    }
    lookUps.get();
  }

  private static void lookUpInAnOutage(Heap heap) throws Exception {
    Map<Integer, Integer> map = map(heap, "outage");
    Cell neighbour = Cell.on(heap, 0, "neighbour");
    assertThat(map.get(0)).isZero();
    neighbour.set(1);
    Thread reader = new Thread(() -> readUntilZero(neighbour));
    reader.start();
    arrived = true;
    until(() -> isStalled(reader)); // The lease on that stripe has lapsed.

    List<FutureTask<Integer>> values = new ArrayList<>();
    for (int key : IntStream.range(0, KEYS).toArray()) {
      values.add(new FutureTask<>(() -> map.get(key)));
      new Thread(values.get(key)).start();
    }
    // Two thirds of the keys are elsewhere, give or take a twentieth.
    until(() -> values.stream().filter(FutureTask::isDone).count() >= KEYS / 3);
    arrived = true;

    for (int key = 0; key < KEYS; key++) {
      assertThat(values.get(key).get()).isEqualTo(key);
    }
    neighbour.set(0);
    reader.join();
  }

  private static void readUntilZero(Cell cell) {
    while (cell.value != 0) {
      Await.sleep(Duration.ofMillis(1));
    }
  }

  private static boolean isStalled(Thread reader) {
    return reader.getState() == Thread.State.WAITING;
  }

  private static Map<Integer, Integer> map(Heap heap, String name) {
    return Homes.on(heap, 0, name, ConcurrentHashMap::new);
  }

  private static Map<Integer, Integer> numbers(int count) {
    return IntStream.range(0, count).boxed().collect(toMap(identity(), identity()));
  }

  private static void awaitArrival(TestNode node) {
    node.run(
        heap -> {
          until(() -> arrived);
          arrived = false;
        });
  }

  private static void until(BooleanSupplier condition) {
    assertThat(Await.within(Duration.ofMinutes(1), condition)).isTrue();
  }
}

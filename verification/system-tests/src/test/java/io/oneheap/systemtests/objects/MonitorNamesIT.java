package io.oneheap.systemtests.objects;

import static io.oneheap.systemtests.objects.Turns.LIMIT;
import static io.oneheap.systemtests.objects.Turns.named;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.LockBusyException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lock keeps all its names, whichever services have it, and also once it is stored. */
class MonitorNamesIT extends TwoNodes {
  static final class Desk {
    final Object lock;

    Desk(Object lock) {
      this.lock = lock;
    }
  }

  private static Callable<Long> timeUnder(Object monitor) {
    AtomicInteger shared = Heap.connect().root("nothing", AtomicInteger::new);
    return () -> {
      synchronized (monitor) {
        return shared.get() + System.nanoTime();
      }
    };
  }

  private static Object lockOf(String... desks) {
    Object lock = new Object();
    for (String desk : desks) {
      named(desk, new Desk(lock));
    }
    return lock;
  }

  @Test
  void nodesThatHaveOneServiceInCommonExcludeEachOther() {
    assertThat(
            Turns.waits(
                alice,
                heap -> lockOf("phone", "web"),
                bob,
                heap -> timeUnder(lockOf("web", "yard"))))
        .isTrue();
  }

  @Test
  void aWaiterIsWokenByAnyOfItsNames() {
    wakes(heap -> lockOf("a", "b", "c"), heap -> lockOf("b"), "names");
  }

  private static void wakes(Turns.Monitor ofWaiter, Turns.Monitor ofWaker, String name) {
    Pending<Void> waiting =
        alice.start(
            heap -> {
              Object monitor = ofWaiter.on(heap);
              AtomicInteger step = heap.root("step " + name, AtomicInteger::new);
              synchronized (monitor) {
                if (name.equals("inside")) {
                  heap.root("stored inside", () -> monitor);
                }
                step.set(1);
                while (step.get() != 2) {
                  monitor.wait();
                }
              }
            });
    bob.run(
        heap -> {
          AtomicInteger step = heap.root("step " + name, AtomicInteger::new);
          assertThat(Await.within(LIMIT, () -> step.get() == 1)).isTrue();
          Object monitor = ofWaker.on(heap);
          synchronized (monitor) {
            step.set(2);
            monitor.notifyAll();
          }
        });
    waiting.get();
  }

  private static Desk desk(String name) {
    return named(name, new Desk(new Object()));
  }

  private static Desk stored(Heap heap, String root, String name) {
    Desk own = desk(name);
    return heap.root(root, () -> own);
  }

  private static Object monitorOf(Desk desk, String part) {
    return part.equals("service") ? desk : desk.lock;
  }

  @ParameterizedTest
  @ValueSource(strings = {"service", "field"})
  void aStoredServiceKeepsItsLock(String part) {
    String name = "stored " + part;
    Turns.Monitor onAlice = heap -> monitorOf(stored(heap, name, name), part);
    assertThat(Turns.waits(alice, onAlice, bob, heap -> timeUnder(monitorOf(desk(name), part))))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"service", "field"})
  void alsoOnANodeThatReachesIt(String part) {
    String name = "reached " + part;
    alice.run(heap -> stored(heap, name, name));
    Turns.Visitor onBob = heap -> timeUnder(monitorOf(stored(heap, name, name), part));
    assertThat(Turns.waits(alice, heap -> monitorOf(desk(name), part), bob, onBob)).isTrue();
  }

  /** No other test names one, so Bob meets the stored one first. */
  static final class Kiosk {
    final Object lock = new Object();
  }

  @Test
  void alsoOnANodeThatNamesItsOwnLater() {
    alice.run(heap -> heap.root("kiosk", () -> named("kiosk", new Kiosk())));
    Turns.Visitor onBob =
        heap -> {
          Kiosk stored = heap.root("kiosk", Kiosk::new);
          Callable<Long> visit = timeUnder(stored.lock);
          named("kiosk", new Kiosk());
          return visit;
        };
    assertThat(Turns.waits(alice, heap -> named("kiosk", new Kiosk()).lock, bob, onBob)).isTrue();
  }

  /** Alice stays until Bob has his answer. */
  @Test
  void aTimedBodyThatListsItGivesUp() {
    Pending<Void> staying =
        alice.start(
            heap -> {
              stored(heap, "timed", "timed");
              AtomicInteger step = heap.root("timed step", AtomicInteger::new);
              synchronized (desk("timed")) {
                step.set(1);
                assertThat(Await.within(LIMIT, () -> step.get() == 2)).isTrue();
              }
            });
    bob.run(
        heap -> {
          AtomicInteger step = heap.root("timed step", AtomicInteger::new);
          assertThat(Await.within(LIMIT, () -> step.get() == 1)).isTrue();
          List<Desk> locks = List.of(stored(heap, "timed", "timed"));
          assertThatThrownBy(() -> heap.atomically(locks, Duration.ofMillis(100), () -> {}))
              .isInstanceOf(LockBusyException.class);
          step.set(2);
        });
    staying.get();
  }

  /** A body that took only the object's own lock would deadlock with a block that has the name. */
  @ParameterizedTest
  @ValueSource(strings = {"service", "field"})
  void anAtomicBodyThatListsItTakesItsNamesFirst(String part) {
    String name = "listed " + part;
    Turns.Visitor onBob =
        heap -> {
          List<Object> locks = List.of(monitorOf(stored(heap, name, name), part));
          Supplier<Long> body = System::nanoTime;
          return () -> heap.atomically(locks, body);
        };
    assertThat(Turns.waits(alice, heap -> monitorOf(desk(name), part), bob, onBob)).isTrue();
  }

  @Test
  void aWaiterOnAStoredServiceIsWokenThroughAnotherInstance() {
    wakes(heap -> stored(heap, "awaited", "awaited"), heap -> desk("awaited"), "stored");
  }

  @Test
  void soIsOneThatStoredItFromInside() {
    wakes(heap -> desk("inside"), heap -> desk("inside"), "inside");
  }
}

package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Delegated;
import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import java.io.File;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A service's or a value's monitor keeps out other nodes from its first use of shared data. */
class LateMonitorsIT extends TwoNodes {
  private static final Duration LIMIT = Duration.ofSeconds(30);
  private static final Duration TIME_TO_GET_IN = Duration.ofMillis(200);
  private static final int CALLS = 3_000;

  @TempDir File directory;

  static final class Service {
    synchronized <T> T call(Callable<T> work) throws Exception {
      return work.call();
    }
  }

  static final class Show {
    static final Service PRICES = named("prices");

    final String title = "Hamlet";
    final int[] rows = new int[2];
    final List<String> guests = new ArrayList<>();
    final Map<String, Integer> prices = new TreeMap<>();
    final Map<String, Integer> seats = new ConcurrentHashMap<>();
    final AtomicInteger tickets = new AtomicInteger();
    final LongAdder visits = new LongAdder();
    final ReentrantLock gate = new ReentrantLock();
    volatile boolean isOpen;
    int sold;

    synchronized int sold() {
      return sold;
    }

    synchronized void setSold(int sold) {
      this.sold = sold;
    }

    @Delegated
    synchronized int sell() throws Exception {
      return sold = PRICES.call(() -> sold + 1);
    }
  }

  private static Service named(String name) {
    Service service = new Service();
    Heap.shareMonitors(name, service);
    return service;
  }

  private static Object lockFor(String kind, String name) {
    return switch (kind) {
      case "service" -> named(name);
      case "interned" -> (name + "!").intern();
      default -> (Object) 7;
    };
  }

  /** Has Alice stay inside, with the shared lock, until Bob has done this. */
  private void whileAliceIsInside(String kind, String name, Use<Object> onBob) {
    File done = new File(directory, "done");
    Pending<Void> holding =
        alice.start(
            heap -> {
              synchronized (lockFor(kind, name)) {
                heap.root(name + " is held", AtomicBoolean::new).set(true);
                assertThat(Await.within(LIMIT, done::exists)).isTrue();
              }
            });
    bob.run(
        heap -> {
          assertThat(Await.within(LIMIT, heap.root(name + " is held", AtomicBoolean::new)::get))
              .isTrue();
          onBob.accept(lockFor(kind, name));
          done.createNewFile();
        });
    holding.get();
  }

  @ParameterizedTest
  @ValueSource(strings = {"service", "interned", "box"})
  void localWorkInAHelperWaitsForNoOtherNode(String kind) {
    whileAliceIsInside(
        kind,
        "local " + kind,
        lock -> {
          Show shared = Heap.connect().root("local", Show::new);
          Show own = new Show();
          synchronized (lock) {
            own.guests.add(shared.title); // A final field cannot change.
            own.sold = 1;
            own.guests.add(new File("a name").getName());
            lock.notifyAll();
          }
        });
  }

  @Test
  void aServiceThatHasStoppedUsingSharedDataStopsWaitingToo() {
    bob.run(
        heap -> {
          Show show = heap.root("warm", Show::new);
          for (int call = 0; call < 200; call++) {
            boolean isWarming = call < 20;
            Show.PRICES.call(() -> isWarming ? show.sold : 0);
          }
        });
    whileAliceIsInside("service", "prices", lock -> Show.PRICES.call(() -> 0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "field",
        "volatile",
        "array",
        "list",
        "tree",
        "key",
        "size",
        "atomic",
        "adder",
        "lock",
        "snapshot",
        "text",
        "file",
        "future",
        "stream",
        "statement",
        "kept statement",
        "thread",
        "executor",
        "scanner",
        "file reference",
        "root",
        "permits",
        "is locked"
      })
  void theVeryFirstUseWaitsForTheOtherNode(String use) {
    assertThat(getsPastAlice(use)).isFalse();
  }

  private boolean getsPastAlice(String use) {
    File left = new File(directory, "left");
    Pending<Void> holding =
        alice.start(heap -> stayUntilBobComes(heap, named(use), use, left, TIME_TO_GET_IN));
    boolean isPast =
        bob.call(
            heap -> {
              Show show = heap.root("first", Show::new);
              make(use, show, left); // So that nothing has to be fetched.
              Service service = named(use);
              comeAfterAlice(heap, use);
              service.call(() -> make(use, show, left));
              return left.createNewFile();
            });
    holding.get();
    return isPast;
  }

  /** Whoever makes the file first has won: Alice as she leaves, or Bob once he is past her. */
  private static void stayUntilBobComes(
      Heap heap, Object lock, String name, File left, Duration stay) throws Exception {
    synchronized (lock) {
      AtomicInteger step = heap.root(name + " step", AtomicInteger::new);
      step.set(1);
      assertThat(Await.within(LIMIT, () -> step.get() == 2)).isTrue();
      Await.within(stay, left::exists);
      left.createNewFile();
    }
  }

  private static void comeAfterAlice(Heap heap, String name) throws InterruptedException {
    AtomicInteger step = heap.root(name + " step", AtomicInteger::new);
    assertThat(Await.within(LIMIT, () -> step.compareAndSet(1, 2))).isTrue();
  }

  private static Object make(String use, Show show, File file) throws Exception {
    return switch (use) {
      case "field" -> show.sold;
      case "volatile" -> show.isOpen;
      case "array" -> show.rows[1];
      case "list" -> show.guests.isEmpty();
      case "tree" -> show.prices.containsKey("stalls");
      case "key" -> show.seats.containsKey("A1");
      case "size" -> show.seats.size();
      case "atomic" -> show.tickets.get();
      case "adder" -> show.visits.sum();
      case "snapshot" -> Heap.connect().snapshot(() -> show.sold);
      case "text" -> show.guests.toString();
      case "file" -> file.length();
      case "future" -> CompletableFuture.supplyAsync(() -> show.sold).join();
      case "stream" -> Stream.of(1, 2).parallel().mapToInt(each -> each).sum();
      case "statement" -> String.valueOf(stubOf(Connection.class).createStatement());
      case "kept statement" -> String.valueOf(stubOf(PreparedStatement.class).executeQuery());
      case "executor" -> {
        Executor pool = ForkJoinPool.commonPool();
        FutureTask<Integer> task = new FutureTask<>(show.tickets::get);
        pool.execute(task);
        yield task.get();
      }
      case "scanner" -> {
        try (Scanner lines = new Scanner(new File("/dev/null"), StandardCharsets.UTF_8)) {
          yield lines.hasNext();
        }
      }
      case "file reference" -> Stream.of(file).anyMatch(File::exists);
      case "root" -> Heap.connect().root("first", Show::new);
      case "permits" -> Heap.connect().permits("first", 1).availablePermits();
      case "is locked" -> show.gate.isLocked();
      case "thread" -> {
        Thread thread = new Thread(show.tickets::get);
        thread.start();
        thread.join();
        yield thread;
      }
      default -> {
        show.setSold(0);
        yield show;
      }
    };
  }

  private static <T> T stubOf(Class<T> type) {
    Class<?>[] types = {type};
    return type.cast(
        Proxy.newProxyInstance(Show.class.getClassLoader(), types, (self, method, values) -> null));
  }

  /** Its copies may be several instances, which only the shared lock keeps apart. */
  @Test
  void aStoredStringTakesTheSharedLockAtTheDoor() {
    File left = new File(directory, "left");
    Pending<Void> holding =
        alice.start(
            heap -> stayUntilBobComes(heap, storedId(heap), "stored", left, TIME_TO_GET_IN));
    bob.run(
        heap -> {
          Object id = storedId(heap);
          comeAfterAlice(heap, "stored");
          synchronized (id) {
            assertThat(left).exists(); // A library's look at a file counts as no use.
          }
        });
    holding.get();
  }

  private static Object storedId(Heap heap) {
    return heap.root("id", () -> new AtomicReference<>("" + UUID.randomUUID())).get();
  }

  /** Bursts of sales and of local calls have the lock go from late to early and back. */
  @ParameterizedTest
  @ValueSource(strings = {"service", "interned"})
  void noSaleIsLostWhileTheHabitChanges(String kind) {
    List<Pending<Integer>> runs =
        Stream.of(alice, bob).map(node -> node.submit(heap -> sellInBursts(heap, kind))).toList();
    int sales = runs.stream().mapToInt(Pending::get).sum();
    alice.run(heap -> assertThat(heap.root("bursts " + kind, Show::new).sold()).isEqualTo(sales));
  }

  private static int sellInBursts(Heap heap, String kind) throws Exception {
    Object lock = lockFor(kind, "bursts");
    Show show = heap.root("bursts " + kind, Show::new);
    AtomicInteger calls = new AtomicInteger();
    AtomicInteger sales = new AtomicInteger();
    Runnable call =
        () -> {
          synchronized (lock) {
            if (calls.incrementAndGet() % 150 < 8) {
              show.setSold(show.sold + 1);
              sales.incrementAndGet();
            }
          }
        };
    Object ownOfBodies = heap.root("bodies " + ProcessHandle.current().pid(), Show::new);
    Runnable twiceInABody =
        () ->
            heap.atomically(
                List.of(ownOfBodies), () -> Stream.of(call, call).forEach(Runnable::run));
    List<FutureTask<Boolean>> threads =
        Stream.of(call, call, call, twiceInABody)
            .map(work -> MonitorsIT.inThread(() -> repeat(work, calls)))
            .toList();
    for (FutureTask<Boolean> thread : threads) {
      thread.get(2 * LIMIT.toSeconds(), TimeUnit.SECONDS);
    }
    return sales.get();
  }

  private static boolean repeat(Runnable work, AtomicInteger calls) {
    while (calls.get() < CALLS) {
      work.run();
    }
    return true;
  }

  /** A slow waiter still has the lock as the notification comes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void aNodeThatHasFoundNoWaiterStillWakesALaterOne(int slowMillis) {
    String name = "later " + slowMillis;
    Use<Service> wake =
        service -> {
          synchronized (service) {
            service.notifyAll();
          }
        };
    Pending<Void> waking =
        bob.start(
            heap -> {
              Service service = named(name);
              AtomicInteger step = heap.root(name, AtomicInteger::new);
              wake.accept(service);
              step.set(1);
              assertThat(Await.within(LIMIT, () -> step.compareAndSet(2, 3))).isTrue();
              wake.accept(service);
            });
    alice.run(
        heap -> {
          Service service = named(name);
          AtomicInteger step = heap.root(name, AtomicInteger::new);
          assertThat(Await.within(LIMIT, () -> step.get() == 1)).isTrue();
          FutureTask<Boolean> waiter =
              MonitorsIT.inThread(() -> awaitLastStep(service, step, slowMillis));
          assertThat(waiter.get(LIMIT.toSeconds(), TimeUnit.SECONDS)).isTrue();
        });
    waking.get();
  }

  private static boolean awaitLastStep(Service service, AtomicInteger step, int slowMillis)
      throws InterruptedException {
    synchronized (service) {
      while (step.getAndUpdate(now -> Math.max(now, 2)) != 3) {
        Thread.sleep(slowMillis);
        service.wait();
      }
      return true;
    }
  }

  @Test
  void aDelegatedMethodMayCallAService() {
    bob.run(heap -> assertThat(heap.root("delegated", Show::new).sell()).isEqualTo(1));
  }

  @Test
  void equalStringsThatAreNotInternedMayBeHeldAtOnce() {
    alice.run(
        heap -> {
          CountDownLatch inside = new CountDownLatch(2);
          Callable<Boolean> meet =
              () -> {
                synchronized (new StringBuilder("equal").toString()) {
                  inside.countDown();
                  return inside.await(LIMIT.toSeconds(), TimeUnit.SECONDS);
                }
              };
          FutureTask<Boolean> other = MonitorsIT.inThread(meet);
          assertThat(meet.call()).isTrue();
          assertThat(other.get()).isTrue();
        });
  }
}

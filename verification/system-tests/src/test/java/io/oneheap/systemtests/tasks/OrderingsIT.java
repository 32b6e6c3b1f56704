package io.oneheap.systemtests.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.unwoven.Pool;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.Vector;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Java orders one thread after another by something unshared, which wakes nobody. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OrderingsIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static final VarHandle ELEMENTS = MethodHandles.arrayElementVarHandle(int[].class);
  private static TestNode node;

  static final class Payment {
    int cents;
  }

  static final class Order {
    final Payment payment = new Payment();
    final AtomicInteger visits = new AtomicInteger();
    int paid;
    int shipped;

    synchronized void pay() {
      paid++;
      payment.cents++;
    }

    synchronized int centsNow() {
      return payment.cents;
    }

    <T> T during(Callable<T> body) throws Exception {
      return body.call();
    }
  }

  static final class Flag {
    static final AtomicIntegerFieldUpdater<Flag> COUNT =
        AtomicIntegerFieldUpdater.newUpdater(Flag.class, "count");
    static volatile Object last = "";
    static Object lastUnderLock = "";

    volatile int count;
    volatile boolean isSet;
    boolean isUp;

    synchronized void raise() {
      isUp = true;
    }

    synchronized boolean isRaised() {
      return isUp;
    }

    static synchronized void raise(Flag flag) {
      lastUnderLock = flag;
    }

    static synchronized boolean isRaised(Flag flag) {
      return lastUnderLock == flag;
    }
  }

  @SuppressWarnings("serial")
  static final class Switch extends AtomicBoolean {}

  record Signal(Runnable tell, BooleanSupplier isTold) {}

  enum Way {
    VOLATILE_FIELD,
    VOLATILE_FLAG,
    INHERITED_ATOMIC,
    STATIC_FIELD,
    FIELD_UPDATER,
    VAR_HANDLE,
    ATOMIC,
    COUNTER,
    BLOCK,
    METHOD,
    STATIC_METHOD,
    EXPLICIT_LOCK,
    STAMPED_LOCK,
    SEMAPHORE,
    POOL,
    TRANSFER_POOL,
    LIBRARYS_POOL,
    MAP,
    SET,
    LIST,
    DERIVED_FUTURE,
    ALL_FUTURES,
    FAILED_FUTURE,
    INLINE_TASK
  }

  @BeforeAll
  static void startNode() {
    node = cluster.node();
  }

  @ParameterizedTest
  @EnumSource
  void aReaderThatIsToldInMidBlockSeesTheWholeBatch(Way way) {
    node.run(
        heap -> {
          Order order = heap.root("whole " + way, Order::new);
          Signal signal = signal(way);
          Reader reader = new Reader(signal, () -> List.of(order.paid, order.shipped));
          synchronized (order) {
            order.paid = 1;
            signal.tell.run();
            reader.awaitItsRead();
            order.shipped = 1;
          }
          assertThat(reader.result.get()).isEqualTo(List.of(1, 1));
        });
  }

  @Test
  @ExpectedToFail(
      value = "handover-inside-lock: only the application's own synchronizers are followed",
      withExceptions = AssertionError.class)
  void soDoesOneThatIsToldThroughALibrarysMonitor() {
    node.run(
        heap -> {
          Order order = heap.root("library", Order::new);
          List<Boolean> told = new Vector<>();
          Reader reader = new Reader(new Signal(() -> {}, () -> !told.isEmpty()), () -> order.paid);
          synchronized (order) {
            order.paid = 1;
            told.add(true);
            assertThat(reader.result.get()).isEqualTo(1);
          }
        });
  }

  @Test
  @ExpectedToFail(
      value = "handover-inside-lock: a reader that is no task never sees a draft",
      withExceptions = AssertionError.class)
  void aWriterMayWaitForTheReader() {
    assertThat(besideASlowBlock("awaited", Way.VOLATILE_FLAG)).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "BLOCK",
        "VOLATILE_FLAG",
        "INLINE_TASK",
        "SEMAPHORE",
        "POOL",
        "TRANSFER_POOL",
        "LIBRARYS_POOL"
      })
  void aRequestThatMeetsASlowBlockSeesNoHalfAndIsSaved(Way way) {
    assertThat(besideASlowBlock("slow " + way, way)).isEqualTo(0);
  }

  @Test
  @ExpectedToFail(
      value = "pool-shows-half-block: a monitor that is notified is taken for a queue of work",
      withExceptions = AssertionError.class)
  void norDoesOneThatSharesAHandWrittenLimiter() {
    node.run(
        heap -> {
          Order order = heap.root("limited", Order::new);
          Flag limiter = new Flag();
          Reader reader = new Reader(new Signal(() -> {}, limiter::isRaised), () -> order.paid);
          synchronized (order) {
            order.paid = 1;
            synchronized (limiter) {
              limiter.raise();
              limiter.notifyAll();
            }
            assertThat(reader.result.get()).isEqualTo(0);
          }
        });
  }

  /** Returns what another request read of an order, and saved, before the order's block ended. */
  private static Object besideASlowBlock(String name, Way way) {
    return node.call(
        heap -> {
          Order order = heap.root(name, Order::new);
          Signal signal = signal(way);
          Callable<Object> request =
              () -> {
                synchronized (order.payment) {
                  order.payment.cents = 10 + order.paid;
                }
                return order.payment.cents - 10;
              };
          Reader reader = new Reader(signal, request);
          synchronized (order) {
            order.paid = 1;
            signal.tell.run();
            return reader.result.get();
          }
        });
  }

  @Test
  void aWriterThatWaitsForTheReadersLockShowsItNoDraft() {
    assertThat(holdingTheWriterUp("queued")).isEqualTo(0);
  }

  @Test
  @ExpectedToFail(
      value = "handover-inside-lock: a reader that is no task never sees a draft",
      withExceptions = AssertionError.class)
  void aWriterMayWaitForALockThatTheReaderHolds() {
    assertThat(holdingTheWriterUp("queued and told")).isEqualTo(1);
  }

  private static Object holdingTheWriterUp(String name) {
    return node.call(
        heap -> {
          Order order = heap.root(name, Order::new);
          Signal signal = signal(Way.ATOMIC);
          AtomicBoolean isHeld = new AtomicBoolean();
          Callable<Object> read =
              () -> {
                synchronized (order.payment) {
                  isHeld.set(true);
                  awaitTrue(signal.isTold);
                  return order.paid;
                }
              };
          Reader reader = new Reader(new Signal(() -> {}, () -> true), read);
          awaitTrue(isHeld::get);
          synchronized (order) {
            order.paid = 1;
            signal.tell.run();
            synchronized (order.payment) {
              order.payment.cents = 1;
            }
          }
          return reader.result.get();
        });
  }

  @Test
  void whatAThreadHasHeardGoesOnToThoseThatItTells() {
    node.run(
        heap -> {
          Order order = heap.root("relayed", Order::new);
          Signal first = signal(Way.VOLATILE_FLAG);
          Signal second = signal(Way.BLOCK);
          FutureTask<Object> read = new FutureTask<>(() -> order.paid);
          Thread task = new Thread(read);
          Callable<Object> inTask = Executors.callable(() -> task.start());
          Reader last = new Reader(second, inTask);
          Reader relay = new Reader(first, Executors.callable(second.tell));
          synchronized (order) {
            order.paid = 1;
            first.tell.run();
            relay.result.get();
            last.result.get();
            awaitTrue(() -> task.getState() != Thread.State.RUNNABLE);
          }
          assertThat(read.get()).isEqualTo(1);
        });
  }

  @Test
  void aMonitorThatWasLeftBeforeTheWriteTellsOfNothing() {
    node.run(
        heap -> {
          Order order = heap.root("unordered", Order::new);
          Signal early = signal(Way.BLOCK);
          List<Boolean> go = new Vector<>();
          Signal told = new Signal(() -> {}, () -> !go.isEmpty() && early.isTold.getAsBoolean());
          Reader reader = new Reader(told, () -> order.paid);
          Signal late = signal(Way.VOLATILE_FLAG);
          Reader second = new Reader(late, () -> order.paid);
          synchronized (order) {
            early.tell.run();
            order.paid = 1;
            go.add(true);
            assertThat(reader.result.get()).isEqualTo(0);
            late.tell.run();
            second.awaitItsRead();
          }
          assertThat(second.result.get()).as("nobody had used up the wait").isEqualTo(1);
        });
  }

  @Test
  void aSignalTellsOfNothingThatIsWrittenAfterTheNextSave() {
    node.run(
        heap -> {
          Order order = heap.root("saved", Order::new);
          Signal signal = signal(Way.ATOMIC);
          List<Boolean> go = new Vector<>();
          Signal told = new Signal(() -> {}, () -> signal.isTold.getAsBoolean() && !go.isEmpty());
          Reader reader = new Reader(told, () -> List.of(order.paid, order.shipped));
          Signal late = signal(Way.VOLATILE_FLAG);
          Reader second = new Reader(late, () -> order.shipped);
          synchronized (order) {
            order.paid = 1;
            signal.tell.run();
            synchronized (order.payment) {
              order.payment.cents = 1;
            }
            order.shipped = 1;
            go.add(true);
            assertThat(reader.result.get()).isEqualTo(List.of(1, 0));
            late.tell.run();
            second.awaitItsRead();
          }
          assertThat(second.result.get()).as("nobody had used up the wait").isEqualTo(1);
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"MAP", "SET", "LIST"})
  void aCallSeesWhatTheWriterOfAnEntryHadSaved(Way way) {
    node.run(
        heap -> {
          Order order = heap.root("entry " + way, Order::new);
          Signal signal = signal(way);
          Callable<Object> call =
              () -> {
                int paid = order.paid;
                behindItsBack(order::pay, signal.tell);
                return List.of(paid, signal.isTold.getAsBoolean(), order.payment.cents);
              };
          assertThat(order.during(call)).isEqualTo(List.of(0, true, 1));
        });
  }

  @Test
  void aCacheDoesNotTearACall() {
    node.run(
        heap -> {
          Order order = heap.root("cached", Order::new);
          Map<String, Integer> cache = new ConcurrentHashMap<>(Map.of("hit", 1));
          Runnable others =
              () -> {
                cache.computeIfAbsent("hit", key -> 2);
                cache.put("other", 1);
              };
          Callable<Object> call =
              () -> {
                int paid = order.paid;
                behindItsBack(order::pay, others);
                int cached = cache.get("hit") + cache.computeIfAbsent("miss", key -> 1);
                return List.of(paid, cached + cache.get("miss"), order.payment.cents);
              };
          assertThat(order.during(call)).isEqualTo(List.of(0, 3, 0));
        });
  }

  record Route(String name) {}

  @Test
  void norDoesOneWithKeysOfTheProgramsOwn() {
    node.run(
        heap -> {
          Order order = heap.root("cached by route", Order::new);
          Map<Route, Integer> cache = new ConcurrentHashMap<>(Map.of(new Route("hit"), 1));
          Callable<Object> call =
              () -> {
                int paid = order.paid;
                behindItsBack(order::pay, () -> cache.put(new Route("other"), 1));
                return List.of(paid, cache.get(new Route("hit")), order.payment.cents);
              };
          assertThat(order.during(call)).isEqualTo(List.of(0, 1, 0));
        });
  }

  @ParameterizedTest
  @EnumSource(
      names = {"DERIVED_FUTURE", "FAILED_FUTURE"},
      mode = EnumSource.Mode.EXCLUDE)
  void aRenderingThatIsToldOfAChangeSeesItUnderTheLock(Way way) {
    node.run(
        heap -> {
          Order order = heap.root("rendered " + way, Order::new);
          Signal signal = signal(way);
          Supplier<Object> text =
              () -> {
                int paid = order.paid;
                behindItsBack(order::pay, signal.tell);
                return paid + " " + signal.isTold.getAsBoolean() + " " + order.centsNow();
              };
          assertThat(render(text)).isEqualTo("[0 true 1]");
        });
  }

  @Test
  void soDoesARenderingThatIsToldThroughALibrarysMonitor() {
    node.run(
        heap -> {
          Order order = heap.root("rendered library", Order::new);
          List<Boolean> told = new Vector<>();
          Supplier<Object> text =
              () -> {
                int paid = order.paid;
                behindItsBack(order::pay, () -> told.add(true));
                return paid + " " + !told.isEmpty() + " " + order.centsNow();
              };
          assertThat(render(text)).isEqualTo("[0 true 1]");
        });
  }

  @Test
  @ExpectedToFail(
      value = "rendering-misses-saved-change: only a known signal renews volatile state",
      withExceptions = AssertionError.class)
  void andSeesItInAnAtomic() {
    node.run(
        heap -> {
          Order order = heap.root("rendered atomic", Order::new);
          List<Boolean> told = new Vector<>();
          Supplier<Object> text =
              () -> {
                int visits = order.visits.get();
                behindItsBack(order.visits::incrementAndGet, () -> told.add(true));
                return visits + " " + !told.isEmpty() + " " + order.visits.get();
              };
          assertThat(render(text)).isEqualTo("[0 true 1]");
        });
  }

  private static String render(Supplier<Object> text) {
    Object element =
        new Object() {
          @Override
          public String toString() {
            return text.get().toString();
          }
        };
    return new ArrayList<>(List.of(element)).toString();
  }

  /** Holds the thread up as the scheduler could, while another takes two steps. */
  private static void behindItsBack(Runnable first, Runnable second) {
    Thread other =
        new Thread(
            () -> {
              first.run();
              second.run();
            });
    other.start();
    while (other.getState() != Thread.State.TERMINATED) {
      // Joining it would start a new moment.
    }
  }

  private static void awaitTrue(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Thread.yield();
    }
  }

  /** A thread that reads once it is told. */
  private static final class Reader {
    final FutureTask<Object> result;
    private final Thread thread;
    private final List<Boolean> told = new Vector<>();

    Reader(Signal signal, Callable<Object> read) {
      result =
          new FutureTask<>(
              () -> {
                awaitTrue(signal.isTold);
                told.add(true);
                return read.call();
              });
      thread = new Thread(result);
      thread.start();
    }

    /** Returns when the read is over, or is waiting. */
    void awaitItsRead() {
      awaitTrue(() -> !told.isEmpty() && thread.getState() != Thread.State.RUNNABLE);
    }
  }

  private static Signal signal(Way way) {
    Flag flag = new Flag();
    int[] array = {0};
    Switch own = new Switch();
    AtomicBoolean atomic = new AtomicBoolean();
    AtomicInteger counter = new AtomicInteger();
    ReadWriteLock lock = new ReentrantReadWriteLock();
    Pool pool = new Pool();
    Semaphore permits = new Semaphore(0);
    Map<String, Integer> map = new ConcurrentHashMap<>();
    Set<Way> set = ConcurrentHashMap.newKeySet();
    List<Way> list = new CopyOnWriteArrayList<>();
    CompletableFuture<String> future = new CompletableFuture<>();
    CompletableFuture<String> second = new CompletableFuture<>();
    CompletableFuture<Integer> derived = future.thenApply(String::length);
    CompletableFuture<Void> both = CompletableFuture.allOf(future, second);
    FutureTask<String> task = new FutureTask<>(() -> "");
    return switch (way) {
      case VOLATILE_FIELD -> new Signal(() -> flag.count = 1, () -> flag.count > 0);
      case VOLATILE_FLAG -> new Signal(() -> flag.isSet = true, () -> flag.isSet);
      case INHERITED_ATOMIC -> new Signal(() -> own.set(true), () -> own.get());
      case STATIC_FIELD -> new Signal(() -> Flag.last = flag, () -> Flag.last == flag);
      case FIELD_UPDATER -> new Signal(() -> Flag.COUNT.set(flag, 1), () -> flag.count > 0);
      case VAR_HANDLE ->
          new Signal(
              () -> ELEMENTS.setRelease(array, 0, 1),
              () -> (int) ELEMENTS.getAcquire(array, 0) > 0);
      case ATOMIC -> new Signal(() -> atomic.set(true), () -> atomic.get());
      case COUNTER -> new Signal(() -> counter.incrementAndGet(), () -> counter.get() > 0);
      case BLOCK -> new Signal(() -> inBlock(flag, true), () -> inBlock(flag, false));
      case METHOD -> new Signal(flag::raise, flag::isRaised);
      case STATIC_METHOD -> new Signal(() -> Flag.raise(flag), () -> Flag.isRaised(flag));
      case EXPLICIT_LOCK ->
          new Signal(
              () -> under(lock.writeLock(), flag, true), () -> under(lock.readLock(), flag, false));
      case STAMPED_LOCK -> stamped(flag);
      case SEMAPHORE -> new Signal(() -> permits.release(), () -> permits.tryAcquire());
      case POOL -> givingBack(new ArrayBlockingQueue<>(1, false, List.of(flag)));
      case TRANSFER_POOL -> givingBack(new LinkedTransferQueue<>(List.of(flag)));
      case LIBRARYS_POOL -> new Signal(() -> pool.giveBack(flag), () -> pool.borrow() != null);
      case MAP -> new Signal(() -> map.put("paid", 1), () -> map.get("paid") != null);
      case SET -> new Signal(() -> set.add(way), () -> !set.isEmpty());
      case LIST -> new Signal(() -> list.add(way), () -> list.contains(way));
      case DERIVED_FUTURE -> new Signal(() -> future.complete(""), () -> derived.join() == 0);
      case ALL_FUTURES ->
          new Signal(
              () -> future.complete(""),
              () -> {
                second.complete("");
                return both.isDone();
              });
      case FAILED_FUTURE ->
          new Signal(() -> future.completeExceptionally(new Error()), () -> fails(future));
      case INLINE_TASK -> new Signal(task, () -> task.isDone());
    };
  }

  private static Signal givingBack(Queue<Object> pool) {
    Object borrowed = pool.remove();
    return new Signal(() -> pool.add(borrowed), () -> pool.poll() != null);
  }

  private static boolean inBlock(Flag flag, boolean raise) {
    synchronized (flag) {
      return flag.isUp |= raise;
    }
  }

  private static boolean under(Lock lock, Flag flag, boolean raise) {
    lock.lock();
    try {
      return raise ? (flag.isUp = true) : flag.isUp;
    } finally {
      lock.unlock();
    }
  }

  private static Signal stamped(Flag flag) {
    StampedLock lock = new StampedLock();
    return new Signal(
        () -> {
          long stamp = lock.writeLock();
          flag.isUp = true;
          lock.unlockWrite(stamp);
        },
        () -> {
          long stamp = lock.readLock();
          boolean isUp = flag.isUp;
          lock.unlockRead(stamp);
          return isUp;
        });
  }

  private static boolean fails(CompletableFuture<?> future) {
    try {
      return future.get() == null;
    } catch (ExecutionException | InterruptedException e) {
      return true;
    }
  }
}

package io.oneheap.systemtests.faults;

import static java.util.concurrent.ForkJoinPool.defaultForkJoinWorkerThreadFactory;
import static java.util.concurrent.TimeUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.oneheap.BatchRefusedException;
import io.oneheap.Delegated;
import io.oneheap.Heap;
import io.oneheap.LaterBatchRefusedException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.unwoven.Pool;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A task's refusal that leaves the block around it tells whether that block has saved anything. */
class RethrownRefusalsIT {
  private static final Executor OWN_THREAD = task -> new Thread(task).start();

  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode node;
  private static Order wantsSeat;
  private static int seatsWanted;

  static final class Order {
    final ReentrantLock lock = new ReentrantLock();
    final Counter debits = new Counter();
    final Counter seats = new Counter();
    final Counter wrongLock = new Counter();
  }

  static final class Counter {
    int count;

    synchronized void add() {
      count++;
    }
  }

  @BeforeAll
  static void startNode() {
    node = cluster.node();
    node.run(heap -> new Thread(new FutureTask<>(RethrownRefusalsIT::takeSeats)).start());
  }

  /** A counter wakes this thread, so no block knows of its work. It ends with the node. */
  private static Void takeSeats() throws InterruptedException {
    for (int seat = 1; ; seat++) {
      Cue.await("seat wanted " + seat);
      wantsSeat.seats.add();
      Cue.give("seat taken " + seat);
    }
  }

  @ParameterizedTest
  @CsvSource({"monitor, true", "monitor, false", "lock, true", "lock, false", "catch, true"})
  void itsClassAsksForARepeatOnlyIfNothingWasSaved(String kind, boolean debits) {
    node.run(
        heap -> {
          Order order = heap.root(kind + debits, Order::new);
          assertThatThrownBy(() -> book(order, kind, debits))
              .isExactlyInstanceOf(
                  debits ? LaterBatchRefusedException.class : BatchRefusedException.class);
          assertThat(order.debits.count).isEqualTo(debits ? 1 : 0);
          assertThat(order.lock.isHeldByCurrentThread() || Thread.holdsLock(order)).isFalse();
        });
  }

  @Test
  void theProgramsOwnExceptionStays_andAFuturesKeepsItsClass() {
    node.run(
        heap -> {
          Order order = heap.root("wrapped", Order::new);
          assertThatThrownBy(() -> bookAndWrap(order, CompletionException::new))
              .isExactlyInstanceOf(CompletionException.class)
              .hasCauseInstanceOf(LaterBatchRefusedException.class);
          assertThatThrownBy(() -> bookAndWrap(order, ExecutionException::new))
              .isExactlyInstanceOf(ExecutionException.class)
              .hasCauseInstanceOf(LaterBatchRefusedException.class);
          assertThatThrownBy(() -> bookAndWrap(order, IllegalStateException::new))
              .isExactlyInstanceOf(IllegalStateException.class)
              .satisfies(
                  own ->
                      assertThat(own.getSuppressed())
                          .hasExactlyElementsOfTypes(LaterBatchRefusedException.class));
        });
  }

  @Test
  void soDoesANoteOnTheProgramsOwnException_andTheBlockAroundKeepsItsWrites() {
    node.run(
        heap -> {
          Order order = heap.root("own exception", Order::new);
          var soldOut = new ArithmeticException();
          Consumer<Runnable> failAfter =
              step -> {
                synchronized (order) {
                  order.seats.count++;
                  heap.atomically(
                      List.of(order),
                      (Runnable)
                          () -> {
                            step.run();
                            throw soldOut;
                          });
                }
              };
          assertThatThrownBy(() -> failAfter.accept(() -> {})).hasNoSuppressedExceptions();
          for (int i = 0; i < 2; i++) {
            assertThatThrownBy(() -> failAfter.accept(() -> new LinkedBlockingQueue<>().add("job")))
                .isSameAs(soldOut);
          }
          assertThat(soldOut.getSuppressed()).singleElement().asString().contains("set off");
          assertThat(order.seats.count).isEqualTo(3);
        });
  }

  @Test
  void anAtomicBodyTellsOfAnItemThatItHasQueued() {
    node.run(
        heap -> {
          Order order = heap.root("atomic", Order::new);
          var refusal = (RuntimeException) catchThrowable(() -> debitAndReserve(order, false));
          Runnable body =
              () -> {
                new LinkedBlockingQueue<>().add(new Item(order.debits::add));
                throw refusal;
              };
          assertThat(refusal).isExactlyInstanceOf(BatchRefusedException.class);
          assertThatThrownBy(() -> heap.atomically(List.of(order), body))
              .isInstanceOf(LaterBatchRefusedException.class);
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "future",
        "stage",
        "pool",
        "submit",
        "thread",
        "fork",
        "queue",
        "plain item",
        "subclass"
      })
  void aTaskThatIsStillRunningCountsToo(String kind) {
    node.run(
        heap ->
            assertThat(failAheadOfATask(heap.root("late " + kind, Order::new), kind))
                .isInstanceOf(LaterBatchRefusedException.class));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "latch",
        "semaphore",
        "backlog",
        "flag",
        "atomic",
        "promise",
        "update",
        "atomic by reference",
        "latch by reference",
        "promise by reference",
        "future task",
        "pipe",
        "other stream",
        "library",
        "library's queue",
        "library's function",
        "map",
        "vector",
        "interrupt",
        "unpark",
        "task's library"
      })
  void soDoesASignalThatMayWakeAWorker(String kind) {
    node.run(
        heap -> assertThat(failAfter(heap, kind)).isInstanceOf(LaterBatchRefusedException.class));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "counter",
        "borrowed permit",
        "log line",
        "console",
        "plain work",
        "looks",
        "Guava",
        "JSON",
        "log context",
        "new meter",
        "library's exception"
      })
  void whatWakesNobodyDoesNot(String kind) {
    node.run(
        heap -> assertThat(failAfter(heap, kind)).isExactlyInstanceOf(BatchRefusedException.class));
  }

  private static Throwable failAfter(Heap heap, String kind) {
    Order order = heap.root("signal " + kind, Order::new);
    Runnable awaited = new FutureTask<>(() -> true);
    Pool.newJob(); // A call before the block does not count.
    Doings.signal("counter", awaited); // Nor does what the class does as it loads.
    return catchThrowable(
        () -> {
          synchronized (order) {
            Doings.signal(kind, awaited);
            debitAndReserve(order, false);
          }
        });
  }

  @Test
  void workThatAWorkerFindsByPollingACounterIsToldOfWithinThePlainClass() {
    node.run(
        heap ->
            assertThat(failAheadOfATask(heap.root("polled", Order::new), "polled"))
                .isExactlyInstanceOf(BatchRefusedException.class)
                .hasMessageContaining("If a worker polls such data for jobs, look before repeating")
                .matches(refusal -> ((BatchRefusedException) refusal).hasLocalEffects()));
  }

  @Test
  @ExpectedToFail(
      value = "plain-exception-hides-set-off-work: a counter looks like a meter",
      withExceptions = AssertionError.class)
  void workThatAWorkerFindsByPollingACounterCountsToo() {
    node.run(
        heap ->
            assertThat(failAheadOfATask(heap.root("polled again", Order::new), "polled"))
                .isInstanceOf(LaterBatchRefusedException.class));
  }

  private static Throwable failAheadOfATask(Order order, String kind) {
    var blockHasEnded = new CompletableFuture<Boolean>();
    var debited = new CompletableFuture<Boolean>();
    Runnable slow =
        () -> {
          blockHasEnded.join();
          order.debits.add();
          debited.complete(true);
        };
    ExecutorService pool = Executors.newCachedThreadPool();
    Executor executor = kind.equals("polled") ? polling(pool, slow) : executorOf(kind, pool);
    Throwable thrown =
        catchThrowable(
            () -> {
              synchronized (order) {
                executor.execute(slow);
                debitAndReserve(order, false);
              }
            });
    blockHasEnded.complete(true);
    debited.join();
    pool.shutdown();
    assertThat(order.debits.count).isOne();
    return thrown;
  }

  @ParameterizedTest
  @ValueSource(strings = {"future", "stage", "submit", "thread", "stream"})
  void aTaskThatHasEndedAndOnlyReadDoesNot(String kind) {
    node.run(
        heap -> {
          Order order = heap.root("ended " + kind, Order::new);
          ExecutorService pool = Executors.newCachedThreadPool();
          assertThatThrownBy(
                  () -> {
                    synchronized (order) {
                      runToEnd(kind, pool, () -> Objects.checkIndex(order.debits.count, 1));
                      debitAndReserve(order, false);
                    }
                  })
              .isExactlyInstanceOf(BatchRefusedException.class);
          pool.shutdown();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"field", "delegated", "atomic", "adder", "map", "queue"})
  void norDoesASnapshotsFork_whichCannotWriteHoweverLateItBegins(String kind) {
    node.run(
        heap -> {
          Order order = heap.root("snapshot " + kind, Order::new);
          Tallies tallies = heap.root("tallies " + kind, Tallies::new);
          ForkJoinTask<?> late = ForkJoinTask.adapt(() -> tallies.add(kind));
          var thrown = new CompletableFuture<Throwable>();
          ThrowingCallable block =
              () -> {
                synchronized (order) {
                  if (heap.snapshot(() -> late.fork().isDone())) {
                    throw new AssertionError("The fork has not begun late");
                  }
                  debitAndReserve(order, false);
                }
              };
          // Its one thread has no spare, so the fork begins after the block.
          var pool =
              new ForkJoinPool(
                  1,
                  defaultForkJoinWorkerThreadFactory,
                  null,
                  false,
                  1,
                  1,
                  1,
                  any -> true,
                  1,
                  DAYS);
          pool.execute(() -> thrown.complete(catchThrowable(block)));

          assertThat(thrown.join()).isExactlyInstanceOf(BatchRefusedException.class);
          assertThatThrownBy(late::join).hasMessageContaining("snapshot");
          assertThat(tallies.total()).isZero();
          pool.submit(() -> tallies.add(kind)).get();
          assertThat(tallies.total()).isOne();
          pool.shutdown();
        });
  }

  @Test
  void norDoesASnapshotsForkFromAPlainThread() {
    Class<?> thrown =
        node.call(
            heap -> {
              Order order = heap.root("plain thread's snapshot", Order::new);
              var blockHasEnded = new CompletableFuture<Boolean>();
              ForkJoinTask<?> slow = ForkJoinTask.adapt(() -> blockHasEnded.join());
              Throwable refusal =
                  catchThrowable(
                      () -> {
                        synchronized (order) {
                          heap.snapshot(() -> slow.fork().isDone());
                          debitAndReserve(order, false);
                        }
                      });
              blockHasEnded.complete(true);
              return refusal.getClass();
            });

    assertThat(thrown).isEqualTo(BatchRefusedException.class);
  }

  @Test
  void butATaskThatASnapshotHasSubmittedCounts() {
    node.run(
        heap -> {
          Order order = heap.root("snapshot that submits", Order::new);
          Tallies tallies = heap.root("tallies of a submitted task", Tallies::new);
          var blockHasEnded = new CompletableFuture<String>();
          ForkJoinTask<?> late = ForkJoinTask.adapt(() -> tallies.add(blockHasEnded.join()));
          Throwable refusal =
              catchThrowable(
                  () -> {
                    synchronized (order) {
                      heap.snapshot(() -> ForkJoinPool.commonPool().submit(late).isDone());
                      debitAndReserve(order, false);
                    }
                  });
          blockHasEnded.complete("field");
          late.get();

          assertThat(refusal).isInstanceOf(LaterBatchRefusedException.class);
          assertThat(tallies.total()).isOne();
        });
  }

  static final class Tallies {
    final Counter counter = new Counter();
    final AtomicLong atomic = new AtomicLong();
    final LongAdder adder = new LongAdder();
    final Map<String, String> map = new ConcurrentHashMap<>();
    final BlockingQueue<String> queue = new LinkedBlockingQueue<>();
    int calls;

    void add(String kind) {
      switch (kind) {
        case "field" -> counter.add();
        case "delegated" -> call();
        case "atomic" -> atomic.incrementAndGet();
        case "adder" -> adder.increment();
        case "map" -> map.put(kind, kind);
        default -> queue.add(kind);
      }
    }

    @Delegated
    synchronized void call() {
      calls++;
    }

    synchronized long total() {
      return counter.count + calls + atomic.get() + adder.sum() + map.size() + queue.size();
    }
  }

  private static void runToEnd(String kind, ExecutorService pool, Runnable task) throws Exception {
    switch (kind) {
      case "future" -> CompletableFuture.runAsync(task, OWN_THREAD).join();
      case "stage" -> CompletableFuture.runAsync(task, pool).thenRunAsync(task, pool).join();
      case "submit" -> pool.submit(task).get();
      case "stream" -> IntStream.range(0, 100).parallel().forEach(i -> task.run());
      default -> {
        Thread thread = new Thread(task);
        thread.start();
        thread.join();
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private static Executor executorOf(String kind, ExecutorService pool) {
    var queue = kind.equals("subclass") ? new Mailbox() : new LinkedBlockingQueue<Object>();
    if (List.of("queue", "plain item", "subclass").contains(kind)) {
      pool.submit(Executors.callable(() -> takeFrom(queue).run()));
    }
    return switch (kind) {
      case "future" -> task -> CompletableFuture.runAsync(task, OWN_THREAD);
      case "stage" -> task -> CompletableFuture.runAsync(() -> {}, pool).thenRunAsync(task, pool);
      case "pool" -> pool;
      case "submit" -> pool::submit;
      case "thread" -> OWN_THREAD;
      case "fork" -> task -> ForkJoinTask.adapt(task).fork();
      case "plain item" -> task -> queue.add(new Item(task));
      default -> queue::add;
    };
  }

  /** Its worker runs the one job once a counter has moved. */
  private static Executor polling(ExecutorService pool, Runnable job) {
    AtomicInteger due = new AtomicInteger();
    pool.execute(
        () -> {
          while (due.get() == 0) {
            Thread.yield();
          }
          job.run();
        });
    return same -> due.incrementAndGet();
  }

  record Item(Runnable work) {}

  @SuppressWarnings("serial")
  static final class Mailbox extends LinkedBlockingQueue<Object> {}

  private static Runnable takeFrom(BlockingQueue<Object> queue) {
    try {
      Object taken = queue.take();
      return taken instanceof Item item ? item.work : (Runnable) taken;
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void bookAndWrap(Order order, Function<Throwable, Exception> wrap)
      throws Exception {
    synchronized (order) {
      try {
        debitAndReserve(order, true);
      } catch (BatchRefusedException e) {
        throw wrap.apply(e);
      }
    }
  }

  private static void book(Order order, String kind, boolean debits) {
    if (kind.equals("monitor")) {
      synchronized (order) {
        debitAndReserve(order, debits);
      }
      return;
    }
    order.lock.lock();
    if (kind.equals("catch")) {
      try {
        debitAndReserve(order, debits);
      } catch (RuntimeException e) {
        order.lock.unlock();
        throw e;
      }
      order.lock.unlock();
      return;
    }
    try {
      debitAndReserve(order, debits);
    } finally {
      order.lock.unlock();
    }
  }

  private static void awaitCue(String name) {
    try {
      Cue.await(name); // A library's wait would count as work that the block has set off.
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void debitAndReserve(Order order, boolean debits) {
    if (debits) {
      order.debits.add();
    }
    String seen = "seen " + UUID.randomUUID();
    String changed = "changed " + UUID.randomUUID();
    var task =
        CompletableFuture.runAsync(
            () -> {
              synchronized (order.wrongLock) {
                int count = order.seats.count;
                Cue.give(seen);
                awaitCue(changed);
                order.seats.count = count + 1;
              }
            });
    awaitCue(seen);
    wantsSeat = order;
    Cue.give("seat wanted " + ++seatsWanted);
    awaitCue("seat taken " + seatsWanted);
    Cue.give(changed);
    try {
      task.join();
    } catch (CompletionException e) {
      throw (RuntimeException) e.getCause();
    }
  }
}

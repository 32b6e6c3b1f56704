package io.oneheap.systemtests.tasks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.UnshareableException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Parallel streams and other tasks inside {@code heap.atomically}, or another block. */
class AtomicBodyTasksIT {
  private static final int SEATS = 64;
  private static final Executor OWN_THREAD = task -> new Thread(task).start();

  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode node;

  static final class Rate {
    private int percent = 2;

    synchronized int percent() {
      return percent;
    }
  }

  static final class Show {
    final Rate rate = new Rate();
    final ReentrantLock lock = new ReentrantLock();
    final AtomicLong takings = new AtomicLong();
    final Map<Integer, String> seats = new ConcurrentHashMap<>();

    void touchLock() {
      lock.lock();
      lock.unlock();
    }
  }

  @BeforeAll
  static void startNode() {
    node = cluster.node("-Djava.util.concurrent.ForkJoinPool.common.parallelism=3");
  }

  /** Each part is slow enough for other threads to take some, if they may. */
  private static void forEachSeat(IntConsumer work) {
    IntStream.range(0, SEATS)
        .parallel()
        .forEach(work.andThen(i -> LockSupport.parkNanos(1_000_000)));
  }

  @Test
  void aBodyThatThrowsKeepsNoWriteOfItsParallelStream() {
    node.run(
        heap -> {
          Show show = heap.root("declined", Show::new);
          Runnable body =
              () -> {
                forEachSeat(seat -> show.seats.put(seat, "pat"));
                throw new IllegalStateException("declined");
              };
          assertThatThrownBy(() -> heap.atomically(List.of(show), body)).hasMessage("declined");
          assertThat(show.seats).isEmpty();
        });
  }

  @Test
  void norOfATaskThatItHasHandedOver() {
    node.run(
        heap -> {
          Show show = heap.root("declined late", Show::new);
          Runnable body =
              () -> {
                CompletableFuture.runAsync(() -> show.seats.put(1, "pat"), OWN_THREAD).join();
                throw new IllegalStateException("declined");
              };
          assertThatThrownBy(() -> heap.atomically(List.of(show), body))
              .hasCauseInstanceOf(UnshareableException.class)
              .hasMessageContainingAll("heap.atomically", "Have the task return a result");
          assertThat(show.seats).isEmpty();
        });
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aTaskThatOutlastsTheBodySharesItsFate(boolean declines, boolean beginsLate) {
    node.run(
        heap -> {
          Show show = heap.root("outlasted " + declines + beginsLate, Show::new);
          ExecutorService pool = Executors.newSingleThreadExecutor();
          var hasBegun = new CompletableFuture<Boolean>();
          var bodyHasEnded = new CompletableFuture<Boolean>();
          Runnable pause =
              () -> {
                hasBegun.complete(true);
                bodyHasEnded.join();
              };
          Runnable book =
              () -> {
                pause.run();
                show.takings.incrementAndGet();
              };
          List<Future<?>> booked = new ArrayList<>();
          Runnable body =
              () -> {
                if (beginsLate) {
                  pool.execute(pause);
                }
                booked.add(pool.submit(book));
                hasBegun.join();
                if (declines) {
                  throw new IllegalStateException("declined");
                }
              };
          Throwable ofBody = catchThrowable(() -> heap.atomically(List.of(show), body));
          bodyHasEnded.complete(true);
          Throwable ofTask = catchThrowable(booked.get(0)::get);
          pool.submit(book).get(); // The pool's next task has nothing to do with the body.
          pool.shutdown();

          if (declines) {
            assertThat(ofBody).hasMessage("declined");
            assertThat(ofTask).hasCauseInstanceOf(BatchRefusedException.class);
          }
          assertThat(show.takings).hasValue(declines ? 1 : 2);
        });
  }

  @Test
  void soDoesEachRunOfOneThatItHasSubmittedManyTimes() {
    node.run(
        heap -> {
          Show show = heap.root("many runs", Show::new);
          var pool = new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>());
          var bodyHasEnded = new CompletableFuture<Boolean>();
          pool.execute(bodyHasEnded::join);
          List<Boolean> refused = new ArrayList<>();
          Runnable book =
              () ->
                  refused.add(
                      catchThrowable(() -> show.takings.incrementAndGet())
                          instanceof BatchRefusedException);

          decline(heap, show, () -> List.of(book, book, book).forEach(pool::execute));
          pool.execute(book);
          bodyHasEnded.complete(true);
          pool.submit(pool::shutdown).get();

          assertThat(refused).containsExactly(true, true, true, false);
          assertThat(show.takings).hasValue(1);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBodyThatThrowsSparesTheTasksOfTheBodiesBeforeAndAroundIt(boolean isNested) {
    node.run(
        heap -> {
          Show show = heap.root("spared " + isNested, Show::new);
          List<String> sales = heap.root("sales " + isNested, () -> new ArrayList<>());
          List<Future<?>> tasks = new ArrayList<>();
          Runnable sale =
              () -> {
                sales.add("pat");
                tasks.add(
                    CompletableFuture.runAsync(() -> show.takings.incrementAndGet(), OWN_THREAD));
              };
          Runnable threeSales =
              () -> {
                heap.atomically(List.of(sales), sale);
                decline(heap, sales, () -> heap.atomically(List.of(sales), sale));
                heap.atomically(List.of(sales), sale);
              };

          if (isNested) {
            heap.atomically(List.of(sales), threeSales);
          } else {
            synchronized (sales) {
              threeSales.run();
            }
          }

          tasks.get(0).get();
          assertThatThrownBy(tasks.get(1)::get).hasCauseInstanceOf(BatchRefusedException.class);
          tasks.get(2).get();
          assertThat(show.takings).hasValue(2);
        });
  }

  @Test
  @ExpectedToFail(
      value = "failed-body-work-saves: a queued Runnable loses its link",
      withExceptions = AssertionError.class)
  void whatItHasLeftInAnUnsharedQueueSavesNothing() {
    node.run(
        heap -> {
          Show show = heap.root("left", Show::new);
          var jobs = new LinkedBlockingQueue<Runnable>();

          decline(heap, show, () -> jobs.add(() -> show.takings.incrementAndGet()));
          CompletableFuture.runAsync(() -> jobs.remove().run(), OWN_THREAD)
              .exceptionally(refused -> null)
              .get();

          assertThat(show.takings).hasValue(0);
        });
  }

  private static void decline(Heap heap, Object lock, Runnable work) {
    Runnable body =
        () -> {
          work.run();
          throw new IllegalStateException("declined");
        };
    assertThatThrownBy(() -> heap.atomically(List.of(lock), body)).hasMessage("declined");
  }

  @Test
  void aStreamsPartsMayUseOneLock() {
    node.run(
        heap -> {
          Show show = heap.root("paid", Show::new);
          heap.atomically(
              List.of(show),
              () -> forEachSeat(seat -> show.takings.addAndGet(show.rate.percent())));
          assertThat(show.takings).hasValue(2 * SEATS);
          assertThat(IntStream.range(0, SEATS).parallel().isParallel()).isTrue();
        });
  }

  @Test
  void aStreamThatWasPreparedOutsideABodyGivesTheSameInside() {
    node.run(
        heap -> {
          Show show = heap.root("counted", Show::new);
          Stream<Integer> skipping =
              IntStream.range(0, 100).boxed().toList().parallelStream().skip(10);
          Stream<Integer> rows = Stream.concat(skipping, Stream.of(-1));
          heap.atomically(List.of(show), () -> show.takings.set(rows.count()));
          assertThat(show.takings).hasValue(91);
        });
  }

  @Test
  void aBlockKeepsNoThreadThatHasEnded() {
    node.run(
        heap -> {
          synchronized (heap.root("leader", Show::new)) {
            WeakReference<Thread> ended = runThread();
            assertThat(
                    Await.within(
                        Duration.ofMinutes(1),
                        () -> {
                          System.gc();
                          return ended.refersTo(null);
                        }))
                .isTrue();
          }
        });
  }

  private static WeakReference<Thread> runThread() throws InterruptedException {
    Thread thread = new Thread(() -> {});
    thread.start();
    thread.join();
    return new WeakReference<>(thread);
  }

  @Test
  void aTaskThatWouldWaitForEverForALockThatItsBodyKeepsThrows() {
    node.run(
        heap -> {
          Show show = heap.root("kept", Show::new);
          Runnable body =
              () -> {
                assertThat(show.rate.percent()).isEqualTo(2);
                show.touchLock();
                List<CompletableFuture<Void>> tasks =
                    Stream.<Runnable>of(show.rate::percent, show::touchLock)
                        .map(task -> CompletableFuture.runAsync(task, OWN_THREAD))
                        .toList();
                for (var task : tasks) {
                  assertThatThrownBy(task::join)
                      .hasCauseInstanceOf(UnshareableException.class)
                      .hasMessageContaining("keeps until it ends");
                }
              };
          heap.atomically(List.of(show), body);
          CompletableFuture.runAsync(show::touchLock, OWN_THREAD).join();
          assertThat(CompletableFuture.supplyAsync(show.rate::percent).join()).isEqualTo(2);
        });
  }
}

package io.oneheap.systemtests.atomicity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A service holds its own monitor while it waits for a task that reads or writes for it. */
class LentLocksIT extends RivalSales {
  private static final Rival SELLS = show -> show.setSold(show.getSold() + 1);

  @SuppressWarnings("ImmutableEnumChecker")
  enum Runner {
    POOL(Executors.newSingleThreadExecutor()),
    FORK_JOIN(new ForkJoinPool(1)),
    THREAD(task -> new Thread(task).start());

    private final Executor executor;

    Runner(Executor executor) {
      this.executor = executor;
    }

    <T> T call(Supplier<T> task) {
      return join(CompletableFuture.supplyAsync(task, executor));
    }

    CompletableFuture<?> start(Runnable first, Runnable second) {
      return CompletableFuture.runAsync(inTurn(first, second), executor);
    }

    static <T> T join(CompletableFuture<T> task) {
      try {
        return task.join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException thrown ? thrown : e;
      }
    }

    void sell(Show show, int sold) {
      call(
          () -> {
            show.setSold(sold);
            return true;
          });
    }
  }

  @ParameterizedTest
  @EnumSource
  void aWriteIsRefusedWhicheverThreadMadeItOrItsRead(Runner runner) {
    Sale taskReads =
        (show, between) -> {
          int sold = runner.call(show::getSold);
          between.run();
          show.setSold(sold + 1);
        };
    Sale taskWrites =
        (show, between) -> {
          int sold = show.getSold();
          between.run();
          runner.sell(show, sold + 1);
        };
    Sale tasksDoBoth =
        (show, between) -> {
          int sold = runner.call(show::getSold);
          between.run();
          runner.sell(show, sold + 1);
        };
    for (Sale sale : new Sale[] {taskReads, taskWrites, tasksDoBoth}) {
      assertThat(stage(other, sale, SELLS)).contains(REFUSED);
      assertThat(stage(other, sale, show -> show.locked(() -> show.held++))).isEqualTo(SAVED);
    }
  }

  @ParameterizedTest
  @EnumSource
  void anAdditionIsRefusedIfATaskAskedForIt(Runner runner) {
    Sale sale =
        (show, between) -> {
          var keys = show.keys;
          assertThat(runner.call(() -> keys.contains("a"))).isFalse();
          between.run();
          keys.add("a");
        };
    assertThat(stage(other, sale, show -> show.keys.add("a"))).contains(REFUSED);
  }

  @ParameterizedTest
  @EnumSource
  void oneThreadsReadExcusesNoOthersWrite(Runner runner) {
    Sale taskAudits =
        (show, between) -> {
          int sold = show.getSold();
          between.run();
          assertThat(runner.call(show::getSold)).isOne();
          show.setSold(sold + 1);
        };
    Sale holderAudits =
        (show, between) -> {
          int sold = show.getSold();
          var go = new Semaphore(0);
          var task = runner.start(go::acquireUninterruptibly, () -> show.setSold(sold + 1));
          between.run();
          assertThat(show.getSold()).isOne();
          go.release();
          Runner.join(task);
        };
    assertThat(stage(other, taskAudits, SELLS)).contains(REFUSED);
    assertThat(stage(other, holderAudits, SELLS)).contains(REFUSED);
  }

  @ParameterizedTest
  @EnumSource
  void aReadOfATaskThatNobodyHasWaitedForRefusesNothing(Runner runner) {
    for (boolean holderWrites : new boolean[] {true, false}) {
      Sale sale =
          (show, between) -> {
            var hasRead = new AtomicBoolean();
            var go = new Semaphore(0);
            Runnable watch = () -> hasRead.set(show.getSold() + show.concurrent.size() == 0);
            var watcher = runner.start(watch, go::acquireUninterruptibly);
            awaitFlag(hasRead);
            between.run();
            Runnable write =
                () -> {
                  show.setSold(5);
                  show.concurrent.put("b", 1);
                };
            try {
              if (holderWrites) {
                write.run();
              } else {
                Runner.join(Runner.THREAD.start(() -> {}, write));
              }
            } finally {
              go.release();
              Runner.join(watcher);
            }
          };
      Rival rival =
          show -> {
            SELLS.accept(show);
            show.concurrent.put("a", 1);
          };
      assertThat(stage(other, sale, rival)).isEqualTo(SAVED);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aTaskMayReadAgainWhatTheHolderHasWritten(Runner runner) {
    Sale sale =
        (show, between) -> {
          show.setSold(show.getSold() + 1);
          show.map.put("c", 1);
          between.run();
          show.setSold(runner.call(show::getSold) + 1);
          show.map.put("c", runner.call(() -> show.map.getOrDefault("c", 0)) + 1);
        };
    Rival rival =
        show -> {
          SELLS.accept(show);
          show.map.put("c", 2);
        };
    assertThat(stage(other, sale, rival)).isEqualTo(SAVED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"thread", "latch", "queue", "stream", "fork", "pool", "future", "stage", "chain"})
  void aReadCountsHoweverItWasWaitedFor(String way) {
    Sale sale =
        (show, between) -> {
          int[] sold = {-1};
          try {
            runAndWait(way, () -> sold[0] = show.getSold());
          } catch (InterruptedException | ExecutionException e) {
            throw new IllegalStateException(e);
          }
          between.run();
          show.setSold(sold[0] + 1);
        };
    assertThat(stage(other, sale, SELLS)).contains(REFUSED);
  }

  private static void runAndWait(String way, Runnable read)
      throws InterruptedException, ExecutionException {
    ExecutorService pool = Executors.newFixedThreadPool(1);
    var hasRead = new AtomicBoolean();
    Runnable flagged =
        () -> {
          read.run();
          hasRead.set(true);
        };
    switch (way) {
      case "thread" -> {
        Thread thread = new Thread(read);
        thread.start();
        thread.join();
      }
      case "latch" -> {
        var done = new CountDownLatch(1);
        pool.execute(inTurn(read, done::countDown));
        done.await();
      }
      case "queue" -> {
        var results = new LinkedBlockingQueue<String>();
        pool.execute(inTurn(read, () -> results.add("done")));
        results.take();
      }
      // The caller's own part waits, so another thread must run the other.
      case "stream" ->
          Stream.<Runnable>of(flagged, () -> awaitFlag(hasRead)).parallel().forEach(Runnable::run);
      case "fork" -> {
        ForkJoinTask<?> fork = ForkJoinTask.adapt(flagged).fork();
        awaitFlag(hasRead);
        fork.join();
      }
      case "pool" -> {
        pool.execute(read);
        pool.shutdown();
        assertThat(pool.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
      }
      case "chain" -> { // Here the reading thread hands the last stage over.
        var start = new CompletableFuture<Boolean>();
        var end = start.thenRunAsync(read, pool).thenRunAsync(() -> {}, pool);
        start.complete(true);
        end.get();
      }
      case "future" -> pool.submit(read).get();
      default -> CompletableFuture.runAsync(read, pool).thenRunAsync(() -> {}).get();
    }
    pool.shutdown();
  }

  private static Runnable inTurn(Runnable first, Runnable second) {
    return () -> {
      first.run();
      second.run();
    };
  }

  private static void awaitFlag(AtomicBoolean flag) {
    while (!flag.get()) {
      Thread.onSpinWait();
    }
  }

  @ParameterizedTest
  @EnumSource
  void nothingCountsOnceTheLockIsLeft(Runner runner) {
    Sale sale =
        (show, between) -> {
          synchronized (SERVICE) {
            assertThat(runner.call(show::getSold)).isZero();
          }
          between.run();
          runner.sell(show, 5);
          synchronized (SERVICE) {
            runner.sell(show, 7);
          }
        };
    assertThat(stageUnlocked(other, sale, SELLS)).isEqualTo(SAVED);
  }
}

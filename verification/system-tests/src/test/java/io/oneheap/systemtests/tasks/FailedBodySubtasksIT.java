package io.oneheap.systemtests.tasks;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the tasks of an atomic body hand over in their turn, after that body has thrown. */
class FailedBodySubtasksIT {
  private static final Executor OWN_THREAD = task -> new Thread(task).start();

  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode node;

  @BeforeAll
  static void startNode() {
    node = cluster.node();
  }

  /** Has a body start a thread and throw. That thread then does the work. */
  private static Future<?> afterFailedBody(Heap heap, Runnable work) {
    var hasThrown = new CompletableFuture<Boolean>();
    List<Future<?>> task = new ArrayList<>();
    decline(
        heap,
        () ->
            task.add(
                CompletableFuture.runAsync(
                    () -> {
                      hasThrown.join();
                      work.run();
                    },
                    OWN_THREAD)));
    hasThrown.complete(true);
    return task.get(0);
  }

  private static void decline(Heap heap, Runnable work) {
    Runnable body =
        () -> {
          work.run();
          throw new IllegalStateException("declined");
        };
    List<Object> locks = List.of(heap.root("lock", () -> new ArrayList<String>()));
    assertThatThrownBy(() -> heap.atomically(locks, body)).hasMessage("declined");
  }

  private static boolean isRefused(AtomicLong sold) {
    return catchThrowable(() -> sold.incrementAndGet()) instanceof BatchRefusedException;
  }

  @ParameterizedTest
  @ValueSource(strings = {"pool", "fork-join pool", "threads"})
  void oneSubtasksRefusalFreesNeitherTheOthersNorTheTask(String kind) {
    node.run(
        heap -> {
          AtomicLong sold = heap.root(kind, AtomicLong::new);
          ExecutorService pool =
              kind.equals("pool") ? Executors.newSingleThreadExecutor() : new ForkJoinPool(1);
          Executor executor = kind.equals("threads") ? OWN_THREAD : pool;
          List<Boolean> refused = new ArrayList<>();
          Runnable fanOut =
              () -> {
                var start = new CompletableFuture<Boolean>();
                CompletableFuture<Boolean> last = start;
                for (int i = 0; i < 3; i++) {
                  CompletableFuture<Boolean> before = last;
                  var done = new CompletableFuture<Boolean>();
                  executor.execute(
                      () -> {
                        before.join();
                        done.complete(refused.add(isRefused(sold)));
                      });
                  last = done;
                }
                start.complete(true);
                last.join();
                refused.add(isRefused(sold));
              };

          afterFailedBody(heap, fanOut).get();
          pool.shutdown();

          assertThat(refused).containsExactly(true, true, true, true);
          assertThat(sold).hasValue(0);
        });
  }

  @Test
  void aForkIsRefusedEvenIfItIsForkedAfterARefusal() {
    node.run(
        heap -> {
          AtomicLong sold = heap.root("forks", AtomicLong::new);
          List<Boolean> refused = new ArrayList<>();
          Runnable forkInTurn =
              () -> {
                for (int i = 0; i < 3; i++) {
                  ForkJoinTask<Boolean> part = ForkJoinTask.adapt(() -> isRefused(sold));
                  refused.add(part.fork().join());
                }
              };

          afterFailedBody(heap, forkInTurn).get();

          assertThat(refused).containsExactly(true, true, true);
          assertThat(sold).hasValue(0);
        });
  }

  @Test
  @ExpectedToFail(
      value = "failed-body-work-saves: one refusal frees later tasks",
      withExceptions = AssertionError.class)
  void whatIsSubmittedAfterARefusalSavesNothing() {
    node.run(
        heap -> {
          AtomicLong sold = heap.root("repeated", AtomicLong::new);
          List<Boolean> refused = new ArrayList<>();
          Runnable tryTwice =
              () -> {
                for (int i = 0; i < 2; i++) {
                  refused.add(
                      CompletableFuture.supplyAsync(() -> isRefused(sold), OWN_THREAD).join());
                }
              };

          afterFailedBody(heap, tryTwice).get();

          assertThat(refused).containsExactly(true, true);
          assertThat(sold).hasValue(0);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTimerThatTheBodyHasStartedSwapsNoFates(boolean isStage) {
    node.run(
        heap -> {
          AtomicLong sold = heap.root("timer " + isStage, AtomicLong::new);
          ExecutorService pool = Executors.newSingleThreadExecutor();
          List<Runnable> rings = new ArrayList<>();
          List<Future<Boolean>> refusals = new ArrayList<>();
          Runnable schedule =
              () -> {
                var alarm = new CompletableFuture<Boolean>();
                var task = new FutureTask<>(() -> isRefused(sold));
                refusals.add(isStage ? alarm.thenApplyAsync(any -> isRefused(sold), pool) : task);
                rings.add(isStage ? () -> alarm.complete(true) : () -> pool.execute(task));
              };
          schedule.run();
          decline(heap, schedule);

          afterFailedBody(heap, () -> rings.forEach(Runnable::run)).get();

          assertThat(refusals.get(0).get()).as("the stranger's task is refused").isFalse();
          assertThat(refusals.get(1).get()).as("the body's task is refused").isTrue();
          assertThat(sold).hasValue(1);
          pool.shutdown();
        });
  }

  @Test
  void norDoesTheJdksOwnTimer() {
    node.run(
        heap -> {
          AtomicLong sold = heap.root("delayed", AtomicLong::new);
          // From JDK 25 on, such a pool starts a timer for its first scheduled task.
          ScheduledExecutorService pool =
              new ForkJoinPool(2) instanceof ScheduledExecutorService scheduling
                  ? scheduling
                  : Executors.newScheduledThreadPool(2);
          Executor later = task -> pool.schedule(task, 1, MILLISECONDS).isDone();
          var ofBody = new CompletableFuture<Boolean>();
          var ofStranger = new CompletableFuture<Boolean>();
          Runnable bookLast =
              () -> {
                ofStranger.join();
                ofBody.complete(isRefused(sold));
              };

          decline(heap, () -> later.execute(bookLast));
          later.execute(() -> ofStranger.complete(isRefused(sold)));

          assertThat(List.of(ofStranger.get(), ofBody.get())).containsExactly(false, true);
          assertThat(sold).hasValue(1);
          pool.shutdown();
        });
  }

  @Test
  void aPeriodicTaskIsRefusedOnceEvenIfItsFirstRunsOnlyRead() {
    node.run(
        heap -> {
          AtomicLong sold = heap.root("periodic", AtomicLong::new);
          var timer = Executors.newSingleThreadScheduledExecutor();
          var runs = new AtomicInteger();
          var refused = new LinkedBlockingQueue<Boolean>();
          var hasThrown = new CompletableFuture<Boolean>();
          Runnable tick =
              () -> {
                if (hasThrown.join() && runs.incrementAndGet() > 2) {
                  refused.add(isRefused(sold));
                }
              };

          decline(heap, () -> timer.scheduleWithFixedDelay(tick, 0, 1, MILLISECONDS).isDone());
          hasThrown.complete(true);

          assertThat(List.of(refused.take(), refused.take())).containsExactly(true, false);
          timer.shutdown();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherBodyThatSubmitsTheTaskDoesNotFreeIt(boolean isInOneBlock) {
    node.run(
        heap -> {
          AtomicLong sold = heap.root("adopted " + isInOneBlock, AtomicLong::new);
          List<String> lock = heap.root("lock", () -> new ArrayList<String>());
          List<FutureTask<Boolean>> task = new ArrayList<>();
          ExecutorService pool = Executors.newSingleThreadExecutor();
          Runnable twoBodies =
              () -> {
                decline(heap, () -> task.add(new FutureTask<>(() -> isRefused(sold))));
                heap.atomically(List.of(lock), () -> pool.execute(task.get(0)));
              };

          synchronized (isInOneBlock ? lock : new Object()) {
            twoBodies.run();
          }

          assertThat(task.get(0).get()).isTrue();
          assertThat(sold).hasValue(0);
          pool.shutdown();
        });
  }
}

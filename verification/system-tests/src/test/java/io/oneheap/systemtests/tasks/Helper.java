package io.oneheap.systemtests.tasks;

import io.oneheap.systemtests.harness.Stranger;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The ways to have another thread run a task. */
enum Helper implements Executor {
  THREAD(task -> new Thread(task).start()),
  THREAD_NAMED_LIKE_A_NODES(task -> new Thread(task, "oneheap-exporter").start()),
  THREAD_OF_A_THREAD(task -> new Thread(() -> new Thread(task).start()).start()),
  POOL_EXECUTE(task -> Pools.FIXED.execute(task)),
  POOL_SUBMIT(task -> Pools.FIXED.submit(task)),
  SCHEDULED(task -> Pools.SCHEDULED.schedule(task, 1, TimeUnit.MILLISECONDS)),
  FORK_JOIN_EXECUTE(task -> Pools.FORK_JOIN.execute(task)),
  FORK_JOIN_SUBMIT(task -> Pools.FORK_JOIN.submit(task)),
  FORK(task -> Pools.FORK_JOIN.execute(() -> ForkJoinTask.adapt(task).fork())),
  FUTURE(task -> CompletableFuture.runAsync(task)),
  DELAYED(task -> CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS).execute(task)),
  STAGE_THAT_A_STRANGER_COMPLETES(Helper::asStage),
  TIMER(Helper::onTimer),
  VIRTUAL_THREAD(task -> virtual().execute(task));

  private final Executor executor;

  Helper(Executor executor) {
    this.executor = executor;
  }

  /** Loaded only on a node. */
  private static final class Pools {
    static final ExecutorService FIXED = Executors.newSingleThreadExecutor();
    static final ScheduledExecutorService SCHEDULED = Executors.newScheduledThreadPool(1);
    static final ForkJoinPool FORK_JOIN = new ForkJoinPool(2);
    static final Timer TIMER = new Timer(true);
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(task);
  }

  <T> CompletableFuture<T> start(Callable<T> task) {
    return Stranger.start(this, task);
  }

  private static void asStage(Runnable task) {
    CompletableFuture<Void> source = new CompletableFuture<>();
    source.thenRun(task);
    Stranger.start(() -> source.complete(null));
  }

  private static void onTimer(Runnable task) {
    Pools.TIMER.schedule(
        new TimerTask() {
          @Override
          public void run() {
            task.run();
          }
        },
        0);
  }

  /** Returns an executor of virtual threads, on a JDK that has them. */
  private static Executor virtual() {
    try {
      return Runtime.version().feature() < 21
          ? THREAD
          : (Executor) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}

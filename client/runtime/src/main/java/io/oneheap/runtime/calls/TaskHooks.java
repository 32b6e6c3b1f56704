package io.oneheap.runtime.calls;

import io.oneheap.node.threads.Tasks;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.Packages;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.Shareable;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** What executors call as a task passes from one thread to another. Not for programs. */
public final class TaskHooks {
  /** Null until the JVM joins a heap. */
  private static volatile @Nullable Tasks joined;

  private TaskHooks() {}

  public static void connect(Tasks tasks) {
    SignalHooks.connect(tasks.signals);
    joined = tasks;
  }

  /**
   * Called as {@code task} is given to {@code taker}, which is the task itself, or its future, if
   * it is made.
   */
  public static void handOver(Object taker, @Nullable Object task) {
    Tasks tasks = joined;
    if (tasks != null && task != null && !schedulesVirtualThreads(taker) && !servesOthers(task)) {
      tasks.handOver(taker, task);
      Errands.handOver(task);
    }
  }

  /**
   * Called as an item is put in an unshared queue. If that is a pool, the taker is no task, and
   * only waits for the writes that it reads.
   */
  public static void put(Object queue, @Nullable Object item) {
    Tasks tasks = joined;
    if (tasks == null || item == null || servesOthers(item)) {
      return;
    }
    if (tasks.signals.mayTell()
        && (tasks.borrowings().hasTaken(queue, item) || isLibrarysPool(queue))) {
      tasks.signals.tell(System.identityHashCode(item));
      Errands.handOver(item);
    } else {
      handOver(queue, item);
    }
  }

  /**
   * Goes by the name of the class that fills the queue, as HikariCP's {@code ConcurrentBag} does.
   * Any other library may be passing work on.
   */
  private static boolean isLibrarysPool(Object queue) {
    return !(queue instanceof Shareable)
        && StackWalker.getInstance()
            .walk(
                frames ->
                    frames
                        .map(frame -> frame.getClassName().replace('.', '/'))
                        .dropWhile(Packages::isReserved)
                        .limit(1)
                        .filter(name -> name.matches(".*((?<!Thread|Worker)Pool|Bag)"))
                        .anyMatch(name -> !Installation.get().packages().contain(name)));
  }

  /** Precedes the application's {@code notify}, which is how a queue of its own wakes a worker. */
  public static void signal(@Nullable Object monitor) {
    if (joined != null && monitor != null && Shared.handleOf(monitor) == null) {
      handOver(monitor, monitor);
    }
  }

  /** Precedes the application's signal through a latch, a future or another synchronizer. */
  public static void tell(@Nullable Object synchronizer) {
    Tasks tasks = joined;
    if (tasks != null && synchronizer != null && Shared.handleOf(synchronizer) == null) {
      tasks.tell(synchronizer);
    }
  }

  /** Precedes giving any future its outcome. */
  public static void completing(Object future) {
    Tasks tasks = joined;
    if (tasks != null) {
      SignalHooks.writing(future);
      tasks.completing(future);
    }
  }

  /** Follows any look at whether a future has one. */
  public static void lookedAt(Object future) {
    Tasks tasks = joined;
    if (tasks != null) {
      SignalHooks.hear(future);
      tasks.loans.hear(future);
    }
  }

  /** Follows the application's wait for such a signal. */
  public static void hear(Object synchronizer) {
    Tasks tasks = joined;
    if (tasks != null) {
      tasks.hear(synchronizer);
    }
  }

  /**
   * Precedes the release of an unshared semaphore. That is a signal if it began with no permits and
   * has none, and the thread has taken none. Otherwise it is a limiter, whose next taker only
   * waits, as at a pool.
   */
  public static void release(Semaphore semaphore, boolean beganWithPermits) {
    Tasks tasks = joined;
    if (tasks == null || !tasks.signals.mayTell()) {
      return;
    }
    SignalHooks.writing(semaphore);
    if (!beganWithPermits
        && !tasks.borrowings().hasTaken(semaphore, semaphore)
        && semaphore.availablePermits() <= 0) {
      tasks.tell(semaphore);
    }
  }

  /** Follows taking permits from one. */
  public static void acquired(Semaphore semaphore) {
    Tasks tasks = joined;
    if (tasks != null) {
      tasks.borrowings().took(semaphore, semaphore);
      tasks.hear(semaphore);
    }
  }

  /** Called as a thread takes an item from a queue. */
  public static void take(@Nullable Object item, Object queue) {
    Tasks tasks = joined;
    if (tasks != null && item != null && !servesOthers(item)) {
      tasks.borrowings().took(queue, item);
      tasks.take(item);
    }
  }

  /** Called as a thread is woken at an unshared monitor. */
  public static void woken(Object monitor) {
    Tasks tasks = joined;
    if (tasks != null && !servesOthers(monitor)) {
      tasks.take(monitor);
    }
  }

  /** Called as a thread meets an item that stays in its queue, or enters an unshared monitor. */
  public static void receive(@Nullable Object item) {
    Tasks tasks = joined;
    if (tasks != null && item != null) {
      tasks.receive(item);
    }
  }

  /** Called as a fork-join task, such as a part of a parallel stream, is forked. */
  public static void fork(Object task) {
    Tasks tasks = joined;
    if (tasks != null) {
      tasks.fork(task);
      Errands.handOver(task);
    }
  }

  /**
   * Filters a stream's flag, as 0 or 1, as its terminal operation begins. In an atomic body it is
   * not parallel: other threads' parts would be outside the batch, and wait for the body's locks.
   */
  public static int isParallel(int answer) {
    Tasks tasks = joined;
    return answer != 0 && tasks != null && tasks.isInAtomicBody() ? 0 : answer;
  }

  /** Called as {@code ForkJoinTask.invoke} ends, which is how a parallel stream runs. */
  public static void invoked() {
    Tasks tasks = joined;
    if (tasks != null) {
      tasks.invoked();
    }
  }

  /** Its tasks are whole threads, and are handed over by whoever wakes them. */
  private static boolean schedulesVirtualThreads(Object taker) {
    return taker instanceof ForkJoinPool pool
        && pool.getFactory().getClass().getName().startsWith("java.lang.VirtualThread");
  }

  /** These threads, and the JDK's pollers, do no work for the one that starts or asks them. */
  private static boolean servesOthers(Object task) {
    return task instanceof ForkJoinWorkerThread
        || task.getClass().getName().startsWith("sun.nio.ch.Poller")
        || task.getClass()
            .getName()
            .equals("kotlinx.coroutines.scheduling.CoroutineScheduler$Worker")
        || (task instanceof Thread thread && thread.getName().startsWith("oneheap-"));
  }

  /** Called as a task starts. Returns what to run when it ends. */
  public static Runnable begin(Object task) {
    Tasks tasks = joined;
    Runnable end = tasks == null ? null : tasks.begin(task);
    return Errands.begin(task, end == null ? TaskHooks::nothing : end);
  }

  private static void nothing() {}

  /** Replaces the call with which a pool's thread runs its next task. */
  public static void runInPool(Runnable task) {
    Tasks tasks = joined;
    if (tasks == null) {
      task.run();
    } else {
      Errands.swap(Errands.of(task)); // The thread keeps nothing from whoever started it.
      try {
        tasks.runInPool(task);
      } finally {
        Errands.swap(null);
      }
    }
  }
}

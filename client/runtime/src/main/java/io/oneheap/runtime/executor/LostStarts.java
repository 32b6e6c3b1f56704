package io.oneheap.runtime.executor;

import io.oneheap.HeapException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.NodeThread;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.stored.Job;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Keeps a task that ends its JVM from ending one node after another. Once a page's claim has
 * lapsed, each start of its runs is saved in the job, and taken back if the node outlives it. The
 * last start that a run gets is apart from any other run's last, so a task does not fail for the
 * one beside it. Thread-safe. Not for programs.
 */
public final class LostStarts {
  /** A run fails after this many. The death that made its page's claim lapse is not counted. */
  static final int MOST = 3;

  private static final int KEPT_SECONDS = 1;

  /** An outage must not keep the JVM from ending. */
  private static final long EXIT_LIMIT_MILLIS = 5000;

  /** In the whole JVM, since a task ends all executors' runs. */
  private static final AtomicBoolean IS_LAST_UNDER_WAY = new AtomicBoolean();

  private static final Map<Thread, Run> UNDER_WAY = new ConcurrentHashMap<>();

  private LostStarts() {}

  /** Returns how many starts of a run are lost or under way, on other nodes. */
  static int of(Run run) {
    return run.job.openStarts() - (run.isCounted ? 1 : 0);
  }

  static RuntimeException failure() {
    return new IllegalStateException(
        "This task was given up, because "
            + MOST
            + " nodes in turn died while they repeated it. It may need more memory than a node has,"
            + " or end its JVM. Those nodes' logs say why they died.");
  }

  /** Makes a try at a run, and returns its result, or {@code later} if it cannot begin yet. */
  static long around(Run run, int lost, long later, LongSupplier attempt) {
    if (lost == 0 && !run.isCounted && !run.sheet.ticket.hasLapsed()) {
      return attempt.getAsLong();
    }
    boolean isLast = lost == MOST - 1;
    if (isLast && !IS_LAST_UNDER_WAY.compareAndSet(false, true)) {
      return later;
    }
    long result = later;
    try {
      if (run.isCounted || count(run, true)) {
        UNDER_WAY.put(Thread.currentThread(), run);
        result = attempt.getAsLong();
      }
      return result;
    } finally {
      if (isLast) {
        IS_LAST_UNDER_WAY.set(false);
      }
      if (UNDER_WAY.remove(Thread.currentThread()) != null && result != Attempt.OVER) {
        takeBack(run);
      }
    }
  }

  /**
   * A JVM that is told to exit, as in a deploy, does not die of its runs. Call it on the thread
   * that ends the JVM: if that is a run's, its start stays lost.
   */
  public static void takeBackAtExit() {
    UNDER_WAY.remove(Thread.currentThread());
    // The exiting thread may be inside a block or an atomic body.
    NodeThread thread = new NodeThread(LostStarts::takeBackAll, "oneheap-exit");
    try {
      if (!UNDER_WAY.isEmpty() && thread.tryStart()) {
        thread.join(EXIT_LIMIT_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void takeBackAll() {
    for (Thread thread : List.copyOf(UNDER_WAY.keySet())) {
      Run run = UNDER_WAY.remove(thread);
      if (run != null) {
        takeBack(run);
      }
    }
  }

  @SuppressWarnings("EmptyCatch")
  private static void takeBack(Run run) {
    try {
      count(run, false);
    } catch (HeapException e) {
      // This node's next try at the run uses the same count.
    }
  }

  /** Returns false if a thread keeps the job's monitor. */
  private static boolean count(Run run, boolean starts) {
    Node node = Shared.node();
    Strand strand = node.strand();
    Job<?> job = run.job;
    if (!node.lookUps.acquireUnlessKept(strand, job.handle(), Mode.WRITE, KEPT_SECONDS)) {
      return false;
    }
    try {
      job.countStart(run.dueNanos, starts ? 1 : -1);
    } finally {
      node.release(strand, job.handle());
    }
    run.isCounted = starts;
    return true;
  }
}

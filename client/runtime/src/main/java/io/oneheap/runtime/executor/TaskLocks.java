package io.oneheap.runtime.executor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ref;
import io.oneheap.runtime.fields.Layout;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.types.Kinds;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Learns which final fields lead from the tasks of one class to the objects that they lock, so that
 * a later run can be offered to the holder of such a lock. A wrong guess costs only time.
 * Thread-safe.
 */
final class TaskLocks {
  private static final int MAX_DEPTH = 2;
  private static final int MAX_CANDIDATES = 32;

  /** Once a lock is known, or this many runs have shown none, only one in as many is watched. */
  private static final int WATCHED_RUNS = 64;

  /** A shipped run has the lock from its start, so only a task that is seen to be quick counts. */
  private static final long QUICK_NANOS = MILLISECONDS.toNanos(20);

  /** For this long after a class is first seen to name a hot lock, one run goes ahead alone. */
  private static final long SCOUTING_NANOS = SECONDS.toNanos(2);

  private static final ClassValue<TaskLocks> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected TaskLocks computeValue(Class<?> type) {
          return new TaskLocks();
        }
      };

  /** A shared object, and the numbers of the fields that lead to it from a task. */
  record Candidate(Object object, List<Integer> path) {}

  private final CopyOnWriteArrayList<List<Integer>> paths = new CopyOnWriteArrayList<>();
  private final AtomicInteger runs = new AtomicInteger();
  private volatile boolean takesLocks;

  // Guarded by this.
  private @Nullable Long scoutingSinceNanos;
  private @Nullable Thread scout;

  static TaskLocks of(Object task) {
    return BY_CLASS.get(task.getClass());
  }

  /** Returns the lock to offer a run on: one that is known to be hot, or else any that it takes. */
  @Nullable Handle likeliestFor(Object task) {
    Handle best = null;
    for (List<Integer> path : paths) {
      Object object = task;
      for (int number : path) {
        object = finalValue(object, number);
      }
      Handle lock = Shared.handleOf(object);
      best = lock != null && (best == null || !best.isKnownHot()) ? lock : best;
    }
    return best;
  }

  /**
   * Tells whether a run had better wait for another to show which locks its class takes. A crowd
   * that ran in place would have a hot lock visit each node for each run. If not, {@link
   * #endScouting} must follow.
   */
  boolean awaitsScout(Object task) {
    if (!paths.isEmpty() || !namesHotLock(task)) {
      return false;
    }
    takesLocks = true;
    synchronized (this) {
      long now = System.nanoTime();
      scoutingSinceNanos = scoutingSinceNanos == null ? now : scoutingSinceNanos;
      boolean waits = scout != null && now - scoutingSinceNanos < SCOUTING_NANOS;
      scout = scout == null ? Thread.currentThread() : scout;
      return waits;
    }
  }

  synchronized void endScouting() {
    scout = Thread.currentThread().equals(scout) ? null : scout;
  }

  /** It fetches nothing, since the task may not need what it names. */
  private static boolean namesHotLock(Object task) {
    Handle handle = Shared.handleOf(task);
    Slots fields = handle == null ? Slots.of() : Shared.read(handle);
    for (int slot = 0; slot < fields.length(); slot++) {
      if (fields.get(slot) instanceof Ref && Shared.node().resolve(fields, slot).isKnownHot()) {
        return true;
      }
    }
    return false;
  }

  /** Precedes a run in place. Returns the objects to show to {@link #ran}. It may fetch them. */
  List<Candidate> candidatesFor(Object task) {
    int run = takesLocks ? runs.incrementAndGet() : 0;
    if (run == 0 || ((run > WATCHED_RUNS || !paths.isEmpty()) && run % WATCHED_RUNS != 0)) {
      return List.of();
    }
    List<Candidate> found = new ArrayList<>(List.of(new Candidate(task, List.of())));
    for (int i = 0; i < found.size() && found.get(i).path.size() < MAX_DEPTH; i++) {
      Candidate parent = found.get(i);
      int fields = Kinds.of(parent.object.getClass()) instanceof Layout it ? it.slots().length : 0;
      for (int number = 0; number < fields && found.size() < MAX_CANDIDATES; number++) {
        Object child = finalValue(parent.object, number);
        if (child != null && Shared.handleOf(child) != null) {
          found.add(
              new Candidate(
                  child, Stream.concat(parent.path.stream(), Stream.of(number)).toList()));
        }
      }
    }
    return found;
  }

  /** Reads the thread's processor time for a run that is watched. A wait for a lock is no work. */
  static long workNanos(List<Candidate> candidates) {
    ThreadMXBean threads = candidates.isEmpty() ? null : ManagementFactory.getThreadMXBean();
    return threads != null && threads.isThreadCpuTimeSupported() && threads.isThreadCpuTimeEnabled()
        ? threads.getCurrentThreadCpuTime()
        : System.nanoTime();
  }

  /** Follows a run in place, while the strand still has its run lock and all that the task took. */
  void ran(Strand strand, List<Candidate> candidates, long tookNanos) {
    if (strand.locks().count() > 1) {
      takesLocks = true;
    }
    for (Candidate each : tookNanos < QUICK_NANOS ? candidates : List.<Candidate>of()) {
      Handle lock = Shared.handleOf(each.object);
      if (lock != null && strand.locks().include(lock)) {
        paths.addIfAbsent(each.path);
      }
    }
  }

  private static @Nullable Object finalValue(@Nullable Object object, int number) {
    return object != null && Kinds.of(object.getClass()) instanceof Layout layout
        ? layout.finalReference(object, number)
        : null;
  }
}

package io.oneheap.runtime.monitors;

import io.oneheap.UnshareableException;
import io.oneheap.node.api.Node;
import io.oneheap.node.host.TimedCalls;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Patience;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.sharing.HeldMonitors;
import io.oneheap.runtime.sharing.Shared;
import java.lang.management.LockInfo;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Takes and leaves the shared locks of a {@link Visit}: all of them, or none. */
final class VisitLocks {
  /** The threads that are asking for a shared lock. The JVM cannot show whom they wait for. */
  private static final Map<Thread, Handle> ENTERING = new ConcurrentHashMap<>();

  private VisitLocks() {}

  /** Returns false if the thread may go without them, and a stripe that has one is away. */
  static boolean takeEarly(Visit visit, boolean mayGoWithout) {
    return take(visit, lock -> mayGoWithout ? unlessAway(visit, lock) : patiently(visit, lock));
  }

  /** Takes them from inside the real monitor. */
  static void takeLate(Visit visit) {
    boolean mayBeInOtherLock =
        visit.hasLockedOrReadClock || HeldMonitors.current().count() > visit.monitors;
    Predicate<Handle> attempt =
        lock -> mayBeInOtherLock ? unlessDeadlocked(visit, lock) : patiently(visit, lock);
    visit.door().ask(visit, () -> take(visit, attempt));
  }

  private static boolean take(Visit visit, Predicate<Handle> attempt) {
    Node node = Shared.node();
    List<Handle> locks = visit.door().locksOf(visit.monitor);
    visit.resumeDelegated = DelegatedBodies.beforeName();
    visit.holder = holderFor(visit, locks);
    int taken = 0;
    try {
      for (Handle lock : locks) {
        if (node.hotLocks().isSought(lock)) {
          HotLockAdvice.giveForNamed(node, visit.monitor);
        }
        lock.hasOpenTurns = true; // Such a lock is often hot, and its sections brief.
        ENTERING.put(Thread.currentThread(), lock);
        if (!attempt.test(lock)) {
          return false;
        }
        taken++;
      }
      return true;
    } finally {
      ENTERING.remove(Thread.currentThread());
      visit.locks = taken == locks.size() ? locks : locks.subList(0, taken);
      if (taken < locks.size()) {
        giveUp(visit);
      }
    }
  }

  /** A snapshot may take no new lock, so a second strand holds that. */
  private static Strand holderFor(Visit visit, List<Handle> locks) {
    Strand own = visit.strand;
    if (own.mayTakeAnyLock() || own.holds(locks.get(0))) {
      return own;
    }
    for (Visit each = visit.outer; each != null; each = each.outer) {
      if (each.hasLocks() && each.holder.holds(locks.get(0)) && !each.isOnOwnStrand()) {
        return each.holder;
      }
    }
    return Shared.node().newOwnStrand();
  }

  private static boolean patiently(Visit visit, Handle lock) {
    Shared.node().acquireMonitor(visit.holder, lock);
    return true;
  }

  private static boolean unlessAway(Visit visit, Handle lock) {
    long stripes = 1L << Shared.node().stripeOf(lock.id());
    Patience none = new Patience(visit.holder, stripes, 0, Long.MIN_VALUE, false);
    return TimedCalls.run(visit.holder, none, () -> patiently(visit, lock)) != null;
  }

  /** The thread may have an inner lock, which one JVM would have it take only after this one. */
  private static boolean unlessDeadlocked(Visit visit, Handle lock) {
    Node node = Shared.node();
    long limitNanos = node.timeLimit().toNanos();
    TimedCalls.Work<Boolean, InterruptedException> attempt =
        () -> node.acquire(visit.holder, lock, Mode.WRITE, limitNanos);
    visit.holder.takesProgramsLock();
    try {
      while (!Boolean.TRUE.equals(TimedCalls.despiteInterrupts(attempt))) {
        if (holdsUpOtherThread(visit)) {
          throw new UnshareableException(
              ("This thread has waited %d s for %s, and may be in a deadlock. Its block first used"
                      + " shared data inside another lock, such as a logger's."
                      + " Use shared data before that lock, or take heap.lock(name) in"
                      + " place of the monitor.")
                  .formatted(node.timeLimit().toSeconds(), lock.instance()));
        }
      }
      return true;
    } finally {
      visit.holder.tookProgramsLock();
    }
  }

  /** Tells whether a thread waits for a lock of this one's, apart from its named monitors. */
  private static boolean holdsUpOtherThread(Visit visit) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long self = JdkInternals.currentThreadId();
    return threads.getThreadInfo(self) == null // The JVM tells nothing of a virtual thread.
        || Arrays.stream(threads.getThreadInfo(threads.getAllThreadIds()))
            .filter(other -> other != null && other.getLockOwnerId() == self)
            .map(ThreadInfo::getLockInfo)
            .anyMatch(lock -> !isVisited(lock, visit));
  }

  private static boolean isVisited(LockInfo lock, @Nullable Visit visit) {
    return visit != null
        && (lock.getIdentityHashCode() == System.identityHashCode(visit.monitor)
            || isVisited(lock, visit.outer));
  }

  /** Leaves locks under which the thread has done nothing. */
  static void giveUp(Visit visit) {
    List<Handle> locks = visit.locks;
    visit.locks = List.of();
    locks.forEach(lock -> Shared.node().releaseUnchanged(visit.holder, lock));
    visit.holder = visit.strand;
    resumeDelegated(visit);
  }

  private static void resumeDelegated(Visit visit) {
    Runnable resume = visit.resumeDelegated;
    visit.resumeDelegated = null;
    if (resume != null) {
      resume.run();
    }
  }

  static void release(Visit visit) {
    if (visit.isOnOwnStrand()) {
      try {
        release(visit.locks);
      } finally {
        resumeDelegated(visit);
      }
    } else {
      giveUp(visit);
    }
  }

  /** Leaves the thread's own locks, the last one first, whatever that throws. */
  static void release(List<Handle> locks) {
    if (!locks.isEmpty()) {
      try {
        HeapLock.monitorOf(locks.get(locks.size() - 1)).release(Mode.WRITE);
      } finally {
        release(locks.subList(0, locks.size() - 1));
      }
    }
  }

  /** Describes the monitor at which a thread waits, if the current one is inside that. */
  static @Nullable String keepingOut(Thread waiter) {
    Handle lock = ENTERING.get(waiter);
    return lock != null && Shared.node().strand().holds(lock)
        ? String.valueOf(lock.instance())
        : null;
  }
}

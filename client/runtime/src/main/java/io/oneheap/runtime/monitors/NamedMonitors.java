package io.oneheap.runtime.monitors;

import io.oneheap.node.section.Strand;
import io.oneheap.runtime.monitors.Visit.State;
import io.oneheap.runtime.sharing.HeldMonitors;
import io.oneheap.runtime.sharing.MonitorNames;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.sharing.SharedCode;
import io.oneheap.runtime.spi.ExecutorThread;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.types.JoinedHeap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The monitors of unshared objects that have {@link MonitorNames}. A thread always takes the real
 * monitor. It takes the names' shared locks before the first step whose result could show that it
 * did not have them from the start:
 *
 * <ul>
 *   <li>a use of shared data, in the heap or outside it;
 *   <li>another lock or a reading of a clock, if the statement may use shared data after one. Its
 *       code says so ({@link SharedCode}), or it has done so before ({@link Habit}).
 * </ul>
 *
 * <p>A thread that comes to neither never leaves its node. A statement that mostly needs the locks
 * takes them ahead of the real monitor, which is faster: see {@link Door}. Not for programs.
 */
public final class NamedMonitors {
  private static final Runnable BEFORE_USE = NamedMonitors::beforeUse;

  /** Spares most programs any other look. A thread needs to see only its own write. */
  private static boolean isUsed;

  private NamedMonitors() {}

  /** Precedes {@code monitorenter}. A thread that is inside already goes on as it came in. */
  static void enter(Object monitor, int sorts, String statement) {
    if (!JoinedHeap.exists() || !MonitorNames.has(monitor, sorts) || Thread.holdsLock(monitor)) {
      return;
    }
    if (!isUsed) {
      isUsed = true;
    }
    HeldMonitors held = HeldMonitors.current();
    Visit visit = new Visit(monitor, statement, Shared.node().strand(), Visit.innermost(held));
    Door door = visit.doorIfAny();
    if ((sorts & MonitorNames.COPIES) != 0 && MonitorNames.isCopy(monitor)) {
      visit.door().comeEarly(visit, false);
    } else if (door != null && (isEarlyByHabit(visit) || door.isKeptByBody())) {
      door.comeEarly(visit, true);
    }
    held.visit = visit;
  }

  private static boolean isEarlyByHabit(Visit visit) {
    Habit habit = Habit.find(visit);
    if (habit != null) {
      habit.visited();
    }
    // The monitors around it would have to take their locks first, and may not need them.
    // A call that this node is serving would go back to its caller for the same guess.
    return habit != null
        && habit.isEarly()
        && ExecutorThread.guarded() == null
        && (visit.outer == null || visit.outer.state == State.SHARED);
  }

  /** Follows {@code monitorenter}, for any unshared monitor. */
  static void entered(HeldMonitors held) {
    Visit visit = Visit.innermost(held);
    if (visit == null || visit.state != State.OUTSIDE) {
      return;
    }
    visit.monitors = held.count();
    visit.state = State.LOCAL;
    Door door = visit.doorIfAny();
    if (door != null && visit.hasLocks()) {
      door.cameEarly(visit);
    } else if (door != null) {
      door.cameLate(visit);
    }
    watch(visit);
  }

  static void given(Object monitor, @Nullable Object input) {
    Visit visit = isUsed ? Visit.innermost(HeldMonitors.current()) : null;
    if (visit != null && visit.monitor == monitor) {
      visit.isGivenSharedData |= Shared.handleOf(input) != null;
      if (input instanceof Shareable && !(input instanceof Iterable || input instanceof Map)) {
        visit.owner = input;
      }
    }
  }

  /** Has the next use of shared data reported, if a visit from this one outwards needs that. */
  static void watch(Visit visit) {
    visit.strand.beforeNextUse(visit.state == State.SHARED ? null : BEFORE_USE);
  }

  /** Precedes a call that may reach data outside the heap which other nodes use too. */
  public static void reachingOut() {
    Visit visit = isUsed ? Visit.innermost(HeldMonitors.current()) : null;
    if (visit != null) {
      visit.strand.usesSharedData();
    }
  }

  /** Precedes a step that may take an unshared lock, or read a clock. */
  public static void beforeLockOrClock() {
    Visit visit = isUsed ? Visit.innermost(HeldMonitors.current()) : null;
    if (visit != null && visit.state != State.SHARED) {
      beforeLockOrClock(visit);
    }
  }

  /** Precedes the program's taking a real monitor. */
  static void beforeMonitor(Object monitor) {
    Visit visit = isUsed ? Visit.innermost(HeldMonitors.current()) : null;
    if (visit != null && visit.state != State.SHARED && !Thread.holdsLock(monitor)) {
      beforeLockOrClock(visit);
    }
  }

  /** Judges each visit at its first such step. */
  private static void beforeLockOrClock(Visit innermost) {
    for (Visit visit = innermost; visit != null; visit = visit.outer) {
      if (visit.state == State.LOCAL && !visit.hasLockedOrReadClock) {
        visit.hasLockedOrReadClock = true; // First, since reading the code may come back here.
        Habit habit = Habit.find(visit);
        if ((habit != null && habit.usesAfterLockOrClock)
            || visit.isGivenSharedData
            || SharedCode.followsLockOrClockIn(visit.statement, visit.owner)) {
          visit.hasLockedOrReadClock = false; // That step has yet to come.
          share(visit, innermost);
          return;
        }
      }
    }
  }

  private static void beforeUse() {
    Visit innermost = Visit.innermost(HeldMonitors.current());
    if (innermost != null) {
      share(innermost, innermost);
    }
  }

  private static void share(Visit visit, Visit innermost) {
    Strand strand = innermost.strand;
    strand.beforeNextUse(null);
    try {
      shareOutermostFirst(visit);
    } finally {
      watch(innermost);
    }
  }

  private static void shareOutermostFirst(@Nullable Visit visit) {
    if (visit == null || visit.state == State.SHARED) {
      return;
    }
    shareOutermostFirst(visit.outer);
    if (visit.state == State.OUTSIDE) {
      return;
    }
    Habit habit = Habit.of(visit);
    if (visit.hasLockedOrReadClock && !habit.usesAfterLockOrClock) {
      habit.usesAfterLockOrClock = true; // Before the wait, so that no other thread follows.
    }
    if (!visit.hasLocks()) {
      VisitLocks.takeLate(visit);
    }
    if (!visit.hasLocks()) {
      throw new IllegalStateException("A thread would use shared data without a monitor's lock.");
    }
    habit.used();
    visit.state = State.SHARED;
  }

  /** Describes the monitor at which a thread waits, if the current one is inside that. */
  public static @Nullable String keepingOut(Thread waiter) {
    return VisitLocks.keepingOut(waiter);
  }

  /** Follows {@code monitorexit}, for any unshared monitor. */
  static void leave(HeldMonitors held, Object monitor) {
    Visit visit = Visit.innermost(held);
    if (visit == null || visit.monitor != monitor || held.contains(monitor)) {
      return;
    }
    held.visit = visit.outer;
    visit.strand.beforeNextUse(null);
    try {
      visit.leftMonitor();
      if (visit.hasLocks() && visit.state == State.OUTSIDE) {
        visit.door().withdraw();
      }
      if (visit.hasLocks()) {
        VisitLocks.release(visit);
      }
    } finally {
      if (visit.outer != null) {
        watch(visit.outer);
      }
    }
  }
}

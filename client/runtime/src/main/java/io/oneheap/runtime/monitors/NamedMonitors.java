package io.oneheap.runtime.monitors;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.calls.SignalHooks;
import io.oneheap.runtime.sharing.HeldMonitors;
import io.oneheap.runtime.sharing.MonitorHabit;
import io.oneheap.runtime.sharing.MonitorLocks;
import io.oneheap.runtime.sharing.MonitorNames;
import io.oneheap.runtime.sharing.MonitorVisit;
import io.oneheap.runtime.sharing.MonitorVisit.State;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.types.JoinedHeap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The monitors of unshared objects that have {@link MonitorNames}. A thread always takes the real
 * monitor, and has the shared lock of the name before it first uses shared data in there. What it
 * does until then cannot affect another node, and a thread that uses none never leaves its own.
 *
 * <p>A {@link MonitorHabit} says whether the shared lock is taken ahead of the real monitor. Not
 * for programs.
 */
public final class NamedMonitors {
  /** The threads that are asking for a shared lock. The JVM cannot show whom they wait for. */
  private static final Map<Thread, Handle> ENTERING = new ConcurrentHashMap<>();

  private static final Runnable BEFORE_USE = NamedMonitors::beforeUse;

  private NamedMonitors() {}

  /** Precedes {@code monitorenter}. A thread that is inside already goes on as it came in. */
  static void enter(Object monitor, int sorts) {
    if (!JoinedHeap.exists() || !MonitorNames.has(monitor, sorts) || Thread.holdsLock(monitor)) {
      return;
    }
    Strand strand = Shared.node().strand();
    if (!strand.mayTakeAnyLock()) {
      return;
    }
    HeldMonitors held = HeldMonitors.current();
    MonitorVisit visit = new MonitorVisit(monitor, strand, held.visit);
    if ((sorts & MonitorNames.COPIES) != 0 && MonitorNames.isCopy(monitor)) {
      stayEarly(visit);
    }
    if (visit.isEarly()) {
      takeEarly(visit);
    }
    held.visit = visit;
  }

  private static void stayEarly(MonitorVisit visit) {
    MonitorHabit habit = visit.requireHabit();
    if (!habit.isAlwaysEarly()) {
      synchronized (visit.monitor) {
        habit.stayEarly();
      }
    }
  }

  private static void takeEarly(MonitorVisit visit) {
    visit.strand.usesSharedData(); // The monitors around this one take their locks first.
    Handle lock = lockOf(visit);
    boolean isKept = visit.strand.holds(lock);
    while (visit.lock == null && visit.isEarly()) {
      if (!isKept) {
        NamedWaits.letWokenPass(lock);
      }
      acquire(visit, lock);
      if (visit.isEarly() && (isKept || !NamedWaits.isRetaken(lock))) {
        visit.lock = lock;
        SignalHooks.entering(visit.monitor);
      } else { // A thread inside needs the lock, or may, since the habit has changed.
        Shared.node().releaseUnchanged(visit.strand, lock);
      }
    }
  }

  static Handle lockOf(MonitorVisit visit) {
    return MonitorLocks.named("the monitor of " + MonitorNames.of(visit.monitor));
  }

  private static void acquire(MonitorVisit visit, Handle lock) {
    Node node = Shared.node();
    if (node.hotLocks().isSought(lock)) {
      HotLockAdvice.giveForNamed(node, visit.monitor);
    }
    lock.hasOpenTurns = true; // Such a lock is often hot, and its sections brief.
    ENTERING.put(Thread.currentThread(), lock);
    try {
      node.acquireMonitor(visit.strand, lock);
    } finally {
      ENTERING.remove(Thread.currentThread());
    }
  }

  /** Follows {@code monitorenter}, for any unshared monitor. */
  static void entered(HeldMonitors held) {
    MonitorVisit visit = held.visit;
    if (visit == null || visit.state != State.OUTSIDE) {
      return;
    }
    visit.monitors = held.count();
    cameIn(visit);
    MonitorHabit habit = visit.habit;
    if (habit != null) {
      Strand strand = visit.strand;
      habit.visited(visit.lock != null && !strand.isAtomic() && strand.holds(visit.lock));
    }
    watch(visit);
  }

  /** Follows an entry, or a wait, with no shared lock. The habit may have changed meanwhile. */
  static void cameIn(MonitorVisit visit) {
    try {
      if (visit.lock == null && visit.isEarly()) {
        visit.strand.usesSharedData();
        Handle lock = lockOf(visit);
        NamedWaits.retake(visit.monitor, lock);
        tookInside(visit, lock);
      }
    } finally {
      visit.state = State.LOCAL;
    }
  }

  private static void tookInside(MonitorVisit visit, Handle lock) {
    visit.lock = lock;
    if (visit.strand.isAtomic()) {
      visit.requireHabit().turnEarly(); // The body keeps the lock, and may come to the door again.
    }
  }

  /** Has the next use of shared data reported, if a visit from this one outwards needs that. */
  static void watch(MonitorVisit visit) {
    visit.strand.beforeNextUse(visit.state == State.SHARED ? null : BEFORE_USE);
  }

  /** Precedes a call that may reach data outside the heap which other nodes use too. */
  public static void reachingOut() {
    if (JoinedHeap.exists()) {
      MonitorVisit visit = HeldMonitors.current().visit;
      if (visit != null) {
        visit.strand.usesSharedData();
      }
    }
  }

  private static void beforeUse() {
    HeldMonitors held = HeldMonitors.current();
    MonitorVisit innermost = held.visit;
    if (innermost != null && innermost.strand.mayTakeAnyLock()) {
      innermost.strand.beforeNextUse(null);
      try {
        share(innermost, held.count());
      } finally {
        watch(innermost);
      }
    }
  }

  /** Takes the locks in the order in which the thread entered the monitors. */
  private static void share(@Nullable MonitorVisit visit, int monitors) {
    if (visit == null || visit.state == State.SHARED) {
      return;
    }
    share(visit.outer, monitors);
    if (visit.state == State.OUTSIDE) {
      return;
    }
    MonitorHabit habit = visit.requireHabit();
    if (visit.lock == null) {
      Handle lock = lockOf(visit);
      acquire(visit, lock);
      tookInside(visit, lock);
      if (monitors > visit.monitors) {
        habit.stayEarly(); // It has waited with an inner monitor, which one JVM never does.
      }
    }
    habit.used();
    visit.state = State.SHARED;
  }

  /** Describes the monitor at which a thread waits, if the current one is inside that. */
  public static @Nullable String keepingOut(Thread waiter) {
    Handle lock = ENTERING.get(waiter);
    return lock != null && Shared.node().strand().holds(lock)
        ? String.valueOf(lock.instance())
        : null;
  }

  /** Follows {@code monitorexit}, for any unshared monitor. */
  static void leave(HeldMonitors held, Object monitor) {
    MonitorVisit visit = held.visit;
    if (visit == null || visit.monitor != monitor || held.contains(monitor)) {
      return;
    }
    held.visit = visit.outer;
    visit.strand.beforeNextUse(null);
    try {
      if (visit.lock != null) {
        HeapLock.monitorOf(visit.lock).release(Mode.WRITE);
      }
    } finally {
      if (visit.outer != null) {
        watch(visit.outer);
      }
    }
  }
}

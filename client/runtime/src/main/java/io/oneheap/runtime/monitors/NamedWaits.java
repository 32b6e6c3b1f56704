package io.oneheap.runtime.monitors;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.calls.TaskHooks;
import io.oneheap.runtime.jvm.Background;
import io.oneheap.runtime.monitors.Visit.State;
import io.oneheap.runtime.sharing.HeldMonitors;
import io.oneheap.runtime.sharing.MonitorLocks;
import io.oneheap.runtime.sharing.Shared;
import java.util.List;

/**
 * {@code wait} and {@code notify} in {@link NamedMonitors}. Every waiter sleeps in the real
 * monitor. One that has the shared locks may be waiting for shared data, so other nodes wake it
 * too, by any of the monitor's names.
 */
@SuppressWarnings("WaitNotInLoop") // The loop is the caller's.
final class NamedWaits {
  private interface Sleep {
    void run() throws InterruptedException;
  }

  private NamedWaits() {}

  static void await(Visit visit, long limitNanos) throws InterruptedException {
    if (Shared.handleOf(visit.monitor) != null) { // It was stored with this thread inside.
      Waiters.requireAbleToWait();
      visit.strand.usesSharedData();
      HeldMonitors.current().leave(HeldMonitors.current().requireInherited(visit.monitor));
    } else if (!visit
        .isOnOwnStrand()) { // Nothing that it can see will change, so it waits as a local one.
      VisitLocks.giveUp(visit);
    }
    visit.strand.beforeNextUse(null); // The list of waiters is not the program's data.
    try {
      if (visit.hasLocks()) {
        awaitWithLocks(visit, limitNanos);
      } else {
        awaitLocally(visit, limitNanos);
      }
    } finally {
      watchAgain();
      HeldMonitors.current().inheritIfShared(visit.monitor);
    }
    TaskHooks.entered(visit.monitor);
  }

  private static void awaitLocally(Visit visit, long limitNanos) throws InterruptedException {
    visit.state = State.OUTSIDE;
    visit.hasLockedOrReadClock = false; // A second look judges what follows the wait.
    try {
      sleep(visit, limitNanos);
    } finally {
      visit.state = State.LOCAL;
    }
  }

  private static void awaitWithLocks(Visit visit, long limitNanos) throws InterruptedException {
    Door door = visit.door();
    Sleep sleep =
        () -> {
          try {
            sleep(visit, limitNanos);
          } finally {
            visit.isAsking = true; // It takes its locks back from inside.
          }
        };
    door.waiters++;
    try {
      awaitAny(visit.locks, visit.monitor, sleep);
    } finally {
      door.waiters--;
      door.left(visit);
      visit.isAsking = false;
    }
  }

  /** Waits for a thread that has no real monitor, until any of its locks is signalled. */
  static void awaitAny(List<Handle> locks, long limitNanos) throws InterruptedException {
    Object bell = new Object();
    synchronized (bell) {
      awaitAny(locks, bell, () -> sleep(bell, limitNanos));
    }
  }

  /**
   * Leaves the locks, the last one first, sleeps, and takes them back in order. For each, another
   * thread watches the heap and rings the bell.
   */
  private static void awaitAny(List<Handle> locks, Object bell, Sleep sleep)
      throws InterruptedException {
    if (locks.isEmpty()) {
      sleep.run();
      return;
    }
    HeapLock.Sleep watching =
        (waiters, generation) -> {
          Thread watcher =
              Background.start(() -> EarlyWaits.watch(bell, waiters, generation, Waiters.FOREVER));
          try {
            awaitAny(locks.subList(0, locks.size() - 1), bell, sleep);
          } finally {
            watcher.interrupt();
          }
        };
    HeapLock.monitorOf(locks.get(locks.size() - 1))
        .await(Waiters.MONITOR, watching, HeapLock.PATIENTLY);
  }

  private static void watchAgain() {
    NamedMonitors.watch(requireNonNull(Visit.innermost(HeldMonitors.current())));
  }

  private static void sleep(Visit visit, long limitNanos) throws InterruptedException {
    HeldMonitors held = HeldMonitors.current();
    visit.leftMonitor();
    // A sharer sets the handle and then reads this note. So it wakes us, or we see the handle.
    held.awaiting(visit.monitor);
    try {
      if (visit.hasLocks() || MonitorLocks.of(visit.monitor) == null) {
        sleep(visit.monitor, limitNanos);
      }
    } finally {
      held.awaiting(null);
      Door door = visit.doorIfAny();
      if (door != null) {
        door.cameLate(visit);
      }
    }
  }

  private static void sleep(Object monitor, long limitNanos) throws InterruptedException {
    long nanos = limitNanos == Waiters.FOREVER ? 0 : limitNanos;
    monitor.wait(nanos / Monitors.NANOS_PER_MILLI, (int) (nanos % Monitors.NANOS_PER_MILLI));
  }

  /** Wakes the waiters of this node, and those of the others if the monitor has a name. */
  static void signal(Object monitor, boolean all) {
    Visit visit = Visit.to(monitor);
    boolean mayWakeOthers = visit != null && visit.strand.mayTakeAnyLock();
    if (visit != null && mayWakeOthers && !visit.hasLocks() && FarWaiters.mustBeWoken(visit)) {
      visit.strand.usesSharedData();
    }
    if (visit != null && mayWakeOthers && visit.hasLocks()) {
      visit.strand.beforeNextUse(null);
      try {
        visit.locks.forEach(lock -> HeapLock.monitorOf(lock).signal());
      } finally {
        watchAgain();
      }
    }
    Door door = visit == null ? Door.find(monitor) : visit.doorIfAny();
    if (all || (visit != null && visit.hasLocks()) || (door != null && door.hasThreadAside())) {
      monitor.notifyAll();
    } else {
      monitor.notify();
    }
  }
}

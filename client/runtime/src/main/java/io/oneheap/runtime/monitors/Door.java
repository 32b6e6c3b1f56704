package io.oneheap.runtime.monitors;

import io.oneheap.node.host.TimedCalls;
import io.oneheap.node.object.Handle;
import io.oneheap.runtime.calls.SignalHooks;
import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.sharing.HeldMonitors;
import io.oneheap.runtime.sharing.MonitorLocks;
import io.oneheap.runtime.sharing.MonitorNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Lets two orders meet at one named monitor. An <i>early</i> thread takes the shared locks ahead of
 * the real monitor, and a <i>late</i> one from inside it.
 *
 * <p>They would deadlock if an early thread stood at the real monitor with a late one inside. So
 * each announces itself, and then looks for the other. An early thread waits for a late one to
 * leave, and gives the locks up if that asks for them. A late one that has just come in steps aside
 * for an early one.
 *
 * <p>A door is made inside the real monitor, so no late thread can have missed it.
 */
@SuppressWarnings("WaitNotInLoop") // The loop is the caller's.
final class Door {
  private static final long LONGEST_PAUSE_NANOS = 1_000_000;
  private static final WeakIdentityMap<Door> ALL = new WeakIdentityMap<>(gone -> {});

  private record Locks(List<String> names, List<Handle> handles) {}

  /** By statement. Only a service's door has any. */
  final Map<String, Habit> habits = new ConcurrentHashMap<>(1);

  /** The grant of each lock under which no other node waited. Guarded by the real monitor. */
  final Map<Handle, Long> unawaited = new HashMap<>(2);

  /** Counts the threads that have the shared locks, and have yet to enter or may do so again. */
  private final AtomicInteger claims = new AtomicInteger();

  /** Counts those of atomic bodies, which keep the shared locks after they leave the monitor. */
  private final AtomicInteger bodies = new AtomicInteger();

  /** The visit that is inside without the shared locks. */
  private final AtomicReference<@Nullable Visit> late = new AtomicReference<>();

  private volatile @Nullable Locks locks;

  /** Counts the threads that have stepped aside. Guarded by the real monitor. */
  private int aside;

  /** Counts those in the program's own {@code wait} with shared locks. Likewise. */
  int waiters;

  private Door() {}

  static @Nullable Door find(Object monitor) {
    return ALL.isEmpty() || HashHeaders.isUnhashed(monitor) ? null : ALL.get(monitor);
  }

  static Door of(Visit visit) {
    Door known = find(visit.monitor);
    if (known != null) {
      return known;
    }
    synchronized (visit.monitor) {
      Door made = new Door();
      made.late.set(visit.state == Visit.State.OUTSIDE ? null : visit);
      return Objects.requireNonNullElse(ALL.putIfAbsent(visit.monitor, made), made);
    }
  }

  /** Returns the monitor's shared locks, in the order in which every node takes them. */
  List<Handle> locksOf(Object monitor) {
    List<String> names = MonitorNames.of(monitor);
    Locks known = locks;
    if (known == null || !known.names.equals(names)) {
      known = new Locks(names, MonitorLocks.ofNames(monitor, names));
      locks = known;
    }
    return known.handles;
  }

  boolean isKeptByBody() {
    return bodies.get() > 0;
  }

  /** Takes the shared locks ahead of the real monitor. If it may, it goes without in an outage. */
  void comeEarly(Visit visit, boolean mayGoWithout) {
    visit.strand.usesSharedData(); // The monitors around this one take their locks first.
    boolean hadLocks = locksOf(visit.monitor).stream().anyMatch(visit.strand::holds);
    while (VisitLocks.takeEarly(visit, mayGoWithout)) {
      claims.incrementAndGet();
      if (hadLocks || awaitLateThread()) {
        SignalHooks.entering(visit.monitor);
        return;
      }
      claims.decrementAndGet();
      VisitLocks.giveUp(visit);
      synchronized (visit.monitor) {
        // The thread that asked has had its turn.
      }
    }
  }

  /** Returns false if a late thread needs the locks before it can leave. */
  private boolean awaitLateThread() {
    long pauseNanos = 1;
    for (Visit inside = late.get(); inside != null; inside = late.get()) {
      if (inside.waitsForLocks()) {
        return false;
      }
      LockSupport.parkNanos(pauseNanos);
      pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
    }
    return true;
  }

  /** Follows an early thread's entry. */
  void cameEarly(Visit visit) {
    claimForBody(visit);
    claims.decrementAndGet();
    if (aside > 0 && waiters == 0) {
      visit.monitor.notifyAll();
    }
  }

  /** Follows the exit of an early thread that had no memory to note its entry. */
  void withdraw() {
    claims.decrementAndGet();
  }

  /** Follows an entry, or a wait, with no shared lock. */
  void cameLate(Visit visit) {
    late.set(visit);
    while (claims.get() > 0) {
      late.set(null);
      TimedCalls.despiteInterrupts(() -> stepAside(visit.monitor));
      late.set(visit);
    }
  }

  private boolean stepAside(Object monitor) throws InterruptedException {
    aside++;
    HeldMonitors.current().awaiting(monitor);
    try {
      monitor.wait(1);
      return true;
    } finally {
      HeldMonitors.current().awaiting(null);
      aside--;
    }
  }

  /** A thread that has stepped aside would swallow a notification that is meant for one waiter. */
  boolean hasThreadAside() {
    return aside > 0;
  }

  /** Runs a late thread's wait for the shared locks. */
  void ask(Visit visit, Runnable taking) {
    visit.isAsking = true;
    try {
      taking.run();
      claimForBody(visit);
      late.set(null);
    } finally {
      visit.isAsking = false;
    }
  }

  private void claimForBody(Visit visit) {
    if (visit.isOnOwnStrand() && visit.strand.isAtomic()) {
      bodies.incrementAndGet();
      claims.incrementAndGet();
      visit.strand.whenBodyEnds(this::endClaimOfBody);
    }
  }

  private void endClaimOfBody() {
    bodies.decrementAndGet();
    claims.decrementAndGet();
  }

  /** Precedes a wait, or follows the exit. */
  void left(Visit visit) {
    late.compareAndSet(visit, null);
  }
}

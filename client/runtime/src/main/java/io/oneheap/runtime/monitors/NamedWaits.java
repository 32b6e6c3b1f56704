package io.oneheap.runtime.monitors;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.api.Node;
import io.oneheap.node.host.TimedCalls;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.jvm.Background;
import io.oneheap.runtime.sharing.HeldMonitors;
import io.oneheap.runtime.sharing.MonitorVisit;
import io.oneheap.runtime.sharing.MonitorVisit.State;
import io.oneheap.runtime.sharing.Shared;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * {@code wait} and {@code notify} in {@link NamedMonitors}. Every waiter sleeps in the real
 * monitor. One that has the shared lock may be waiting for shared data, so other nodes wake it too.
 */
@SuppressWarnings("WaitNotInLoop") // The loop is the caller's.
final class NamedWaits {
  private static final long FIRST_TRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long LONGEST_TRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A thread that is inside a real monitor, and has yet to get the shared lock. */
  private record Woken(Object monitor, Handle lock, CountDownLatch isBack) {}

  private static final Queue<Woken> WOKEN = new ConcurrentLinkedQueue<>();

  private NamedWaits() {}

  static void await(MonitorVisit visit, long limitNanos) throws InterruptedException {
    Handle lock = visit.lock;
    if (lock == null) {
      visit.state = State.OUTSIDE;
      try {
        sleep(visit.monitor, limitNanos);
      } finally {
        NamedMonitors.cameIn(visit);
      }
      return;
    }
    visit.strand.beforeNextUse(null); // The list of waiters is not the program's data.
    try {
      HeapLock.monitorOf(lock)
          .await(
              Waiters.MONITOR,
              (waiters, generation) -> sleep(visit.monitor, waiters, generation, limitNanos),
              (node, strand, handle, mode) -> retake(visit.monitor, handle));
    } finally {
      watchAgain();
    }
  }

  private static void watchAgain() {
    NamedMonitors.watch(requireNonNull(HeldMonitors.current().visit));
  }

  /** Another thread watches the heap on this one's behalf. */
  private static void sleep(Object monitor, Waiters waiters, Handle generation, long limitNanos)
      throws InterruptedException {
    Thread watcher =
        Background.start(() -> EarlyWaits.watch(monitor, waiters, generation, Waiters.FOREVER));
    try {
      sleep(monitor, limitNanos);
    } finally {
      watcher.interrupt();
    }
  }

  private static void sleep(Object monitor, long limitNanos) throws InterruptedException {
    long nanos = limitNanos == Waiters.FOREVER ? 0 : limitNanos;
    EarlyWaits.awaitUnshared(
        monitor, nanos / Monitors.NANOS_PER_MILLI, (int) (nanos % Monitors.NANOS_PER_MILLI));
  }

  /** Wakes the waiters of this node, and those of the others if the monitor has a name. */
  static void signal(Object monitor, boolean all) {
    MonitorVisit visit = HeldMonitors.current().visitTo(monitor);
    if (visit != null && visit.lock == null && FarWaiters.mustBeWoken(visit)) {
      visit.strand.usesSharedData();
    }
    Handle lock = visit == null ? null : visit.lock;
    if (visit != null && lock != null) {
      visit.strand.beforeNextUse(null);
      try {
        HeapLock.monitorOf(lock).signal();
      } finally {
        watchAgain();
      }
    }
    if (all || lock != null || hasWoken(monitor)) {
      monitor.notifyAll();
    } else {
      monitor.notify();
    }
  }

  /** A pause in {@link #retake} would swallow a notification that is meant for one waiter. */
  private static boolean hasWoken(Object monitor) {
    return !WOKEN.isEmpty() && WOKEN.stream().anyMatch(woken -> woken.monitor == monitor);
  }

  static boolean isRetaken(Handle lock) {
    return !WOKEN.isEmpty() && WOKEN.stream().anyMatch(woken -> woken.lock.equals(lock));
  }

  static void letWokenPass(Handle lock) {
    if (WOKEN.isEmpty()) {
      return;
    }
    for (Woken woken : WOKEN.stream().filter(each -> each.lock.equals(lock)).toList()) {
      TimedCalls.despiteInterrupts(() -> woken.isBack.await(Waiters.FOREVER, TimeUnit.NANOSECONDS));
    }
  }

  /**
   * Takes the shared lock from inside the real monitor. Another thread of this node may have that
   * lock and wait for the monitor, so this one steps aside between its tries. Newcomers wait for
   * it, or it might never get in.
   */
  static boolean retake(Object monitor, Handle lock) {
    Woken woken = new Woken(monitor, lock, new CountDownLatch(1));
    WOKEN.add(woken);
    try {
      return Boolean.TRUE.equals(TimedCalls.despiteInterrupts(() -> keepTrying(monitor, lock)));
    } finally {
      WOKEN.removeIf(each -> each.isBack == woken.isBack);
      woken.isBack.countDown();
    }
  }

  private static boolean keepTrying(Object monitor, Handle lock) throws InterruptedException {
    Node node = Shared.node();
    long tryNanos = FIRST_TRY_NANOS;
    while (!node.acquire(node.strand(), lock, Mode.WRITE, tryNanos)) {
      EarlyWaits.awaitUnshared(monitor, 1, 0);
      tryNanos = Math.min(tryNanos + tryNanos / 2, LONGEST_TRY_NANOS);
    }
    return true;
  }
}

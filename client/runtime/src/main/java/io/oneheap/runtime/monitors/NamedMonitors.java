package io.oneheap.runtime.monitors;

import io.oneheap.node.api.Node;
import io.oneheap.node.host.TimedCalls;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.calls.SignalHooks;
import io.oneheap.runtime.jvm.Background;
import io.oneheap.runtime.sharing.HeldMonitors;
import io.oneheap.runtime.sharing.MonitorLocks;
import io.oneheap.runtime.sharing.MonitorNames;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.types.JoinedHeap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The monitors of unshared objects that have {@link MonitorNames}. A thread takes the shared lock
 * of the name, and then the real monitor. So it also keeps out the threads of its node that take
 * only the real one: in a library, by a static field, or since before the node joined.
 *
 * <p>Only a thread that returns from {@code wait} has the two in the other order. See {@link
 * #retake}. Not for programs.
 */
@SuppressWarnings("WaitNotInLoop") // The loop is the caller's.
public final class NamedMonitors {
  private static final long FIRST_TRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long LONGEST_TRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A thread that has woken inside a real monitor, and has yet to get the shared lock back. */
  private record Woken(Object monitor, Handle lock, CountDownLatch isBack) {}

  private static final Queue<Woken> WOKEN = new ConcurrentLinkedQueue<>();

  /** The threads that are asking for a shared lock. The JVM cannot show whom they wait for. */
  private static final Map<Thread, Handle> ENTERING = new ConcurrentHashMap<>();

  private NamedMonitors() {}

  /** Precedes {@code monitorenter}. A thread that is inside already goes on as it came in. */
  static void enter(Object monitor, int sorts) {
    String name = JoinedHeap.exists() ? MonitorNames.of(monitor, sorts) : null;
    if (name != null && !Thread.holdsLock(monitor)) {
      take(monitor, MonitorLocks.named("the monitor of " + name));
    }
  }

  private static void take(Object monitor, Handle lock) {
    Node node = Shared.node();
    Strand strand = node.strand();
    if (strand.isInSnapshot()) {
      return; // It takes no shared locks.
    }
    if (node.hotLocks().isSought(lock)) {
      HotLockAdvice.giveForNamed(node, monitor);
    }
    if (!WOKEN.isEmpty() && !strand.holds(lock)) {
      letWokenPass(lock);
    }
    lock.hasOpenTurns = true; // Such a lock is often hot, and its sections brief.
    HeldMonitors held = HeldMonitors.current();
    HeldMonitors.Named hold = held.newNamed(monitor, lock); // While a lack of memory does no harm.
    ENTERING.put(Thread.currentThread(), lock);
    try {
      node.acquireMonitor(strand, lock);
    } finally {
      ENTERING.remove(Thread.currentThread());
    }
    held.addNamed(hold);
    SignalHooks.entering(monitor);
  }

  /** Describes the monitor at which a thread waits, if the current one is inside that. */
  public static @Nullable String keepingOut(Thread waiter) {
    Handle lock = ENTERING.get(waiter);
    return lock != null && Shared.node().strand().holds(lock)
        ? String.valueOf(lock.instance())
        : null;
  }

  private static void letWokenPass(Handle lock) {
    for (Woken woken : WOKEN.stream().filter(each -> each.lock.equals(lock)).toList()) {
      TimedCalls.despiteInterrupts(() -> woken.isBack.await(Waiters.FOREVER, TimeUnit.NANOSECONDS));
    }
  }

  /** Follows {@code monitorexit}. */
  static void leave(HeldMonitors held, Object monitor) {
    Handle lock = held.removeNamed(monitor);
    if (lock != null) {
      HeapLock.monitorOf(lock).release(Mode.WRITE);
    }
  }

  /** Wakes the waiters of this node, and of the others if the thread has the shared lock. */
  static void signal(Object monitor, boolean all) {
    Handle lock = HeldMonitors.current().namedLockOf(monitor);
    if (lock != null) {
      HeapLock.monitorOf(lock).signal();
    }
    if (all || lock != null || isRetaken(monitor)) {
      monitor.notifyAll();
    } else {
      monitor.notify();
    }
  }

  /** A pause in {@link #retake} would swallow a notification that is meant for one waiter. */
  private static boolean isRetaken(Object monitor) {
    return !WOKEN.isEmpty() && WOKEN.stream().anyMatch(woken -> woken.monitor == monitor);
  }

  /** Leaves both locks. The thread sleeps in the real monitor, and another watches the heap. */
  static void await(Object monitor, Handle lock, long limitNanos) throws InterruptedException {
    HeapLock.monitorOf(lock)
        .await(
            Waiters.MONITOR,
            (waiters, generation) -> sleep(monitor, waiters, generation, limitNanos),
            (node, strand, handle, mode) -> retake(monitor, handle));
  }

  private static void sleep(Object monitor, Waiters waiters, Handle generation, long limitNanos)
      throws InterruptedException {
    Thread watcher =
        Background.start(() -> EarlyWaits.watch(monitor, waiters, generation, Waiters.FOREVER));
    try {
      EarlyWaits.awaitUnshared(
          monitor,
          limitNanos / Monitors.NANOS_PER_MILLI,
          (int) (limitNanos % Monitors.NANOS_PER_MILLI));
    } finally {
      watcher.interrupt();
    }
  }

  /**
   * Takes the shared lock from inside the real monitor. Another thread of this node may have that
   * lock and wait for the monitor, so this one steps aside between its tries. Newcomers wait for
   * it, or it might never get in.
   */
  private static boolean retake(Object monitor, Handle lock) {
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

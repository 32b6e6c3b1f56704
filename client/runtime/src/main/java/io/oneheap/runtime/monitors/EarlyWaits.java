package io.oneheap.runtime.monitors;

import io.oneheap.HeapException;
import io.oneheap.node.object.Handle;
import io.oneheap.runtime.calls.TaskHooks;
import io.oneheap.runtime.jvm.Background;
import io.oneheap.runtime.sharing.HeldMonitors;
import io.oneheap.runtime.sharing.InheritedMonitor;
import io.oneheap.runtime.sharing.MonitorLocks;

/**
 * {@code wait} for a thread that entered an object's real monitor before the object was shared.
 * Other such threads need that monitor to go on, so it must sleep in the real {@code wait}.
 */
@SuppressWarnings("WaitNotInLoop") // The loop is the caller's.
final class EarlyWaits {
  private EarlyWaits() {}

  /** Sharing the object wakes the thread, which then returns with the shared lock. */
  static void awaitUnshared(Object object, long millis, int nanos) throws InterruptedException {
    HeldMonitors held = HeldMonitors.current();
    // The sharer sets the handle and then reads this note. So it wakes us, or we see the handle.
    held.awaiting(object);
    try {
      if (MonitorLocks.of(object) == null) {
        object.wait(millis, nanos);
      }
    } finally {
      held.awaiting(null);
      held.inheritIfShared(object);
    }
    TaskHooks.entered(object);
  }

  /** Another thread watches the heap on this one's behalf. */
  static void awaitShared(Object object, Handle handle, long limitNanos)
      throws InterruptedException {
    HeldMonitors held = HeldMonitors.current();
    Waiters.requireAbleToWait();
    InheritedMonitor inherited = held.requireInherited(object);
    Waiters waiters = Waiters.onMonitor(handle);
    Handle generation = waiters.join();
    held.leave(inherited);
    Thread watcher = Background.start(() -> watch(object, waiters, generation, limitNanos));
    try {
      object.wait();
    } finally {
      watcher.interrupt();
      held.inheritIfShared(object);
      waiters.leave(generation);
    }
  }

  static void watch(Object object, Waiters waiters, Handle generation, long limitNanos) {
    try {
      waiters.sleep(generation, limitNanos);
      InheritedMonitor.wakeAll(object);
    } catch (HeapException e) {
      InheritedMonitor.wakeAll(
          object); // The waiter meets the same failure when it takes the lock again.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt(); // The waiter has woken by itself.
    }
  }
}

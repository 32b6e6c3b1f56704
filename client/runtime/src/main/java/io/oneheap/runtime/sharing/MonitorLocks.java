package io.oneheap.runtime.sharing;

import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Ids;
import io.oneheap.runtime.types.JoinedHeap;
import io.oneheap.runtime.types.StableHash;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the shared lock behind a monitor. A shared object has its own. A stored value is no object
 * of the heap, so it has a lock that is named by its number, if it has one. Not for programs.
 */
public final class MonitorLocks {
  private MonitorLocks() {}

  /** Takes what {@link StandIns#monitorOf} gives. Returns null if that is this node's own. */
  public static @Nullable Handle of(Object monitor) {
    Handle own = Shared.handleOf(monitor);
    Long number = own == null && JoinedHeap.exists() ? ValueInstances.numberIfAny(monitor) : null;
    if (number == null) {
      return own;
    }
    Handle lock = Shared.node().handle(Ids.named(StableHash.ofText("number " + number)));
    lock.attach("the monitor of a " + monitor.getClass().getSimpleName());
    return lock;
  }

  /**
   * Follows a value's first store. The storing thread may be inside it, and others may wait. No
   * other node knows the number yet, so the lock is free.
   */
  static void stored(Object value) {
    if (HeldMonitors.wasEverLocked(value.getClass())) {
      if (HeldMonitors.current().contains(value)) {
        HeldMonitors.current().inheritIfShared(value);
      }
      synchronized (Sharing.LOCK) {
        InheritedMonitor.wakeWaiters(List.of(value));
      }
    }
  }
}

package io.oneheap.runtime.coordination;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.runtime.monitors.HeapLock;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.sharing.StoredServices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives a call of {@code atomically} a time limit, wherever its body then runs. */
public final class TimedBodies {
  private TimedBodies() {}

  public static <T extends @Nullable Object> T within(
      Collection<?> locks, Duration limit, Supplier<T> call) {
    long nanos = Math.max(0, TimeUnit.NANOSECONDS.convert(limit));
    List<Handle> handles = new ArrayList<>();
    for (Object each : locks) {
      HeapLock lock = LockOperations.sharedLockOf(each);
      if (lock != null) { // The call itself refuses any other.
        handles.add(lock.outermost());
        handles.add(lock.handle());
      }
    }
    handles.addAll(StoredServices.locksOf(handles));
    Node node = Shared.node();
    return node.busyLocks.within(node.strand(), handles, nanos, call);
  }
}

package io.oneheap.runtime.coordination;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.state.Handle;
import io.oneheap.node.strand.Strand;
import io.oneheap.node.threads.Node;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.monitors.HeapLock;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The heap's calls that take any kind of lock: a monitor, an explicit lock or a name. */
public final class LockOperations {
  private LockOperations() {}

  public static Lock named(String name) {
    return new NamedLock(name);
  }

  /** Either half of a read-write lock stands for its write lock. */
  public static <T extends @Nullable Object> T atomically(Collection<?> locks, Supplier<T> body) {
    Node node = Shared.node();
    List<Handle> first = new ArrayList<>();
    List<Handle> behindGates = new ArrayList<>();
    for (Object each : locks) {
      HeapLock lock = sharedLockOf(each);
      LockCore core = coreOf(each);
      if (lock == null) {
        throw new IllegalArgumentException(
            "atomically locks shared objects, but this "
                + each.getClass().getName()
                + " is not reachable from a root.");
      } else if (core != null && core.plainHolds(Mode.WRITE) > 0) {
        first.add(core.handover().takePass());
      } else if (core != null && core.holds(Mode.READ) > 0 && core.holds(Mode.WRITE) == 0) {
        throw HeapLock.cannotUpgrade();
      } else {
        first.add(lock.outermost());
        if (!lock.outermost().equals(lock.handle())) {
          behindGates.add(lock.handle());
        }
      }
    }
    behindGates.sort(Comparator.comparingLong(Handle::id));
    Strand strand = node.strand();
    return node.blocks.atomically(
        strand,
        first,
        behindGates.isEmpty() ? body : () -> node.blocks.atomically(strand, behindGates, body));
  }

  public static long fencingToken(Object held) {
    Node node = Shared.node();
    HeapLock lock = sharedLockOf(held);
    LockCore core = coreOf(held);
    if (lock != null && core != null && core.inUse() == null) {
      return core.handover().fencingToken();
    } else if (lock == null || !node.strand().holds(lock.handle())) {
      throw new IllegalMonitorStateException(
          "A fencing token needs a shared lock, but this "
              + held.getClass().getName()
              + (lock == null ? " is not shared." : " is not locked by this thread."));
    }
    return node.fencingToken(node.strand(), lock.handle());
  }

  public static Handle handleOf(Lock shared) {
    return requireNonNull(sharedLockOf(shared)).handle();
  }

  private static @Nullable HeapLock sharedLockOf(Object object) {
    LockCore core = coreOf(requireNonNull(object));
    if (core != null) {
      return core.shared();
    }
    Handle handle = Shared.handleOf(object);
    return handle == null ? null : HeapLock.monitorOf(handle);
  }

  static @Nullable LockCore coreOf(Object object) {
    if (object instanceof ShareableReentrantLock lock) {
      return lock.core;
    } else if (object instanceof ShareableReadWriteLock lock) {
      return lock.core;
    } else if (object instanceof ShareableReadWriteLock.Reading lock) {
      return lock.core;
    } else if (object instanceof ShareableReadWriteLock.Writing lock) {
      return lock.core;
    }
    return object instanceof NamedLock lock ? lock.core : null;
  }

  /** Returns how the JDK's class that a substitute extends would begin its {@code toString}. */
  static String nameOf(Object substitute) {
    return substitute.getClass().getSuperclass().getName()
        + "@"
        + Integer.toHexString(substitute.hashCode());
  }
}

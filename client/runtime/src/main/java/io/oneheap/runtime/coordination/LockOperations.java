package io.oneheap.runtime.coordination;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.api.Blocks;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.collections.contents.Sequels;
import io.oneheap.runtime.monitors.HeapLock;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.sharing.StoredServices;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The heap's calls that take any kind of lock: a monitor, an explicit lock or a name. */
public final class LockOperations {
  private LockOperations() {}

  public static Lock named(String name, String shownAs) {
    return new NamedLock(name, shownAs);
  }

  /** Returns an object's monitor as an explicit lock. */
  public static ReentrantLock of(Handle object) {
    ShareableReentrantLock lock = new ShareableReentrantLock();
    lock.oneheapHandle(object);
    lock.core.oneheapHandle(object);
    return lock;
  }

  /** Either half of a read-write lock stands for its write lock. */
  public static <T extends @Nullable Object> T atomically(
      Collection<?> locks, Supplier<T> body, Blocks.Elsewhere<T> elsewhere) {
    boolean hasPass = false;
    List<Handle> first = new ArrayList<>();
    Map<Handle, Handle> gates = new HashMap<>(); // By the lock behind each.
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
        hasPass = true;
      } else if (core != null && core.holds(Mode.READ) > 0 && core.holds(Mode.WRITE) == 0) {
        throw HeapLock.cannotUpgrade();
      } else {
        first.add(lock.outermost());
        if (!lock.outermost().equals(lock.handle())) {
          lock.tradeKeptReadLock();
          gates.put(lock.handle(), lock.outermost());
        }
      }
    }
    BodyPermits permits = new BodyPermits();
    Blocks.Elsewhere<T> offers = gates.isEmpty() && !hasPass ? elsewhere : (lock, later) -> null;
    List<Handle> names = StoredServices.toTake(StoredServices.locksOf(first));
    return Sequels.<T>around(
        body,
        undoable ->
            permits.around(
                () ->
                    LockOperations.<T>underNames(
                        names,
                        () -> underLocks(first, gates, () -> permits.inBody(undoable), offers))));
  }

  /** Takes a stored service's names ahead of its own lock, as {@code synchronized} does. */
  private static <T extends @Nullable Object> T underNames(List<Handle> names, Supplier<T> rest) {
    Node node = Shared.node();
    if (names.isEmpty()) {
      return rest.get();
    }
    List<Handle> later = names.subList(1, names.size());
    return node.blocks.<T>atomically(
        node.strand(), names.subList(0, 1), () -> underNames(later, rest));
  }

  private static <T extends @Nullable Object> T underLocks(
      List<Handle> first,
      Map<Handle, Handle> gates,
      Supplier<T> undoable,
      Blocks.Elsewhere<T> offers) {
    Node node = Shared.node();
    Strand strand = node.strand();
    Supplier<T> behindGates =
        () -> {
          gates.forEach((lock, gate) -> strand.locks().setWritersGate(lock, gate));
          return undoable.get();
        };
    return node.blocks.atomically(
        strand,
        first,
        gates.isEmpty() || strand.isInSnapshot() // Which takes no locks.
            ? undoable
            : () -> node.blocks.atomically(strand, List.copyOf(gates.keySet()), behindGates),
        offers);
  }

  public static long fencingToken(Object held) {
    Node node = Shared.node();
    HeapLock lock = sharedLockOf(held);
    LockCore core = coreOf(held);
    if (lock != null && core != null && core.inUse() == null) {
      return core.handover().fencingToken();
    } else if (lock != null
        && !node.strand().holds(lock.handle())
        && node.strand().isInSnapshot()) {
      throw new IllegalMonitorStateException(
          "Locks inside a snapshot keep nobody out, and so have no fencing token. Take the lock"
              + " before the snapshot starts.");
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

  static @Nullable HeapLock sharedLockOf(Object object) {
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

package io.oneheap.runtime.monitors;

import io.oneheap.HeapException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.jvm.Background;
import io.oneheap.runtime.sharing.Shared;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Finds out whether a {@code notify} in one of the {@link NamedMonitors} concerns another node, for
 * a thread that has no shared lock there.
 *
 * <p>Such a waiter has the write lock from its look at shared data until it is listed. So a read
 * lock shows it, and the answer holds for as long as this node keeps the grant.
 */
final class FarWaiters {
  private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The locks whose waiters a background thread has yet to wake. */
  private static final Set<Handle> OWED = ConcurrentHashMap.newKeySet();

  private FarWaiters() {}

  /**
   * Returns whether the thread must take the lock and wake them. If the answer is slow to come, as
   * in an outage, another thread wakes them later.
   */
  static boolean mustBeWoken(Visit visit) {
    if (visit.strand.hasUnpublishedWork()) {
      return true; // A waiter that comes later would not see it yet.
    }
    Door door = visit.door();
    for (Handle lock : door.locksOf(visit.monitor)) {
      if (mustBeWoken(visit.strand, lock, door.unawaited)) {
        return true;
      }
    }
    return false;
  }

  private static boolean mustBeWoken(Strand strand, Handle lock, Map<Handle, Long> unawaited) {
    Node node = Shared.node();
    Long grant = unawaited.get(lock);
    if (grant != null && node.lookUps.stillHasGrant(lock, grant)) {
      return false;
    }
    unawaited.remove(lock);
    return strand.holds(lock)
        || (!OWED.contains(lock) && ask(node.newOwnStrand(), lock, unawaited));
  }

  private static boolean ask(Strand reader, Handle lock, Map<Handle, Long> unawaited) {
    Node node = Shared.node();
    try {
      if (node.acquire(reader, lock, Mode.READ, PATIENCE_NANOS)) {
        try {
          long grant = reader.locks().tokenOf(lock);
          boolean areAny = Waiters.onMonitor(lock).areAny(reader);
          if (!areAny) {
            unawaited.put(lock, grant);
          }
          return areAny;
        } finally {
          node.releaseUnchanged(reader, lock);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (HeapException lost) {
      unawaited.remove(lock);
    }
    if (OWED.add(lock)) {
      Background.start(() -> wakeLater(lock));
    }
    return false;
  }

  private static void wakeLater(Handle lock) {
    Node node = Shared.node();
    while (true) {
      try {
        Unwinding.locked(node, node.strand(), lock, Mode.WRITE, () -> wake(lock));
        return;
      } catch (HeapException outage) {
        OWED.add(lock);
        LockSupport.parkNanos(PATIENCE_NANOS);
      }
    }
  }

  private static boolean wake(Handle lock) {
    OWED.remove(lock);
    Waiters.onMonitor(lock).signal();
    return true;
  }
}

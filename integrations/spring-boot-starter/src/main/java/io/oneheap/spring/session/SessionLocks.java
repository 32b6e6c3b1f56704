package io.oneheap.spring.session;

import io.oneheap.Heap;
import io.oneheap.spring.stored.StoredSession;
import java.time.Duration;
import java.util.Deque;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes sessions' locks within a time limit, and saves under them. Thread-safe. */
final class SessionLocks {
  private final Heap heap;
  private final Duration limit;

  /** Locks that only this node knows, and that one thread at a time uses. */
  private final Deque<Lock> spares = new ConcurrentLinkedDeque<>();

  SessionLocks(Heap heap, Duration limit) {
    this.heap = heap;
    this.limit = limit;
  }

  void lock(StoredSession session) {
    try {
      if (session.lock().tryLock(limit.toNanos(), TimeUnit.NANOSECONDS)) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SessionBusyException("Interrupted while waiting for a web session's lock.");
    }
    throw new SessionBusyException(
        ("Another request has held this web session for over %d ms. Make long requests"
                + " asynchronous, or raise oneheap.session.lock-timeout.")
            .formatted(limit.toMillis()));
  }

  <T extends @Nullable Object> T under(StoredSession session, Supplier<T> body) {
    lock(session);
    try {
      return body.get();
    } finally {
      session.lock().unlock();
    }
  }

  /**
   * Takes a shared lock that nobody else wants, which costs no message. Leaving it saves what the
   * thread has written since, while the thread keeps its other locks.
   */
  @SuppressWarnings("LockNotBeforeTry") // The caller leaves it.
  Lock takeSpare() {
    Lock spare = spares.poll();
    if (spare == null) {
      spare = heap.lock("saving " + UUID.randomUUID());
    }
    spare.lock();
    return spare;
  }

  void leaveSpare(Lock spare) {
    spare.unlock();
    spares.push(spare);
  }
}

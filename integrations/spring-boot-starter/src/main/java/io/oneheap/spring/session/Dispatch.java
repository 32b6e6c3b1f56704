package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks.Work;
import io.oneheap.spring.stored.StoredCopy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One thread's hold on a session's lock for a whole dispatch, as others see it. Thread-safe. */
final class Dispatch {
  final Thread thread = Thread.currentThread();

  /** Set once another thread has waited in vain for it. It may be waiting for that thread. */
  volatile boolean isLingering;

  private final Work work;
  private final Set<StoredCopy> changed = ConcurrentHashMap.newKeySet(0);
  private volatile long ignoredWrites;

  /** The spare lock under which borrowers write. It changes only in a turn, or between turns. */
  private volatile @Nullable Lock lent;

  private final Deque<Lock> takenBack = new ArrayDeque<>(0);

  Dispatch(Work work) {
    this.work = work;
    ignoreWrites();
  }

  boolean isThisThreads() {
    return Thread.currentThread().equals(thread);
  }

  /** Says that the writes so far are none of the program's. */
  void ignoreWrites() {
    ignoredWrites = work.writes();
  }

  void noteChange(StoredCopy copy) {
    changed.add(copy);
  }

  Lock lend(Supplier<Lock> spare) {
    Lock lock = Objects.requireNonNullElseGet(lent, spare);
    lent = lock;
    return lock;
  }

  /** The heap lets this thread write over what borrowers have saved only if it has their lock. */
  @SuppressWarnings("LockNotBeforeTry") // It is left at the end.
  void takeBack() {
    Lock lock = lent;
    if (lock != null) {
      lock.lock();
      takenBack.push(lock);
      lent = null;
    }
  }

  /** Leaves the spare locks, and hands them to {@code pool}. */
  void end(Consumer<Lock> pool) {
    Lock lock = takenBack.poll();
    if (lock != null) {
      try {
        lock.unlock();
        pool.accept(lock);
      } finally {
        end(pool);
      }
    } else {
      Optional.ofNullable(lent).ifPresent(pool);
    }
  }

  boolean hasLostLock() {
    return work.hasFailed();
  }

  /** Returns whether it has a change to this copy that must be saved with its other writes. */
  boolean isEntangledWith(StoredCopy copy) {
    return changed.contains(copy) && work.isUnsaved() && work.writes() != ignoredWrites;
  }
}

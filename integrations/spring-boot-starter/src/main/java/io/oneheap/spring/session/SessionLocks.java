package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks;
import io.oneheap.Heap;
import io.oneheap.spring.stored.StoredCopy;
import io.oneheap.spring.stored.StoredSession;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes sessions' locks within a time limit, and saves under them. Thread-safe.
 *
 * <p>Whoever takes a lock keeps the {@link Lock} to leave it by. Asking the session again would
 * throw once the thread's section has failed.
 */
final class SessionLocks {
  /** Further requests of one session wait only briefly, so that they cannot take every thread. */
  private static final int PATIENT_REQUESTS = 32;

  private static final Duration BRIEFLY = Duration.ofSeconds(2);
  private static final Duration SOON = Duration.ofMillis(250);
  private static final Duration BORROW_POLL = Duration.ofMillis(1);

  /** The session's holder on another node may be waiting for the block's lock. */
  private static final Duration IN_BLOCK = Duration.ofSeconds(5);

  private static final Duration DEADLOCK_CHECK = Duration.ofSeconds(1);
  private static final String ORDER =
      " A request takes its session's lock before any of the program's. So another thread must use"
          + " a session outside those locks, or take them inside OneHeapSessionRepository.withLock.";

  private final Heap heap;
  private final FrameworkHooks hooks;
  private final Duration limit;
  private final WeakIdentityMap<Local> locals = new WeakIdentityMap<>();

  /** Locks that only this node knows, and that one thread at a time uses, by stripe. */
  private final Map<Integer, Deque<Lock>> spares = new ConcurrentHashMap<>();

  /** What this node's threads do with one session. */
  static final class Local {
    private final AtomicInteger waitingRequests = new AtomicInteger();
    private final AtomicReference<@Nullable Dispatch> dispatch = new AtomicReference<>();

    /** A {@link Turn} has it for writing, and any other use of the copies for reading. */
    private final ReentrantReadWriteLock turns = new ReentrantReadWriteLock();

    /** The thread whose listeners are hearing of the end, since they may ask for it again. */
    final AtomicReference<@Nullable Thread> ending = new AtomicReference<>();

    /** What threads without the session's lock synchronize on, in place of the session. */
    final Object mutex = new Object();

    final Leftovers left = new Leftovers();
  }

  /**
   * A thread's right to write a session's copies.
   *
   * @param isBorrowed whether another thread of this node has the session's lock
   */
  record Turn(boolean isBorrowed, Lock shared, Lock held) {
    /** Saves what has been written. */
    void unlock() {
      shared.unlock();
    }

    /** Comes last, once the outcome is known and noted. */
    void close() {
      held.unlock();
    }
  }

  SessionLocks(Heap heap, FrameworkHooks hooks, Duration limit) {
    this.hooks = hooks;
    this.heap = heap;
    this.limit = limit;
  }

  Duration limit() {
    return limit;
  }

  Local local(StoredSession session) {
    return locals.computeIfAbsent(session, Local::new);
  }

  boolean isHeld(StoredSession session) {
    return ((ReentrantLock) session.lock()).isHeldByCurrentThread();
  }

  /** Takes the lock for a whole dispatch, and returns what leaves it. */
  Runnable hold(StoredSession session, boolean isRequest) {
    Local local = local(session);
    Lock lock = isRequest ? lockInTurn(session, local) : lock(session);
    if (ownDispatch(local) != null) {
      return lock::unlock;
    }
    Dispatch own = new Dispatch(hooks.work());
    betweenTurns(local, () -> local.dispatch.getAndSet(own));
    return () -> {
      betweenTurns(local, () -> local.dispatch.compareAndSet(own, null));
      try {
        own.end(spare -> sparesOn(hooks.stripeOf(spare)).push(spare));
      } finally {
        lock.unlock();
      }
    };
  }

  private static @Nullable Dispatch ownDispatch(Local local) {
    Dispatch dispatch = local.dispatch.get();
    return dispatch != null && dispatch.isThisThreads() ? dispatch : null;
  }

  /** Notes a change to a copy, and returns true, if this thread has the session for a dispatch. */
  boolean noteChange(StoredSession session, StoredCopy copy) {
    Dispatch own = ownDispatch(local(session));
    if (own != null) {
      own.noteChange(copy);
    }
    return own != null;
  }

  /** Precedes the write of a copy's new version. */
  void beforeSave(StoredSession session, StoredCopy copy) {
    Dispatch own = ownDispatch(local(session));
    if (own != null) {
      own.noteChange(copy);
      own.takeBack();
    }
  }

  /** See {@link Dispatch#ignoreWrites}. */
  void ignoreWrites(StoredSession session) {
    Dispatch own = ownDispatch(local(session));
    if (own != null) {
      own.ignoreWrites();
    }
  }

  /** Runs {@code body} while no other thread has a {@link Turn}. */
  <T extends @Nullable Object> T betweenTurns(StoredSession session, Supplier<T> body) {
    return betweenTurns(local(session), body);
  }

  private static <T extends @Nullable Object> T betweenTurns(Local local, Supplier<T> body) {
    Lock shared = local.turns.readLock();
    shared.lock();
    try {
      return body.get();
    } finally {
      shared.unlock();
    }
  }

  /**
   * Gets a turn for a thread that the session's holder may be waiting for. If that holder is on
   * this node, the thread borrows the lock: it writes under a spare one, and the holder can neither
   * use the copies nor leave until that is saved.
   *
   * @param isLeftTo tells whether the holder will save the copies, and this then returns null
   */
  @Nullable Turn awaitTurn(
      StoredSession session, List<StoredCopy> copies, Predicate<Dispatch> isLeftTo) {
    Local local = local(session);
    Lock lock = session.lock();
    Duration wait = hooks.holdsSharedLock() && IN_BLOCK.compareTo(limit) < 0 ? IN_BLOCK : limit;
    long end = System.nanoTime() + wait.toNanos();
    while (!takeSoon(session)) {
      Dispatch holder = local.dispatch.get();
      if (holder != null && isLeftTo.test(holder)) {
        return null;
      }
      Turn turn = holder == null ? null : borrow(local, hooks.stripeOf(lock), copies);
      if (turn != null) {
        return turn;
      } else if (System.nanoTime() - end > 0) {
        throw new SessionBusyException(
            ("This thread's change to a copied session attribute is dropped, since a request has"
                    + " held the session for over %d ms. If that request waits for this thread,"
                    + " make it asynchronous.%s")
                .formatted(wait.toMillis(), ORDER));
      }
      LockSupport.parkNanos(BORROW_POLL.toNanos());
    }
    // A thread that is already using the copies would wait for itself.
    Lock turn =
        local.turns.getReadHoldCount() > 0 ? local.turns.readLock() : local.turns.writeLock();
    turn.lock();
    return new Turn(false, lock, turn);
  }

  @SuppressWarnings("LockNotBeforeTry") // The turn's owner leaves it.
  private @Nullable Turn borrow(Local local, int stripe, List<StoredCopy> copies) {
    Lock held = local.turns.writeLock();
    if (!held.tryLock()) {
      return null;
    }
    Turn turn = null;
    try {
      Dispatch holder = local.dispatch.get();
      if (holder != null && copies.stream().noneMatch(holder::isEntangledWith)) {
        Lock spare = holder.lend(() -> idleSpare(stripe));
        spare.lock(); // First, so that a lease that is lost after the test fails this thread too.
        if (holder.hasLostLock()) {
          spare.unlock();
        } else {
          turn = new Turn(true, spare, held);
        }
      }
      return turn;
    } finally {
      if (turn == null) {
        held.unlock();
      }
    }
  }

  private Lock lockInTurn(StoredSession session, Local local) {
    Lock lock = session.lock();
    boolean crowded = local.waitingRequests.incrementAndGet() > PATIENT_REQUESTS;
    try {
      Duration wait = crowded && BRIEFLY.compareTo(limit) < 0 ? BRIEFLY : limit;
      if (!tryLock(lock, wait.toNanos())) {
        throw busy(wait);
      }
      return lock;
    } finally {
      local.waitingRequests.decrementAndGet();
    }
  }

  /** Keeps its place in the queue, unless a request on this node may be waiting for this thread. */
  private Lock lock(StoredSession session) {
    Lock lock = session.lock();
    Local local = local(session);
    long end = System.nanoTime() + limit.toNanos();
    long left = limit.toNanos();
    while (!tryLock(
        lock, local.dispatch.get() == null ? left : Math.min(left, DEADLOCK_CHECK.toNanos()))) {
      left = end - System.nanoTime();
      requireNoDeadlock(local.dispatch.get());
      if (left <= 0) {
        throw busy(limit);
      }
    }
    return lock;
  }

  /** Takes a lock that other requests keep until they end. */
  Lock take(String name) {
    Lock lock = heap.lock(name);
    if (!tryLock(lock, limit.toNanos())) {
      throw new SessionBusyException(
          "Another request has held %s for over %d ms.".formatted(lock, limit.toMillis()));
    }
    return lock;
  }

  private static boolean tryLock(Lock lock, long nanos) {
    try {
      return lock.tryLock(nanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SessionBusyException("Interrupted while waiting for a web session's lock.");
    }
  }

  private static void requireNoDeadlock(@Nullable Dispatch holder) {
    ThreadInfo info =
        holder == null
            ? null
            : ManagementFactory.getThreadMXBean().getThreadInfo(holder.thread.getId());
    if (info != null && info.getLockOwnerId() == Thread.currentThread().getId()) {
      throw new SessionBusyException(
          "A request holds this web session, and waits for %s, which this thread holds.%s"
              .formatted(info.getLockName(), ORDER));
    }
  }

  private static SessionBusyException busy(Duration waited) {
    return new SessionBusyException(
        ("Another request has held this web session for over %d ms. Make long requests"
                + " asynchronous, or raise oneheap.session.lock-timeout.%s")
            .formatted(waited.toMillis(), ORDER));
  }

  <T extends @Nullable Object> T under(StoredSession session, Supplier<T> body) {
    Lock lock = lock(session);
    try {
      return body.get();
    } finally {
      lock.unlock();
    }
  }

  /** Takes the lock for a thread that holds others, and so waits for a dispatch only once. */
  boolean takeSoon(StoredSession session) {
    Local local = local(session);
    Dispatch holder = local.dispatch.get();
    if (holder != null && holder.isLingering) {
      return session.lock().tryLock();
    }
    boolean taken = isSoonTaken(session.lock());
    if (!taken && holder != null) {
      holder.isLingering = true;
    }
    return taken;
  }

  private static boolean isSoonTaken(Lock lock) {
    try {
      // The second try waits for an idle lock to come from another node, however long that takes.
      return lock.tryLock(SOON.toNanos(), TimeUnit.NANOSECONDS) || lock.tryLock();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return lock.tryLock();
    }
  }

  /** Returns false at once if some thread is using the session. */
  static boolean ifFree(StoredSession session, Supplier<Boolean> body) {
    Lock lock = session.lock();
    if (!lock.tryLock()) {
      return false;
    }
    try {
      return body.get();
    } finally {
      lock.unlock();
    }
  }

  /**
   * Takes a shared lock that nobody else wants, which costs no message. Leaving it saves what the
   * thread has written since, while the thread keeps its other locks. A batch spans the stripes of
   * all those locks, so it is on the given one.
   */
  @SuppressWarnings("LockNotBeforeTry") // The caller leaves it.
  Lock takeSpare(int stripe) {
    Lock spare = idleSpare(stripe);
    spare.lock();
    return spare;
  }

  private Lock idleSpare(int stripe) {
    Lock spare = sparesOn(stripe).poll();
    while (spare == null) {
      Lock named = heap.lock("saving " + UUID.randomUUID());
      spare = hooks.stripeOf(named) == stripe ? named : null;
    }
    return spare;
  }

  void leaveSpare(Lock spare) {
    spare.unlock();
    sparesOn(hooks.stripeOf(spare)).push(spare);
  }

  private Deque<Lock> sparesOn(int stripe) {
    return spares.computeIfAbsent(stripe, any -> new ConcurrentLinkedDeque<>());
  }
}

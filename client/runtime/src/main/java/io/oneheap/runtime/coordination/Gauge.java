package io.oneheap.runtime.coordination;

import static java.util.Objects.requireNonNull;

import io.oneheap.HeapException;
import io.oneheap.UnshareableException;
import io.oneheap.node.api.Node;
import io.oneheap.node.host.Carriers;
import io.oneheap.node.host.TimedCalls;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Patience;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.monitors.Unwinding;
import io.oneheap.runtime.monitors.Waiters;
import io.oneheap.runtime.sharing.DroppedFrames;
import io.oneheap.runtime.sharing.Hold;
import io.oneheap.runtime.sharing.Places;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.sharing.Sharing;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A number and the lock that guards it, local until shared: a latch's count, a semaphore's permits
 * or the number of a queue's changes. Every change moves the number, so a thread can wait by
 * watching it, and waiting writes nothing.
 */
final class Gauge implements Assembly {
  private static final AtomicLong SERIALS = new AtomicLong();

  private final long serial = SERIALS.getAndIncrement();
  private final ReentrantLock local = new ReentrantLock();
  private final Condition changed = local.newCondition();
  private final Condition returned = local.newCondition();
  private volatile @Nullable Handle attached;

  /** Set, under the local lock, once everything that was shared along with this has its handle. */
  private volatile @Nullable Handle handle;

  // Guarded by the local lock.
  private long localValue;
  private long localChanges;

  /** The thread that is in {@link #lendToAdders}, if any. */
  private @Nullable Thread lender;

  /** The queue, if it has a {@link DrainLock} once it is shared. */
  @Nullable QueueEnds<?> twoLockQueue;

  private @Nullable DrainLock drainLock;

  Gauge(long value) {
    localValue = value;
  }

  /** Only for the bodies that {@link #read} and {@link #changeIf} run. */
  long value() {
    Handle shared = handle;
    return shared == null ? localValue : (Long) requireNonNull(Shared.read(shared).get(0));
  }

  /** Returns the old value. Only for the change that {@link #changeIf} runs. */
  long add(long amount) {
    long old = value();
    Handle shared = handle;
    if (shared == null) {
      localValue += amount;
      localChanges++;
      changed.signalAll();
    } else {
      Shared.node().set(Shared.writer("a latch, semaphore or queue"), shared, 0, old + amount);
    }
    return old;
  }

  /** Notes what a queue has told the program, which may rest its next addition on that. */
  void sawLength(int length, boolean onlyIfEmpty) {
    Handle shared = handle;
    if (shared != null && onlyIfEmpty && length > 0) {
      Places.sawElements(shared.id());
    } else if (shared != null) {
      Places.sawLength(shared.id(), length, 0, 1);
    }
  }

  /** Precedes that addition. Only for the change that {@link #changeIf} runs. */
  void beforeEnqueue(IntSupplier length) {
    Handle shared = handle;
    if (shared != null) {
      Places.beforeEnqueue(shared.id(), length, () -> add(0));
    }
  }

  <T extends @Nullable Object> T read(Supplier<T> body) {
    return locked(Mode.READ, false, body);
  }

  /** Does {@link #read} on a shared gauge, but waits at most a second for a writer. */
  @SuppressWarnings("try") // The hold is only to be closed.
  int glance(IntSupplier body) {
    return DroppedFrames.watch(
        () -> {
          DrainLock drains = drainLock();
          if (drains != null && drains.concerns(Mode.READ, false)) {
            Places.unnoted(drains::endIfAbandoned);
          }
          try (Hold unused = Hold.toReadUnlessKept(settle())) {
            return Places.unnoted(body::getAsInt);
          }
        });
  }

  /** Returns the result of {@code change}, or null if it was not {@code possible}. */
  <T> @Nullable T changeIf(BooleanSupplier possible, Supplier<? extends @Nullable T> change) {
    return changeIf(possible, change, false);
  }

  /** A change that {@code onlyAdds} to a queue may go ahead during {@link #lendToAdders}. */
  <T> @Nullable T changeIf(
      BooleanSupplier possible, Supplier<? extends @Nullable T> change, boolean onlyAdds) {
    // No later write rests on what this reads, so no grant need be kept for that.
    return attached == null
        ? tryChange(possible, change, onlyAdds)
        : Places.<@Nullable T>unnoted(() -> tryChange(possible, change, onlyAdds));
  }

  private <T> @Nullable T tryChange(
      BooleanSupplier possible, Supplier<? extends @Nullable T> change, boolean onlyAdds) {
    if (isImpossibleInOutage(possible)) {
      return null;
    }
    // Nodes that keep finding nothing to do can all keep a read grant, and atomically would hold
    // on to a write lock.
    Handle shared = handle;
    if (shared != null
        && (Shared.node().strand().isAtomic() || shared.clean() != null)
        && !DroppedFrames.watch(() -> underSharedLock(Mode.READ, possible::getAsBoolean))) {
      return null;
    }
    return this.<@Nullable T>locked(
        Mode.WRITE,
        onlyAdds,
        () -> {
          awaitStalledBatches();
          if (possible.getAsBoolean()) {
            return change.get();
          }
          value(); // Makes the copy clean again, so that the next attempt only reads.
          return null;
        });
  }

  /** A timed call waits for those before its change, since afterwards it could not give up. */
  private void awaitStalledBatches() {
    if (handle != null) {
      Strand strand = Shared.node().strand();
      if (strand.hasTimeLimit()) {
        Shared.node().lookUps.awaitStalledBatches(strand);
      }
    }
  }

  /** Tests what a call waits for. The condition does its own {@link #read}. */
  boolean test(BooleanSupplier condition) {
    return !isImpossibleInOutage(condition) && condition.getAsBoolean();
  }

  /**
   * A thread stalls while the stripe of one of its locks is away. Its timed call then looks on
   * another strand, since finding nothing to do needs only the gauge's stripe.
   */
  private boolean isImpossibleInOutage(BooleanSupplier possible) {
    Handle shared = handle;
    if (shared == null) {
      return false;
    }
    Node node = Shared.node();
    Strand callers = node.strand();
    Patience patience = callers.patience();
    if (patience == null
        || !patience.hasLimit()
        || !node.lookUps.hasLockOnAbsentStripe(callers)
        || callers.holds(shared)
        || !callers.work().additions().isEmpty()) {
      return false;
    }
    Strand looker = node.newStrand();
    node.swapStrand(looker);
    try {
      return !Boolean.TRUE.equals(
          TimedCalls.run(
              looker,
              patience.on(looker),
              () -> underSharedLock(Mode.READ, possible::getAsBoolean)));
    } catch (HeapException e) {
      throw node.fail(callers, e);
    } finally {
      node.swapStrand(callers);
    }
  }

  /**
   * Runs a body under two gauges' write locks, which all threads take in one order. Shared ones
   * come first, so that no thread waits for the heap with an unshared one.
   */
  static <T> @Nullable T underBoth(Gauge one, Gauge other, Supplier<@Nullable T> body) {
    Handle first = one.attached;
    Handle second = other.attached;
    boolean inOrder =
        first == null
            ? second == null && one.serial < other.serial
            : second == null || first.id() < second.id();
    Gauge outer = inOrder ? one : other;
    Gauge inner = inOrder ? other : one;
    return outer.<@Nullable T>locked(
        Mode.WRITE, false, () -> inner.<@Nullable T>locked(Mode.WRITE, false, body));
  }

  /** Tells whether the body that calls this runs under the local lock. */
  boolean isHeldLocally() {
    return handle == null && local.isHeldByCurrentThread();
  }

  /**
   * Runs the program's code from a body that {@link #isHeldLocally}. Meanwhile other threads may
   * add to the queue, and do nothing else.
   */
  @SuppressWarnings("LockNotBeforeTry") // The body's caller unlocks.
  void lendToAdders(Runnable code) {
    Thread outer = lender;
    lender = Thread.currentThread();
    local.unlock();
    try {
      code.run();
    } finally {
      local.lock();
      lender = outer;
      returned.signalAll();
    }
  }

  @SuppressWarnings("LockNotBeforeTry") // The caller unlocks.
  private void lockLocally(boolean onlyAdds) {
    local.lock();
    while (!onlyAdds && lender != null && lender != Thread.currentThread()) {
      returned.awaitUninterruptibly();
    }
  }

  /** A body that changes something returns a result. */
  private <T extends @Nullable Object> T locked(Mode mode, boolean onlyAdds, Supplier<T> body) {
    if (attached == null) {
      lockLocally(onlyAdds);
      try {
        if (attached == null) {
          return body.get();
        }
      } finally {
        local.unlock();
      }
    }
    DrainLock drains = drainLock();
    return DroppedFrames.watch(
        () ->
            drains != null && drains.concerns(mode, onlyAdds)
                ? betweenDrains(drains, mode, body)
                : underSharedLock(mode, body));
  }

  /** Only for a shared gauge. */
  @Nullable DrainLock drainLock() {
    DrainLock known = drainLock;
    if (known == null && twoLockQueue != null) {
      known = new DrainLock(twoLockQueue, settle());
      drainLock = known;
    }
    return known;
  }

  private <T extends @Nullable Object> T betweenDrains(
      DrainLock drains, Mode mode, Supplier<T> body) {
    List<T> result = new ArrayList<>(1);
    while (true) {
      this.<@Nullable T>underSharedLock(
          mode, () -> drains.isIdle() && result.add(body.get()) ? result.get(0) : null);
      if (!result.isEmpty()) {
        return result.get(0);
      }
      drains.awaitEnd();
    }
  }

  private <T extends @Nullable Object> T underSharedLock(Mode mode, Supplier<T> body) {
    Hold[] hold = new Hold[1];
    Runnable release = () -> hold[0].close();
    Supplier<T> work =
        () -> {
          hold[0].written(true); // A body may throw after its change.
          T result = Places.unnoted(() -> Carriers.keeping(body::get));
          hold[0].written(result != null);
          return result;
        };
    hold[0] = new Hold(settle(), mode);
    return Unwinding.releasing(release, work);
  }

  /** Makes an attempt, and returns null if an interrupt cuts it short. */
  <T> @Nullable T attempt(Supplier<@Nullable T> attempt, TimeLimit limit) {
    Handle shared = attached;
    return shared == null
        ? attempt.get()
        : limit.<T, RuntimeException>run(Shared.node().strand(), shared, attempt::get);
  }

  /** Returns what {@link #awaitChange} compares with, or null as {@link #attempt} does. */
  @Nullable Object version(TimeLimit limit) {
    if (attached != null) {
      Handle shared = settle();
      Strand watcher = Shared.node().newStrand();
      try {
        return limit.run(watcher, shared, () -> Shared.node().read(watcher, shared));
      } catch (HeapException e) {
        throw failCallersSection(e);
      }
    }
    local.lock();
    try {
      return localChanges;
    } finally {
      local.unlock();
    }
  }

  /** Returns when the time has passed, or the number may have changed. */
  @SuppressWarnings("WaitNotInLoop") // The loop is the caller's.
  void awaitChange(Object version, long limitNanos) throws InterruptedException {
    if (version instanceof Slots seen) {
      try {
        Shared.node().awaitChange(Shared.node().newStrand(), settle(), seen, limitNanos);
      } catch (HeapException e) {
        throw failCallersSection(e);
      }
      return;
    }
    local.lock();
    try {
      if (attached == null && version.equals(localChanges)) {
        if (limitNanos == Waiters.FOREVER) {
          changed.await();
        } else {
          changed.awaitNanos(limitNanos);
        }
      }
    } finally {
      local.unlock();
    }
  }

  /** The exception of a watching strand says that the thread's changes are dropped. */
  private static HeapException failCallersSection(HeapException cause) {
    return Shared.node().fail(Shared.node().strand(), cause);
  }

  /** Returns the handle of a gauge that is being shared, once that is complete. */
  Handle settle() {
    Handle shared = handle;
    if (shared == null) {
      Sharing.awaitHandles();
      shared = requireNonNull(attached);
      lockLocally(false);
      try {
        handle = shared;
        changed.signalAll();
      } finally {
        local.unlock();
      }
    }
    return shared;
  }

  /** Ends the sharing, in which the heap got this value. */
  void shared(long imaged) {
    settle();
    if (!oneheapParts()[0].equals(imaged)) {
      throw new UnshareableException(
          "One thread changed a latch, semaphore or queue while another was sharing it, and the"
              + " change is lost. Share it before other threads change it; they may wait on it.");
    }
  }

  @Override
  public Object[] oneheapParts() {
    lockLocally(false);
    try {
      return new Object[] {localValue};
    } finally {
      local.unlock();
    }
  }

  @Override
  public @Nullable Handle oneheapHandle() {
    return attached;
  }

  @Override
  public void oneheapHandle(@Nullable Handle shared) {
    attached = shared;
  }
}

package io.oneheap.runtime.coordination;

import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.monitors.HeapLock;
import io.oneheap.runtime.monitors.Waiters;
import java.util.Date;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import org.jspecify.annotations.Nullable;

/** A condition of a {@link LockCore}. Its key tells it from the lock's others on every node. */
@SuppressWarnings("WaitNotInLoop") // The loop is the caller's.
final class LockCondition implements Condition, Assembly {
  /** One way to wait on the plain condition. Returns false if the time ran out. */
  private interface PlainWait {
    boolean await() throws InterruptedException;
  }

  private final LockCore core;
  private final long key;
  private final Condition plain;
  private @Nullable Handle handle;

  LockCondition(LockCore core) {
    this(core, ThreadLocalRandom.current().nextLong());
  }

  LockCondition(LockCore core, long key) {
    this.core = core;
    this.key = key;
    this.plain = core.plain(Mode.WRITE).newCondition();
  }

  /** Returns the JDK's condition behind one of ours, and any other as it is. */
  static Condition plainOf(Condition condition) {
    return condition instanceof LockCondition ours ? ours.plain : condition;
  }

  @Override
  public void await() throws InterruptedException {
    await(
        Waiters.FOREVER,
        () -> {
          plain.await();
          return true;
        });
  }

  @Override
  public boolean await(long time, TimeUnit unit) throws InterruptedException {
    return await(Math.max(0, unit.toNanos(time)), () -> plain.await(time, unit));
  }

  @Override
  public long awaitNanos(long limitNanos) throws InterruptedException {
    long start = System.nanoTime();
    await(limitNanos, TimeUnit.NANOSECONDS);
    return Math.max(0, limitNanos) - (System.nanoTime() - start);
  }

  @Override
  @SuppressWarnings("JavaUtilDate")
  public boolean awaitUntil(Date deadline) throws InterruptedException {
    long now = System.currentTimeMillis();
    return await(Math.max(now, deadline.getTime()) - now, TimeUnit.MILLISECONDS);
  }

  @Override
  public void awaitUninterruptibly() {
    boolean interrupted = Thread.interrupted();
    try {
      await(
          Waiters.FOREVER,
          () -> {
            plain.awaitUninterruptibly();
            return true;
          });
    } catch (InterruptedException e) {
      interrupted = true; // Waiting again could miss a signal, so this is a spurious wake-up.
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private boolean await(long limitNanos, PlainWait plainly) throws InterruptedException {
    HeapLock lock = core.inUse();
    if (lock != null) {
      return lock.await(key, limitNanos);
    } else if (core.plainHolds(Mode.WRITE) == 0) {
      throw new IllegalMonitorStateException();
    } else if (core.shared() != null) {
      Waiters.requireAbleToWait();
      core.moveOver();
      return true;
    }
    core.countWaiter(plain, 1);
    try {
      return plainly.await();
    } finally {
      core.countWaiter(plain, -1);
      if (core.shared() != null) {
        core.moveOver();
      }
    }
  }

  @Override
  public void signal() {
    signal(plain::signal);
  }

  @Override
  public void signalAll() {
    signal(plain::signalAll);
  }

  /** Under a handover nobody waits on the shared lock yet, and all plain waiters will be woken. */
  private void signal(Runnable plainly) {
    HeapLock lock = core.inUse();
    if (lock == null) {
      plainly.run();
    } else {
      lock.signal(key);
    }
  }

  @Override
  public @Nullable Object[] oneheapParts() {
    return new Object[] {core, key};
  }

  @Override
  public @Nullable Handle oneheapHandle() {
    return handle;
  }

  @Override
  public void oneheapHandle(@Nullable Handle attached) {
    handle = attached;
  }
}

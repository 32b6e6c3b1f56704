package io.oneheap.runtime.coordination;

import io.oneheap.protocol.Mode;
import io.oneheap.runtime.monitors.Waiters;
import io.oneheap.runtime.sharing.MonitorLocks;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;

/** The lock of a name: that of an empty bucket, so nothing is stored. */
final class NamedLock implements Lock {
  final LockCore core = new LockCore(false, false);
  private final String name;

  NamedLock(String name, String shownAs) {
    this.name = shownAs;
    core.oneheapHandle(MonitorLocks.named(name, shownAs));
  }

  @Override
  public void lock() {
    core.lock(Mode.WRITE);
  }

  @Override
  public void lockInterruptibly() throws InterruptedException {
    core.lockInterruptibly(Mode.WRITE);
  }

  @Override
  public boolean tryLock() {
    return core.tryLock(Mode.WRITE);
  }

  @Override
  public boolean tryLock(long time, TimeUnit unit) throws InterruptedException {
    return core.tryLock(Mode.WRITE, unit.toNanos(time));
  }

  @Override
  public void unlock() {
    core.unlock(Mode.WRITE);
  }

  /** All conditions of a name are one, since nothing could pair those of different nodes. */
  @Override
  public Condition newCondition() {
    return new LockCondition(core, Waiters.MONITOR);
  }

  @Override
  public String toString() {
    return "Heap.lock(" + name + ")";
  }
}

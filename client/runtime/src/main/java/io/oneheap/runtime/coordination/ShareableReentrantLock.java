package io.oneheap.runtime.coordination;

import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.spi.ExclusiveLock;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** What woven code creates for a {@link ReentrantLock}. Not for programs. */
public final class ShareableReentrantLock extends ReentrantLock implements Assembly, ExclusiveLock {
  private static final long serialVersionUID = 1;

  final transient LockCore core;
  private transient @Nullable Handle handle;

  public ShareableReentrantLock() {
    this(false);
  }

  public ShareableReentrantLock(boolean fair) {
    this(new LockCore(false, fair));
  }

  ShareableReentrantLock(LockCore core) {
    super(core.isFair());
    this.core = core;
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

  @Override
  public Condition newCondition() {
    return new LockCondition(core);
  }

  @Override
  public int getHoldCount() {
    return core.confirmedHolds(Mode.WRITE);
  }

  @Override
  public boolean isHeldByCurrentThread() {
    return core.confirmedHolds(Mode.WRITE) > 0;
  }

  @Override
  public boolean isLocked() {
    return core.isWriteLocked();
  }

  @Override
  public boolean hasWaiters(Condition condition) {
    return core.plainFor("hasWaiters", ReentrantLock.class)
        .hasWaiters(LockCondition.plainOf(condition));
  }

  @Override
  public int getWaitQueueLength(Condition condition) {
    return core.plainFor("getWaitQueueLength", ReentrantLock.class)
        .getWaitQueueLength(LockCondition.plainOf(condition));
  }

  @Override
  public String toString() {
    return LockOperations.nameOf(this) + core;
  }

  @Override
  public @Nullable Handle oneheapLock() {
    return core.outermostLock();
  }

  @Override
  public Object oneheapJdkTwin() {
    return core.plain(Mode.WRITE);
  }

  @Override
  public @Nullable Object[] oneheapParts() {
    return new Object[] {core};
  }

  @Override
  public @Nullable Handle oneheapHandle() {
    return handle;
  }

  @Override
  public void oneheapHandle(@Nullable Handle attached) {
    handle = attached;
  }

  private Object writeReplace() {
    return new ReentrantLock(isFair());
  }
}

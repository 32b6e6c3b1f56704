package io.oneheap.runtime.coordination;

import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.spi.ExclusiveLock;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/** What woven code creates for a {@link ReentrantReadWriteLock}. Not for programs. */
public final class ShareableReadWriteLock extends ReentrantReadWriteLock implements Assembly {
  private static final long serialVersionUID = 1;

  final transient LockCore core;
  private transient @Nullable Handle handle;
  private final transient Reading reading;
  private final transient Writing writing;

  public ShareableReadWriteLock() {
    this(false);
  }

  public ShareableReadWriteLock(boolean fair) {
    this(new LockCore(true, fair));
  }

  ShareableReadWriteLock(LockCore core) {
    super(core.isFair());
    this.core = core;
    reading = new Reading(this);
    writing = new Writing(this);
  }

  @Override
  public ReadLock readLock() {
    return reading;
  }

  @Override
  public WriteLock writeLock() {
    return writing;
  }

  @Override
  public int getReadHoldCount() {
    return core.confirmedHolds(Mode.READ);
  }

  @Override
  public int getWriteHoldCount() {
    return core.confirmedHolds(Mode.WRITE);
  }

  @Override
  public boolean isWriteLockedByCurrentThread() {
    return core.confirmedHolds(Mode.WRITE) > 0;
  }

  @Override
  public boolean isWriteLocked() {
    return core.isWriteLocked();
  }

  @Override
  public int getReadLockCount() {
    return core.plainFor("getReadLockCount", ReentrantReadWriteLock.class).getReadLockCount();
  }

  @Override
  public boolean hasWaiters(Condition condition) {
    return core.plainFor("hasWaiters", ReentrantReadWriteLock.class)
        .hasWaiters(LockCondition.plainOf(condition));
  }

  @Override
  public int getWaitQueueLength(Condition condition) {
    return core.plainFor("getWaitQueueLength", ReentrantReadWriteLock.class)
        .getWaitQueueLength(LockCondition.plainOf(condition));
  }

  @Override
  public String toString() {
    return LockOperations.nameOf(this) + core;
  }

  @Override
  public Object oneheapJdkTwin() {
    return core.plainFor("a getter of its fields", Object.class);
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
    return new ReentrantReadWriteLock(isFair());
  }

  /** The read lock. It is shared as a reference to the whole. */
  static final class Reading extends ReadLock implements Assembly {
    private static final long serialVersionUID = 1;

    final transient LockCore core;
    private transient @Nullable Handle handle;
    private final transient ShareableReadWriteLock whole;

    Reading(ShareableReadWriteLock whole) {
      super(whole);
      this.whole = whole;
      this.core = whole.core;
    }

    @Override
    public void lock() {
      core.lock(Mode.READ);
    }

    @Override
    public void lockInterruptibly() throws InterruptedException {
      core.lockInterruptibly(Mode.READ);
    }

    @Override
    public boolean tryLock() {
      return core.tryLock(Mode.READ);
    }

    @Override
    public boolean tryLock(long time, TimeUnit unit) throws InterruptedException {
      return core.tryLock(Mode.READ, unit.toNanos(time));
    }

    @Override
    public void unlock() {
      core.unlock(Mode.READ);
    }

    @Override
    public String toString() {
      return LockOperations.nameOf(this) + core;
    }

    @Override
    public @Nullable Object oneheapJdkTwin() {
      return core.oneheapHandle() == null ? core.plain(Mode.READ) : null;
    }

    @Override
    public @Nullable Object[] oneheapParts() {
      return new Object[] {whole};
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
      return new ReentrantReadWriteLock(core.isFair()).readLock();
    }
  }

  /** The write lock. It is shared as a reference to the whole. */
  static final class Writing extends WriteLock implements Assembly, ExclusiveLock {
    private static final long serialVersionUID = 1;

    final transient LockCore core;
    private transient @Nullable Handle handle;
    private final transient ShareableReadWriteLock whole;

    Writing(ShareableReadWriteLock whole) {
      super(whole);
      this.whole = whole;
      this.core = whole.core;
    }

    @Override
    public @Nullable Handle oneheapLock() {
      return core.outermostLock();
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
    public String toString() {
      return LockOperations.nameOf(this) + core;
    }

    @Override
    public @Nullable Object oneheapJdkTwin() {
      return core.oneheapHandle() == null ? core.plain(Mode.WRITE) : null;
    }

    @Override
    public @Nullable Object[] oneheapParts() {
      return new Object[] {whole};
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
      return new ReentrantReadWriteLock(core.isFair()).writeLock();
    }
  }
}

package io.oneheap.runtime.coordination;

import io.oneheap.node.host.TimedCalls;
import io.oneheap.node.object.Handle;
import io.oneheap.runtime.calls.TaskHooks;
import io.oneheap.runtime.monitors.Waiters;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What woven code creates for a {@link Semaphore}. Not for programs. */
public final class ShareableSemaphore extends Semaphore implements Assembly {
  private static final long serialVersionUID = 1;

  final transient WaitingLine line;
  private final transient Gauge permits;
  private transient @Nullable Handle handle;

  public ShareableSemaphore(int permits) {
    this(permits, false);
  }

  public ShareableSemaphore(int permits, boolean fair) {
    this(new Gauge(permits), fair);
  }

  ShareableSemaphore(Gauge permits, boolean fair) {
    super(0, fair);
    this.permits = permits;
    this.line = new WaitingLine(permits, fair);
  }

  private @Nullable Long take(int count) {
    requireNotNegative(count);
    return permits.changeIf(() -> permits.value() >= count, () -> permits.add(-count));
  }

  private boolean await(int count, TimeLimit limit) throws InterruptedException {
    Runnable end = TaskHooks.awaiting(this);
    try {
      return noted(
          isFair()
              ? line.awaitInTurn(() -> take(count), limit)
              : line.await(() -> take(count), limit));
    } finally {
      end.run();
    }
  }

  /** Follows a try for permits, and returns whether it has got them. */
  private boolean noted(@Nullable Object taken) {
    if (taken != null && handle == null) {
      TaskHooks.acquired(this);
    }
    return taken != null;
  }

  static void requireNotNegative(int count) {
    if (count < 0) {
      throw new IllegalArgumentException("A negative number of permits: " + count);
    }
  }

  @Override
  public void acquire() throws InterruptedException {
    acquire(1);
  }

  @Override
  public void acquire(int count) throws InterruptedException {
    requireNotNegative(count);
    await(count, TimeLimit.of(Waiters.FOREVER));
  }

  @Override
  public void acquireUninterruptibly() {
    acquireUninterruptibly(1);
  }

  @Override
  public void acquireUninterruptibly(int count) {
    requireNotNegative(count);
    TimedCalls.despiteInterrupts(() -> await(count, TimeLimit.NONE));
  }

  @Override
  public boolean tryAcquire() {
    return tryAcquire(1);
  }

  @Override
  public boolean tryAcquire(int count) {
    return noted(take(count));
  }

  @Override
  public boolean tryAcquire(long time, TimeUnit unit) throws InterruptedException {
    return tryAcquire(1, time, unit);
  }

  @Override
  public boolean tryAcquire(int count, long time, TimeUnit unit) throws InterruptedException {
    requireNotNegative(count);
    return await(count, TimeLimit.of(unit.toNanos(time)));
  }

  @Override
  public void release() {
    release(1);
  }

  @Override
  public void release(int count) {
    if (handle == null) {
      TaskHooks.release(this);
    }
    requireNotNegative(count);
    permits.changeIf(
        () -> count > 0,
        () -> {
          if (permits.value() + count > Integer.MAX_VALUE) {
            throw new Error("Maximum permit count exceeded");
          }
          return permits.add(count);
        });
  }

  @Override
  public int availablePermits() {
    return permits.read(permits::value).intValue();
  }

  @Override
  public int drainPermits() {
    Long drained =
        permits.changeIf(() -> permits.value() != 0, () -> permits.add(-permits.value()));
    return drained != null && noted(drained) ? drained.intValue() : 0;
  }

  @Override
  public String toString() {
    return LockOperations.nameOf(this) + "[Permits = " + availablePermits() + "]";
  }

  @Override
  public Object oneheapJdkTwin() {
    return writeReplace();
  }

  @Override
  public @Nullable Object[] oneheapParts() {
    return new Object[] {permits, isFair()};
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
    return new Semaphore(availablePermits(), isFair());
  }
}

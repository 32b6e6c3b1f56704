package io.oneheap.runtime.coordination;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.calls.TaskHooks;
import io.oneheap.runtime.monitors.Waiters;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What woven code creates for a {@link CountDownLatch}. Not for programs. */
public final class ShareableCountDownLatch extends CountDownLatch implements Assembly {
  private final Gauge count;
  private final WaitingLine line;
  private @Nullable Handle handle;

  public ShareableCountDownLatch(int count) {
    this(count, new Gauge(count));
  }

  ShareableCountDownLatch(int checked, Gauge count) {
    super(checked);
    this.count = count;
    this.line = new WaitingLine(count, false);
  }

  @Override
  public void await() throws InterruptedException {
    line.await(this::openOrNull, Waiters.FOREVER);
  }

  @Override
  public boolean await(long time, TimeUnit unit) throws InterruptedException {
    return line.await(this::openOrNull, unit.toNanos(time)) != null;
  }

  private @Nullable Boolean openOrNull() {
    return count.test(() -> getCount() == 0) ? Boolean.TRUE : null;
  }

  @Override
  public void countDown() {
    TaskHooks.tell(this); // A method reference has no woven call.
    count.changeIf(() -> count.value() > 0, () -> count.add(-1));
  }

  @Override
  public long getCount() {
    return count.read(count::value);
  }

  @Override
  public String toString() {
    return LockOperations.nameOf(this) + "[Count = " + getCount() + "]";
  }

  @Override
  public Object oneheapJdkTwin() {
    return new CountDownLatch((int) getCount());
  }

  @Override
  public @Nullable Object[] oneheapParts() {
    return new Object[] {count};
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

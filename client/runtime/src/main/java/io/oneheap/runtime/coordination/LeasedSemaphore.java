package io.oneheap.runtime.coordination;

import static io.oneheap.runtime.coordination.ShareableSemaphore.requireNotNegative;
import static java.util.Objects.requireNonNullElse;

import io.oneheap.HeapException;
import io.oneheap.node.api.Node;
import io.oneheap.node.host.TimedCalls;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.monitors.PermitLedger;
import io.oneheap.runtime.monitors.Waiters;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.shipping.Traps;
import io.oneheap.runtime.spi.HeapBacked;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** What {@link io.oneheap.Heap#permits} returns. Threads wait by watching the ledger's object. */
@SuppressWarnings("serial") // It belongs to one node, so serializing it throws.
final class LeasedSemaphore extends Semaphore implements HeapBacked {
  final PermitLedger ledger;

  /** The count that this node last asked for, or -1. */
  volatile int askedCount = -1;

  private final String name;
  private final WaitingLine line;
  private final ReturnedPermits returned = new ReturnedPermits();

  LeasedSemaphore(String name, Gauge stored) {
    super(0);
    this.name = name;
    ledger = new PermitLedger(stored.settle(), name);
    line = new WaitingLine(stored, false);
  }

  void setCount(int count) {
    synchronized (line) { // Not on this, which is the program's to lock.
      ledger.setCount(count);
      askedCount = count;
    }
  }

  /** A shipped or speculated section may be undone, and this may not. */
  private static void begin(int permits) {
    requireNotNegative(permits);
    Traps.trap("uses heap.permits");
    Shared.node().strand().usesSharedData(); // The ledger has strands of its own.
  }

  private boolean await(int permits, TimeLimit limit) throws InterruptedException {
    begin(permits);
    return line.await(() -> take(available -> permits), limit) != null;
  }

  @Override
  public void acquire() throws InterruptedException {
    acquire(1);
  }

  @Override
  public void acquire(int permits) throws InterruptedException {
    await(permits, TimeLimit.of(Waiters.FOREVER));
  }

  @Override
  public void acquireUninterruptibly() {
    acquireUninterruptibly(1);
  }

  @Override
  public void acquireUninterruptibly(int permits) {
    TimedCalls.despiteInterrupts(() -> await(permits, TimeLimit.NONE));
  }

  @Override
  public boolean tryAcquire() {
    return tryAcquire(1);
  }

  @Override
  public boolean tryAcquire(int permits) {
    begin(permits);
    return take(available -> permits) != null;
  }

  @Override
  public boolean tryAcquire(long time, TimeUnit unit) throws InterruptedException {
    return tryAcquire(1, time, unit);
  }

  @Override
  public boolean tryAcquire(int permits, long time, TimeUnit unit) throws InterruptedException {
    return await(permits, TimeLimit.of(unit.toNanos(time)));
  }

  @Override
  public void release() {
    release(1);
  }

  @Override
  public void release(int permits) {
    begin(permits);
    Node node = Shared.node();
    Strand strand = node.strand();
    try {
      if (strand.holdsWriteLock() && !strand.isAtomic() && !strand.isInSnapshot()) {
        node.publication.save(strand); // The next holder must see the thread's writes.
      }
    } finally {
      giveBack(returned.leftToRelease(permits));
    }
  }

  private @Nullable Integer take(IntUnaryOperator wanted) {
    Integer taken = ledger.take(wanted);
    if (taken != null) {
      returned.acquired(taken);
      BodyPermits.count(this, taken);
    }
    return taken;
  }

  private void giveBack(int permits) {
    BodyPermits.count(this, -permits);
    ledger.giveBack(permits);
  }

  long freedForOthers() {
    return returned.freedForOthers();
  }

  /**
   * Gives back what a failed atomic body has taken, less what other threads may have released for
   * it since {@link #freedForOthers} was {@code freedBefore}. Returns how many.
   */
  @SuppressWarnings("EmptyCatch")
  int takeBack(int taken, long freedBefore) {
    int permits = (int) Math.max(0, taken - (freedForOthers() - freedBefore));
    if (permits == 0) {
      return 0;
    }
    try {
      ledger.giveBack(permits);
    } catch (IllegalStateException e) {
      return 0; // Another thread has released them.
    } catch (HeapException e) {
      // They have ended with the lease, or the ledger's keeper will save their release.
    }
    returned.add(permits);
    return permits;
  }

  @Override
  public int availablePermits() {
    begin(0);
    return ledger.available();
  }

  @Override
  public int drainPermits() {
    begin(0);
    return requireNonNullElse(take(available -> Math.max(0, available)), 0);
  }

  @Override
  public String toString() {
    return "Heap.permits(" + name + ")";
  }
}

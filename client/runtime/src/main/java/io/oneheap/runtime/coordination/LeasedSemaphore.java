package io.oneheap.runtime.coordination;

import static io.oneheap.runtime.coordination.ShareableSemaphore.requireNotNegative;
import static java.util.Objects.requireNonNullElse;

import io.oneheap.HeapException;
import io.oneheap.node.api.Node;
import io.oneheap.node.host.TimedCalls;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.monitors.PermitLedger;
import io.oneheap.runtime.monitors.PermitLedger.Permits;
import io.oneheap.runtime.monitors.Waiters;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.shipping.Traps;
import io.oneheap.runtime.spi.HeapBacked;
import java.util.List;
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
  private final Acquires acquires = new Acquires();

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
      Acquires.Freed freed = acquires.release(permits, ledger.held());
      noteChange(freed.count());
      ledger.giveBack(freed.count(), freed.known());
    }
  }

  private @Nullable Integer take(IntUnaryOperator wanted) {
    Permits taken = ledger.take(wanted);
    if (taken == null) {
      return null;
    }
    noteChange(taken.count());
    BodyPermits.count(this, acquires.add(taken));
    return taken.count();
  }

  /** The ledger saves at once, so a repeat of the thread's web request would change it again. */
  private static void noteChange(int permits) {
    if (permits > 0) {
      Shared.node().strand().work().noteEffectOfRequest();
    }
  }

  /** Gives back what is left of a failed atomic body's acquire. */
  @SuppressWarnings("EmptyCatch")
  void takeBack(Acquires.Acquire acquire) {
    Permits left = acquires.takeBack(acquire);
    try {
      ledger.giveBack(left.count(), List.of(left));
    } catch (IllegalStateException | HeapException e) {
      // Another thread has released them, they have ended with the lease, or the ledger's keeper
      // will save their release.
    }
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

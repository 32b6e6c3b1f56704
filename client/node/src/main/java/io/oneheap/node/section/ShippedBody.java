package io.oneheap.node.section;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Lists;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Shipment.HeldLock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Another thread's section, while a strand runs it. The strand may hold more locks than the body
 * has taken, and the body counts its caller's as held, so it keeps its own account of them. Only
 * the thread that runs it uses this.
 */
public final class ShippedBody {
  /** No more of a body's work is thrown away to spare others a round trip. */
  private static final long REPEATED_NANOS = 5_000_000;

  public final long startNanos;

  /** The objects that it had to wait for. */
  public final List<Handle> fetched = new ArrayList<>(0);

  /** Why it cannot go on here. The first cause sticks. */
  public @Nullable String trap;

  /** What it is trapped for, if a later try may succeed: a lock, or with no mode a copy. */
  public @Nullable Handle missing;

  public Mode missingMode = Mode.NONE;

  /** Set if other calls could run while it waits for a copy. */
  public boolean hasCompany;

  /** Prints its lines on this node, should its caller be gone. */
  public @Nullable Runnable lines;

  // What makes its LineOrder.
  private boolean hasPrinted;
  private List<Handle> barred = List.of();
  private List<Handle> passed = List.of();

  private final Handle hotLock;
  private final List<HeldLock> callersLocks;

  /** Each lock, as many times as the body is inside it. */
  private final List<Handle> taken = new ArrayList<>(2);

  public ShippedBody(Handle hotLock, List<HeldLock> callersLocks, long startNanos) {
    this.hotLock = hotLock;
    this.callersLocks = callersLocks;
    this.startNanos = startNanos;
  }

  /** Returns whether it had better run again later than wait for a copy now. */
  public boolean mayStepAside(long nowNanos) {
    return hasCompany && nowNanos - startNanos <= REPEATED_NANOS;
  }

  public void lacks(Handle lockOrCopy, Mode mode, String cause) {
    if (trap == null) {
      trap = cause;
      missing = lockOrCopy;
      missingMode = mode;
    }
  }

  /** Takes a lock that is the body's from the start, and returns whether it is one. */
  public boolean reenter(Handle lock, Mode mode) {
    boolean own = lock.equals(hotLock) || callersMode(lock).covers(mode);
    if (own) {
      taken.add(lock);
    }
    return own;
  }

  /** Notes an inner lock. The runtime's own order no lines, unless one is printed under them. */
  public void took(Handle lock, boolean isPrograms) {
    taken.add(lock);
    if (isPrograms && hasPrinted) {
      bar(lock);
    } else if (isPrograms && !passed.contains(lock)) {
      passed = Lists.plus(passed, lock);
    }
  }

  public void printsLine() {
    hasPrinted = true;
    for (Handle lock : taken) {
      if (!lock.equals(hotLock) && callers(lock) == null) {
        bar(lock);
      }
    }
  }

  private void bar(Handle lock) {
    barred = barred.contains(lock) ? barred : Lists.plus(barred, lock);
  }

  public LineOrder lineOrder() {
    return hasPrinted ? new LineOrder(barred, passed) : LineOrder.NONE;
  }

  /** Returns false if the body is not inside the lock. */
  public boolean left(Handle lock) {
    return taken.remove(lock);
  }

  /** Does {@link #left} for a lock that is the body's from the start, which asks nothing more. */
  public boolean leftOwn(Handle lock) {
    return (lock.equals(hotLock) || callers(lock) != null) && left(lock);
  }

  public boolean isInside(Handle lock) {
    return taken.contains(lock);
  }

  public boolean isInsideAny() {
    return !taken.isEmpty();
  }

  public Mode callersMode(Handle lock) {
    HeldLock held = callers(lock);
    return held == null ? Mode.NONE : held.mode();
  }

  boolean holds(Handle lock) {
    return lock.equals(hotLock) || depth(lock) > 0;
  }

  int depth(Handle lock) {
    HeldLock held = callers(lock);
    return Collections.frequency(taken, lock) + (held == null ? 0 : held.depth());
  }

  private @Nullable HeldLock callers(Handle lock) {
    for (int i = 0; i < callersLocks.size(); i++) {
      if (callersLocks.get(i).id() == lock.id()) {
        return callersLocks.get(i);
      }
    }
    return null;
  }
}

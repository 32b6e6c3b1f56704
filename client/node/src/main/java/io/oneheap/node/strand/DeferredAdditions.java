package io.oneheap.node.strand;

import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The additions to atomics and queues that a section has put off, since each would save the writes
 * before it. They hold no lock meanwhile. Only the strand's own thread uses this, outside the core.
 */
public final class DeferredAdditions {
  private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Counts the strands that have any. A thread needs to see only its own changes to this. */
  private static int strands;

  private @Nullable List<Runnable> additions;
  private long sinceNanos;

  /** Returns false if it is sure that the current thread has none. */
  public static boolean mayExist() {
    return strands != 0;
  }

  private static synchronized void count(int change) {
    strands += change;
  }

  public boolean isEmpty() {
    return additions == null;
  }

  public void add(Runnable addition, long nowNanos) {
    if (additions == null) {
      additions = new ArrayList<>(2);
      sinceNanos = nowNanos;
      count(1);
    }
    additions.add(addition);
  }

  /** Returns how much longer they may wait. */
  public long nanosLeft(long nowNanos) {
    return additions == null ? LIMIT_NANOS : LIMIT_NANOS - (nowNanos - sinceNanos);
  }

  /** Makes them, in their order. If one throws, the rest are dropped. */
  public void save() {
    List<Runnable> due = additions;
    if (due != null) {
      additions = null;
      count(-1);
      due.forEach(Runnable::run);
    }
  }

  /** Does {@link #save} where an exception would skip an unlock. */
  @SuppressWarnings("EmptyCatch")
  public void saveBeforeUnlock() {
    try {
      save();
    } catch (HeapException e) {
      // The section has failed, so its release throws this.
    }
  }
}

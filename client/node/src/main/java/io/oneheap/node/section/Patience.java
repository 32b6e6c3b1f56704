package io.oneheap.node.section;

import io.oneheap.HeapException;
import org.jspecify.annotations.Nullable;

/**
 * When a timed or interruptible call stops waiting for the heap. One that has written something
 * goes on, since only the stripe can say whether that took effect.
 */
public final class Patience {
  /** Unwinds the call, and leaves its thread's section as it was. It never reaches a program. */
  public static final class Ended extends HeapException {
    private static final long serialVersionUID = 1;

    Ended() {
      super("A timed or interrupted call stopped waiting.");
    }
  }

  /** The set of the stripes whose outage ends the call at its limit. */
  final long stripes;

  /**
   * Whether the call tries a lock. That may also fail while any outage holds up the lock's user.
   */
  public boolean triesLock;

  /**
   * Whether giving up would be taken for an answer, such as "the queue is empty". In an outage such
   * a call fails at its limit, as any other does at the node's.
   */
  public boolean needsAnswer;

  private final long startNanos;
  private final long limitNanos;
  private final boolean interruptible;
  private final Writes writes;
  private final long writesBefore;
  private volatile boolean interrupted;

  public Patience(
      Strand strand, long stripes, long startNanos, long limitNanos, boolean interruptible) {
    this.stripes = stripes;
    this.startNanos = startNanos;
    this.limitNanos = limitNanos;
    this.interruptible = interruptible;
    this.writes = strand.writes();
    this.writesBefore = writes.count();
  }

  /** Ends, at the latest, when the stripe of one of the strand's locks is away. */
  public static Patience untilStalled(Strand strand, @Nullable Patience outer) {
    long stripes = strand.holds.stripes() | (outer == null ? 0 : outer.stripes);
    return new Patience(strand, stripes, 0, Long.MIN_VALUE, outer != null && outer.interruptible);
  }

  /** Returns the same for another strand of the thread, which does a part of the call. */
  public Patience on(Strand other) {
    Patience part = new Patience(other, stripes, startNanos, limitNanos, interruptible);
    part.needsAnswer = needsAnswer;
    return part;
  }

  public void interrupt() {
    interrupted = interruptible;
  }

  public boolean isInterrupted() {
    return interrupted;
  }

  /** Returns whether the program has named a time after which the call is to give up. */
  public boolean isTimed() {
    return limitNanos > 0
        || interruptible; // Of those with no time, only tryLock() ignores an interrupt.
  }

  /** Returns false for a call that only an interrupt ends. */
  public boolean hasLimit() {
    return limitNanos != Long.MAX_VALUE;
  }

  boolean hasWritten() {
    return writes.count() != writesBefore;
  }

  boolean isPastLimit(long nowNanos) {
    return nowNanos - startNanos >= limitNanos;
  }
}

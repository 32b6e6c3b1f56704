package io.oneheap.node.section;

import io.oneheap.RequestHooks.Request;
import io.oneheap.node.object.Handle;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What may end a strand's wait for a busy lock: a time limit of its own, or the bound on waiting
 * web requests. Its thread owns this. The core reads {@link #offer} while that thread waits.
 */
public final class Admission implements Request {
  /** The time that a call of {@code atomically} has to get the locks that it lists. */
  public record Limit(List<Handle> locks, long startNanos, long nanos) {
    public long leftNanos() {
      return nanos - (System.nanoTime() - startNanos);
    }
  }

  /** How the strand's offer stands against its {@link Limit}. */
  public enum Offer {
    IN_TIME,
    /** It is taken back unless its body has begun, and is not made again. */
    LATE,
    /** The stripe is to be told to decline it, unless its body is known to have begun. */
    OVERDUE,
    /** It has not run, because others have had its lock for the whole time. */
    BUSY
  }

  public @Nullable Limit limit;
  public Offer offer = Offer.IN_TIME;

  private final Strand strand;
  private boolean isInRequest;
  private int mostWaiting;
  private int savesBefore;
  private boolean hasCalledLibrary;
  private boolean hasSetOffWork;
  private boolean wasRepeatableWhenBusy;

  Admission(Strand strand) {
    this.strand = strand;
  }

  Request beginRequest(int bound) {
    isInRequest = true;
    mostWaiting = bound;
    wasRepeatableWhenBusy = false;
    forgetEffects();
    return this;
  }

  private void forgetEffects() {
    savesBefore = strand.saves();
    hasSetOffWork = false;
    forgetCalls();
  }

  @Override
  public void end() {
    isInRequest = false;
    mostWaiting = 0;
    strand.notedReads().isInRequest = false;
  }

  /** Returns whether a wait for a lock needs any look at this. */
  public boolean isInForce() {
    return mostWaiting > 0 || limit != null;
  }

  /** Returns zero unless the strand's waits count against a bound. */
  public int mostWaiting() {
    return mostWaiting;
  }

  public @Nullable Limit limitFor(Handle lock) {
    return limit != null && limit.locks.contains(lock) ? limit : null;
  }

  /** A wait is about to throw that its lock is busy. */
  public void noteBusy() {
    wasRepeatableWhenBusy = isRepeatable();
  }

  @Override
  public boolean wasTurnedAway() {
    return wasRepeatableWhenBusy && strand.saves() == savesBefore;
  }

  @Override
  public boolean isRepeatable() {
    return isInRequest && !hasCalledLibrary && !hasSetOffWork && strand.saves() == savesBefore;
  }

  void noteCall() {
    hasCalledLibrary = true;
    strand.notedReads().isInRequest = false; // Later calls tell nothing new.
  }

  @Override
  public void noteWorkSetOff() {
    hasSetOffWork = true;
  }

  @Override
  public void forgetCalls() {
    hasCalledLibrary = false;
    strand.notedReads().isInRequest = true;
    strand.notedReads().mayHideWork = true;
  }

  @Override
  public <T extends @Nullable Object> T aside(Supplier<T> work) {
    // A save would take the program's writes along.
    boolean staysRepeatable = isRepeatable() && !strand.hasDrafts() && strand.additions.isEmpty();
    int bound = mostWaiting;
    mostWaiting = 0;
    try {
      return work.get();
    } finally {
      mostWaiting = bound;
      if (staysRepeatable) {
        forgetEffects();
      }
    }
  }
}

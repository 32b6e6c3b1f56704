package io.oneheap.node.section;

import io.oneheap.RequestHooks.Request;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Invariants;
import java.util.List;
import java.util.function.BooleanSupplier;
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
  private int mostWaiting;
  private BooleanSupplier mayRefuse = () -> false;
  private boolean isAside;
  private int savesBefore;
  private boolean hasSetOffWork;
  private boolean hasSetCookie;

  Admission(Strand strand) {
    this.strand = strand;
  }

  Request beginRequest(int bound, BooleanSupplier mayRefuse) {
    mostWaiting = bound;
    this.mayRefuse = mayRefuse;
    hasSetCookie = false;
    forgetEffects();
    return this;
  }

  private void forgetEffects() {
    savesBefore = strand.saves();
    hasSetOffWork = false;
    strand.notedReads().isInRequest = true;
    strand.notedReads().mayHideWork = true;
  }

  @Override
  public void end() {
    mostWaiting = 0;
    mayRefuse = () -> false;
    strand.notedReads().isInRequest = false;
  }

  /** Returns whether a wait for a lock needs any look at this. */
  public boolean isInForce() {
    return mostWaiting() > 0 || limit != null;
  }

  /** Returns zero unless the strand's waits for the program's locks count against a bound. */
  public int mostWaiting() {
    return isAside ? 0 : mostWaiting;
  }

  /** The same, for its wait for its session. That counts though it is the framework's work. */
  public int mostWaitingAtSession() {
    return mostWaiting;
  }

  public @Nullable Limit limitFor(Handle lock) {
    return limit != null && limit.locks.contains(lock) ? limit : null;
  }

  /** Asks the web framework, at a wait that has found no room. */
  public boolean mayRefuse() {
    boolean may = mayRefuse.getAsBoolean();
    Invariants.check(!may || !hasHadEffect(), "a request that has had an effect is not refused");
    return may;
  }

  @Override
  public boolean hasHadEffect() {
    return hasSetOffWork || strand.saves() != savesBefore;
  }

  @Override
  public void noteWorkSetOff() {
    hasSetOffWork = true;
    strand.notedReads().isInRequest = false; // Later calls tell nothing new.
  }

  @Override
  public void noteCookie() {
    hasSetCookie = true;
    notePassingOn();
  }

  /** A filter passes its request on. A refusal would keep its cookie, and drop its writes. */
  public void notePassingOn() {
    if (hasSetCookie && strand.hasUnpublishedWork()) {
      noteWorkSetOff();
    }
  }

  @Override
  public <T extends @Nullable Object> T aside(Supplier<T> work) {
    // A save would take the program's writes along.
    boolean staysRepeatable = !hasHadEffect() && !strand.hasDrafts() && strand.additions.isEmpty();
    boolean wasAside = isAside;
    isAside = true;
    try {
      return work.get();
    } finally {
      isAside = wasAside;
      if (staysRepeatable) {
        forgetEffects();
      }
    }
  }
}

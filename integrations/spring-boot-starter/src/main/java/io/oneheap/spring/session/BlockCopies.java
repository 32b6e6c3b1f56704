package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks;
import io.oneheap.FrameworkHooks.Participant;
import io.oneheap.UnshareableException;
import io.oneheap.spring.copy.Copier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Saves a change to a copy in the batch of the block that made it, if a request's task runs that
 * block. Its first use of the copy makes a {@link Claim}. Thread-safe.
 */
final class BlockCopies {
  /** How long to wait for another thread's claim. That thread may be waiting for this one. */
  static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final Duration POLL = Duration.ofMillis(1);
  private static final String REMEDY =
      " Get the attribute again and change it in OneHeapSessionRepository.withLock, or let it be"
          + " shared.";

  private final Visits visits;
  private final FrameworkHooks hooks;

  @SuppressWarnings("ThreadLocalUsage") // One for each store, and emptied after each block.
  private final ThreadLocal<List<Claim>> claims = new ThreadLocal<>();

  /** The innermost call of {@code atomically}, whose claims outlast its locks. */
  @SuppressWarnings("ThreadLocalUsage") // One for each store.
  private final ThreadLocal<@Nullable Body> body = new ThreadLocal<>();

  /** Spares other threads' releases the look-up. */
  private final AtomicInteger claimants = new AtomicInteger();

  BlockCopies(Visits visits, FrameworkHooks hooks) {
    this.visits = visits;
    this.hooks = hooks;
  }

  /**
   * A request's task is about to use that copy.
   *
   * @param isWrite false if it hands an object to a library
   */
  void claimIfInBlock(CopyWatcher copy, Loan loan, boolean isWrite) {
    Claim claim = copy.origin.claim.get();
    if (claim == null || claim.isOthers()) {
      if (!isInBlock() || Copier.isAtWork()) {
        return;
      }
      // The block's batch will need the session's lock, unless it only reads.
      copy.store.locks().letDispatchEnd(copy.session, isWrite ? PATIENCE : SessionLocks.SOON);
      claim(copy, loan);
    }
    for (Body each = body.get(); each != null; each = each.outer) {
      each.hasClaimed = true;
    }
  }

  /** The locks that a request keeps for its whole dispatch make no block. */
  boolean isInBlock() {
    int locks = hooks.situation().locks();
    Visit visit = locks == 0 ? null : visits.current();
    return locks > (visit == null ? 0 : visit.requestsLocks());
  }

  /** Returns whether a copy has changed, which this thread cannot write in its snapshot. */
  boolean awaitsEndOfSnapshot(Visit visit) {
    // An atomic body cannot save either, but it is a block.
    return visit.isOpen()
        && !hooks.situation().canSave()
        && !isInBlock()
        && visit.allSessions().anyMatch(OneHeapSession::hasUnwritten);
  }

  /** Returns whether this thread's block has written, or may have changed a copy. */
  boolean hasBlockChanged() {
    Visit visit = visits.current();
    return visits.blockFollowers().hasBlockWritten(visit)
        || own().stream().anyMatch(Claim::hasUnsaved)
        || (visit != null
            && visit.isDispatching()
            && visit.allSessions().anyMatch(OneHeapSession::hasUnwritten));
  }

  /** Returns whether this thread keeps a request's locks, and could save under them now. */
  boolean canSaveForRequest() {
    Visit visit = visits.current();
    return visit != null && visit.requestsLocks() > 0 && hooks.situation().canSave();
  }

  private void claim(CopyWatcher copy, Loan loan) {
    while (true) {
      if (!holdsWithin(PATIENCE, () -> copy.origin.claim.get() == null)) {
        throw new UnshareableException(
            "Another thread's block is using this copied session attribute, and a copy is saved"
                + " only whole."
                + REMEDY);
      }
      Claim claim = new Claim(copy, loan);
      if (copy.origin.claim.compareAndSet(null, claim)) {
        if (claims.get() == null) {
          claims.set(new ArrayList<>(1));
          claimants.incrementAndGet();
        }
        claims.get().add(claim);
        return;
      }
    }
  }

  /** Returns false if the time has passed first. */
  static boolean holdsWithin(Duration limit, BooleanSupplier condition) {
    long end = System.nanoTime() + limit.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - end > 0) {
        return false;
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
    return true;
  }

  private List<Claim> own() {
    List<Claim> own = claimants.get() == 0 ? null : claims.get();
    return own == null ? List.of() : own;
  }

  /** Writes this thread's claimed copies, and then runs {@code rest}, all for one batch. */
  void publishing(Runnable rest) {
    List<Claim> own = own();
    if (own.isEmpty()) {
      rest.run();
      return;
    }
    write(own.stream().filter(Claim::hasUnsaved).toList(), rest);
    own.forEach(Claim::end);
  }

  /** Returns whether {@link #publishing} may need a session's lock that this thread lacks. */
  boolean needOtherLocks() {
    return hasAny()
        && own().stream().anyMatch(it -> !it.watcher.store.locks().isHeld(it.watcher.session));
  }

  /** Leaving a session's lock publishes, so each is kept until all is written or refused. */
  private void write(List<Claim> unsaved, Runnable rest) {
    if (unsaved.isEmpty()) {
      rest.run();
      return;
    }
    Claim claim = unsaved.get(0);
    CopyWatcher copy = claim.watcher;
    Lock lock = copy.store.locks().of(copy.session);
    if (!SessionLocks.isTakenWithin(PATIENCE, lock)) {
      throw refusal("a request holds the session");
    }
    try {
      OneHeapSession session = copy.store.view(copy.session, null);
      if (session != null && session.copies().isInSession(copy.origin)) {
        if (!claim.loan.isGood()) {
          throw refusal("the object is outdated, or left from a failed save");
        }
        claim.isWritten = true;
        session.writeClaimed(claim.loan);
      }
      write(unsaved.subList(1, unsaved.size()), rest);
    } catch (RuntimeException e) {
      hooks.refuseBatch(e);
      throw e;
    } finally {
      lock.unlock();
    }
  }

  private static IllegalStateException refusal(String reason) {
    return new IllegalStateException(
        "A copied session attribute has changed during this block, and %s. So both that change and the block's shared writes are dropped.%s"
            .formatted(reason, REMEDY));
  }

  /** The heap has dropped this thread's writes. */
  void failed() {
    own().stream().filter(Claim::hasChanged).forEach(Claim::drop);
  }

  /** A block that has published nothing leaves its change to whoever saves the copy next. */
  void left() {
    if (hasAny() && body.get() == null && !isInBlock()) {
      own().forEach(Claim::end);
      claims.remove();
      claimants.decrementAndGet();
    }
  }

  private boolean hasAny() {
    return !own().isEmpty();
  }

  /** Any lock that this thread has lost without a release took its writes with it. */
  void entering() {
    if (hasAny() && hooks.situation().locks() == 0) {
      failed();
      left();
    }
  }

  Participant joinAtomically() {
    Body joined = new Body(body.get());
    body.set(joined);
    return joined;
  }

  /** Drops what a body that throws has changed, unless another participant has put that back. */
  private final class Body implements Participant {
    final @Nullable Body outer;
    boolean hasClaimed;
    private boolean hasReturned;

    Body(@Nullable Body outer) {
      this.outer = outer;
    }

    @Override
    public void write() {
      hasReturned = true;
    }

    /** It acts in {@link #close}, which runs even if another participant throws. */
    @Override
    public void undo() {}

    @Override
    public void close() {
      if (hasClaimed && !hasReturned) {
        own().stream().filter(Claim::hasUnsaved).forEach(Claim::drop);
      }
      body.set(outer);
      left();
    }
  }
}

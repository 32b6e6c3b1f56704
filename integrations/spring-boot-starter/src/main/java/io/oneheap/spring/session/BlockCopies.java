package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks;
import io.oneheap.FrameworkHooks.Participant;
import io.oneheap.UnshareableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Saves a block's change to a copy in that block's batch, however its thread came by the copy. The
 * first write makes a {@link Claim}, and nobody else saves the copy until that ends. Thread-safe.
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

  private final Contacts contacts = new Contacts();

  BlockCopies(Visits visits, FrameworkHooks hooks) {
    this.visits = visits;
    this.hooks = hooks;
  }

  /** This thread is about to change an object of that copy. */
  void writing(CopyWatcher copy, Object object) {
    for (Contact contact : copy.origin.contacts) {
      if (contact.isOthers()) {
        contact.name(object);
      }
    }
    Claim claim = copy.origin.claim.get();
    if (claim == null || !claim.thread.equals(Thread.currentThread())) {
      if (!isInBlock() || hasAsDispatcher(copy)) {
        if (claim != null) {
          claim.isMixed = true;
        }
        return;
      }
      claim = claim(copy);
    }
    claim.add(object);
    markBodies();
  }

  /** This thread is about to give an object of that copy to code whose writes run no hook. */
  void handing(CopyWatcher copy, Object object) {
    if (isInBlock() && !hasAsDispatcher(copy)) {
      contacts.handing(copy, object);
      markBodies();
    }
  }

  private void markBodies() {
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
        || !own().isEmpty()
        || (visit != null
            && visit.isDispatching()
            && visit.allSessions().anyMatch(OneHeapSession::hasUnwritten));
  }

  /** Returns whether this thread keeps a request's locks, and could save under them now. */
  boolean canSaveForRequest() {
    Visit visit = visits.current();
    return visit != null && visit.requestsLocks() > 0 && hooks.situation().canSave();
  }

  /** Such a thread has the session's lock, and saves the copy with each batch anyway. */
  private boolean hasAsDispatcher(CopyWatcher copy) {
    Visit visit = visits.current();
    Copies copies =
        visit == null || !visit.keeps(copy.session) ? null : visit.copiesOf(copy.session);
    return copies != null && copies.has(copy.loan());
  }

  private Claim claim(CopyWatcher copy) {
    // So that it can save its own changes.
    copy.store.locks().letDispatchEnd(copy.session, PATIENCE);
    while (true) {
      if (!holdsWithin(PATIENCE, () -> copy.origin.claim.get() == null)) {
        throw new UnshareableException(
            "Another thread's block is changing this copied session attribute, and a copy is saved"
                + " only whole."
                + REMEDY);
      }
      Claim claim = new Claim(copy);
      if (copy.origin.claim.compareAndSet(null, claim)) {
        if (claims.get() == null) {
          claims.set(new ArrayList<>(1));
          claimants.incrementAndGet();
        }
        claims.get().add(claim);
        return claim;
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
    for (Contact contact : contacts.own()) {
      Claim claim = contact.watcher.origin.claim.get();
      if ((claim == null || !claim.thread.equals(contact.thread)) && contact.hasChanged()) {
        claim(contact.watcher);
      }
    }
    List<Claim> own = own();
    if (own.isEmpty()) {
      rest.run();
      return;
    }
    write(own.stream().filter(Claim::hasUnsaved).toList(), rest);
    contacts.own().forEach(Contact::lookAgain);
    own.forEach(Claim::end);
  }

  /** Returns whether {@link #publishing} may need a session's lock that this thread lacks. */
  boolean needOtherLocks() {
    return hasAny()
        && Stream.concat(
                own().stream().map(claim -> claim.watcher),
                contacts.own().stream().map(contact -> contact.watcher))
            .anyMatch(copy -> !copy.store.locks().isHeld(copy.session));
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
        if (claim.loan == null || !claim.loan.isGood()) {
          throw refusal("the object is outdated, or left from a failed save");
        }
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
    contacts.dropChanged();
    own().forEach(Claim::drop);
  }

  /** A block that has published nothing leaves its change to whoever saves the copy next. */
  void left() {
    if (hasAny() && body.get() == null && !isInBlock()) {
      contacts.end();
      if (!own().isEmpty()) {
        own().forEach(Claim::end);
        claims.remove();
        claimants.decrementAndGet();
      }
    }
  }

  private boolean hasAny() {
    return !own().isEmpty() || !contacts.own().isEmpty();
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
        contacts.dropChanged();
        own().stream().filter(Claim::hasUnsaved).forEach(Claim::drop);
      }
      body.set(outer);
      left();
    }
  }
}

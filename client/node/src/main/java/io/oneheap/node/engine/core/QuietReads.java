package io.oneheap.node.engine.core;

import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.engine.locks.KeptGrants;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Lock;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.SectionChecks;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads an object as if under a read lock, without entering it. That is safe while the lock is
 * <i>quiet</i>: granted to this node, not in use, and behind no unsaved batch.
 */
public final class QuietReads {
  private final NodeAssembly node;
  private final Memberships memberships;
  private final SectionChecks checks;

  QuietReads(NodeAssembly node) {
    this.node = node;
    memberships = node.memberships;
    checks = node.checks;
  }

  /** Precedes {@link #hasSounded}. */
  public void forgetSounding(Strand strand) {
    strand.restartMoment();
    strand.readView().sounding = null;
  }

  /**
   * Returns whether the strand's next read will show all that the lock's stripe had saved at the
   * first call. If not, this must be repeated. It waits for no other stripe that is away.
   */
  public boolean hasSounded(Strand strand, Handle lock) {
    boolean done = checks.mayGoOn(strand, lock) && node.moments.sound(strand, lock);
    return checks.finish(strand, done);
  }

  /**
   * Does the work of taking a read lock, reading an object and releasing the lock, if none of them
   * would wait or leave a trace. Otherwise it returns null, and need not be repeated.
   */
  public @Nullable Slots tryReadLocked(Strand strand, Handle lock, Handle object) {
    boolean quiet =
        strand.isUntroubled()
            && !KeptGrants.isKeptAfterRead(strand, lock)
            && checks.mayGoOn(strand, lock)
            && node.locks.isFreeFor(strand, lock, Mode.READ)
            && lock.lock != null
            && !lock.lock.isInUse()
            && lock.lock.dependencies().newestUnsettled() == null;
    if (!quiet) {
      return null;
    }
    node.cache.use(lock);
    node.cache.use(object);
    node.copies.refresh(object);
    node.cache.quietLocks.add(lock);
    node.recent.beforeRead(strand);
    return readBehind(strand, lock, object);
  }

  /**
   * Repeats a successful {@link #tryReadLocked}, if nothing has happened to the lock since. The
   * strand's thread may call this at any time, even during another thread's call.
   *
   * @param object what to read, or null for the lock's own object
   */
  public @Nullable Slots readIfQuiet(Strand strand, long lockId, @Nullable Handle object) {
    Handle lock = node.cache.quietLocks.find(lockId);
    if (lock == null || !strand.isUntroubled() || KeptGrants.isKeptAfterRead(strand, lock)) {
      return null;
    }
    node.cache.noted.note(lock);
    // In this order: the copy was the latest while the lock was quiet, and can only get newer.
    return readBehind(strand, lock, object == null ? lock : object);
  }

  /**
   * Returns the latest version of an object whose own lock is quiet, or null. Unlike {@link
   * #readIfQuiet} it notes nothing, and leaves the strand's moment alone.
   */
  public @Nullable Slots peek(Strand strand, long id) {
    Handle lock = node.cache.quietLocks.find(id);
    Membership owner = memberships.of(id);
    return lock != null && strand.isUntroubled() && owner.showsCopies && owner.lease.isValid()
        ? lock.clean()
        : null;
  }

  /** Returns the objects of these types that the node knows. It notes nothing either. */
  public List<Handle> handlesOfTypes(Set<Integer> types) {
    return node.cache.handles.ofTypes(types);
  }

  /** On one stripe every copy suits a lock's stamp, which is then not worth loading. */
  private @Nullable Slots readBehind(Strand strand, Handle lock, Handle object) {
    if (memberships.isStriped()) {
      Lock grant = lock.lock;
      if (grant == null) {
        return null;
      }
      strand.readView().raiseFloor(grant.stampFor(Mode.READ));
    }
    return strand.readView().latest(object);
  }
}

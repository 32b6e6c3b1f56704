package io.oneheap.node.engine.moments;

import io.oneheap.node.engine.link.StripeLink;
import io.oneheap.node.object.Cover;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Lock;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.message.CoverMessages;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Guesses which objects a lock guards, so that the next read of them need not wait for their
 * stripe. An object goes to the partition of the first that refers to it. So the guess is what a
 * thread reaches under the lock, within that lock's partition.
 */
public final class CoverRequests {
  /** A version must have lasted for a second, so that calm costs no writer much of its time. */
  private static final long OLD_STAMPS = CoverMessages.stampsIn(1_000_000_000);

  private CoverRequests() {}

  /** Follows a read that has to wait for a stamp, though the object's copy is good. */
  static void ask(Strand strand, Handle read, long needed, StripeLink link) {
    Lock lock = mayAskFor(read) ? likelyLock(strand, read) : null;
    if (lock != null && Ids.isBucket(read.id())) {
      read.cover = lock.cover(); // Its grant is from before the heap grew.
    } else if (lock != null) {
      propose(lock, read, link);
    } else if (!read.isCalm && !Ids.isBucket(read.id()) && needed - read.since > OLD_STAMPS) {
      link.sendWithNext(stripe -> stripe.waitedFor(read.id()));
    }
  }

  /**
   * Follows the taking of an object's own lock. Its maker asks at once, since an object that is
   * seldom used would otherwise wait in a large share of its uses.
   */
  public static void entered(Handle locked, StripeLink link) {
    Lock lock = locked.lock;
    if (lock != null && locked.isMadeHere && mayAskFor(locked) && !Ids.isBucket(locked.id())) {
      propose(lock, locked, link);
    }
  }

  private static void propose(Lock lock, Handle read, StripeLink link) {
    List<Handle> found = new ArrayList<>();
    add(read, found);
    for (int i = 0; i < found.size() && !Ids.isGuard(lock.handle.id()); i++) {
      Slots slots = found.get(i).shape();
      for (Handle next : slots == null ? List.<Handle>of() : slots.references()) {
        if (found.size() < CoverMessages.MAX_OBJECTS && belongsTo(lock, next)) {
          add(next, found);
        }
      }
    }
    long[] ids = found.stream().mapToLong(Handle::id).toArray();
    link.sendWithNext(stripe -> stripe.cover(lock.handle.id(), ids));
  }

  private static boolean mayAskFor(Handle handle) {
    Cover cover = handle.cover;
    return handle.followed && (cover == null || cover.isForgotten());
  }

  /** Returns the innermost of the strand's locks in the object's partition. */
  private static @Nullable Lock likelyLock(Strand strand, Handle read) {
    if (Ids.isBucket(read.id())) {
      return Ids.coversItself(read.id()) ? read.lock : null;
    }
    for (int i = strand.holds.count() - 1; i >= 0; i--) {
      Lock lock = strand.holds.get(i).lock;
      if (Ids.partition(lock.handle.id()) == Ids.partition(read.id())) {
        return lock;
      }
    }
    return null;
  }

  private static boolean belongsTo(Lock lock, Handle handle) {
    return Ids.partition(handle.id()) == Ids.partition(lock.handle.id())
        && !Ids.isBucket(handle.id())
        && (handle.lock == null || handle.lock == lock)
        && mayAskFor(handle);
  }

  private static void add(Handle handle, List<Handle> found) {
    handle.cover = Cover.NONE;
    found.add(handle);
  }
}

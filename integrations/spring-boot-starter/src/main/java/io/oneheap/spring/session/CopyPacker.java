package io.oneheap.spring.session;

import io.oneheap.UnshareableException;
import io.oneheap.spring.copy.Copier;
import io.oneheap.spring.copy.Copier.Packed;
import io.oneheap.spring.copy.UnknownFields;
import io.oneheap.spring.stored.StoredSession;
import java.io.Serializable;
import java.time.Duration;
import java.util.ConcurrentModificationException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/**
 * Packs one version of a copy, and decides which of its new parts become shared. Needs the
 * session's lock.
 *
 * @param isAttribute tells the copied attributes' own objects, which packing never shares
 * @param isListed whether the program asked for a copy, which then includes its serializable parts
 */
record CopyPacker(
    Store store,
    StoredSession session,
    UnknownFields unknown,
    Predicate<Object> isAttribute,
    boolean isListed) {
  private static final Duration GAP_LIMIT = Duration.ofSeconds(10);
  private static final Duration GAP_POLL = Duration.ofMillis(1);

  /** For when the program has finished its work on the objects. */
  Packed pack(Object root) {
    try {
      return packCopying(root, part -> isListed && part instanceof Serializable);
    } catch (ConcurrentModificationException | IndexOutOfBoundsException e) {
      return packBesideWriter(root);
    }
  }

  /** Copies all that it can, since sharing a collection ends the loops that are walking it. */
  Packed packEarly(Object root) {
    try {
      return packCopying(root, part -> true);
    } catch (UnshareableException e) {
      // Such as a long chain of objects that were never meant to be copied.
      return packCopying(root, part -> part instanceof Serializable);
    }
  }

  /** A thread that has kept the object is changing it. This waits for a gap in its work. */
  private Packed packBesideWriter(Object root) {
    long end = System.nanoTime() + GAP_LIMIT.toNanos();
    while (true) {
      try {
        return packEarly(root);
      } catch (ConcurrentModificationException | IndexOutOfBoundsException e) {
        if (System.nanoTime() - end > 0) {
          throw e;
        }
        LockSupport.parkNanos(GAP_POLL.toNanos());
      }
    }
  }

  /** Shares each part that it can, but for those which are {@code copied} and can change. */
  private Packed packCopying(Object root, Predicate<Object> copied) {
    Predicate<Object> stays = isAttribute.or(copied.and(part -> canChangeAsCopy(store, part)));
    return store
        .copier()
        .pack(root, stays.negate().and(session::share), store.hooks()::isShared, unknown);
  }

  /**
   * Returns whether an object is unshared, and a copy of it would have something that can change.
   */
  static boolean canChangeAsCopy(Store store, Object object) {
    Copier copier = store.copier();
    return copier.reaches(object, store.hooks()::isShared, copier::copiesChangeable);
  }
}

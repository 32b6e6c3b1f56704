package io.oneheap.spring.session;

import io.oneheap.spring.copy.Watch;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says that a block has handed a part of a copy to a library or the JDK, whose writes run no hook.
 * A later change that no other thread's hook has named counts as that block's. Unlike a {@link
 * Claim} it keeps nobody out, since most such calls only read.
 */
final class Contact {
  final Thread thread = Thread.currentThread();
  final CopyWatcher watcher;
  private final Object root;
  private volatile @Nullable Look look;

  /** A look may run a record's accessor, which may hand a part over in turn. */
  private boolean isLooking;

  /** How the objects were, and which of them other threads have written since. */
  private record Look(Watch watch, Set<Object> named) {}

  Contact(CopyWatcher watcher, Object part) {
    this.watcher = watcher;
    Loan loan = watcher.loan();
    root = loan == null ? part : loan.graph.watch().root();
  }

  /** Precedes each of the block's calls, which may change what another thread has just written. */
  void handing() {
    Look last = look;
    if (!isLooking && (last == null || !last.named.isEmpty())) {
      isLooking = true;
      try {
        if (!hasChanged()) {
          lookAgain();
        }
      } finally {
        isLooking = false;
      }
    }
  }

  /** Counts changes from now on. */
  void lookAgain() {
    Watch watch;
    try {
      watch = watcher.store.copier().watch(root, watcher.store.hooks()::isShared);
    } catch (ConcurrentModificationException | IndexOutOfBoundsException changingNow) {
      Loan loan = watcher.loan();
      if (loan == null) {
        return;
      }
      watch = loan.graph.watch(); // Then each unsaved change counts.
    }
    look =
        new Look(
            watch, Collections.synchronizedSet(Collections.newSetFromMap(new IdentityHashMap<>())));
  }

  /** Another thread is about to write this object. That does not hide a change by the block. */
  void name(Object object) {
    Look last = look;
    if (last != null && !last.named.contains(object) && !last.watch.hasChanged(object)) {
      last.named.add(object);
    }
  }

  boolean hasChanged() {
    Look last = look;
    Loan loan = watcher.loan();
    return last != null
        && last.watch.hasChangedBeside(
            object -> last.named.contains(object) || watcher.store.hooks().isShared(object))
        && (loan == null || loan.differs());
  }

  boolean isOthers() {
    return !thread.equals(Thread.currentThread());
  }
}

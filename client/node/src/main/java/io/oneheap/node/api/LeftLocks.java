package io.oneheap.node.api;

import io.oneheap.HeapException;
import io.oneheap.node.engine.core.NodeCore;
import io.oneheap.node.host.Carriers;
import io.oneheap.node.host.CoreRunner;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * The thread that looks for locks which nobody will release. As in one JVM, a thread that ends
 * keeps its explicit locks, since its work may be half done. That is logged, and the locks go when
 * the node loses its lease, as it does when an operator evicts it.
 */
final class LeftLocks {
  private static final System.Logger LOG = System.getLogger(LeftLocks.class.getName());
  private static final long PERIOD_NANOS = 250_000_000;

  private final CoreRunner runner;
  private final NodeCore core;
  private final SkippedReleases skipped;
  private final Set<Strand> reported = new HashSet<>();

  private LeftLocks(CoreRunner runner, SkippedReleases skipped) {
    this.runner = runner;
    this.core = runner.core();
    this.skipped = skipped;
  }

  static void start(CoreRunner runner, SkippedReleases skipped) {
    runner.startThread("oneheap-left-locks", new LeftLocks(runner, skipped)::work);
  }

  private void work() {
    while (!runner.call(core::isStopped)) {
      boolean wasShort = skipped.noticeShortage();
      List<Strand> strands = runner.call(() -> List.copyOf(core.occupants().strands()));
      if (wasShort) {
        skipped.watch(strands);
      }
      strands.stream().filter(LeftLocks::endedWithLocks).forEach(this::reportOrFree);
      Thread.interrupted();
      LockSupport.parkNanos(PERIOD_NANOS);
    }
  }

  private static boolean endedWithLocks(Strand strand) {
    Thread thread = strand.thread;
    return strand.holds.endWithThread
        && thread != null
        && !thread.isAlive()
        && strand.holds.count() > 0;
  }

  private void reportOrFree(Strand strand) {
    if (hasFailed(strand)) {
      free(strand);
      reported.remove(strand);
    } else if (reported.add(strand)) {
      LOG.log(
          System.Logger.Level.WARNING,
          "The thread \"{0}\" has ended while holding a shared lock, so every node will wait for"
              + " that lock. `oneheap locks` shows it. `oneheap evict` on this node frees it, and"
              + " drops the thread''s unsaved changes. Unlock in a finally block.",
          strand.thread == null ? "" : strand.thread.getName());
    }
  }

  private boolean hasFailed(Strand strand) {
    try {
      runner.call(() -> core.fencingToken(strand, lastLock(strand)));
      return false;
    } catch (HeapException lost) {
      return true;
    }
  }

  /** A failed section's releases publish nothing. */
  @SuppressWarnings("EmptyCatch")
  private void free(Strand strand) {
    Carriers.takeOver(strand);
    while (strand.isAtomic()) {
      runner.call(() -> core.endAtomic(strand, false));
    }
    while (strand.holds.count() > 0 && !runner.breakdown().hasHappened()) {
      Handle lock = lastLock(strand);
      try {
        runner.leave(strand, () -> core.release(strand, lock));
      } catch (HeapException failed) {
        // It has let go all the same.
      }
    }
  }

  private static Handle lastLock(Strand strand) {
    return strand.holds.all().get(strand.holds.count() - 1).lock.handle;
  }
}

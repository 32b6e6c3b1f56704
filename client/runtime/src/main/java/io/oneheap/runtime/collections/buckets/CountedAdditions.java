package io.oneheap.runtime.collections.buckets;

import io.oneheap.node.conflicts.LocalLockCheck;
import io.oneheap.node.state.Handle;
import io.oneheap.node.strand.Strand;
import io.oneheap.node.threads.Node;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.calls.CallMoments;
import io.oneheap.runtime.monitors.Unwinding;
import io.oneheap.runtime.sharing.Places;
import io.oneheap.runtime.sharing.ThreadLocks;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Refuses a new key if its thread has counted the map under an unshared lock, and other nodes have
 * since made it larger. No object holds the count, so such threads take turns and count again.
 */
final class CountedAdditions {
  private final Node node;
  private final Handle map;
  private final BucketTable table;

  /**
   * This node's additions, which its own locks answer for. They count from the time, so that a map
   * which was evicted and loaded again never seems to have had fewer.
   */
  private final AtomicLong begun = new AtomicLong(System.nanoTime());

  private final AtomicLong ended = new AtomicLong(begun.get());

  CountedAdditions(Node node, Handle map, BucketTable table) {
    this.node = node;
    this.map = map;
    this.table = table;
  }

  /** Counts the entries for the program. */
  long count(Strand strand, boolean onlyWhetherEmpty) {
    long ours = ended.get();
    long count = CallMoments.call(() -> table.count(strand));
    saw(strand, count, ours, onlyWhetherEmpty);
    return count;
  }

  /**
   * Begins a walk. Returns what to give the number of entries that it met, if it comes to the end.
   */
  LongConsumer beginWalk() {
    long ours = ended.get();
    return met -> saw(node.strand(), met, ours, false);
  }

  private void saw(Strand strand, long count, long ours, boolean onlyWhetherEmpty) {
    if (ThreadLocks.current().any()) {
      node.read(strand, map); // Noting begins with a read.
      if (onlyWhetherEmpty && count > 0) {
        Places.sawElements(map.id());
      } else {
        Places.sawLength(map.id(), count - ours, -ours, 1);
      }
    }
  }

  /** The additions of one call. Close it once their buckets are released. */
  final class Call implements AutoCloseable {
    private int added;

    /** Makes the writes that add a key, under its bucket's lock. */
    void add(Strand strand, Runnable writes) {
      afterCheck(
          strand,
          () -> {
            begun.incrementAndGet();
            added++;
            writes.run();
          });
    }

    /** Makes writes that may rest on the count. */
    void afterCheck(Strand strand, Runnable writes) {
      OptionalLong seen = Places.takeLength(map.id());
      if (seen.isEmpty()) {
        writes.run();
        return;
      }
      Unwinding.locked(
          node,
          strand,
          table.bucket("the turn to add"),
          Mode.WRITE,
          () -> {
            if (CallMoments.call(() -> table.count(strand)) - begun.get() > seen.getAsLong()) {
              throw node.fail(strand, LocalLockCheck.missed("the size of a concurrent map"));
            }
            writes.run();
            return true;
          });
    }

    boolean hasAdded() {
      return added > 0;
    }

    @Override
    public void close() {
      if (added > 0) {
        ended.addAndGet(added);
      }
    }
  }

  Call open() {
    return new Call();
  }
}

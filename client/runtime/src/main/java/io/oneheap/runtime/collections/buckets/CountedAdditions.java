package io.oneheap.runtime.collections.buckets;

import io.oneheap.node.api.Node;
import io.oneheap.node.engine.conflicts.LocalLockCheck;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.LastCheck;
import io.oneheap.node.section.SeenValues.Seen;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.calls.CallMoments;
import io.oneheap.runtime.monitors.Unwinding;
import io.oneheap.runtime.sharing.Places;
import io.oneheap.runtime.sharing.ThreadLocks;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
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

  /** Additions whose buckets stay locked. They are published before any of those is left. */
  private record Unpublished(Handle bucket, long count) {}

  private final Map<Strand, Unpublished> unpublished = new ConcurrentHashMap<>(0);

  CountedAdditions(Node node, Handle map, BucketTable table) {
    this.node = node;
    this.map = map;
    this.table = table;
  }

  /** Returns how many of this node's additions a count by the strand is sure to show. */
  private long shownTo(Strand strand) {
    endPublished();
    Unpublished own = unpublished.get(strand);
    return ended.get() + (own == null ? 0 : own.count);
  }

  private void endPublished() {
    unpublished.forEach(
        (strand, added) -> {
          if (!node.isHeldBy(strand, added.bucket) && unpublished.remove(strand, added)) {
            ended.addAndGet(added.count);
          }
        });
  }

  /** Counts the entries for the program. */
  long count(Strand strand, boolean onlyWhetherEmpty) {
    long ours = shownTo(strand);
    long count = CallMoments.call(() -> table.count(strand));
    saw(strand, count, ours, onlyWhetherEmpty);
    return count;
  }

  /**
   * Begins a walk. Returns what to give the number of entries that it met, if it comes to the end.
   */
  LongConsumer beginWalk() {
    long ours = shownTo(node.strand());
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
    private boolean hasAdded;

    /** Makes the writes that add a key, under its bucket's lock. */
    void add(Strand strand, Handle bucket, Runnable writes) {
      afterCheck(
          strand,
          () -> {
            begun.incrementAndGet();
            hasAdded = true;
            if (strand.isAtomic() || strand.depth(bucket) > 1) {
              endPublished();
              unpublished.merge(
                  strand,
                  new Unpublished(bucket, 1),
                  (earlier, one) -> new Unpublished(bucket, earlier.count + 1));
            } else {
              added++;
            }
            writes.run();
          });
    }

    /** Makes writes that may rest on the count. */
    void afterCheck(Strand strand, Runnable writes) {
      Seen seen = Places.takeLength(map.id());
      if (seen == null || seen.most() == Long.MAX_VALUE) {
        writes.run();
        return;
      }
      Runnable check =
          () -> {
            if (CallMoments.call(() -> table.count(strand)) - begun.get() > seen.most()) {
              throw node.fail(strand, LocalLockCheck.missed("the size of a concurrent map"));
            }
          };
      Handle turn = table.bucket("the turn to add");
      Consumer<Runnable> checkBefore =
          then ->
              Unwinding.locked(
                  node,
                  strand,
                  turn,
                  Mode.WRITE,
                  () -> {
                    check.run();
                    then.run();
                    return true;
                  });
      if (strand.isAtomic()) {
        // Taken now, the turn would be kept, and deadlock with a thread that has the next key.
        strand.work().lastChecks().add(new LastCheck(turn, () -> checkBefore.accept(() -> {})));
        writes.run();
      } else {
        checkBefore.accept(writes);
      }
    }

    boolean hasAdded() {
      return hasAdded;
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

package io.oneheap.runtime.collections.buckets;

import static io.oneheap.protocol.BucketLayout.ENTRY_SLOTS;
import static io.oneheap.protocol.BucketLayout.KEY;
import static io.oneheap.protocol.BucketLayout.VALUE;
import static io.oneheap.runtime.collections.buckets.BucketTable.ABSENT;
import static java.util.Objects.requireNonNull;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.LaterBatchRefusedException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.LastCheck;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.sharing.Hold;
import io.oneheap.runtime.sharing.ThreadLocks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets {@code clear} overtake the <i>loads</i>: functions that are making values for absent keys,
 * which no scan shows. An overtaken load takes effect just before the clear, so it returns its
 * value and stores nothing. No clear waits for a function.
 *
 * <p>Each stripe has a count of clears, which a load reads before and after its function. It also
 * has a lock that running loads share. A clear that finds that unused need not raise the count, and
 * so works in a full store.
 *
 * <p>No clear waits for an atomic body that has loaded, either: the body may yet want a lock of the
 * clearing thread. So the body reads the count once more as it ends.
 */
final class Clears {
  private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  /** Outlasts the lease of a dead node that has a count's grant. */
  private static final long DEADLOCK_NANOS = Duration.ofSeconds(5).toNanos();

  private final BucketMap<?, ?> entries;
  private final Node node;
  private final Handle map;
  private final BucketTable table;

  Clears(BucketMap<?, ?> entries) {
    this.entries = entries;
    node = entries.contents.node();
    map = entries.contents.handle();
    table = entries.table;
  }

  private Handle running(int stripe) {
    Handle lock = table.bucketOn(stripe, "the loads");
    lock.isOnlyTried = true;
    return lock;
  }

  private Handle counter(int stripe) {
    return table.bucketOn(stripe, "the clears");
  }

  /** Goes by the key alone, since only the stripe of the map itself knows the owner. */
  private int entryIn(Slots counter) {
    for (int entry = 0; entry < counter.length(); entry += ENTRY_SLOTS) {
      if (Long.valueOf(map.id()).equals(counter.get(entry + KEY))) {
        return entry;
      }
    }
    return ABSENT;
  }

  private long countIn(Slots counter) {
    return entryIn(counter) == ABSENT
        ? 0
        : (Long) requireNonNull(counter.get(entryIn(counter) + VALUE));
  }

  /** Precedes a {@code clear}. A shipped section need not: its scan will send it back. */
  void overtakeLoads(Strand caller) {
    for (int stripe = 0; stripe < node.stripes() && caller.shippedBody() == null; stripe++) {
      Handle running = running(stripe);
      Handle counter = counter(stripe);
      Strand probe = node.newStrand();
      if (node.acquireUnlessUsed(probe, running, Mode.WRITE)) {
        node.releaseSpent(probe, running);
      } else if (caller.isAtomic()) {
        raise(caller, counter); // If the body is undone, so is this.
      } else {
        node.apart(strand -> raise(strand, counter));
      }
    }
  }

  private boolean raise(Strand strand, Handle counter) {
    return table.write(
        strand,
        counter,
        version -> {
          if (entryIn(version) == ABSENT) {
            new BucketTable(node, ownerOfCounts()).append(strand, counter, map.id(), 1L);
          } else {
            table.replace(strand, counter, entryIn(version), countIn(version) + 1);
          }
          return true;
        });
  }

  /** It keeps the counts for as long as the map lives, and out of the map's own entries. */
  private Handle ownerOfCounts() {
    MapHeader header = new MapHeader(node, map);
    return header.locked(
        Mode.WRITE,
        () -> {
          header.setToNewObjectIfNull(MapHeader.CLEARS);
          return (Handle) requireNonNull(header.get(MapHeader.CLEARS));
        });
  }

  Load newLoad(Strand strand, Handle bucket) {
    return new Load(strand, bucket);
  }

  /** One call, which may turn out to load. Close it once the key's bucket is released. */
  final class Load implements AutoCloseable {
    private final Strand strand;
    private final Handle bucket;
    private final int stripe;
    private final List<Handle> held = new ArrayList<>(0);
    private long countBefore;
    private int savesBefore;
    private boolean isUndecided;
    private boolean hasWritten;

    private Load(Strand strand, Handle bucket) {
      this.strand = strand;
      this.bucket = bucket;
      stripe = node.stripeOf(bucket.id());
    }

    /** Precedes the function. */
    void begin() {
      hold(running(stripe));
      countBefore = glanceAtCount();
      savesBefore = strand.saves();
    }

    @SuppressWarnings("try") // The hold is only to be closed.
    private long glanceAtCount() {
      Handle counter = counter(stripe);
      try (Hold unused = Hold.toReadUnlessKept(counter)) {
        return countIn(node.read(strand, counter));
      }
    }

    /** Follows the function. After a true, no clear misses the entry. */
    boolean mayStore() {
      if (held.isEmpty()) {
        return true;
      } else if (strand.isAtomic()) {
        return glanceAtCount() == countBefore;
      }
      hasWritten = strand.hasDrafts() || strand.saves() != savesBefore;
      // An atomic body that has cleared keeps this lock, and may be waiting for the key's.
      isUndecided = !holdCounterWithin(PATIENCE_NANOS);
      return !isUndecided && isCountAsBefore();
    }

    /** Follows the writes that add the key. */
    void stored(Object key) {
      if (!held.isEmpty() && strand.isAtomic()) {
        Slots loaded = node.read(strand, bucket);
        strand
            .work()
            .lastChecks()
            .add(new LastCheck(counter(stripe), () -> removeIfOvertaken(key, loaded)));
      }
    }

    private void removeIfOvertaken(Object key, Slots loaded) {
      try (this) {
        holdCounterOrRefuse();
        // The body's own clear has removed what it loaded before, and kept all others out since.
        if (isCountAsBefore() || node.blocks.hasDraftOf(strand, counter(stripe))) {
          return;
        } else if (node.read(strand, bucket) != loaded) {
          throw refusal(
              "Another thread cleared a concurrent map after this atomic body had computed an absent"
                  + " key, which the body also wrote again. Repeat the body, or write the key once.");
        }
        int entry = entries.find(loaded, key);
        entries.texts.removing(strand, key, () -> table.remove(strand, bucket, entry));
      }
    }

    /**
     * Follows the bucket's release. Returns whether a clear has stopped the store, and been undone.
     */
    boolean mustStoreAfterAll() {
      if (!isUndecided) {
        return false;
      } else if (strand.locks().count() > held.size()
          || strand.isTask()
          || ThreadLocks.current().any()) {
        holdCounterOrRefuse();
      } else {
        hold(counter(stripe));
      }
      return isCountAsBefore();
    }

    /** Precedes a second run of the function, on a value that another thread has stored since. */
    void requireMayRunAgain(boolean callsProgram) {
      if (callsProgram || hasWritten) {
        throw node.fail(
            strand,
            new LaterBatchRefusedException(
                "Any writes of this call's function are saved, and its entry is not. An atomic body"
                    + " cleared the map meanwhile and was undone, and another thread has now stored"
                    + " the key. Look before repeating the call, and clear the map outside"
                    + " heap.atomically."));
      }
    }

    private void holdCounterOrRefuse() {
      if (!holdCounterWithin(DEADLOCK_NANOS)) {
        throw refusal(
            "It computed an absent key of a concurrent map that another thread has cleared inside"
                + " heap.atomically. That body has not ended in 5 s, and may be waiting for a lock of"
                + " this thread. Repeat the work, or clear the map outside heap.atomically.");
      }
    }

    private boolean holdCounterWithin(long patienceNanos) {
      Handle counter = counter(stripe);
      return node.lookUps.acquireUnlessKept(strand, counter, Mode.READ, patienceNanos)
          && held.add(counter);
    }

    private HeapException refusal(String cause) {
      return node.fail(strand, new BatchRefusedException("None of the batch was saved. " + cause));
    }

    private boolean isCountAsBefore() {
      return countIn(node.read(strand, counter(stripe))) == countBefore;
    }

    private void hold(Handle lock) {
      node.acquire(strand, lock, Mode.READ);
      held.add(lock);
    }

    @Override
    public void close() {
      while (!held.isEmpty()) {
        node.releaseBehindWrites(strand, held.remove(held.size() - 1));
      }
    }
  }
}

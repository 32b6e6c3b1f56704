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
import io.oneheap.node.section.Failures;
import io.oneheap.node.section.LastCheck;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.jvm.Background;
import io.oneheap.runtime.sharing.Hold;
import io.oneheap.runtime.sharing.ThreadLocks;
import io.oneheap.runtime.shipping.Traps;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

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
 *
 * <p>A body's own clear may be undone, so a load that it overtakes {@linkplain ParkedEntries parks}
 * its entry until the body has ended.
 */
final class Clears<V> {
  private static final int PATIENCE_SECONDS = 1;
  private static final int DEADLOCK_SECONDS = 5;

  private static final String STUCK =
      "An absent key of a concurrent map was computed while another thread cleared the map inside"
          + " heap.atomically. That body has not ended in 5 s, and may be waiting for a lock of this"
          + " thread. Try again later, or clear the map outside heap.atomically.";

  final ParkedEntries<V> parked;
  private final BucketMap<?, V> entries;
  private final Node node;
  private final Handle map;
  private final BucketTable table;

  Clears(BucketMap<?, V> entries) {
    this.entries = entries;
    node = entries.contents.node();
    map = entries.contents.handle();
    table = entries.table;
    parked = new ParkedEntries<>(entries, this);
  }

  private Handle running(int stripe) {
    Handle lock = table.bucketOn(stripe, "the loads");
    lock.isOnlyTried = true;
    return lock;
  }

  private Handle counter(int stripe) {
    return table.bucketOn(stripe, "the clears");
  }

  boolean isCounter(Handle bucket) {
    int stripe = Ids.partition(bucket.id());
    return bucket.equals(counter(stripe));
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

  /** Returns the count for a bucket's stripe, unless another thread's body keeps that. */
  OptionalLong decidedCount(Strand strand, Handle bucket) {
    Handle counter = counter(node.stripeOf(bucket.id()));
    Strand reader = strand.holds(counter) ? strand : node.newStrand();
    if (!node.lookUps.acquireUnlessKept(reader, counter, Mode.READ, PATIENCE_SECONDS)) {
      return OptionalLong.empty();
    }
    try {
      return OptionalLong.of(countIn(node.read(reader, counter)));
    } finally {
      node.releaseUnchanged(reader, counter);
    }
  }

  /** Precedes a {@code clear}. A shipped section need not: its scan will send it back. */
  void overtakeLoads(Strand caller) {
    if (caller.shippedBody() != null) {
      return;
    }
    for (int stripe = 0; stripe < node.stripes(); stripe++) {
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
    parked.dropAll(caller);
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
  Handle ownerOfCounts() {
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
    private boolean hasParked;

    private Load(Strand strand, Handle bucket) {
      this.strand = strand;
      this.bucket = bucket;
      stripe = node.stripeOf(bucket.id());
    }

    /** Precedes the function. */
    void begin() {
      hold(running(stripe));
      countBefore = glanceAtCount();
    }

    @SuppressWarnings("try") // The hold is only to be closed.
    private long glanceAtCount() {
      Handle counter = counter(stripe);
      try (Hold unused = Hold.toReadUnlessKept(counter)) {
        return countIn(node.read(strand, counter));
      }
    }

    /** Follows the function. After a true, no clear misses the entry. */
    boolean mayStore(Object key, V value) {
      if (held.isEmpty()) {
        return true;
      } else if (strand.isAtomic()) {
        return glanceAtCount() == countBefore;
      }
      if (holdCounterUnlessKept(PATIENCE_SECONDS)) {
        return isCountAsBefore();
      }
      // An atomic body that has cleared keeps that lock, and may be waiting for the key's.
      parked.park(strand, bucket, key, value, countBefore);
      hasParked = true;
      return false;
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

    boolean hasParked() {
      return hasParked;
    }

    /** Follows the bucket's release. Waits until its parked entry is stored or dropped. */
    void settleParked() {
      Traps.trap("writes a key whose load waits for a clear");
      try {
        do {
          awaitClear();
        } while (!parked.tryToSettle(bucket, hasParked));
      } catch (HeapException e) {
        throw hasParked ? Failures.afterPartOfCall(e) : strand.work().explain(e);
      }
    }

    private void awaitClear() {
      Handle counter = counter(stripe);
      if (strand.holds(counter)) {
        return;
      }
      Strand waiter = node.newStrand();
      if (strand.locks().count() == held.size()
          && !strand.isTask()
          && !ThreadLocks.current().any()) {
        node.acquire(waiter, counter, Mode.READ);
      } else if (!node.lookUps.acquireUnlessKept(waiter, counter, Mode.READ, DEADLOCK_SECONDS)) {
        throw hasParked ? leaveParked() : refusal(STUCK);
      }
      node.releaseSpent(waiter, counter);
    }

    /** Has a thread that holds no lock wait in the caller's place. */
    private HeapException leaveParked() {
      Background.start(() -> newLoad(node.strand(), bucket).settleParked());
      return node.fail(
          strand,
          new LaterBatchRefusedException(
              "Any writes of this call's function are saved, and so is its entry if the clear is"
                  + " undone. "
                  + STUCK));
    }

    private void holdCounterOrRefuse() {
      if (!holdCounterUnlessKept(DEADLOCK_SECONDS)) {
        throw refusal(STUCK);
      }
    }

    private boolean holdCounterUnlessKept(int seconds) {
      Handle counter = counter(stripe);
      return node.lookUps.acquireUnlessKept(strand, counter, Mode.READ, seconds)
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

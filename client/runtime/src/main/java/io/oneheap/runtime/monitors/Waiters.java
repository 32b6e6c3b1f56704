package io.oneheap.runtime.monitors;

import static io.oneheap.protocol.BucketLayout.ENTRY_SLOTS;
import static io.oneheap.protocol.BucketLayout.KEY;
import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Ids;
import io.oneheap.runtime.sharing.Shared;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The threads, on all nodes, that wait on one monitor or condition. Not for programs.
 *
 * <p>They are one entry in a bucket that the lock guards. The first waiter adds it, with a new
 * <i>generation</i>. A signal removes it, which wakes them all: waking only one would lose the
 * signal if that one died. The last waiter to give up removes it too, so an idle lock stores
 * nothing. The entry counts nodes, and each node counts its own threads. So threads that wake and
 * wait again save one change for each node.
 *
 * <p>A generation is an empty object that only its waiters hold, and it stands where an entry names
 * its map. So once their nodes have all died, the stripe collects it and the bucket with it.
 */
public final class Waiters {
  public static final long FOREVER = Long.MAX_VALUE;

  /** The key of a monitor's only condition. */
  public static final long MONITOR = 0;

  private static final int GENERATION = BucketLayout.OWNER;
  private static final int COUNT = BucketLayout.VALUE;
  private static final int ABSENT = -1;

  private final Node node = Shared.node();
  private final Long key;
  private final Handle bucket;

  Waiters(Handle lock, long key) {
    this.key = key;
    this.bucket = node.handle(Ids.waits(lock.id()));
  }

  public static Waiters onMonitor(Handle object) {
    return new Waiters(object, MONITOR);
  }

  /** Precedes a wait. Throws if nothing that this thread waited for could reach it. */
  public static void requireAbleToWait() {
    Strand strand = Shared.node().strand();
    if (strand.body() != null) {
      throw Shared.node()
          .fail(
              strand,
              new UnshareableException(
                  strand.body()
                      + " is @Delegated, so it cannot wait. Remove the annotation. The thread's unpublished changes are dropped."));
    } else if (strand.isAtomic() || strand.isInSnapshot()) {
      throw new UnshareableException(
          "Cannot wait inside "
              + (strand.isAtomic()
                  ? "atomically, which keeps its locks and writes until it ends."
                  : "a snapshot, in which nothing changes.")
              + " Wait before it starts.");
    }
    Shared.node().lookUps.stopKeepingGrants(strand);
  }

  /** Counts this thread in, and returns its generation. Needs the lock. */
  public Handle join() {
    Strand strand = Shared.writer("a wait set");
    Slots version = node.read(strand, bucket);
    int entry = find(version);
    if (entry != ABSENT) {
      Handle present = node.resolve(version, entry + GENERATION);
      if (threadsIn(present).get() == 0) {
        node.set(strand, bucket, entry + COUNT, count(version, entry) + 1);
      }
      strand.work().countAsWrite(); // Even with no change, it publishes what came before.
      threadsIn(present).incrementAndGet();
      return present;
    }
    Handle generation = node.create(node.newId(Ids.partition(bucket.id())), 0);
    node.define(generation, Slots.of());
    // In front, which is right even if the stripe is just collecting the other entries.
    node.splice(strand, bucket, 0, 0, ENTRY_SLOTS);
    node.set(strand, bucket, GENERATION, generation);
    node.set(strand, bucket, KEY, key);
    node.set(strand, bucket, COUNT, 1L);
    threadsIn(generation).incrementAndGet();
    return generation;
  }

  /**
   * A failed section can leave the two counts at odds. That loses no signal: the entry then goes
   * early, which wakes everyone, or stays until the next signal.
   */
  private static AtomicInteger threadsIn(Handle generation) {
    return (AtomicInteger) generation.attach(new AtomicInteger());
  }

  /** Returns when the generation has ended or the time has passed. The join must be saved. */
  public void sleep(Handle generation, long limitNanos) throws InterruptedException {
    long start = System.nanoTime();
    Strand watcher = node.newStrand();
    Slots version;
    long leftNanos;
    do {
      version = node.read(watcher, bucket);
      leftNanos = limitNanos - (System.nanoTime() - start);
    } while (find(version, generation) != ABSENT
        && leftNanos > 0
        && node.awaitChange(watcher, bucket, version, leftNanos));
  }

  /** Counts this thread out, and returns whether it was signalled. Needs the lock. */
  public boolean leave(Handle generation) {
    Slots version = Shared.read(bucket);
    int entry = find(version, generation);
    if (entry == ABSENT) {
      return true;
    } else if (threadsIn(generation).decrementAndGet() > 0) {
      node.strand().work().countAsWrite();
      return false;
    }
    long others = count(version, entry) - 1;
    if (others == 0) {
      remove(entry);
    } else {
      node.set(Shared.writer("a wait set"), bucket, entry + COUNT, others);
    }
    return false;
  }

  /** Wakes them all once this thread's writes are saved. Needs the lock. */
  public void signal() {
    node.strand().work().countAsWrite(); // Even with no waiter, it orders what came before.
    int entry = find(Shared.read(bucket));
    if (entry != ABSENT) {
      remove(entry);
    }
  }

  /** Tells whether any thread waits. The strand needs the lock, at least to read. */
  boolean areAny(Strand reader) {
    return find(node.read(reader, bucket)) != ABSENT;
  }

  private void remove(int entry) {
    node.splice(Shared.writer("a wait set"), bucket, entry, ENTRY_SLOTS, 0);
  }

  private int find(Slots version, Handle generation) {
    int entry = find(version);
    return entry != ABSENT && Objects.equals(generation, version.get(entry + GENERATION))
        ? entry
        : ABSENT;
  }

  private int find(Slots version) {
    for (int entry = 0; entry < version.length(); entry += ENTRY_SLOTS) {
      if (key.equals(version.get(entry + KEY))) {
        return entry;
      }
    }
    return ABSENT;
  }

  private static long count(Slots version, int entry) {
    return (Long) requireNonNull(version.get(entry + COUNT));
  }
}

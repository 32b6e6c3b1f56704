package io.oneheap.runtime.coordination;

import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import io.oneheap.node.Handle;
import io.oneheap.node.Node;
import io.oneheap.node.Slots;
import io.oneheap.node.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.runtime.Shared;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The threads, on all nodes, that wait on one monitor or condition. Not for programs.
 *
 * <p>They are one entry in a bucket that the lock guards. The first waiter adds it, with a random
 * generation. A signal removes it, which wakes them all: waking only one would lose the signal if
 * that one died. The last waiter to give up removes it too, so an idle lock stores nothing.
 */
public final class Waiters {
  public static final long FOREVER = Long.MAX_VALUE;

  /** The key of a monitor's only condition. */
  static final long MONITOR = 0;

  // A bucket's slots come in threes. The first of each is no reference here, so no map counts it.
  private static final int LOCK = 0;
  private static final int KEY = 1;
  private static final int GENERATION = 2;
  private static final int COUNT = 4;
  private static final int ENTRY_SLOTS = 6;
  private static final int ABSENT = -1;
  private static final long SALT = 0x5741_4954_0000_0000L;

  private final Node node = Shared.node();
  private final Long lockId;
  private final Long key;
  private final Handle bucket;

  Waiters(Handle lock, long key) {
    this.lockId = lock.id();
    this.key = key;
    this.bucket = node.handle(Ids.bucket(lock.id() ^ SALT));
  }

  public static Waiters onMonitor(Handle object) {
    return new Waiters(object, MONITOR);
  }

  /** Throws if nothing that this thread waited for could reach it. */
  public static void requireAbleToWait() {
    Strand strand = Shared.node().strand();
    if (strand.isAtomic() || strand.isInSnapshot()) {
      throw new UnshareableException(
          "Cannot wait inside "
              + (strand.isAtomic()
                  ? "atomically, which keeps its locks and writes until it ends."
                  : "a snapshot, in which nothing changes.")
              + " Wait before it starts.");
    }
  }

  /** Counts this thread in, and returns its generation. Needs the lock. */
  public long join() {
    Strand strand = Shared.writer("a wait set");
    Slots version = node.read(strand, bucket);
    int entry = find(version);
    if (entry != ABSENT) {
      node.set(strand, bucket, entry + COUNT, number(version, entry + COUNT) + 1);
      return number(version, entry + GENERATION);
    }
    long generation = ThreadLocalRandom.current().nextLong();
    entry = version.length();
    node.splice(strand, bucket, entry, 0, ENTRY_SLOTS);
    node.set(strand, bucket, entry + LOCK, lockId);
    node.set(strand, bucket, entry + KEY, key);
    node.set(strand, bucket, entry + GENERATION, generation);
    node.set(strand, bucket, entry + COUNT, 1L);
    return generation;
  }

  /** Returns when the generation has ended or the time has passed. The join must be saved. */
  public void sleep(long generation, long limitNanos) throws InterruptedException {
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
  public boolean leave(long generation) {
    Slots version = Shared.read(bucket);
    int entry = find(version, generation);
    if (entry == ABSENT) {
      return true;
    }
    long others = number(version, entry + COUNT) - 1;
    if (others == 0) {
      remove(entry);
    } else {
      node.set(Shared.writer("a wait set"), bucket, entry + COUNT, others);
    }
    return false;
  }

  /** Wakes them all once this thread's writes are saved. Needs the lock. */
  public void signal() {
    int entry = find(Shared.read(bucket));
    if (entry != ABSENT) {
      remove(entry);
    }
  }

  private void remove(int entry) {
    node.splice(Shared.writer("a wait set"), bucket, entry, ENTRY_SLOTS, 0);
  }

  private int find(Slots version, long generation) {
    int entry = find(version);
    return entry != ABSENT && number(version, entry + GENERATION) == generation ? entry : ABSENT;
  }

  private int find(Slots version) {
    for (int entry = 0; entry < version.length(); entry += ENTRY_SLOTS / 2) {
      if (lockId.equals(version.get(entry + LOCK)) && key.equals(version.get(entry + KEY))) {
        return entry;
      }
    }
    return ABSENT;
  }

  private static long number(Slots version, int slot) {
    return (Long) requireNonNull(version.get(slot));
  }
}

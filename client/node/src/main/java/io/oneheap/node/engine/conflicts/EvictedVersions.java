package io.oneheap.node.engine.conflicts;

import io.oneheap.node.engine.cache.IdNumbers;
import io.oneheap.node.object.Change;
import io.oneheap.node.object.Slots;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The copies that were evicted last, oldest first. Nearly all are soon forgotten, as the sections
 * that could have read them end. So each is passed on to {@link RecentChanges}, where it costs far
 * more, only if it has been read, is asked about, or is pushed out.
 */
final class EvictedVersions {
  private static final int CAPACITY = 4096;
  private static final long PASSED_ON = 0;

  /** Takes the time from which the node may have missed changes, and the version if it is kept. */
  interface Keeper {
    void keep(long id, @Nullable Slots version, Change from);
  }

  private final long[] ids = new long[CAPACITY];
  private final long[] times = new long[CAPACITY];
  private final long[] throughs = new long[CAPACITY];
  private final @Nullable Slots[] versions = new Slots[CAPACITY];
  private final IdNumbers places = new IdNumbers();
  private final Keeper keeper;
  private int first;
  private int count;

  /** How many of the last have come since {@link #sift}, and what they weighed. */
  private int unsifted;

  private long unsiftedBytes;

  EvictedVersions(Keeper keeper) {
    this.keeper = keeper;
  }

  boolean hasUnsifted() {
    return Math.min(count, unsifted) > 0;
  }

  long unsiftedBytes() {
    return unsiftedBytes;
  }

  void add(long id, Slots version, long weight, long time, long through) {
    if (count == CAPACITY) {
      passOnAt(first);
      removeFirst();
    }
    passOn(id);
    int at = place(count++);
    ids[at] = id;
    times[at] = time;
    throughs[at] = through;
    versions[at] = version;
    places.put(id, at);
    unsifted++;
    unsiftedBytes += weight;
  }

  /** Passes on an object, if it is here. */
  void passOn(long id) {
    int at = places.get(id);
    if (at != IdNumbers.ABSENT) {
      passOnAt(at);
    }
  }

  void passOnAll() {
    while (count > 0) {
      passOnAt(first);
      removeFirst();
    }
  }

  /** Passes on the versions that have been read, and keeps only the times of the others. */
  void sift(LongPredicate isRead) {
    for (int index = Math.max(0, count - unsifted); index < count; index++) {
      int at = place(index);
      if (isRead.test(ids[at])) {
        passOnAt(at);
      }
      versions[at] = null;
    }
    unsifted = 0;
    unsiftedBytes = 0;
  }

  void forgetThrough(long time) {
    while (count > 0 && times[first] <= time) {
      removeFirst();
    }
  }

  private void passOnAt(int at) {
    long id = ids[at];
    Slots version = versions[at];
    if (clear(at)) {
      keeper.keep(id, version, new Change(times[at], null, throughs[at]));
    }
  }

  private void removeFirst() {
    clear(first);
    first = place(1);
    count--;
  }

  /** Returns whether the place had an object. */
  private boolean clear(int at) {
    if (ids[at] == PASSED_ON) {
      return false;
    }
    places.remove(ids[at]);
    ids[at] = PASSED_ON;
    versions[at] = null;
    return true;
  }

  private int place(int index) {
    return (first + index) & (CAPACITY - 1);
  }
}

package io.oneheap.node.engine.conflicts;

import io.oneheap.node.object.Change;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Ids;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * The copies that were evicted last, oldest first. Nearly all are forgotten within milliseconds, as
 * the sections that could have read them end. So each is passed on to {@link RecentChanges}, where
 * it costs far more, only if it is asked about or lasts.
 */
final class EvictedVersions {
  private static final int CAPACITY = 1024;
  private static final long MAX_BYTES = 4 << 20;
  private static final int FILTER_SIZE = 8192;

  /** Takes a version, and the time from which the node may have missed changes to it. */
  interface Keeper {
    void keep(long id, Slots version, Change from);
  }

  private final long[] ids = new long[CAPACITY];
  private final long[] times = new long[CAPACITY];
  private final long[] throughs = new long[CAPACITY];
  private final long[] weights = new long[CAPACITY];

  /** Null for one that has been passed on. */
  private final @Nullable Slots[] versions = new Slots[CAPACITY];

  /** How many of the ids have each hash. */
  private final short[] filter = new short[FILTER_SIZE];

  private final Keeper keeper;
  private int first;
  private int count;
  private long bytes;

  EvictedVersions(Keeper keeper) {
    this.keeper = keeper;
  }

  void add(long id, Slots version, long weight, long time, long through) {
    passOn(id);
    int at = place(count++);
    ids[at] = id;
    times[at] = time;
    throughs[at] = through;
    weights[at] = weight;
    versions[at] = version;
    bytes += weight;
    filter[hash(id)]++;
    while (count == CAPACITY || bytes > MAX_BYTES) {
      passOnAt(first);
      removeFirst();
    }
  }

  /** Passes on an object's version, if that is here. */
  void passOn(long id) {
    if (filter[hash(id)] != 0) {
      for (int i = 0; i < count; i++) {
        if (ids[place(i)] == id) {
          passOnAt(place(i));
        }
      }
    }
  }

  void passOnAll() {
    while (count > 0) {
      passOnAt(first);
      removeFirst();
    }
  }

  void forgetThrough(long time) {
    while (count > 0 && times[first] <= time) {
      removeFirst();
    }
  }

  private void passOnAt(int at) {
    Slots version = versions[at];
    if (version != null) {
      versions[at] = null;
      keeper.keep(ids[at], version, new Change(times[at], null, throughs[at]));
    }
  }

  private void removeFirst() {
    filter[hash(ids[first])]--;
    bytes -= weights[first];
    versions[first] = null;
    first = place(1);
    count--;
  }

  private int place(int index) {
    return (first + index) & (CAPACITY - 1);
  }

  /** Each run has a row of the filter, so that its ids share a cache line. */
  private static int hash(long id) {
    return ((int) HashCommon.mix(Ids.run(id)) + Ids.placeInRun(id)) & (FILTER_SIZE - 1);
  }
}

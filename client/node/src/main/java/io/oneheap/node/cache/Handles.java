package io.oneheap.node.cache;

import io.oneheap.node.state.Creation;
import io.oneheap.node.state.Handle;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.lang.ref.ReferenceQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the handle of an id. A cached handle is held strongly, which spares the collector a weak
 * reference for each. An evicted one is held weakly, which keeps {@code ==} stable.
 */
public final class Handles {
  /** One collection by the JVM can free a great many, and callers wait while they are forgotten. */
  private static final int FORGOTTEN_AT_ONCE = 512;

  private final Long2IntOpenHashMap places = new Long2IntOpenHashMap();

  /**
   * Each is a {@link Handle}, a {@link WeakHandle} or free. Places are given out in order: the
   * JVM's collector rescans an old array around each store, which a hash table would scatter.
   */
  private @Nullable Object[] entries = new Object[16];

  private int nextPlace;

  /** Locks that have been quiet, each overwriting whichever had its place. Any thread may read. */
  private volatile @Nullable Handle[] quietLocks = new Handle[16];

  /** Made for references, and held strongly for a moment: their copies often follow at once. */
  private final List<Handle> referred = new ArrayList<>();

  private final ReferenceQueue<Handle> collected = new ReferenceQueue<>();
  private final LocalCollector collector;

  Handles(LocalCollector collector) {
    this.collector = collector;
    places.defaultReturnValue(-1);
  }

  /** Returns a cached handle. Unlike {@link #find}, this never depends on the collector. */
  @Nullable Handle cached(long id) {
    return entry(id) instanceof Handle handle && handle.isCached() ? handle : null;
  }

  /** Returns the id's handle, or a new one that the caller must pass to {@link #hold}. */
  public Handle find(long id) {
    Handle handle = existing(id);
    return handle != null ? handle : new Handle(id, Creation.SAVED);
  }

  /** Returns the handle for a reference in a copy. It does not enter the cache until it is used. */
  public Handle refer(long id) {
    Handle handle = existing(id);
    if (handle == null) {
      handle = new Handle(id, Creation.SAVED);
      hold(handle);
      referred.add(handle);
    }
    return handle;
  }

  public @Nullable Handle existing(long id) {
    Object entry = entry(id);
    return entry instanceof WeakHandle weak ? weak.get() : (Handle) entry;
  }

  /** Returns how many places there are. A handle keeps its own for as long as it lives. */
  public int placeCount() {
    return entries.length;
  }

  /** Returns the id of the handle in a place, or 0. New objects have none until they are sent. */
  public long idAt(int place) {
    Object entry = entries[place];
    if (entry instanceof WeakHandle weak) {
      return weak.refersTo(null) ? 0 : weak.id;
    }
    return entry == null ? 0 : ((Handle) entry).id();
  }

  /**
   * Returns the id's handle if it is known to be {@link Handle#quiet}. Any thread may call this.
   */
  public @Nullable Handle quiet(long id) {
    @Nullable Handle[] locks = quietLocks;
    Handle lock = locks[quietPlace(id, locks)];
    return lock != null && lock.id() == id && lock.quiet ? lock : null;
  }

  @SuppressWarnings("ReferenceEquality")
  public // Comparing ids would load the other handle.
  void noteQuiet(Handle lock) {
    @Nullable Handle[] locks = quietLocks;
    int place = quietPlace(lock.id(), locks);
    if (locks[place] != lock) {
      locks[place] = lock;
    }
    lock.quiet = true;
  }

  private static int quietPlace(long id, @Nullable Handle[] locks) {
    return (int) HashCommon.mix(id) & (locks.length - 1);
  }

  void hold(Handle handle) {
    // A finalizer can bring back a handle whose place has gone to another.
    Object entry = handle.place < 0 ? null : entries[handle.place];
    if (entry != handle && !(entry instanceof WeakHandle weak && weak.refersTo(handle))) {
      handle.place = freePlace();
      int collectedPlace = places.put(handle.id(), handle.place);
      if (collectedPlace >= 0) {
        entries[collectedPlace] = null;
      }
    }
    entries[handle.place] = handle;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing ids would load the other handle.
  void holdWeakly(Handle handle) {
    int place = quietPlace(handle.id(), quietLocks);
    if (quietLocks[place] == handle) {
      quietLocks[place] = null;
    }
    entries[handle.place] = collector.watch(handle, collected);
    forgetCollected(2); // So forgetting keeps up with any rate of eviction.
  }

  /** Loosens the handles that never entered the cache, and forgets some that were collected. */
  void tidy() {
    for (Handle handle : referred) {
      if (!handle.isCached()) {
        holdWeakly(handle);
      }
    }
    referred.clear();
    forgetCollected(FORGOTTEN_AT_ONCE);
  }

  private void forgetCollected(int limit) {
    WeakHandle entry;
    for (int done = 0; done < limit && (entry = (WeakHandle) collected.poll()) != null; done++) {
      if (entries[entry.place] == entry) {
        entries[entry.place] = null;
        places.remove(entry.id);
      }
    }
  }

  private @Nullable Object entry(long id) {
    int place = places.get(id);
    return place < 0 ? null : entries[place];
  }

  private int freePlace() {
    if (places.size() >= entries.length / 4 * 3) {
      nextPlace = entries.length;
      entries = Arrays.copyOf(entries, 2 * entries.length);
      quietLocks = new Handle[entries.length / 2];
    }
    while (entries[nextPlace] != null) {
      nextPlace = (nextPlace + 1) & (entries.length - 1);
    }
    return nextPlace;
  }
}

package io.oneheap.node;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongIterators;
import java.lang.ref.ReferenceQueue;
import org.jspecify.annotations.Nullable;

/**
 * Finds the handle of an id. A cached handle is held strongly, which spares the collector a weak
 * reference for each. An evicted one is held weakly, which keeps {@code ==} stable.
 */
final class Handles {
  private final Long2ObjectOpenHashMap<Handle> cached = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<WeakHandle> evicted = new Long2ObjectOpenHashMap<>();
  private final ReferenceQueue<Handle> collected = new ReferenceQueue<>();
  private final LocalCollector collector;

  Handles(LocalCollector collector) {
    this.collector = collector;
  }

  /** Returns a cached handle. Unlike {@link #find}, this never depends on the collector. */
  @Nullable Handle cached(long id) {
    return cached.get(id);
  }

  /** Returns the id's handle, or a new one that the caller must pass to {@link #hold}. */
  Handle find(long id) {
    Handle handle = existing(id);
    return handle != null ? handle : new Handle(id, Handle.Creation.SAVED);
  }

  /** Returns the handle for a reference in a copy. It does not enter the cache until it is used. */
  Handle refer(long id) {
    Handle handle = existing(id);
    if (handle == null) {
      handle = new Handle(id, Handle.Creation.SAVED);
      holdWeakly(handle);
    }
    return handle;
  }

  @Nullable Handle existing(long id) {
    Handle handle = cached.get(id);
    WeakHandle entry = handle == null ? evicted.get(id) : null;
    return entry == null ? handle : entry.get();
  }

  /** Returns the id of every handle, apart from new objects that no batch has carried. */
  long[] ids() {
    forgetCollected();
    long[] ids = cached.keySet().toArray(new long[cached.size() + evicted.size()]);
    LongIterators.unwrap(evicted.keySet().iterator(), ids, cached.size(), evicted.size());
    return ids;
  }

  void hold(Handle handle) {
    cached.put(handle.id(), handle);
    evicted.remove(handle.id());
  }

  void holdWeakly(Handle handle) {
    cached.remove(handle.id());
    evicted.put(handle.id(), collector.watch(handle, collected));
  }

  void forgetCollected() {
    for (WeakHandle entry; (entry = (WeakHandle) collected.poll()) != null; ) {
      evicted.remove(entry.id, entry);
    }
  }
}

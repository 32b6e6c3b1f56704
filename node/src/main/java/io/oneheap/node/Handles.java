package io.oneheap.node;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * Finds the handle of an id. A cached handle is held strongly, which spares the collector a weak
 * reference for each. An evicted one is held weakly, which keeps {@code ==} stable.
 */
final class Handles {
  private final Long2ObjectOpenHashMap<Handle> cached = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<Evicted> evicted = new Long2ObjectOpenHashMap<>();
  private final ReferenceQueue<Handle> collected = new ReferenceQueue<>();

  /** Returns a cached handle. Unlike {@link #find}, this never depends on the collector. */
  @Nullable Handle cached(long id) {
    return cached.get(id);
  }

  /** Returns the id's handle, or a new one that the caller must pass to {@link #hold}. */
  Handle find(long id) {
    Handle handle = cached.get(id);
    if (handle == null) {
      Evicted entry = evicted.get(id);
      handle = entry == null ? null : entry.get();
    }
    return handle != null ? handle : new Handle(id, Handle.Creation.SAVED);
  }

  void hold(Handle handle) {
    cached.put(handle.id(), handle);
    evicted.remove(handle.id());
  }

  void holdWeakly(Handle handle) {
    cached.remove(handle.id());
    evicted.put(handle.id(), new Evicted(handle, collected));
  }

  void forgetCollected() {
    for (Evicted entry; (entry = (Evicted) collected.poll()) != null; ) {
      evicted.remove(entry.id, entry);
    }
  }

  private static final class Evicted extends WeakReference<Handle> {
    final long id;

    Evicted(Handle handle, ReferenceQueue<Handle> queue) {
      super(handle, queue);
      id = handle.id();
    }
  }
}

package io.oneheap.node.engine.cache;

import io.oneheap.node.object.Handle;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;

/** A weak reference that still knows its handle's id and place once it is cleared. */
public final class WeakHandle extends WeakReference<Handle> {
  final long id;
  final int place;

  public WeakHandle(Handle handle, ReferenceQueue<Handle> queue) {
    super(handle, queue);
    id = handle.id();
    place = handle.place;
  }
}

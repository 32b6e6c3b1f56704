package io.oneheap.node.engine.cache;

import io.oneheap.node.object.Handle;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/** The collector of the node's own JVM, which alone knows whether the program holds a handle. */
public interface LocalCollector {
  /** Returns a reference that is put on {@code queue} once nothing else reaches the handle. */
  WeakHandle watch(Handle handle, ReferenceQueue<Handle> queue);

  /** Returns a reference that is cleared once nothing else reaches any of these handles. */
  WeakReference<@Nullable Handle[]> watchGroup(@Nullable Handle[] members);

  /** Returns whether the collector has run since the last call. It may rarely miss a run. */
  boolean hasRun();

  /**
   * Says that handles which may only be waiting for the collector keep garbage in the shared heap.
   * It returns at once.
   *
   * @param gainBytes what the stripe hopes to gain, or 0 if it is in no hurry
   */
  void suggestRun(long gainBytes);
}

package io.oneheap.node.cache;

import io.oneheap.node.state.Handle;
import java.lang.ref.ReferenceQueue;

/** The collector of the node's own JVM, which alone knows whether the program holds a handle. */
public interface LocalCollector {
  /** Returns a reference that is put on {@code queue} once nothing else reaches the handle. */
  WeakHandle watch(Handle handle, ReferenceQueue<Handle> queue);

  /**
   * Says that handles which may only be waiting for the collector keep garbage in the shared heap.
   * It returns at once.
   *
   * @param gainBytes what the stripe hopes to gain, or 0 if it is in no hurry
   */
  void suggestRun(long gainBytes);
}

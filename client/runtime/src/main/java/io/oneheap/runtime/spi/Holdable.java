package io.oneheap.runtime.spi;

import io.oneheap.node.object.Handle;

/** An explicit lock, which threads may be holding as it is shared. */
public interface Holdable {
  /**
   * Does whatever may wait for the heap, before the sharing lock is taken. Returns what to run once
   * that is free again, whether or not the object has been given this handle.
   */
  Runnable prepareFor(Handle handle);
}

package io.oneheap.runtime.spi;

import io.oneheap.node.object.Handle;

/** What a shared collection keeps in a field in place of its handle. Not for programs. */
public interface HandleHolder {
  /** The name of that field. */
  String FIELD = "backing";

  Handle heldHandle();
}

package io.oneheap.runtime.fields;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.sharing.StandIns;
import io.oneheap.runtime.spi.Shareable;
import org.jspecify.annotations.Nullable;

/**
 * What woven code calls for an identity hash. Each node makes its own instance of a shared object,
 * and another after an eviction. All of them answer with the hash of the first, which the heap
 * keeps. Not for programs.
 */
public final class IdentityHashes {
  private IdentityHashes() {}

  public static int identityHashCode(@Nullable Object object) {
    Handle handle = object instanceof Shareable shareable ? shareable.oneheapHandle() : null;
    return handle != null && handle.identityHash != 0 && handle.instance() == object
        ? handle.identityHash
        : StandIns.identityHashOf(object);
  }
}

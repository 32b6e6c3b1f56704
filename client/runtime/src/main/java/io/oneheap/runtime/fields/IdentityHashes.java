package io.oneheap.runtime.fields;

import io.oneheap.node.state.Handle;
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
        : System.identityHashCode(object);
  }

  /**
   * Begins a {@code hashCode} that may hash an array, an atomic or a plain object. Such a part has
   * its hash only while its instance lasts, so the whole keeps that alive from now on.
   */
  public static void keepParts(Object whole) {
    Handle handle = ((Shareable) whole).oneheapHandle();
    if (handle != null && handle.instance() == whole) {
      Layout.of(handle).keepInRealFields(whole, handle, Hashes.fieldsHashedBy(whole.getClass()));
    }
  }
}

package io.oneheap.runtime.spi;

import io.oneheap.node.object.Handle;
import org.jspecify.annotations.Nullable;

/** An explicit lock whose sections can be shipped. Not for programs. */
public interface ExclusiveLock {
  /** Returns the shared lock that {@code lock()} would take first, or null if it takes none. */
  @Nullable Handle oneheapLock();
}

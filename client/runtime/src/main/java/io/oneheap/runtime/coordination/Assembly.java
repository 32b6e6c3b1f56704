package io.oneheap.runtime.coordination;

import io.oneheap.runtime.spi.HasJdkTwin;
import io.oneheap.runtime.spi.Shareable;
import org.jspecify.annotations.Nullable;

/**
 * An object that never changes, and is shared as its parts. A lock or a queue keeps its state in a
 * part, so that its monitor stays a separate lock, as in Java. Not for programs.
 */
public interface Assembly extends Shareable, HasJdkTwin {
  @Nullable Object[] oneheapParts();
}

package io.oneheap.runtime.spi;

import io.oneheap.node.object.Handle;
import org.jspecify.annotations.Nullable;

/** An instance that holds its own {@link Handle}, in a transient field. Not for programs. */
public interface Shareable {
  /** Returns null while the instance is unshared. */
  @Nullable Handle oneheapHandle();

  /** Once this is set, the instance's state lives in the handle's slots. */
  void oneheapHandle(@Nullable Handle handle);

  /** Returns the instance's {@code Maker}, if it has one, or else anything. */
  default @Nullable Object oneheapMaker() {
    return null;
  }
}

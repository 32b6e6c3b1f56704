package io.oneheap.runtime.spi;

import org.jspecify.annotations.Nullable;

/** A substitute that can show its state as an object of the JDK's own class. Not for programs. */
public interface HasJdkTwin {
  /** Returns an object whose private fields have this unshared one's state, if there is one. */
  default @Nullable Object oneheapJdkTwin() {
    return null;
  }
}

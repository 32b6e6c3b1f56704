package io.oneheap.runtime.collections.contents;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.spi.HandleHolder;
import org.jspecify.annotations.Nullable;

/** What a shared {@link Shell} forwards to. It has a public method for each of the shell's. */
public interface Backing extends HandleHolder {
  /** Makes the backing for the shells of one class. */
  interface Factory {
    Backing back(Handle handle);
  }

  Contents contents();

  @Override
  default Handle heldHandle() {
    return contents().handle();
  }

  default boolean isBackingOf(@Nullable Object collection) {
    return collection instanceof Shell shell && shell.oneheapBacking() == this;
  }

  /** Saves those of a shell's plain contents that the first version left out. */
  default void savePendingEntries(Shell shell) {}
}

package io.oneheap.runtime.collections.contents;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.spi.Iterated;
import io.oneheap.runtime.spi.Shareable;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** What a generated subclass adds to a JDK collection. Not for programs. */
public interface Shell extends Shareable, Iterated {
  /** Returns the {@link Backing.Factory} of the shell's class. */
  Object oneheapSubstitute();

  /** Returns the {@link Backing}, or null while the collection is plain. */
  @Nullable Object oneheapBacking();

  void oneheapBacking(@Nullable Object backing);

  /** Iterates the superclass's own elements or entries, even once there is a backing. */
  Iterator<?> oneheapIteratePlain();

  void oneheapClearPlain();

  /** Returns a copy in the JDK's class, which is what serialization writes. */
  Object writeReplace();

  /** Returns whether the collection has given out a view that could not notice it being shared. */
  boolean oneheapHasUnguardedView();

  @Override
  default void oneheapChanged(boolean resized) {
    if (oneheapBacking() instanceof Backing backing) {
      backing.contents().changed(resized);
    }
  }

  @Override
  default @Nullable Handle oneheapHandle() {
    return oneheapBacking() instanceof Backing backing ? backing.contents().handle() : null;
  }

  @Override
  default void oneheapHandle(@Nullable Handle handle) {
    oneheapBacking(handle == null ? null : ((Backing.Factory) oneheapSubstitute()).back(handle));
  }
}

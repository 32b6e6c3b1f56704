package io.oneheap.runtime.spi;

import io.oneheap.node.state.Handle;
import io.oneheap.node.state.Slots;
import org.jspecify.annotations.Nullable;

/** The kind of a woven class, whose entry in the type table lists its fields too. */
public interface KindWithFields extends Kind {
  /** Returns the type, after adding to the type table whatever it lacks of this class. */
  int register();

  /** Returns what an error calls the field at this index of the {@link #contents}. */
  String label(int number);

  /** Throws unless every hash that an unshared instance keeps would hold on other nodes. */
  void requireStableHashes(Object instance);

  /** Returns the identity hash that all instances of a shared object have. */
  int identityHashIn(Handle handle, Slots version);

  /** Returns what an instance's shared fields hold, or null unless they are all final. */
  @Nullable Object @Nullable [] finalContents(Object instance);

  /** Returns a new instance with the same values in its shared fields. No constructor runs. */
  Object copyOfUnshared(Object instance);
}

package io.oneheap.runtime.spi;

/** The kind of a woven class, whose entry in the type table lists its fields too. */
public interface KindWithFields extends Kind {
  /** Returns the type, after adding to the type table whatever it lacks of this class. */
  int register();

  /** Returns what an error calls the field at this index of the {@link #contents}. */
  String label(int number);

  /** Throws unless every hash that an unshared instance keeps would hold on other nodes. */
  void requireStableHashes(Object instance);
}

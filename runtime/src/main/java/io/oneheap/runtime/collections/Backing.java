package io.oneheap.runtime.collections;

/** What a shared {@link Shell} forwards to. It has a public method for each of the shell's. */
interface Backing {
  Contents contents();

  /** Saves those of a shell's plain contents that the first version left out. */
  default void saveRemainder(Shell shell) {}
}

package io.oneheap.runtime.collections;

/** What a shared {@link Shell} forwards to. It has a public method for each of the shell's. */
interface Backing {
  Contents contents();

  /** Takes over from a shell that this node has just shared. */
  default void takeOver(Shell shell) {
    shell.oneheapClearPlain();
  }
}

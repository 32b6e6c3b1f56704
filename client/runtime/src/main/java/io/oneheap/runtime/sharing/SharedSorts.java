package io.oneheap.runtime.sharing;

/**
 * A constant that the agent changes by rewriting this class. The JIT folds it, and drops the code
 * that did when it changes. Nothing else is here, since that too would be compiled again.
 */
public final class SharedSorts {
  private SharedSorts() {}

  /** Returns a bit for each {@linkplain Elements#sort sort} of array that this node has shared. */
  public static int mask() {
    return 0;
  }
}

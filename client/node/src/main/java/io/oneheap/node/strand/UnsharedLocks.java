package io.oneheap.node.strand;

import org.jspecify.annotations.Nullable;

/**
 * The monitors and explicit locks of unshared objects that one thread holds. Only that thread
 * changes this. Another may look, and then may be a little behind.
 */
public final class UnsharedLocks {
  // Woven code ends a static synchronized method by clearing this, as it ends a call.
  private final boolean[] inClass = {false};

  private int count;

  /** Numbers the stretches for which the thread has held one with no break. */
  long stretch;

  public boolean any() {
    return inClass[0] || count > 0;
  }

  public void entered() {
    beginIfOutermost();
    count++;
  }

  public void exited() {
    count--;
  }

  /** Returns the flag to clear when the method ends, or null if an outer one has it. */
  public boolean @Nullable [] enteredClass() {
    if (inClass[0]) {
      return null;
    }
    beginIfOutermost();
    inClass[0] = true;
    return inClass;
  }

  /** Notes a wait, which lets other threads in. */
  public void waits() {
    stretch++;
  }

  private void beginIfOutermost() {
    if (!any()) {
      stretch++;
    }
  }
}

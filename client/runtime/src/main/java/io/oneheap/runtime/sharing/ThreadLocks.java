package io.oneheap.runtime.sharing;

import io.oneheap.node.strand.UnsharedLocks;
import org.jspecify.annotations.Nullable;

/** Each thread's {@link UnsharedLocks}. Not for programs. */
public final class ThreadLocks {
  private static final ThreadLocal<UnsharedLocks> CURRENT =
      ThreadLocal.withInitial(UnsharedLocks::new);

  private ThreadLocks() {}

  public static UnsharedLocks current() {
    return CURRENT.get();
  }

  /** Begins a static synchronized method. Returns a cell, as the beginning of a call does. */
  public static boolean @Nullable [] enterClass() {
    return current().enteredClass();
  }
}

package io.oneheap.runtime.collections.contents;

import io.oneheap.runtime.monitors.ExplicitHolds;
import io.oneheap.runtime.sharing.Additions;
import org.jspecify.annotations.Nullable;

/**
 * Lets a change to a concurrent collection wait for the end of its block: see {@link Additions}.
 */
public final class DeferredChanges {
  private DeferredChanges() {}

  /**
   * Returns whether the call that is being made may wait. Ask before anything can throw, since this
   * uses up the caller's word that the result is unused.
   */
  public static boolean areAllowed(Contents contents) {
    return Additions.isResultUnused(contents.handle()) && mayWait();
  }

  /** Does {@link #areAllowed} for a bulk call. */
  public static boolean areAllowedInBulk(Contents contents) {
    return Additions.isBulkResultUnused(contents.handle()) && mayWait();
  }

  /** Returns whether a call whose {@link Additions#isResultUnused} may wait. */
  public static boolean mayWait() {
    return Additions.mayDefer(ExplicitHolds.latest() != null);
  }

  /** Puts off a change to a collection that has one lock of its own. */
  public static void defer(Contents contents, Runnable change, @Nullable Object... stored) {
    Additions.defer(contents.node().guardOf(contents.handle()), change, contents.name(), stored);
  }
}

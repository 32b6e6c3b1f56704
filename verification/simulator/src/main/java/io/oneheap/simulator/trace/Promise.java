package io.oneheap.simulator.trace;

import org.jspecify.annotations.Nullable;

/** What the checker holds the system to. */
public enum Promise {
  /** A batch is acknowledged, or shown to a thread that does not depend on it, only once saved. */
  SAVED_ON_TWO_DISKS,
  /** Whatever a thread reads is exactly what one batch left there: none is applied twice. */
  APPLIED_ONCE,
  /**
   * A delegated or shipped call that returns took effect once, and one that throws did not, unless
   * it says so.
   */
  CALLED_ONCE,
  ACQUIRER_SEES_EARLIER_RELEASES,
  /** A thread that has seen any of a batch sees all of it, and all that its writer had seen. */
  NEVER_NEW_THEN_OLD,
  MOMENT_IS_ONE_STATE,
  ONE_WRITER,
  /** No batch overwrites a change that its thread never saw, whichever locks it holds. */
  NO_LOST_UPDATE,
  TOKENS_RISE,
  /** A batch whose thread was told that it is not saved never takes effect. */
  HONEST_FAILURES,
  NO_FAILURE_WITHOUT_CAUSE,
  NO_STALE_SERVICE,
  /** Nothing is collected that a root reaches, or that a node with an unbroken lease holds. */
  KEEPS_LIVE_OBJECTS,
  /** What nothing reaches or holds is freed, though nodes had cached it. */
  FREES_GARBAGE,
  PROGRESS,
  /** With the work over, no lock, queue or cache holds what it should have let go. */
  DRAINS;

  /** The end of a run. */
  static final class Broken extends RuntimeException {
    private static final long serialVersionUID = 1;

    Broken(Promise promise, String how) {
      super(promise + ": " + how);
    }
  }

  @SuppressWarnings("AnnotateFormatMethod")
  public // The annotation would cost a dependency.
  void check(boolean kept, String otherwise, @Nullable Object... arguments) {
    if (!kept) {
      throw new Broken(this, otherwise.formatted(arguments));
    }
  }
}

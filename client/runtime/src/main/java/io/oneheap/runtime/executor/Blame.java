package io.oneheap.runtime.executor;

import io.oneheap.BatchRefusedException;
import io.oneheap.CollectedException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.node.engine.moments.MomentFailures;
import io.oneheap.runtime.jvm.OtherVersion;
import io.oneheap.runtime.sharing.Shared;
import java.util.Comparator;

/** Where a failure comes from. Among an exception's causes, the first of these wins. */
enum Blame {
  /** The servers were away or full, which says nothing about the task. */
  FAULT,

  /** It may pass, as a conflict does, or recur each time, as a limit does. */
  CHANCE,

  /** This node cannot read what the heap holds, as in a rolling deploy. */
  UNREADABLE_DATA,

  /** The task calls code that this node lacks. */
  MISSING_CODE,

  TASK;

  static Blame of(Throwable failure) {
    return Failures.causes(failure).stream()
        .map(Blame::ofOne)
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  private static Blame ofOne(Throwable failure) {
    if (io.oneheap.node.section.Failures.isFault(failure)) {
      return FAULT;
    } else if (MomentFailures.isTooOld(failure)) {
      return TASK;
    } else if (failure instanceof HeapUnavailableException) {
      return Shared.node().health().hasLeft() || !Shared.node().health().isServed()
          ? FAULT
          : CHANCE;
    } else if (failure instanceof BatchRefusedException || failure instanceof CollectedException) {
      return CHANCE;
    } else if (OtherVersion.isRefusal(failure)) {
      return UNREADABLE_DATA;
    }
    // A NoClassDefFoundError with neither cause comes from an initializer that has failed.
    return failure instanceof ClassNotFoundException
            || failure instanceof IncompatibleClassChangeError
        ? MISSING_CODE
        : TASK;
  }
}

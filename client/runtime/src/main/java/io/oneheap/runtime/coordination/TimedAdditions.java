package io.oneheap.runtime.coordination;

import io.oneheap.node.section.DeferredAdditions;
import io.oneheap.node.section.Patience;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.sharing.Additions;
import io.oneheap.runtime.sharing.Shared;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Saves a block's {@link Additions} within the limit of the timed call that makes them due. */
public final class TimedAdditions {
  private TimedAdditions() {}

  /**
   * Woven code calls this ahead of a timed call. If an outage outlasts the limit, the section
   * fails, and the call itself throws that.
   */
  public static void save(@Nullable Object receiver, long time, @Nullable TimeUnit unit) {
    if (!DeferredAdditions.mayExist() || unit == null || receiver == null || !isShared(receiver)) {
      return;
    }
    Strand strand = Shared.node().strand();
    long stripes = strand.work().additions().stripes(lock -> Shared.node().stripeOf(lock.id()));
    strand
        .work()
        .limitAdditions(
            new Patience(strand, stripes, System.nanoTime(), unit.toNanos(time), false));
    try {
      Additions.saveBeforeUnlock();
    } finally {
      strand.work().limitAdditions(null);
    }
  }

  private static boolean isShared(Object receiver) {
    LockCore lock = LockOperations.coreOf(receiver);
    return lock != null ? lock.shared() != null : Shared.handleOf(receiver) != null;
  }
}

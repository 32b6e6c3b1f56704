package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;

/**
 * Keeps the last of the servers' store for the visitors who already have a session, by refusing new
 * ones. Thread-safe.
 */
public final class Headroom {
  /** The servers hurry to free their garbage from a little below this, so what is left is live. */
  public static final int CLOSED_PERCENT = 90;

  /** A request that has already done something, such as taken a payment, is refused last. */
  private static final int CLOSED_TO_ALL_PERCENT = 95;

  private static final Log LOG = LogFactory.getLog(Headroom.class);

  private final FrameworkHooks hooks;
  private final AtomicBoolean hasWarned = new AtomicBoolean();
  private final LongAdder refused = new LongAdder();

  Headroom(FrameworkHooks hooks) {
    this.hooks = hooks;
  }

  /**
   * Throws unless a new session may begin.
   *
   * @param isRepeatable whether its caller has done nothing yet that a second try would do twice
   */
  void require(BooleanSupplier isRepeatable) {
    int percent = hooks.percentFull();
    if (percent == 0) {
      hasWarned.set(false);
    } else if (percent >= CLOSED_TO_ALL_PERCENT
        || (percent >= CLOSED_PERCENT && isRepeatable.getAsBoolean())) {
      refused.increment();
      NoRoomForSessionException refusal = new NoRoomForSessionException(percent);
      if (!hasWarned.getAndSet(true)) {
        LOG.warn(refusal.getMessage());
      }
      throw refusal;
    }
  }

  long refused() {
    return refused.sum();
  }
}

package io.oneheap.replication.election;

import io.oneheap.replication.base.Timing;
import io.oneheap.replication.link.Link;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the active gives the role to its stripe's preferred server, so that the actives of
 * several stripes stay spread over the machines. Safety does not rest on it.
 *
 * <p>It undoes failovers only. A server that was handed the role, by an operator or by a slow
 * active, keeps it until the preferred server has been away and come back.
 *
 * <p>A switchover stalls callers nearly as a failover does. So a busy active hands back only if
 * that parts it from another stripe's.
 */
public final class HandBack {
  private static final long STEADY_NANOS = 5_000_000_000L;

  private final Timing timing;

  /** The links that were up when this server was handed the role. */
  private List<Link> passedOver = List.of();

  private long unreadyAtNanos;

  public HandBack(Timing timing) {
    this.timing = timing;
    this.unreadyAtNanos = timing.nowNanos();
  }

  public void invited(List<Link> links) {
    passedOver = links;
  }

  /** Notes that another server leads. */
  public void forget() {
    passedOver = List.of();
  }

  /**
   * Returns whether it is time.
   *
   * @param preferred the link to the preferred server, if this one is active and that one is ready
   */
  public boolean isDue(@Nullable Link preferred, Workload workload) {
    boolean pays = workload.sharesMachine() || workload.isLight();
    if (!pays || preferred == null || passedOver.contains(preferred)) {
      unreadyAtNanos = timing.nowNanos();
    }
    return timing.since(unreadyAtNanos) >= STEADY_NANOS;
  }
}

package io.oneheap.node.api;

import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.host.CoreRunner;
import io.oneheap.node.object.NodeThread;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Tells whether the node is served, and whether it can be. It asks no server. Thread-safe. */
public final class NodeHealth {
  private final CoreRunner runner;

  NodeHealth(CoreRunner runner) {
    this.runner = runner;
  }

  /** Makes a thread that the node cannot do without: if its work throws, the node leaves. */
  public NodeThread lastingThread(String name, Runnable work) {
    return runner.lastingThread(name, work);
  }

  public boolean isServed() {
    return runner.evenIfBroken(() -> runner.core().hasLease());
  }

  /** Returns how full the fullest stripe's store is, or zero unless that is nearly full. */
  public int percentFull() {
    int most = 0;
    for (Membership stripe : runner.core().memberships().all()) {
      most = Math.max(most, stripe.percentFull());
    }
    return most;
  }

  public long lostLeases() {
    return runner.core().memberships().expiries();
  }

  /** Returns whether the node has left the heap for good. */
  public boolean hasLeft() {
    return runner.breakdown().hasHappened()
        || runner.evenIfBroken(runner.core().memberships()::isLeaving);
  }

  public @Nullable String whyRestartIsNeeded() {
    return runner.breakdown().hasHappened()
        ? runner.breakdown().describe()
        : runner.evenIfBroken(this::rejection).orElse(null);
  }

  private Optional<String> rejection() {
    return runner.core().memberships().all().stream()
        .filter(member -> member.link.isRejected() && !member.lease.isValid())
        .map(member -> "This process must be restarted. " + member.link.describe())
        .findFirst();
  }
}

package io.oneheap.replication.storage;

import io.oneheap.replication.base.Timing;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Where the backups that follow this server's log need it from. Nothing waits for them. */
public final class LogClaims {
  /** Lets a follower's machine restart. */
  private static final long LIMIT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private record Claim(long position, long madeNanos) {}

  private final Timing timing;
  private final Map<Long, Claim> byFollower = new HashMap<>();
  private long first = Long.MAX_VALUE;

  LogClaims(Timing timing) {
    this.timing = timing;
  }

  /** Replaces that follower's last claim. */
  public void keep(long follower, long position) {
    byFollower.put(follower, new Claim(position, timing.nowNanos()));
    first = Math.min(first, position);
  }

  long first() {
    return first;
  }

  void tick() {
    if (!byFollower.isEmpty()) {
      byFollower.values().removeIf(claim -> timing.since(claim.madeNanos) > LIMIT_NANOS);
      first = byFollower.values().stream().mapToLong(Claim::position).min().orElse(Long.MAX_VALUE);
    }
  }
}

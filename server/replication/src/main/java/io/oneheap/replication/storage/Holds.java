package io.oneheap.replication.storage;

import io.oneheap.replication.base.Timing;
import java.util.ArrayList;
import java.util.List;

/**
 * The positions at which a backup has this server stop applying its log for a moment. The log goes
 * on being written and saved. An active shows only what it has applied, so its callers wait.
 */
public final class Holds {
  private static final long ACTIVE_LIMIT_NANOS = 500_000_000;
  private static final long MIRROR_LIMIT_NANOS = 10_000_000_000L;

  /** One hold. It lapses by itself, since whoever asked for it may die. */
  public final class Hold {
    public final long position;
    private final long sinceNanos = timing.nowNanos();

    private Hold(long position) {
      this.position = position;
    }

    /** Returns whether it was still in force. */
    public boolean release() {
      return holds.remove(this);
    }
  }

  private final Timing timing;
  private final List<Hold> holds = new ArrayList<>();

  Holds(Timing timing) {
    this.timing = timing;
  }

  Hold add(long position) {
    Hold hold = new Hold(position);
    holds.add(hold);
    return hold;
  }

  /** Returns the position at which applying must stop. */
  long first() {
    return holds.isEmpty()
        ? Long.MAX_VALUE
        : holds.stream().mapToLong(hold -> hold.position).min().orElseThrow();
  }

  void tick(boolean leading) {
    long limitNanos = leading ? ACTIVE_LIMIT_NANOS : MIRROR_LIMIT_NANOS;
    holds.removeIf(hold -> timing.since(hold.sinceNanos) > limitNanos);
  }
}

package io.oneheap.node.section;

import io.oneheap.node.object.Handle;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a long block that writes a value for others to watch, such as a heartbeat. That is one
 * which keeps overwriting its own waiting write, or keeps adding to it and writes nothing else. A
 * block that counts its other writes is not such, and stays whole.
 */
final class Progress {
  /** How long the block must have run, on the clock for deadlocks. No fault counts there. */
  private static final Duration LIMIT = Duration.ofSeconds(2);

  /** That clock needs the node's mutex, so short blocks never read it. */
  private static final long BETWEEN_LOOKS_NANOS = 50_000_000;

  private static final class Value {
    long writes = -1;
    long lookedAtNanos;
    @Nullable Duration since;
  }

  /** An object's volatile fields have one lock. */
  private record Place(Handle lock, String name) {}

  /** The block's outermost lock. */
  final Hold block;

  private final long beganNanos;
  private final Map<Place, Value> values = new HashMap<>(2);

  Progress(Hold block, long beganNanos) {
    this.block = block;
    this.beganNanos = beganNanos;
  }

  /**
   * Notes a further write under a lock that has had one. Returns whether it is time to save.
   *
   * @param writes the count of the thread's plain writes, or 0 if this write is an overwrite
   */
  boolean isDue(Handle lock, String name, long writes, Supplier<Duration> clock) {
    Value value = values.computeIfAbsent(new Place(lock, name), any -> new Value());
    long nowNanos = System.nanoTime();
    if (value.writes != writes) {
      value.lookedAtNanos = value.writes < 0 ? beganNanos : nowNanos;
      value.writes = writes;
      value.since = null;
    }
    if (nowNanos - value.lookedAtNanos < BETWEEN_LOOKS_NANOS) {
      return false;
    }
    value.lookedAtNanos = nowNanos;
    Duration now = clock.get();
    boolean isDue = value.since != null && now.minus(value.since).compareTo(LIMIT) >= 0;
    if (isDue) {
      values.values().forEach(each -> each.since = each.since == null ? null : now);
    } else if (value.since == null) {
      value.since = now;
    }
    return isDue;
  }
}

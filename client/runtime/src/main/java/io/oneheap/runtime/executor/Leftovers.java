package io.oneheap.runtime.executor;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The runs that this node has begun, and then left to others. One that no node takes comes back
 * every few seconds, and each try repeats what it does outside the heap. So this node tries it ever
 * more rarely, and after an hour lets it fail. Thread-safe.
 */
final class Leftovers {
  private static final long FIRST_REST_NANOS = SECONDS.toNanos(15);
  private static final int GROWTH = 4;

  /** Longer than a deploy is without a node of the new version. */
  private static final long PATIENCE_NANOS = HOURS.toNanos(1);

  /** Names a run, however often its page is claimed. */
  record Key(long jobId, long dueNanos) {}

  private record Tries(long firstNanos, long nextAfterNanos) {}

  private final LongSupplier clock;
  private final Map<Key, Tries> oldestFirst = new LinkedHashMap<>();

  Leftovers(LongSupplier clock) {
    this.clock = clock;
  }

  synchronized boolean isResting(Key run) {
    long now = clock.getAsLong();
    // Other nodes have dealt with these.
    Iterator<Tries> oldest = oldestFirst.values().iterator();
    while (oldest.hasNext() && now - oldest.next().firstNanos > 2 * PATIENCE_NANOS) {
      oldest.remove();
    }
    Tries tries = oldestFirst.get(run);
    return tries != null && now - tries.firstNanos < tries.nextAfterNanos;
  }

  /** Notes a try that has failed. Returns false once the run has waited long enough for others. */
  synchronized boolean leave(Key run) {
    long now = clock.getAsLong();
    long first = oldestFirst.getOrDefault(run, new Tries(now, 0)).firstNanos;
    long next = Math.min(Math.max(GROWTH * (now - first), FIRST_REST_NANOS), PATIENCE_NANOS);
    oldestFirst.put(run, new Tries(first, next));
    return now - first < PATIENCE_NANOS;
  }
}

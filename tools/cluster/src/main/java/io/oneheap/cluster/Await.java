package io.oneheap.cluster;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits for what another process does, by polling. */
public final class Await {
  private static final Duration POLL = Duration.ofMillis(20);

  private Await() {}

  /** Returns whether the condition came true in time. */
  public static boolean within(Duration limit, BooleanSupplier condition) {
    return value(limit, () -> Optional.of(condition.getAsBoolean()).filter(met -> met)).isPresent();
  }

  /** Returns the first value that the probe finds, or nothing once the limit has passed. */
  public static <T> Optional<T> value(Duration limit, Supplier<Optional<T>> probe) {
    return value(limit, POLL, probe);
  }

  /** The same, with so long a rest between two looks. */
  public static <T> Optional<T> value(Duration limit, Duration rest, Supplier<Optional<T>> probe) {
    long deadlineNanos = System.nanoTime() + limit.toNanos();
    Optional<T> found = probe.get();
    while (found.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      sleep(rest);
      found = probe.get();
    }
    return found;
  }

  /** Sleeps; an interrupt becomes a {@link ClusterException}. */
  public static void sleep(Duration time) {
    try {
      Thread.sleep(time.toMillis());
    } catch (InterruptedException e) {
      throw interrupted(e);
    }
  }

  /**
   * Returns the time, once the calendar's next second has begun. Fencing tokens rise across a
   * restore only if their eras have not outrun the seconds, so a command that opens one waits.
   */
  public static Instant nextSecond() {
    sleep(Duration.ofMillis(1001 - System.currentTimeMillis() % 1000));
    return Instant.now();
  }

  static ClusterException interrupted(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new ClusterException("Interrupted while waiting for a process", cause);
  }
}

package io.oneheap.runtime.shipping;

import java.time.Clock;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What woven code passes each reading of a clock through. A shipped section gets its caller's time,
 * and any other code gets the reading back. Not for programs.
 *
 * <p>The caller's time is never ahead of what its own clock then shows. For the calls that one
 * holder serves, it never goes back.
 */
public final class Clocks {
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final int MAX_CALLERS = 4096;

  /** An estimate is run slower by one part in this many, which is more than clocks drift apart. */
  private static final int DRIFT = 1000;

  /** When this node's {@code nanoTime} was {@code here}, a caller's was at least {@code there}. */
  private record Estimate(long here, long there) {
    long at(long now) {
      long passed = now - here;
      return there + passed - passed / DRIFT;
    }
  }

  private static final Map<Long, Estimate> BY_CALLER = new ConcurrentHashMap<>();

  private Clocks() {}

  public static long nanoTime(long reading) {
    Body body = Body.current();
    return body == null ? reading : callersNanoTime(body);
  }

  public static long currentTimeMillis(long reading) {
    Body body = Body.current();
    return body == null ? reading : Math.floorDiv(callersEpochNanos(body), NANOS_PER_MILLI);
  }

  /** Takes what a method {@code now} has returned, and the zone if it was given one. */
  public static Object now(@Nullable ZoneId zone, Object reading) {
    Body body = Body.current();
    if (body == null) {
      return reading;
    }
    Instant instant = Instant.EPOCH.plusNanos(callersEpochNanos(body));
    Clock clock = Clock.fixed(instant, zone != null ? zone : ZoneId.systemDefault());
    return switch (reading.getClass().getSimpleName()) {
      case "Instant" -> instant;
      case "LocalDate" -> LocalDate.now(clock);
      case "LocalTime" -> LocalTime.now(clock);
      case "LocalDateTime" -> LocalDateTime.now(clock);
      case "OffsetTime" -> OffsetTime.now(clock);
      case "OffsetDateTime" -> OffsetDateTime.now(clock);
      case "ZonedDateTime" -> ZonedDateTime.now(clock);
      case "Year" -> Year.now(clock);
      case "YearMonth" -> YearMonth.now(clock);
      case "MonthDay" -> MonthDay.now(clock);
      default -> throw body.trap("reads the time as a " + reading.getClass().getName());
    };
  }

  static long epochNanos() {
    Instant now = Instant.now();
    return TimeUnit.SECONDS.toNanos(now.getEpochSecond()) + now.getNano();
  }

  private static long callersEpochNanos(Body body) {
    Surroundings sent = body.surroundings;
    return sent.epochNanos() + (callersNanoTime(body) - sent.nanoTime());
  }

  /** Goes by the caller's call that was quickest to arrive. */
  private static long callersNanoTime(Body body) {
    long now = body.startNanos + body.elapsedNanos();
    if (BY_CALLER.size() > MAX_CALLERS) {
      BY_CALLER.clear(); // Most of them have left long ago.
    }
    Estimate fresh = new Estimate(body.startNanos, body.surroundings.nanoTime());
    return BY_CALLER
        .merge(body.caller, fresh, (one, other) -> one.at(now) - other.at(now) >= 0 ? one : other)
        .at(now);
  }
}

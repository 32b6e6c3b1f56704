package io.oneheap.protocol;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads sizes and durations in settings, as people write them. */
public final class Units {
  private static final Pattern QUANTITY = Pattern.compile("(\\d+(?:\\.\\d+)?)\\s*([a-z]*)");
  private static final Map<String, Long> BYTES =
      Map.of("b", 1L, "k", 1L << 10, "m", 1L << 20, "g", 1L << 30, "t", 1L << 40);
  private static final Map<String, Long> MILLIS =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  private Units() {}

  /** Parses a size such as 256m, 1.5G or 64 MiB. Units are powers of 1024, as for the JVM. */
  public static long parseBytes(String text) {
    return parse(
        text,
        unit -> BYTES.get(unit.replaceFirst("(?<=^[kmgt])i?b$", "")),
        "a size with a unit, such as 256m or 2g");
  }

  /** Anything longer than a century counts as one, so that it still fits in nanoseconds. */
  public static Duration parseDuration(String text) {
    long millis =
        parse(text, unit -> MILLIS.get(abbreviate(unit)), "a duration, such as 500ms or 30s");
    return Duration.ofMillis(Math.min(millis, ChronoUnit.CENTURIES.getDuration().toMillis()));
  }

  private static String abbreviate(String unit) {
    return unit.replaceFirst("^milli(second)?s?$", "ms")
        .replaceFirst(
            "^(sec|second|min|minute|hr|hour|day)s?$", unit.isEmpty() ? "" : unit.substring(0, 1));
  }

  private static long parse(String text, Function<String, @Nullable Long> units, String expected) {
    Matcher quantity = QUANTITY.matcher(text.strip().toLowerCase(Locale.ROOT));
    Long unit = quantity.matches() ? units.apply(quantity.group(2)) : null;
    double value =
        unit == null
            ? 0
            : new BigDecimal(quantity.group(1)).multiply(BigDecimal.valueOf(unit)).doubleValue();
    if (value < 1) {
      throw new IllegalArgumentException("\"" + text + "\" is not " + expected + ".");
    }
    return (long) value;
  }
}

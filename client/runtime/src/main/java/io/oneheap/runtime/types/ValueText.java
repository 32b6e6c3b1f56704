package io.oneheap.runtime.types;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.oneheap.protocol.OutOfLine;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@code toString} writes for a decimal or one of the commonest times. The JDK's parsers
 * take ten times as long, so they get only unusual texts, such as a negative year or an exponent.
 * Not for programs.
 */
@OutOfLine
public enum ValueText {
  DECIMAL(BigDecimal.class),
  DURATION(Duration.class),
  INSTANT(Instant.class),
  DATE(LocalDate.class),
  TIME(LocalTime.class),
  DATE_TIME(LocalDateTime.class),
  OFFSET_DATE_TIME(OffsetDateTime.class),
  ZONED_DATE_TIME(ZonedDateTime.class);

  private static final int DATE_LENGTH = "2027-03-01".length();
  private static final int MINUTES_LENGTH = "06:30".length();
  private static final int SECONDS_LENGTH = "06:30:00".length();
  private static final int NANO_DIGITS = 9;

  /** So many digits always fit a {@code long}. */
  private static final int LONG_DIGITS = 18;

  final Class<?> type;

  ValueText(Class<?> type) {
    this.type = type;
  }

  public static ValueText of(Class<?> type) {
    return Arrays.stream(values()).filter(each -> each.type == type).findAny().orElseThrow();
  }

  Object parse(String text) {
    Object usual = parseIfUsual(text.getBytes(ISO_8859_1), 0, text.length());
    return usual != null ? usual : parseAny(text);
  }

  /** Returns null for an unusual text. A decimal is always a new instance. */
  public @Nullable Object parseIfUsual(byte[] text, int start, int end) {
    if (this == DECIMAL) {
      return decimal(text, start, end);
    } else if (this == DURATION) {
      return duration(text, start, end);
    } else if (this == TIME) {
      return time(text, start, end);
    } else if (text[start] == '+' || text[start] == '-') {
      return null; // The year has more than four digits, or is negative.
    }
    LocalDate date =
        LocalDate.of(
            100 * twoDigits(text, start) + twoDigits(text, start + 2),
            twoDigits(text, start + 5),
            twoDigits(text, start + 8));
    return this == DATE ? date : onDate(date, text, start + DATE_LENGTH + 1, end);
  }

  private Object onDate(LocalDate date, byte[] text, int start, int end) {
    if (this == DATE_TIME) {
      return LocalDateTime.of(date, time(text, start, end));
    } else if (this == INSTANT) {
      return LocalDateTime.of(date, time(text, start, end - 1)).toInstant(ZoneOffset.UTC);
    }
    int offsetStart = start + MINUTES_LENGTH;
    while (text[offsetStart] != 'Z' && text[offsetStart] != '+' && text[offsetStart] != '-') {
      offsetStart++;
    }
    int offsetEnd = find('[', text, offsetStart, end);
    LocalDateTime local = LocalDateTime.of(date, time(text, start, offsetStart));
    ZoneOffset offset = ZoneOffset.of(string(text, offsetStart, offsetEnd));
    if (this == OFFSET_DATE_TIME) {
      return OffsetDateTime.of(local, offset);
    }
    ZoneId zone = offsetEnd == end ? offset : ZoneId.of(string(text, offsetEnd + 1, end - 1));
    return ZonedDateTime.ofInstant(local, offset, zone);
  }

  private static LocalTime time(byte[] text, int start, int end) {
    return LocalTime.of(
        twoDigits(text, start),
        twoDigits(text, start + 3),
        end - start > MINUTES_LENGTH ? twoDigits(text, start + 6) : 0,
        end - start > SECONDS_LENGTH ? nanos(text, start + SECONDS_LENGTH + 1, end) : 0);
  }

  private static @Nullable Duration duration(byte[] text, int start, int end) {
    long seconds = 0;
    long number = 0;
    for (int at = start + "PT".length(); at < end; at++) {
      byte letter = text[at];
      if (letter == '-') {
        return null;
      } else if (letter == '.') {
        return Duration.ofSeconds(seconds + number, nanos(text, at + 1, end - 1));
      } else if (letter <= '9') {
        number = 10 * number + letter - '0';
      } else {
        seconds += number * (letter == 'H' ? 3600 : letter == 'M' ? 60 : 1);
        number = 0;
      }
    }
    return Duration.ofSeconds(seconds);
  }

  private static @Nullable BigDecimal decimal(byte[] text, int start, int end) {
    if (end - start > LONG_DIGITS) {
      return null;
    }
    long digits = 0;
    int scale = 0;
    for (int at = text[start] == '-' ? start + 1 : start; at < end; at++) {
      if (text[at] == '.') {
        scale = end - at - 1;
      } else if (text[at] == 'E') {
        return null;
      } else {
        digits = 10 * digits + text[at] - '0';
      }
    }
    long unscaled = text[start] == '-' ? -digits : digits;
    if (scale == 0) {
      return new BigDecimal(unscaled);
    }
    return unscaled == 0 ? null : BigDecimal.valueOf(unscaled, scale); // The JDK caches zeros.
  }

  private static int twoDigits(byte[] text, int at) {
    return 10 * (text[at] - '0') + text[at + 1] - '0';
  }

  /** Reads the digits after a decimal point. */
  private static int nanos(byte[] text, int start, int end) {
    int nanos = 0;
    for (int at = start; at < start + NANO_DIGITS; at++) {
      nanos = 10 * nanos + (at < end ? text[at] - '0' : 0);
    }
    return nanos;
  }

  private static int find(char letter, byte[] text, int start, int end) {
    int at = start;
    while (at < end && text[at] != letter) {
      at++;
    }
    return at;
  }

  private static String string(byte[] text, int start, int end) {
    return new String(text, start, end - start, ISO_8859_1);
  }

  private Object parseAny(String text) {
    return switch (this) {
      case DECIMAL -> anyDecimal(text);
      case DURATION -> Duration.parse(text);
      case INSTANT -> Instant.parse(text);
      case DATE -> LocalDate.parse(text);
      case TIME -> LocalTime.parse(text);
      case DATE_TIME -> LocalDateTime.parse(text);
      case OFFSET_DATE_TIME -> OffsetDateTime.parse(text);
      case ZONED_DATE_TIME -> anyZoned(text);
    };
  }

  /** The JDK's parser refuses some exponents that its {@code toString} writes. */
  private static BigDecimal anyDecimal(String text) {
    int mark = text.indexOf('E');
    if (mark < 0) {
      return new BigDecimal(text);
    }
    BigDecimal digits = new BigDecimal(text.substring(0, mark));
    long exponent = Long.parseLong(text.substring(mark + 1));
    return new BigDecimal(digits.unscaledValue(), Math.toIntExact(digits.scale() - exponent));
  }

  /** The JDK's parser misreads some zones, such as GMT0. */
  private static ZonedDateTime anyZoned(String text) {
    int bracket = text.indexOf('[');
    if (bracket < 0) {
      return OffsetDateTime.parse(text).toZonedDateTime();
    }
    OffsetDateTime time = OffsetDateTime.parse(text.substring(0, bracket));
    return time.atZoneSameInstant(ZoneId.of(text.substring(bracket + 1, text.length() - 1)));
  }
}

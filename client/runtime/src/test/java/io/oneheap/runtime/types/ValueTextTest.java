package io.oneheap.runtime.types;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ValueTextTest {
  private static final int[] NANO_UNITS = {1, 1_000, 1_000_000, 1_000_000_000};

  @Test
  void everyValueReadsBackFromItsText() {
    Random random = new Random(1);
    List<String> zones = ZoneId.getAvailableZoneIds().stream().sorted().toList();
    for (int i = 0; i < 20_000; i++) {
      long number = random.nextLong() >> random.nextInt(Long.SIZE);
      int unit = NANO_UNITS[random.nextInt(NANO_UNITS.length)];
      int nanos = random.nextInt(1_000_000_000) / unit * unit;
      long seconds = random.nextBoolean() ? number >> 10 : (number >> 16) * 60;
      Instant instant = Instant.ofEpochSecond(seconds, nanos);
      ZonedDateTime zoned = instant.atZone(ZoneId.of(zones.get(i % zones.size())));
      OffsetDateTime offset =
          instant.atOffset(ZoneOffset.ofTotalSeconds(random.nextInt(-3, 4) * (i % 2 + 1799)));
      for (Object value :
          List.of(
              BigDecimal.valueOf(number, random.nextInt(-2, 20)),
              Duration.ofSeconds(i % 2 == 0 ? number : seconds, nanos),
              instant,
              zoned,
              zoned.toLocalDate(),
              zoned.toLocalTime(),
              offset,
              offset.toLocalDateTime(),
              offset.toZonedDateTime())) {
        assertThat(ValueText.of(value.getClass()).parse(value.toString())).isEqualTo(value);
      }
    }
  }

  @Test
  void noDecimalIsOneThatTheJdkCaches() {
    for (String text : List.of("0", "7", "10", "0.00")) {
      assertThat(ValueText.DECIMAL.parse(text)).isNotSameAs(ValueText.DECIMAL.parse(text));
    }
  }
}

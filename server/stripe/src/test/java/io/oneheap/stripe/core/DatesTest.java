package io.oneheap.stripe.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.message.ActiveClock;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DatesTest {
  private final TestStripe stripe = new TestStripe(3);

  @ParameterizedTest
  @CsvSource({
    // The active's date, its mirrors' dates, and their lead in the welcome, all in seconds.
    "1400, 5000, 5000, 3600",
    "8600, 5000, 5000, -3600",
    "5000, 5000, 5000, 0",
    "5000, 1400, 5000,",
    "5000, 1400, 2000,"
  })
  void aWelcomeHasTheActivesDate_andItsMirrorsIfTheyAgree(
      long own, long one, long other, @Nullable Long lead) {
    int active = stripe.active().settings.self();
    stripe.wallMillis[active] = own * 1000;
    stripe.wallMillis[(active + 1) % 3] = one * 1000;
    stripe.wallMillis[(active + 2) % 3] = other * 1000;
    stripe.pass(100);
    ActiveClock shown = stripe.node().welcomeClock;
    assertThat(shown.wallMillis()).isEqualTo(own * 1000);
    assertThat(shown.mirrorsLeadMillis())
        .isEqualTo(lead == null ? OptionalLong.empty() : OptionalLong.of(lead * 1000));
  }
}

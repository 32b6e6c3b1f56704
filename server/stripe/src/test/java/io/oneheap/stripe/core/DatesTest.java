package io.oneheap.stripe.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DatesTest {
  private final TestStripe stripe = new TestStripe(3);

  @ParameterizedTest
  @CsvSource({
    // The active's date, its mirrors' dates, and the one in the welcome, all in seconds.
    "1400, 5000, 5000, 5000",
    "8600, 5000, 5000, 5000",
    "5000, 1400, 5000, 5000",
    "5000, 1400, 2000, 5000",
    "5000, 4998, 4999, 5000"
  })
  void twoMirrorsThatAgreeOutvoteTheActivesDate(long own, long one, long other, long shown) {
    int active = stripe.active().settings.self();
    stripe.wallMillis[active] = own * 1000;
    stripe.wallMillis[(active + 1) % 3] = one * 1000;
    stripe.wallMillis[(active + 2) % 3] = other * 1000;
    stripe.pass(100);
    assertThat(stripe.node().wallMillis).isEqualTo(shown * 1000);
  }
}

package io.oneheap.stripe.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.ThisRelease;
import io.oneheap.protocol.operator.Request;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Which level a stripe is at, and what its nodes hear of that. */
class LevelsTest {
  @Test
  void aNewHeapStartsAtTheHighestLevel() {
    TestStripe stripe = new TestStripe(3);

    assertThat(stripe.node().toldLevel).isEqualTo(ThisRelease.RELEASE.highestLevel());
  }

  @Test
  void anOlderHeapSaysNothingOfLevelsUntilItIsRaised() throws IOException {
    TestStripe stripe = EarlierRelease.open("second-release");
    for (int node = 0; node < 3; node++) {
      EarlierRelease.returning(stripe);
    }
    stripe.pass(4_000); // They expire.
    stripe.failOver();
    TestNode early = stripe.node();
    assertThat(stripe.status().level()).isOne();
    assertThat(early.toldLevel).isZero();

    new TestOperator(stripe, stripe.active()).ask(Request.raise(2));

    assertThat(early.toldLevel).isEqualTo(2);
    assertThat(stripe.node().toldLevel).isEqualTo(2);
  }
}

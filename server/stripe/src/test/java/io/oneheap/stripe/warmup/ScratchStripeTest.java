package io.oneheap.stripe.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ScratchStripeTest {
  /** A synthetic node that broke the protocol would be cut off, and warm nothing from then on. */
  @Test
  void theLoadGoesOnThroughAFailover() throws IOException {
    ScratchStripe stripe = new ScratchStripe(false);
    for (int view = 0; view < 2; view++) {
      run(stripe, 100);
      long before = stripe.savedBatches();
      run(stripe, 10);

      // Four nodes make about 3,000 requests in ten ticks.
      assertThat(stripe.savedBatches() - before).isGreaterThan(2_200);
      stripe.failOver();
    }
  }

  @Test
  void asOneOfSeveralItCommitsPartsTooThroughAFailover() throws IOException {
    ScratchStripe stripe = new ScratchStripe(true);
    for (int view = 0; view < 2; view++) {
      run(stripe, 150);
      long batches = stripe.savedBatches();
      long parts = stripe.savedParts();
      run(stripe, 10);
      assertThat(stripe.savedBatches() - batches).isGreaterThan(1_600);
      assertThat(stripe.savedParts() - parts).isGreaterThan(400);
      stripe.failOver();
    }
  }

  private static void run(ScratchStripe stripe, int ticks) {
    for (int tick = 0; tick < ticks; tick++) {
      stripe.tick(() -> {});
    }
  }
}

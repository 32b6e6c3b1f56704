package io.oneheap.simulator;

import io.oneheap.LeaseExpiredException;
import io.oneheap.simulator.cluster.Setup;
import org.junit.jupiter.api.Test;

/** The same stories on two stripes, where a return waits to hear that its batches are held. */
class StripeHandOffScenariosTest extends EarlyHandOffScenariosTest {
  @Override
  Setup plainSetup() {
    return Setup.PLAIN.withStripes(2);
  }

  /** It could be turned away, and would then be sent again with no lock. */
  @Test
  void aWriterThatHasLetGoDoesNotResendALostBatch() {
    handOff(one.field());

    cutPower();

    fails(writer, LeaseExpiredException.class);
    heir.unlock(one.lock());
    fails(heir, LeaseExpiredException.class);
    heapHas(one.field(), 0);
  }
}

package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.simulator.faults.Faults;
import org.junit.jupiter.api.Test;

/** No garbage is freed while a stripe is down, so a full store's refusal must name that stripe. */
class OutageGarbageScenariosTest extends StripesStory {
  @Test
  void aRefusalNamesTheStripeThatIsDown() {
    beginWithAFullStripe(0);
    assertThat(refusal()).contains("Remove data").doesNotContain("stripe 1");
    Faults.Fault down = sim.faults.killStripe(1);
    sim.world.runFor(4 * SECOND);

    assertThat(refusal()).contains("stripe 1 is down").doesNotContain("Remove data");
    down.heal();
  }

  private String refusal() {
    var writer = grow(a.thread().lock(one.lock()), one).unlock(one.lock());
    return String.valueOf(fails(writer, BatchRefusedException.class).getMessage());
  }
}

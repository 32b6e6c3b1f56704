package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.HeapLayout;
import org.junit.jupiter.api.Test;

/**
 * A part that waits for a stripe which is down must not make the others keep every later commit.
 */
class KeptCommitsScenariosTest extends StripesStory {
  private static final int COMMITS = 2_500;

  @Override
  Setup plainSetup() {
    return Setup.PLAIN.withGroups(6).withStripes(3);
  }

  @Test
  void theHealthyStripesForgetTheCommitsBehindAStrandedPart() {
    HeapLayout.Group three = sim.layout.groups.get(2); // On stripe 2, with its neighbour on 0.
    var stranded = ran(a.thread().lock(three.lock()).write(three.neighbour()));
    Faults.Fault down = sim.faults.killStripe(2);
    waits(stranded.unlock(three.lock()));

    var payer = a.thread();
    for (int i = 0; i < COMMITS; i++) {
      succeeds(payer.increment(one.field(), one.neighbour()));
    }

    assertThat(stripe(0).active().commitsKept()).isLessThan(COMMITS / 2);
    down.heal();
    succeeds(stranded);
    bothHave(COMMITS);
  }
}

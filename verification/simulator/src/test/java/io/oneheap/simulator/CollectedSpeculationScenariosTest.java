package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.engine.delegation.Speculations.Verdict;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Speculation;
import io.oneheap.node.section.Strand;
import io.oneheap.simulator.workload.Train;
import io.oneheap.simulator.workload.Traveller;
import org.junit.jupiter.api.Test;

/** Only its node can know that a section stores what another stripe has freed. */
class CollectedSpeculationScenariosTest extends Story {
  @Test
  void soThatSectionIsNotSent() {
    sim.train.open(false);
    Traveller traveller = sim.train.traveller(a);
    traveller.book(sim.train.newBooking(Train.CARTS.get(0), 0));
    sim.await("the traveller", traveller::isIdle);
    aWhile();
    Handle train = a.handle(Train.LOCK);
    Handle freed = a.handle(Train.CARTS.get(1));
    freed.isCollected = true;
    Strand strand = a.core.newStrand(() -> {});
    Speculation run =
        new Speculation(
            strand, train, (same, object) -> a.core.speculations.load(strand, same, object));
    run.set(train, 0, freed);
    run.end();

    assertThat(run.objects).noneMatch(object -> object.isWhole);
    assertThat(a.core.speculations.finish(strand, run, "sell")).isEqualTo(Verdict.UNFIT);
    freed.isCollected = false; // The audit goes on to use it.
  }
}

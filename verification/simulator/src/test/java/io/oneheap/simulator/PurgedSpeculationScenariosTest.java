package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.HeapException;
import io.oneheap.node.engine.core.NodeCore;
import io.oneheap.node.engine.delegation.Speculations.Verdict;
import io.oneheap.node.engine.garbage.GcReporter;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Speculation;
import io.oneheap.node.section.Strand;
import io.oneheap.simulator.workload.Train;
import io.oneheap.simulator.workload.Traveller;
import java.lang.reflect.Field;
import org.junit.jupiter.api.Test;

/** A speculation is logged with what it has read, so none may read what a purge erases. */
class PurgedSpeculationScenariosTest extends Story {
  @Test
  void soACopyThatWasOutdatedAtAPurgeServesNoRun_notEvenOneThatHasBegun() throws Exception {
    sim.train.open(false);
    book(sim.train.traveller(a), 0);
    book(sim.train.traveller(b), 1);
    Handle train = a.handle(Train.LOCK);
    assertThat(train.hasCopy() && !train.hasGoodCopy()).as("an outdated copy").isTrue();
    Strand early = a.core.newStrand(() -> {});
    Speculation begun = begin(early, train);
    begun.set(train, 0, 1L);
    begun.end();

    reporterOf(a.core).onReport(a.core.memberships().of(train.id()), 1 << 20, 512, Long.MAX_VALUE);

    assertThat(a.core.speculations.finish(early, begun, "sell")).isEqualTo(Verdict.AGAIN);
    assertThat(begun.batch).isNull();
    Speculation later = begin(a.core.newStrand(() -> {}), train);
    assertThatThrownBy(() -> later.set(train, 0, 1L)).isInstanceOf(HeapException.class);
    later.end();
    assertThat(later.obstacle).isEqualTo(train);
  }

  /** No operator takes part in a simulation, so the test asks for the report itself. */
  private static GcReporter reporterOf(NodeCore core) throws ReflectiveOperationException {
    return (GcReporter) read(read(core, "node"), "gcReporter");
  }

  private static Object read(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  private void book(Traveller traveller, int cart) {
    traveller.book(sim.train.newBooking(Train.CARTS.get(cart), cart));
    sim.await("the traveller", traveller::isIdle);
    aWhile();
  }

  private Speculation begin(Strand strand, Handle lock) {
    return new Speculation(
        strand, lock, (run, object) -> a.core.speculations.load(strand, run, object));
  }
}

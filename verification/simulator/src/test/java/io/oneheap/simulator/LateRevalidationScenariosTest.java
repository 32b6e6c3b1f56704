package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.HeapException;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.workload.TillWorker;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * After an expiry a node asks which of its objects are gone, and lists its unsaved ones too. An
 * answer that comes after such an object is saved must not mark it as collected.
 */
class LateRevalidationScenariosTest extends StripesStory {
  private final List<HeapException> failures = new ArrayList<>();

  @Test
  void anAnswerThatComesBeforeTheCommitLeavesTheObjectUsable() {
    storeTwiceAfterAnExpiry(false);
  }

  /** Stripe 0 learns the outcome from stripe 1, and its word overtakes stripe 1's answer. */
  @Test
  void anAnswerThatComesAfterTheCommitLeavesTheObjectUsable() {
    storeTwiceAfterAnExpiry(true);
  }

  private void storeTwiceAfterAnExpiry(boolean answerIsLate) {
    Handle owner = a.core.create(Ids.of(Ids.WELL_KNOWN_SERIALS, 0), 1, Slots.of("none", "none"));
    Handle made = a.core.create(Ids.of(Ids.WELL_KNOWN_SERIALS + 1, 1), 1, Slots.of("made"));
    a.collector.addRoot(owner);
    a.collector.addRoot(made);
    Clerk clerk = new Clerk(a);
    clerk.store(owner, 0, "nothing yet").finish();
    clerk.look(made).finish();
    Faults.Fault late = expireAndHoldTheAnswerOfStripeOne();
    if (!answerIsLate) {
      late.heal();
      aWhile();
    }

    clerk.store(owner, 0, made);
    sim.world.runFor(SECOND / 2);
    sim.faults.healAll();
    clerk.finish();
    assertThat(failures).as("failures of the first store").isEmpty();
    sim.world.runFor(5 * SECOND);
    clerk.store(owner, 1, made).finish();

    assertThat(failures).as("failures of the second store").isEmpty();
  }

  private Faults.Fault expireAndHoldTheAnswerOfStripeOne() {
    List<Faults.Fault> late = new ArrayList<>();
    Faults.Fault away = sim.faults.cutOff(a, 0);
    sim.world.runFor(5 * SECOND);
    sim.cues.atNext("revalidate", a, 1, () -> late.add(holdMessagesTo(a, 1)));
    away.heal();
    sim.await("the question", () -> !late.isEmpty());
    return late.get(0);
  }

  private final class Clerk extends TillWorker {
    Clerk(SimulatedNode node) {
      super(sim, node, sim.tills);
    }

    Clerk store(Handle owner, int slot, Object value) {
      steps.add(() -> core.acquire(strand, owner, Mode.WRITE));
      steps.add(() -> core.set(strand, owner, slot, value));
      steps.add(() -> core.release(strand, owner));
      return this;
    }

    Clerk look(Handle object) {
      steps.add(() -> core.read(strand, object) != null);
      return this;
    }

    void finish() {
      sim.await("a section", steps::isEmpty);
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      failures.add(failure);
    }
  }
}

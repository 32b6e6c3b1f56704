package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.simulator.Sabotage.Cut;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.trace.Promise;
import org.junit.jupiter.api.Test;

/** A thread of {@code b} writes on stripe 0, while its node is slow to hear from stripe 1. */
class OwnWriteScenariosTest extends StripesStory {
  private Faults.Fault late;

  @Test
  void aThreadsOwnBatchDoesNotMakeItWaitForAnotherStripe() {
    SimulatedThread writer = cacheAndStopHearing();
    long waits = b.core.statistics().catchUps();

    writer.increment(one.detail()).read(two.detail()).call(() -> writer.read(two.detail()));

    succeeds(writer);
    assertThat(b.core.statistics().catchUps()).isEqualTo(waits);
    late.heal();
  }

  @Test
  void aMomentThatIsPinnedBelowItsThreadsBatchShowsThatBatch() {
    SimulatedThread writer = cacheAndStopHearing();
    succeeds(a.thread().increment(two.detail()));
    sim.world.runFor(300 * MILLISECOND); // A renewal shows stripe 0 that stamp.
    succeeds(writer.increment(one.detail()));

    waits(writer.call(() -> writer.read(two.detail()).read(one.detail())));
    late.heal();

    sees(writer, two.detail(), 0);
    sees(writer, one.detail(), 2);
  }

  @Test
  void aLockThatItGoesOnToReleaseBringsThatBatch() {
    SimulatedThread writer = ran(b.thread().lock(two.lock()).unlock(two.lock()));
    SimulatedThread reader = ran(a.thread().read(one.detail()));
    late = holdMessagesTo(a, 0);
    succeeds(writer.increment(one.detail()).lock(two.lock()).unlock(two.lock()));

    waits(reader.lock(two.lock()).unlock(two.lock()).read(one.detail()));
    late.heal();

    sees(reader, one.detail(), 1);
  }

  @Test
  void withoutItsOwnWritesAPinnedMomentLosesThem() throws Exception {
    assertBreaks(
        Promise.NEVER_NEW_THEN_OLD,
        new Cut("node.strand.Moment", "stampFor", "get", 0L),
        "aMomentThatIsPinnedBelowItsThreadsBatchShowsThatBatch");
  }

  @Test
  void withoutItsOwnWritesAThreadHandsOnTooLowAFloor() throws Exception {
    assertBreaks(
        Promise.ACQUIRER_SEES_EARLIER_RELEASES,
        new Cut("node.strand.Viewpoint", "floor", "newestStamp", 0L),
        "aLockThatItGoesOnToReleaseBringsThatBatch");
  }

  private SimulatedThread cacheAndStopHearing() {
    SimulatedThread writer = ran(b.thread().increment(one.detail()).read(two.detail()));
    sim.world.runFor(SECOND);
    late = holdMessagesTo(b, 1);
    return writer;
  }

  private static void assertBreaks(Promise promise, Cut cut, String story) throws Exception {
    Sabotage sabotage = new Sabotage(cut);

    assertThatThrownBy(() -> sabotage.play(OwnWriteScenariosTest.class, story))
        .hasMessageContaining(promise.name());
  }
}

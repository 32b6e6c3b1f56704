package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.HeapUnavailableException;
import io.oneheap.node.object.Handle;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.faults.Faults;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a call is shown while its objects change, the active fails, or its node stands still. */
class MomentScenariosTest extends Story {
  @Test
  void openingAMomentWaitsForNoMessage() {
    var reader = ran(a.thread().read(one.field()).read(one.detail()));
    holdMessagesFrom(a);
    holdMessagesTo(a);

    reader.call(() -> reader.read(one.field()).read(one.detail()));
    aWhile();
    assertThat(reader.isIdle()).isTrue();
  }

  @Test
  void aCallUnderAnUnrelatedLockKeepsItsMomentThroughAFailover() {
    var reader = a.thread().lock(two.lock());
    reader.call(() -> reader.read(one.field()).sleep(300 * MILLISECOND).read(one.detail()));
    aWhile();
    succeeds(b.thread().increment(one.field(), one.detail()));
    failOver();

    sees(reader.unlock(two.lock()), one.detail(), 0);
    sees(reader.read(one.detail()), one.detail(), 1);
  }

  @Test
  void aSnapshotUnderALockIsFreshAndShowsTheThreadsOwnWrites() {
    var reader = ran(a.thread().read(one.detail()).lock(two.lock()).write(two.detail()));
    Faults.Fault held = holdMessagesTo(a);
    succeeds(b.thread().increment(one.detail()));
    waits(reader.snapshot(() -> reader.read(one.detail()).read(two.detail())));
    held.heal();

    sees(reader.unlock(two.lock()), one.detail(), 1);
    sees(reader, two.detail(), 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSaveInPlaceKeepsTheLockTheMomentAndTheThreadsOwnWrites(boolean inSnapshot) {
    var page = a.thread().lock(two.lock()).write(two.field());
    Runnable body =
        () ->
            page.read(one.field()).sleep(SECOND).saveInPlace().read(one.detail()).read(two.field());
    waits(inSnapshot ? page.snapshot(body) : page.call(body));
    succeeds(b.thread().increment(one.field(), one.detail()));

    sees(page, one.detail(), 0);
    sees(page, two.field(), 1);
    var next = b.thread().readLocked(two.field());
    waits(next);
    sees(b.thread().read(two.field()), two.field(), 1);
    succeeds(page.write(two.field()).unlock(two.lock()));
    sees(next, two.field(), 2);
  }

  @Test
  void aMomentThatHasShownAnOldValueDoesNotPassItsOwnSaveOfTheNewOne() {
    var page = a.thread().lock(two.lock());
    page.call(
        () ->
            page.read(two.field())
                .write(two.field())
                .saveInPlace()
                .sleep(SECOND)
                .read(one.detail()));
    waits(page);
    var follower = b.thread().read(two.field());
    sees(follower, two.field(), 1);
    succeeds(follower.increment(one.detail()));

    sees(page.unlock(two.lock()), one.detail(), 0);
  }

  @Test
  void aCallWhoseMomentIsLostThrows() {
    var reader = a.thread();
    reader.call(() -> reader.read(one.field()).sleep(SECOND).read(one.detail()));
    aWhile();
    succeeds(b.thread().increment(one.field(), one.detail()));
    // As if the active had just loaded a snapshot, which has no past.
    sim.trace.add("snapshots loaded", 1);
    sim.active().store().past().clear();

    assertThat(fails(reader, HeapUnavailableException.class)).hasMessageContaining("moment");
    sees(reader.read(one.detail()), one.detail(), 1);
  }

  @Test
  void aCallKeepsItsMomentForHalfAMinuteAndThenThrowsAtWhatHasChanged() {
    var reader = a.thread();
    reader.call(
        () ->
            reader
                .read(one.field())
                .sleep(29 * SECOND)
                .read(one.detail())
                .sleep(5 * SECOND)
                .read(one.field()));
    aWhile();
    succeeds(b.thread().increment(one.field(), one.detail()));
    sim.world.runFor(31 * SECOND);
    assertThat(reader.isIdle()).isFalse();

    assertThat(fails(reader, HeapUnavailableException.class)).hasMessageContaining("over 30 s");
  }

  @Test
  void aPausedNodeReadsNothingStaleWhenItResumes() {
    assertFreshAfter(sim.faults::pause);
  }

  @Test
  void aSuspendedNodeReadsNothingStaleWhenItResumes() {
    assertFreshAfter(sim.faults::suspend);
  }

  private void assertFreshAfter(Function<SimulatedNode, Faults.Fault> standstill) {
    var unlocked = ran(a.thread().readLocked(one.field())).sleep(SECOND).read(one.field());
    var locked = a.thread().sleep(SECOND).readLocked(one.field());
    aWhile();
    Faults.Fault held = holdMessagesTo(a);
    a.core.read(a.core.newStrand(() -> {}), a.handle(one.field().object)); // Opens the fast path.
    Faults.Fault stopped = standstill.apply(a);
    succeeds(b.thread().increment(one.field()));
    stopped.heal();
    // An application's thread may run before the node's timer does.
    Handle cached = a.handle(one.field().object);
    var view = a.core.newStrand(() -> {}).readView();
    assertThat(cached.clean()).as("the copy from before").isNotNull();
    assertThat(view.clean(cached)).as("a lone read").isNull();
    view.enterCall();
    assertThat(view.clean(cached)).as("a call's first read").isNull();
    sim.world.runFor(2 * SECOND);
    held.heal();

    sees(unlocked, one.field(), 1);
    sees(locked, one.field(), 1);
  }
}

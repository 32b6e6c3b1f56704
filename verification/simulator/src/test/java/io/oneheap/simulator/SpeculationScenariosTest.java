package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.oneheap.BatchRefusedException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.UnshareableException;
import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.ChangeClock;
import io.oneheap.node.section.ReadList;
import io.oneheap.node.section.Speculation;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Exposures;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.workload.Train;
import io.oneheap.simulator.workload.Train.Booking;
import io.oneheap.simulator.workload.Traveller;
import io.oneheap.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sections that run without their lock, and that the stripe then checks. */
class SpeculationScenariosTest extends Story {
  private static final long CART = Train.CARTS.get(0);
  private static final long OTHER_CART = Train.CARTS.get(1);

  @Test
  void aSeatOnAnOutdatedCopyTakesOneMessageAndNoGrant() {
    openTrain(false);
    book(b, OTHER_CART, 1);
    List<Long> before = traffic();

    book(a, CART, 2);
    assertThat(traffic())
        .containsExactly(before.get(0) + 1, before.get(1), before.get(2), before.get(3));
  }

  private List<Long> traffic() {
    return List.of(
        sim.trace.count("speculation"),
        sim.trace.count("batch"),
        sim.trace.count("grant"),
        sim.trace.count("fetch"));
  }

  @Test
  void aSeatThatHasChangedIsRefusedAndTakenAgainWithTheCallersDrafts() {
    openTrain(false);
    book(b, OTHER_CART, 1);
    long refused = sim.trace.count("refused");
    long speculated = a.core.statistics().sectionsSpeculated();

    book(a, CART, 1);
    assertThat(sim.trace.count("refused")).isEqualTo(refused + 1);
    assertThat(a.core.statistics().sectionsSpeculated()).isEqualTo(speculated + 1);
  }

  /** It has saved no part of its caller's block, so others still cannot know of that block. */
  @Test
  void aRefusedSpeculationDoesNotExposeTheOuterBlock() {
    openTrain(false);
    Traveller rival = sim.train.traveller(b);
    rival.lingers = true;
    rival.count(Mode.WRITE);
    sim.await("the rival's lock", () -> rival.strand.holds(b.handle(Train.LOCK)));
    long refused = sim.trace.count("refused");

    Traveller traveller = startBooking(a, CART, 2);
    sim.await("a refusal", () -> sim.trace.count("refused") > refused);
    traveller.lingers = true;
    traveller.writesFirst = true;
    Strand strand = traveller.strand;
    long acquires = sim.trace.count("acquire");
    sim.await("the section to ask for its lock", () -> sim.trace.count("acquire") > acquires);
    rival.lingers = false;
    sim.await("the lock", () -> strand.holds(a.handle(Train.LOCK)));
    sim.await("the note and the section's three writes", () -> strand.writes().steps() >= 4);
    long exposedAt = strand.holds.all().get(0).exposedAt(strand.writes());
    traveller.lingers = false;
    finish(rival, traveller);
    assertThat(exposedAt).isEqualTo(Exposures.NEVER);
  }

  @Test
  void aPausedNodeHoldsUpNoSeat() {
    openTrain(false);
    book(b, OTHER_CART, 1);
    Faults.Fault stall = holdMessagesTo(b);
    Traveller traveller = startBooking(a, CART, 2);
    aWhile();
    assertThat(traveller.isIdle()).isTrue();
    stall.heal();
  }

  @Test
  void aNodeThatIsAloneIsGrantedTheLock() {
    openTrain(false);
    for (int i = 0; i < 12; i++) {
      book(a, CART, 2);
      aWhile();
    }
    assertThat(a.handle(Train.LOCK).isIdleHere()).isTrue();
  }

  @Test
  void nothingIsSavedWhileAnotherNodeIsInsideTheLock() {
    openTrain(false);
    for (Mode mode : List.of(Mode.WRITE, Mode.READ)) {
      Traveller counter = sim.train.traveller(b);
      counter.lingers = true;
      counter.count(mode);
      aWhile();
      Traveller traveller = startBooking(a, CART, 2);
      sim.world.runFor(200 * World.MILLISECOND);
      counter.lingers = false;
      boolean hasWaited = !traveller.isIdle();
      finish(counter, traveller);
      assertThat(hasWaited).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSpeculationThatWillBeBlockedDoesNotFailTheLocksHolderOnItsNode(boolean holderHasWritten) {
    openTrain(false);
    Traveller holder = sim.train.traveller(a);
    holder.lingers = true;
    holder.writesFirst = holderHasWritten;
    holder.book(sim.train.newBooking(0, 1));
    aWhile();
    Traveller rival = sim.train.traveller(b);
    rival.count(Mode.WRITE);
    aWhile();

    Runnable resumeSaves = holdSaves();
    long speculations = sim.trace.count("speculation");
    Traveller speculator = sim.train.traveller(a);
    speculator.readsFirst = true;
    speculator.book(sim.train.newBooking(CART, 2));
    aWhile();
    assertThat(sim.trace.count("speculation")).isEqualTo(speculations + (holderHasWritten ? 0 : 1));
    holder.lingers = false;
    aWhile();
    resumeSaves.run();

    finish(holder, rival, speculator);
  }

  @Test
  void theLockPassesOnOnlyOnceTheSpeculationIsSaved() {
    openTrain(false);
    Runnable resumeSaves = holdSaves();
    Traveller traveller = startBooking(a, CART, 2);
    aWhile();
    Traveller counter = sim.train.traveller(b);
    counter.lingers = true;
    counter.count(Mode.WRITE);
    aWhile();
    resumeSaves.run();
    aWhile();
    counter.lingers = false;
    finish(traveller, counter);
  }

  @Test
  void aSpeculationThatAFailoverHasLostIsSavedOnce() {
    openTrain(false);
    cutActiveFromMirrors();
    Traveller traveller = startBooking(a, CART, 2);
    aWhile();
    failOver();
    finish(traveller);
  }

  @Test
  void aSpeculationWhoseResultIsLostIsSavedOnce() {
    openTrain(false);
    Faults.Fault stall = holdMessagesTo(a);
    Traveller traveller = startBooking(a, CART, 2);
    aWhile();
    a.lastWire().lose();
    stall.heal();
    finish(traveller);
  }

  @Test
  void aThreadThatGivesUpKeepsItsLockClosedUntilTheResult() {
    begin(Setup.PLAIN.withTimeLimit(200 * World.MILLISECOND));
    openTrain(false);
    Runnable resumeSaves = holdSaves();
    Traveller traveller = startBooking(a, CART, 2);
    sim.await("the thread to give up", traveller::isIdle);
    assertThat(traveller.failures).singleElement().isInstanceOf(OutcomeUnknownException.class);
    resumeSaves.run();
    sim.await("the leases", () -> a.hasLease() && b.hasLease());
    book(a, CART, 3);
  }

  @Test
  void aWriteUnderTheWrongLockDoesNotReplaceItsOwnNodesAddition() {
    openTrain(true);
    Traveller tipper = sim.train.traveller(a);
    tipper.tip(OTHER_CART);
    finish(tipper);
    Runnable resumeSaves = holdSaves();
    Traveller traveller = startBooking(a, CART, 2);
    aWhile();
    tipper.tip(OTHER_CART);
    aWhile();
    resumeSaves.run();
    finish(traveller);
    sim.await("the tip", tipper::isIdle);
    Traveller counter = sim.train.traveller(b);
    counter.count(Mode.WRITE);
    finish(counter);
    assertThat(tipper.failures).singleElement().isInstanceOf(BatchRefusedException.class);
  }

  /** The stripe may have it by now, and another node may have changed it. */
  @Test
  void anObjectWhoseCreationIsOnItsWayIsNotRead() {
    LockedCell made = a.newObject(null);
    Runnable resumeSaves = holdSaves();
    SimulatedThread maker =
        waits(a.thread().lock(one.lock()).link(one.link(), made).unlock(one.lock()));
    Strand strand = a.core.newStrand(() -> {});
    Speculation run =
        new Speculation(
            strand,
            a.handle(two.lock()),
            (same, object) -> a.core.speculations.load(strand, same, object));
    Throwable stop = catchThrowable(() -> run.get(a.handle(made.object), 0));
    run.end();
    resumeSaves.run();
    succeeds(maker);
    assertThat(stop).isInstanceOf(UnshareableException.class);
    assertThat(run.obstacle).isSameAs(a.handle(made.object));
  }

  /** A refused batch would leave its objects marked as written, and no longer presumed read. */
  @Test
  void aSectionWithTooManyReadsToListDoesNotSpeculate() {
    Strand strand = a.core.newStrand(() -> {});
    strand.reads.begin(new ChangeClock());
    assertThat(strand.maySpeculate()).isTrue();
    for (long id = 1; id <= 2 * ReadList.MAX_OBJECTS; id++) {
      strand.reads.addLatest(new Handle(id, Creation.SAVED));
    }
    assertThat(strand.maySpeculate()).isFalse();
  }

  /** Leaves the lock on no node, and each node with a cart and with copies of the train. */
  private void openTrain(boolean withTips) {
    sim.train.open(withTips);
    book(b, OTHER_CART, 0);
    book(a, CART, 0);
    aWhile();
  }

  private Traveller startBooking(SimulatedNode node, long cart, int seat) {
    Traveller traveller = sim.train.traveller(node);
    Booking booking = sim.train.newBooking(cart, seat);
    traveller.book(booking);
    return traveller;
  }

  private void book(SimulatedNode node, long cart, int seat) {
    finish(startBooking(node, cart, seat));
  }

  private void finish(Traveller... travellers) {
    for (Traveller traveller : travellers) {
      sim.await("a traveller", traveller::isIdle);
      assertThat(traveller.failures).isEmpty();
    }
  }
}

package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.oneheap.OutcomeUnknownException;
import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.NodeReport.Use;
import io.oneheap.protocol.net.Topology;
import io.oneheap.simulator.cluster.Cues;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.workload.Cashier;
import io.oneheap.simulator.workload.Payer;
import io.oneheap.simulator.workload.Transfers;
import io.oneheap.simulator.workload.Transfers.Transfer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Sections that go to their lock's holder, with the locks and drafts of their callers. */
class ShippingScenariosTest extends BookingStory {
  @Test
  void aCallerThatGivesUpKeepsItsLocksClosedUntilTheAnswer() {
    begin(Setup.PLAIN.withTimeLimit(200 * MILLISECOND));
    Payer payer = payerOfAHotLock();
    Transfer first = sim.transfers.newTransfer(WALLET, HOT, 0);
    first.isHeldUp = true;
    payer.make(first);
    aWhile();
    Runnable resumeSaves = holdSaves();
    sim.await("the caller to give up", payer::isIdle);
    assertThat(payer.failures).singleElement().isInstanceOf(OutcomeUnknownException.class);
    resumeSaves.run();
    sim.await("the leases", () -> a.hasLease() && b.hasLease());

    Payer next = sim.transfers.payer(a);
    next.make(sim.transfers.newTransfer(WALLET, Transfers.ACCOUNTS.get(1), 0));
    aWhile();
    first.isHeldUp = false;
    aWhile();
    pay(next, sim.transfers.newTransfer(WALLET, HOT, 0));
    assertThat(first.tookEffect()).isTrue();
  }

  @Test
  void aRunThatComesAfterItsCallWasDeclinedHasNoEffect() {
    Payer payer = payerOfAHotLock();
    Transfer transfer = sim.transfers.newTransfer(WALLET, HOT, 0);
    transfer.isHeldUp = true;
    payer.make(transfer);
    sim.world.runFor(3500 * MILLISECOND);
    transfer.isHeldUp = false;
    sim.await("the transfer", payer::isIdle);
    assertThat(sim.trace.count("refused")).isPositive();
    assertThat(transfer.tookEffect()).isTrue();
  }

  @Test
  void aSectionThatTheStripeHasTimedOutIsNotOfferedAgain() {
    Payer payer = payerOfAHotLock();
    Transfer transfer = sim.transfers.newTransfer(WALLET, HOT, 0);
    transfer.isHeldUp = true;
    payer.make(transfer);
    aWhile();
    long calls = a.core.statistics().callsSent();
    sim.world.runFor(4 * SECOND);
    assertThat(a.core.statistics().callsSent()).isEqualTo(calls);
    transfer.isHeldUp = false;
    sim.await("the transfer", payer::isIdle);
    assertThat(transfer.tookEffect()).isTrue();
  }

  @Test
  void aDeclinedSectionWaitsForTheObjectsThatItsOfferHasCreated() {
    Booker booker = bookerOfAColdLock();
    sim.world.runFor(3 * SECOND);
    Handle made = booker.core.create(Ids.of(++lastSerial, 0), 2, Slots.of());
    List<Creation> found = new ArrayList<>();
    Runnable resumeSaves = holdSaves();
    booker.offerWith(made, () -> found.add(made.creation));
    aWhile();
    resumeSaves.run();
    sim.await("the answer", booker.steps::isEmpty);
    assertThat(found).containsExactly(Creation.SAVED);
  }

  /** Leaves the lock hot and on {@code b}, and returns a thread of {@code a}. */
  private Payer payerOfAHotLock() {
    new Cashier(sim, b, sim.tills, sim.transfers, sim.garden).start();
    for (int i = 0; i < 2; i++) { // The first write to a bucket leaves only a read grant.
      pay(sim.transfers.payer(a), sim.transfers.newTransfer(0, HOT, 0));
    }
    pay(sim.transfers.payer(b), sim.transfers.newTransfer(0, HOT, 0));
    return sim.transfers.payer(a);
  }

  private void pay(Payer payer, Transfer transfer) {
    payer.make(transfer);
    sim.await("a transfer", payer::isIdle);
    assertThat(payer.failures).isEmpty();
  }

  @Test
  void aSeatStepTakesThreeRoundTripsAndOneBatch() {
    Booker booker = bookerOfAHotLock();
    Handle first = booker.newSession();
    booker.timed(() -> booker.takeSeat(first)); // This teaches it of the cart.
    Handle session = booker.newSession();
    aWhile();
    long batches = sim.trace.count("batch");
    long grants = sim.trace.count("grant");

    assertThat(booker.timed(() -> booker.takeSeat(session))).isEqualTo(3);
    assertThat(sim.trace.count("batch")).isEqualTo(batches + 1);
    assertThat(sim.trace.count("grant")).isEqualTo(grants);
    assertThat(booker.seen).containsExactly(1, 1);
  }

  @Test
  void callsThatWaitInALongQueueKeepTheCopiesThatCameWithThem() {
    Booker booker = bookerOfAHotLock();
    Handle first = booker.newSession();
    booker.timed(() -> booker.takeSeat(first));
    List<Booker> bookers = Stream.generate(() -> new Booker(a)).limit(6).toList();
    List<Handle> sessions = bookers.stream().map(Booker::newSession).toList();
    long faults = b.core.statistics().faults();
    long shipped = a.core.statistics().sectionsShipped();

    bodyNanos = 60 * MILLISECOND;
    for (int i = 0; i < bookers.size(); i++) {
      bookers.get(i).takeSeat(sessions.get(i));
    }
    sim.await("the seats", () -> bookers.stream().allMatch(each -> each.steps.isEmpty()));

    assertThat(a.core.statistics().sectionsShipped()).isEqualTo(shipped + bookers.size());
    assertThat(b.core.statistics().faults()).isEqualTo(faults);
  }

  @Test
  void aSeatStepOnASessionFromAnotherNodeTakesFiveRoundTrips() {
    Booker visitor = bookerOfAHotLock();
    Booker resident = new Booker(join("c"));
    List<Long> roundTrips = new ArrayList<>();
    for (int visit = 0; visit < 6; visit++) {
      Handle session = resident.newSession();
      long entry = resident.put(session);
      aWhile();
      roundTrips.add(visitor.timed(() -> visitor.lookUp(entry, visitor::takeSeat)));
      assertThat(visitor.seen).containsExactly(1, 1);
    }

    // The first visits teach it that the map's values get locked.
    assertThat(roundTrips).endsWith(6L, 6L, 6L, 5L, 5L);
  }

  @Test
  void aSectionThatOnlyReadsTakesTwoRoundTripsAndSavesNothing() {
    Booker booker = bookerOfAHotLock();
    Handle session = booker.newSession();
    booker.timed(() -> booker.lockAndStep(session));
    long batches = sim.trace.count("batch");

    assertThat(booker.timed(() -> booker.offer("read", session))).isEqualTo(2);
    assertThat(sim.trace.count("batch")).isEqualTo(batches);
    assertThat(booker.strand.hasDrafts()).isTrue();
    booker.timed(() -> booker.release(session));
  }

  @Test
  void anOfferOnAColdLockCostsWhatARequestDoes() {
    Booker booker = bookerOfAColdLockOnAQuietStripe();
    long calls = sim.trace.count("serveShipped");
    long requests = sim.trace.count("acquire");

    assertThat(booker.timed(() -> booker.offer("read", null))).isEqualTo(2);
    assertThat(sim.trace.count("serveShipped")).isEqualTo(calls);
    assertThat(sim.trace.count("acquire")).isEqualTo(requests);
    assertThat(booker.timed(() -> booker.offer("read", null))).isZero();
  }

  @Test
  void aDeclineThatComesAheadOfTheGrantCostsAMessageButNoTime() {
    Booker booker = bookerOfAColdLockOnAQuietStripe();
    sim.world.runFor(LONG_TICK_NANOS - ROUND_TRIP_NANOS);
    long requests = sim.trace.count("acquire");

    assertThat(booker.timed(() -> booker.offer("read", null))).isEqualTo(2);
    assertThat(sim.trace.count("acquire")).isEqualTo(requests + 1);
  }

  /** A tick, or the answer to a renewal, would send a decline ahead of its grant. */
  private Booker bookerOfAColdLockOnAQuietStripe() {
    begin(Setup.PLAIN.withTick(LONG_TICK_NANOS));
    Booker booker = bookerOfAColdLock();
    sim.world.runFor(3 * SECOND);
    Booker holder = new Booker(b);
    holder.timed(() -> holder.body(holder.strand, "read", null));
    until("renewed", a);
    until(Cues.TICK, sim.active());
    return booker;
  }

  @Test
  void aCallerMayOverwriteWhatItsSectionWrote() {
    Booker booker = bookerOfAHotLock();
    Handle session = booker.newSession();
    booker.timed(
        () -> {
          booker.lockAndStep(session);
          booker.readCart(
              booker.strand, session, cart -> booker.read(booker.strand, cart.id(), any -> {}));
          booker.offer("take", session);
          booker.steps.add(() -> booker.core.set(booker.strand, session, STEP, 2));
          booker.addToCart(booker.strand, session);
          booker.release(session);
          booker.look(session);
        });
    assertThat(booker.seen).containsExactly(2, 2);
  }

  @Test
  void oneCallIsUndoneAndNotItsRun() {
    List<Booker> bookers = new ArrayList<>(List.of(bookerOfAHotLock()));
    while (bookers.size() < 5) {
      bookers.add(new Booker(a));
    }
    List<Handle> sessions = bookers.stream().map(Booker::newSession).toList();
    bodiesRun = 0;
    for (int i = 0; i < bookers.size(); i++) {
      Booker booker = bookers.get(i);
      booker.lockAndStep(sessions.get(i));
      booker.offer(i == 2 ? "take and trap" : "take", sessions.get(i));
      booker.release(sessions.get(i));
      booker.look(sessions.get(i));
    }
    bookers.forEach(booker -> sim.await("a seat", booker.steps::isEmpty));

    assertThat(bodiesRun).isEqualTo(bookers.size() + 1);
    assertThat(bookers).allSatisfy(booker -> assertThat(booker.seen).containsExactly(1, 1));
    Booker reader = bookers.get(0);
    reader.timed(
        () -> reader.read(reader.strand, HOT, seats -> assertThat(seats.get(0)).isEqualTo(5)));
  }

  @Test
  void aCallerIsSeenToAwaitTheLockWhileItsSectionIsAway_andAfterItIsDeclined() {
    Booker booker = bookerOfAHotLock();
    Handle session = booker.newSession();
    Booker keeper = new Booker(b);
    keeper.timed(
        () ->
            keeper.steps.add(() -> keeper.core.acquire(keeper.strand, b.handle(HOT), Mode.WRITE)));
    long shipped = sim.trace.count("serveShipped");
    booker.takeSeat(session);
    sim.await("the offer", () -> sim.trace.count("serveShipped") > shipped);

    for (long waited = 0; waited < 8 * SECOND; waited += MILLISECOND) {
      List<Use> uses = a.core.occupants().sightings().get(0).uses();
      assertThat(uses)
          .extracting(Use::lock, Use::held)
          .containsExactly(tuple(session.id(), true), tuple(HOT, false));
      assertThat(uses.get(1).ageNanos()).isGreaterThanOrEqualTo(waited);
      sim.world.runFor(MILLISECOND);
    }
    keeper.release(b.handle(HOT));
    sim.await("the seat", booker.steps::isEmpty);
    assertThat(a.core.occupants().sightings()).isEmpty();

    booker.timed(() -> booker.offer("read", null));
    assertThat(a.core.occupants().sightings()).isEmpty();
  }

  @Test
  void aSeatStepOverTwoStripesTakesFiveRoundTrips_andReadingItsSessionOneMore() {
    Booker booker = bookerOnThreeStripes();
    Handle session = booker.newSession(besideTheLock(1));
    aWhile();
    long parts = sim.trace.count("part");
    long roundTrips =
        booker.timed(
            () -> {
              booker.lockAndStep(session);
              booker.offer("take", session);
              booker.release(session);
            });

    assertThat(roundTrips).isEqualTo(5);
    assertThat(sim.trace.count("part")).isEqualTo(parts + 2);
    assertThat(booker.timed(() -> booker.look(session))).isEqualTo(1);
    assertThat(booker.seen).containsExactly(1, 1);
  }

  @Test
  void aCallerMayOverwriteWhatItsSectionWroteOnAnotherStripe() {
    Booker booker = bookerOnThreeStripes();
    Handle session = booker.newSession(besideTheLock(1));
    booker.timed(() -> booker.lockAndStep(session));
    booker.timed(() -> booker.look(session));
    Faults.Fault invalidations = sim.faults.stall(a, besideTheLock(1), false, true);
    booker.timed(() -> booker.offer("take", session));
    invalidations.heal();
    booker.timed(
        () -> {
          booker.steps.add(() -> booker.core.set(booker.strand, session, STEP, 2));
          booker.addToCart(booker.strand, session);
          booker.release(session);
          booker.look(session);
        });

    assertThat(booker.seen).containsExactly(2, 2);
  }

  @Test
  void aRunOverSeveralStripesGathersTheCallsThatCameDuringTheLast() {
    List<Booker> bookers = new ArrayList<>(List.of(bookerOnThreeStripes()));
    SimulatedNode c = join("c");
    List<Handle> sessions = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      bookers.add(new Booker(i % 2 == 0 ? a : c));
    }
    for (Booker booker : bookers) {
      sessions.add(booker.newSession(besideTheLock(1 + sessions.size() % 2)));
    }
    long start = sim.world.nowNanos();
    for (int i = 0; i < bookers.size(); i++) {
      bookers.get(i).takeSeat(sessions.get(i));
      sim.world.runFor(ROUND_TRIP_NANOS / 4);
    }
    long lastCall = sim.world.nowNanos();
    bookers.forEach(booker -> sim.await("a seat", booker.steps::isEmpty));

    assertThat(bookers).allSatisfy(booker -> assertThat(booker.seen).containsExactly(1, 1));
    assertThat(lastCall - start).isGreaterThan(10 * ROUND_TRIP_NANOS);
    assertThat(sim.world.nowNanos() - lastCall).isLessThan(9 * ROUND_TRIP_NANOS);
  }

  @Test
  void aStripeThatIsDownStallsOnlyTheCallersThatNeedIt() {
    Booker lucky = bookerOnThreeStripes();
    Booker unlucky = new Booker(a);
    Handle near = lucky.newSession(besideTheLock(1));
    Handle far = unlucky.newSession(besideTheLock(2));
    unlucky.timed(() -> unlucky.lockAndStep(far));
    Faults.Fault silence = sim.faults.stall(b, besideTheLock(2), true, true);
    unlucky.offer("take", far);
    unlucky.release(far);
    unlucky.look(far);
    sim.world.runFor(100 * MILLISECOND);

    assertThat(lucky.timed(() -> lucky.takeSeat(near))).isEqualTo(7);
    assertThat(unlucky.steps.isEmpty()).isFalse();
    silence.heal();
    sim.await("the other seat", unlucky.steps::isEmpty);
    assertThat(unlucky.seen).containsExactly(1, 1);
  }

  @Test
  void aCallerThatIsCutOffFromAStripeThatItsSectionWroteDoesNotGoOn() {
    Booker booker = bookerOnThreeStripes();
    Handle session = booker.newSession(besideTheLock(1));
    booker.timed(() -> booker.lockAndStep(session));
    long shipped = a.core.statistics().sectionsShipped();
    Faults.Fault silence = sim.faults.stall(a, besideTheLock(1), true, true);
    booker.offer("take", session);
    booker.release(session);
    sim.world.runFor(300 * MILLISECOND);

    assertThat(booker.steps.isEmpty()).isFalse();
    silence.heal();
    booker.timed(() -> booker.look(session));
    assertThat(booker.seen).containsExactly(1, 1);
    assertThat(a.core.statistics().sectionsShipped() - shipped).isOne();
  }

  @Test
  void aSectionThatOnlyWaitsLongIsOfferedAgain_andDoesNotQueueForTheLock() {
    Booker booker = bookerOnThreeStripes();
    List<SimulatedNode> others = List.of(join("c"), join("d"));
    Handle session = booker.newSession(besideTheLock(1));
    Booker hog = new Booker(b);
    hog.timed(() -> hog.lockAndStep(b.handle(HOT)));
    long shipped = a.core.statistics().sectionsShipped();
    booker.takeSeat(session);
    for (int i = 0; i < 20; i++) { // Other callers keep the lock hot.
      new Booker(others.get(i % 2)).offer("read", null);
      sim.world.runFor(500 * MILLISECOND);
    }
    hog.timed(() -> hog.release(b.handle(HOT)));
    sim.await("the seat", booker.steps::isEmpty);
    aWhile();

    assertThat(booker.seen).containsExactly(1, 1);
    assertThat(a.core.statistics().sectionsShipped() - shipped).isOne();
  }

  /** Returns a thread whose node has learnt that a seat step needs its session's cart. */
  private Booker bookerOnThreeStripes() {
    begin(Setup.PLAIN.withStripes(3));
    Booker booker = bookerOfAHotLock();
    Handle first = booker.newSession(besideTheLock(1));
    booker.timed(() -> booker.takeSeat(first));
    return booker;
  }

  private static int besideTheLock(int steps) {
    return (Topology.stripeOf(HOT, 3) + steps) % 3;
  }
}

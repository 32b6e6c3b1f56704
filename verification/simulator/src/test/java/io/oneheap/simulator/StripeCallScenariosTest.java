package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.LeaseExpiredException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.node.object.OutputTurn;
import io.oneheap.node.object.Waiter;
import io.oneheap.protocol.Partitions;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.faults.SimulatedOperator;
import io.oneheap.simulator.workload.Cashier;
import io.oneheap.simulator.workload.Payer;
import io.oneheap.simulator.workload.Transfers;
import io.oneheap.simulator.workload.Transfers.Transfer;
import io.oneheap.simulator.world.FakeProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Node {@code a} holds a wallet on stripe 1, and ships to {@code b}, which has a lock on 0. */
class StripeCallScenariosTest extends StripesStory {
  private static final long WALLET = Transfers.WALLETS.get(1);
  private static final long HOT = Transfers.ACCOUNTS.get(0);

  /** On the wallet's stripe. */
  private static final long OTHER_ACCOUNT = Transfers.ACCOUNTS.get(1);

  private Payer payer;
  private Transfer transfer;

  @Test // S-vote, S-stripes
  void theAnswerWaitsForEveryStripesVote() {
    heatTheLock();
    Faults.Fault late = runWithOnePartLate();

    assertThat(payer.isIdle()).isFalse();
    late.heal();

    isShipped();
  }

  @Test
  void theCallersGrantDoesNotVouchForWhatItsCallHasChanged() {
    heatTheLock();
    assertThat(isWalletCovered()).isTrue();
    offerAndHoldUpTheBody();
    Faults.Fault late = holdMessagesTo(a, 1);
    transfer.isHeldUp = false;
    until("answered", a, 0);

    aWhile();

    assertThat(isWalletCovered()).as("the old copy is covered").isFalse();
    late.heal();
    isShipped();
    assertThat(isWalletCovered()).isTrue();
  }

  @Test
  void aMoveWaitsBrieflyForASilentNodesCalls_andThenLetsOtherCallersGoOn() {
    heatTheLock();
    for (SimulatedNode node : List.of(a, a, b)) {
      pay(sim.transfers.payer(node), 0, OTHER_ACCOUNT);
    }
    Faults.Fault[] slow = new Faults.Fault[1];
    sim.cues.atNext("holdCalls", b, 0, () -> slow[0] = holdMessagesFrom(b, 0));
    boolean[] isCalledOff = {false};
    sim.cues.atNext("goOn", a, 0, () -> isCalledOff[0] = true);
    SimulatedOperator.move(sim, stripe(0), Partitions.parse("2"), 1, Integer.MAX_VALUE);
    until("holdCalls", a, 0);
    sim.world.runFor(10 * MILLISECOND);
    long requests = sim.trace.count("acquire");
    Payer caller = sim.transfers.payer(a);
    caller.make(sim.transfers.newTransfer(0, OTHER_ACCOUNT, 0));
    sim.world.runFor(SECOND / 5);
    assertThat(isCalledOff[0]).isFalse();
    assertThat(caller.isIdle()).isFalse();
    assertThat(sim.trace.count("acquire")).isEqualTo(requests);
    sim.world.runFor(SECOND * 6 / 10);

    assertThat(isCalledOff[0]).isTrue();
    assertThat(caller.isIdle()).isTrue();
    assertThat(caller.failures).isEmpty();
    slow[0].heal();
    sim.poll("the move", () -> stripe(1).active().holdings().owned().contains(2));
  }

  @Test
  void aMoveWaitsTwoSecondsForASlowCall_andThenLetsOtherCallersGoOn() {
    heatTheLock();
    for (SimulatedNode node : List.of(a, a, b)) {
      pay(sim.transfers.payer(node), 0, OTHER_ACCOUNT);
    }
    SimulatedOperator.move(sim, stripe(0), Partitions.parse("2"), 1, Integer.MAX_VALUE);
    sim.await("the first try", this::isHandingOver);
    // Node a makes a call before it hears of the try, over a slow link to the other stripe.
    Faults.Fault news = holdMessagesTo(a, 0);
    Faults.Fault slow = holdMessagesFrom(a, 1);
    a.lastWire(1).trickleFor(3 * SECOND);
    transfer = sim.transfers.newTransfer(0, OTHER_ACCOUNT, 0);
    payer.make(transfer);
    sim.world.runFor(10 * MILLISECOND);
    news.heal();
    sim.world.runFor(10 * MILLISECOND);
    long requests = sim.trace.count("acquire");
    Payer caller = sim.transfers.payer(a);
    caller.make(sim.transfers.newTransfer(0, HOT, 0));
    sim.world.runFor(1_900 * MILLISECOND);
    assertThat(sim.trace.count("goOn")).isZero();
    assertThat(caller.isIdle()).isFalse();
    assertThat(sim.trace.count("acquire")).isEqualTo(requests);
    sim.world.runFor(150 * MILLISECOND);

    assertThat(sim.trace.count("goOn")).isPositive();
    assertThat(caller.isIdle()).isTrue();
    assertThat(caller.failures).isEmpty();
    assertThat(payer.isIdle()).as("the slow call has ended").isFalse();
    slow.heal();
    takesEffect();
    sim.poll("the move", () -> stripe(1).active().holdings().owned().contains(2));
  }

  private boolean isHandingOver() {
    var move = stripe(0).active().holdings().move();
    return move != null && move.step().equals("handing over");
  }

  private boolean isWalletCovered() {
    return a.handle(WALLET).isCoveredAt(a.core.memberships().get(1).timeline.through());
  }

  @Test // S-override, S-second
  void aDeclineDoesNotOverrideARunThatIsPrepared() {
    heatTheLock();
    cutStripesApart();
    Faults.Fault late = runWithOnePartLate();

    reconnect(a, 0); // The caller declines its call on the new connection.
    aWhile();
    late.heal();

    isShipped();
  }

  @Test // S-decline, S-elsewhere, S-forget, L-decline, L-callforget
  void aRunThatComesAfterItsCallWasDeclinedHasNoEffectOnAnyStripe() {
    heatTheLock();
    offerAndHoldUpTheBody();
    reconnect(a, 0);
    sim.world.runFor(SECOND);

    transfer.isHeldUp = false;

    takesEffect();
    pay(sim.transfers.payer(b), WALLET, HOT);
  }

  @Test // S-expired, M-R17caller
  void aRunIsRefusedIfItsCallerHasExpiredOnTheWalletsStripe() {
    heatTheLock();
    a.lastWire(1).trickleFor(SECOND);
    Faults.Fault cut = sim.faults.cutOff(a, 1);
    sim.world.runFor(SECOND);
    offerAndHoldUpTheBody();
    pay(sim.transfers.payer(join("c")), WALLET, OTHER_ACCOUNT);

    transfer.isHeldUp = false;
    aWhile();
    cut.heal();

    sim.await("the caller", payer::isIdle);
    assertThat(payer.failures).singleElement().isInstanceOf(LeaseExpiredException.class);
    pay(sim.transfers.payer(b), WALLET, HOT);
  }

  @Test // S-names, S-lockstamp
  void aDeadCallersLockWaitsForItsRun() {
    heatTheLock();
    cutStripesApart();
    sim.cues.atNext("prepared", b, 1, () -> holdMessagesFrom(b, 1));
    payer.make(transfer);
    until("answered", a, 0);
    a.leave();
    Payer next = sim.transfers.payer(join("c"));

    next.make(sim.transfers.newTransfer(WALLET, OTHER_ACCOUNT, 0));
    aWhile();
    assertThat(next.isIdle()).isFalse();
    sim.faults.healAll();

    sim.await("the next holder", next::isIdle);
    assertThat(transfer.tookEffect()).isTrue();
    sim.dismiss(a);
  }

  @Test // S-pinthread, S-pinreturn, S-owed, S-declare
  void aCallerThatGivesUpKeepsItsLockOnAStripeThatStillServesIt() {
    begin(TWO_STRIPES.withTimeLimit(100 * MILLISECOND));
    heatTheLock();
    Payer rival = sim.transfers.payer(join("c"));
    Runnable save = holdSaves(0);
    offerAndHoldUpTheBody();
    sim.await("the caller to give up", payer::isIdle);
    assertThat(payer.failures).singleElement().isInstanceOf(OutcomeUnknownException.class);
    reconnect(a, 1);

    long grants = sim.trace.count("grant");
    rival.make(sim.transfers.newTransfer(WALLET, OTHER_ACCOUNT, 0));
    aWhile();
    assertThat(sim.trace.count("grant")).isEqualTo(grants);
    transfer.isHeldUp = false;
    save.run();

    sim.await("the leases", () -> a.hasLease() && b.hasLease());
    pay(sim.transfers.payer(a), WALLET, HOT);
  }

  @Test // S-floor, L-callreply
  void anAnswerBringsTheRunsChangesOnEveryStripe() {
    heatTheLock();
    Faults.Fault late = holdMessagesTo(a, 1);
    payer.make(transfer);
    until("answered", a, 0);
    aWhile();

    assertThat(payer.isIdle()).isFalse();
    late.heal();

    isShipped();
  }

  @Test // S-stamp, S-blind, L-callfloor
  void aBodySeesWhatItsCallerSavedOnAnotherStripe() {
    heatTheLock();
    Faults.Fault late = holdMessagesTo(b, 1);
    pay(payer, WALLET, OTHER_ACCOUNT);

    payer.make(transfer);
    aWhile();
    late.heal();

    takesEffect();
  }

  @Test // S-stall, L-callstuck
  void aHolderThatIsCutOffFromOneStripeDoesNotStarveItsCallers() {
    heatTheLock();
    sim.faults.cutOff(b, 1);
    sim.world.runFor(SECOND);

    payer.make(transfer);

    takesEffect();
  }

  @Test
  void aRunThatEveryStripeHasPreparedIsAnsweredThoughItsHolderDies() {
    heatTheLock();
    sim.cues.atNext("prepared", b, 0, () -> sim.faults.pause(b));

    payer.make(transfer);

    isShipped();
  }

  @Test // L-callprepared
  void aCallerThatLeavesHearsOfTheRunThatWasUndecided() {
    heatTheLock();
    cutStripesApart();
    Faults.Fault late = runWithOnePartLate();
    holdMessagesFrom(a, 1); // So its expiry there does not refuse the run.
    a.leave();
    until("checkedIn", a, 0);
    aWhile();

    late.heal();

    sim.await("the caller", payer::isIdle);
    assertThat(transfer.tookEffect()).isTrue();
    sim.faults.healAll();
    sim.dismiss(a);
  }

  @Test
  void aCallerThatExpiresJoinsAgainAndThenHearsOfTheRunThatWasUndecided() {
    heatTheLock();
    Faults.Fault apart = cutStripesApart();
    Faults.Fault deaf = holdMessagesTo(b, 1);
    payer.make(transfer);
    until("prepared", b, 0);
    aWhile();
    sim.faults.kill(b, FakeProcess.Death.POWER_LOSS);
    Faults.Fault cut = sim.faults.cutOff(a, 0);
    sim.world.runFor(4 * SECOND);
    cut.heal();
    until("expired", a, 0);

    succeeds(a.thread().increment(one.field()));
    assertThat(payer.isIdle()).isFalse();
    deaf.heal();
    apart.heal();

    sim.await("the caller", payer::isIdle);
    assertThat(transfer.tookEffect()).isTrue();
    assertThat(shipped()).isEqualTo(2);
  }

  @Test // S-deps, L-calldeps
  void aCallerOffersNothingBehindAnUnsavedBatch() {
    heatTheLock();
    pay(payer, WALLET, OTHER_ACCOUNT);
    Runnable save = holdSaves(1);
    sim.transfers.payer(a).make(sim.transfers.newTransfer(WALLET, OTHER_ACCOUNT, 0));
    aWhile();
    long offers = sim.trace.count("offer");

    payer.make(transfer);
    aWhile();

    assertThat(sim.trace.count("offer")).isEqualTo(offers);
    save.run();
    isShipped();
  }

  @Test // S-pipe, S-first, L-calldepend
  void theCallsThatComeWhileARunIsUndecidedWaitAndShareTheNext() {
    heatTheLock();
    Faults.Fault late = runWithOnePartLate();
    long parts = sim.trace.count("part");
    List<Payer> others = List.of(sim.transfers.payer(a), sim.transfers.payer(a));

    others.get(0).make(sim.transfers.newTransfer(Transfers.WALLETS.get(0), HOT, 0));
    others.get(1).make(sim.transfers.newTransfer(Transfers.WALLETS.get(3), HOT, 0));
    aWhile();

    assertThat(sim.trace.count("part")).isEqualTo(parts);
    late.heal();
    others.forEach(other -> sim.await("a later call", other::isIdle));
    takesEffect();
    assertThat(shipped()).isEqualTo(4);
  }

  @Test
  void anInnerLockKeepsItsUnsavedBatchThoughALaterRunIsSavedFirst() {
    heatTheLock();
    for (int i = 0; i < 2; i++) {
      pay(sim.transfers.payer(b), 0, OTHER_ACCOUNT);
    }
    Faults.Fault late = holdMessagesFrom(b, 1);
    sim.transfers.payer(b).make(sim.transfers.newTransfer(0, OTHER_ACCOUNT, 0));
    Runnable save = holdSaves(0);
    holdMessagesTo(a, 0);
    sim.transfers.payer(a).make(sim.transfers.newTransfer(0, HOT, 0));
    aWhile();
    Transfer undone = sim.transfers.newTransfer(0, HOT, OTHER_ACCOUNT);
    undone.isSentBack = true;
    payer.make(undone);
    aWhile();
    save.run();
    aWhile();

    var next = waits(b.thread().lock(OTHER_ACCOUNT).unlock(OTHER_ACCOUNT));
    late.heal();

    succeeds(next);
  }

  @Test // S-patient
  void aRunThatOneStripeNeverGetsIsDeclined() {
    heatTheLock();
    runWithOnePartLate();

    die(b);

    takesEffect();
  }

  @Test
  void aHotLockServesOtherCallsWhileTheWalletsStripeIsDown() {
    heatTheLock();

    anotherCallGoesOnWithoutTheWalletsStripe();
  }

  @Test
  @ExpectedToFail(
      value = "run-holds-lock-through-outage: its part on the lock's stripe stays undecided",
      withExceptions = AssertionError.class)
  void soItDoesIfARunHadJustLeftForThatStripe() {
    heatTheLock();
    runWithOnePartLate();

    anotherCallGoesOnWithoutTheWalletsStripe();
  }

  private void anotherCallGoesOnWithoutTheWalletsStripe() {
    sim.faults.killStripe(1);
    Payer other = sim.transfers.payer(b);
    Transfer spared = sim.transfers.newTransfer(0, HOT, 0);
    other.make(spared);
    sim.world.runFor(15 * SECOND);
    boolean wentOn = other.isIdle() && spared.tookEffect();

    sim.faults.healAll();
    sim.await("both calls", () -> payer.isIdle() && other.isIdle());
    assertThat(wentOn).as("a call that needs only the lock's stripe went on").isTrue();
  }

  /** Leaves the wallet on {@code a} and the hot lock on {@code b}, which has a copy of both. */
  private void heatTheLock() {
    for (SimulatedNode node : List.of(a, b)) {
      new Cashier(sim, node, sim.tills, sim.transfers, sim.garden).start();
    }
    payer = sim.transfers.payer(a);
    for (int i = 0; i < 2; i++) { // The first write to a bucket leaves only a read grant.
      pay(payer, WALLET, HOT);
    }
    pay(sim.transfers.payer(b), 0, HOT);
    pay(payer, WALLET, HOT);
    assertThat(shipped()).isOne();
    aWhile();
    transfer = sim.transfers.newTransfer(WALLET, HOT, 0);
  }

  private void offerAndHoldUpTheBody() {
    transfer.isHeldUp = true;
    payer.make(transfer);
    until("serveShipped", b, 0);
    aWhile();
  }

  private Faults.Fault runWithOnePartLate() {
    offerAndHoldUpTheBody();
    Faults.Fault late = holdMessagesFrom(b, 1);
    transfer.isHeldUp = false;
    until("prepared", b, 0);
    aWhile();
    return late;
  }

  private void pay(Payer who, long wallet, long account) {
    who.make(sim.transfers.newTransfer(wallet, account, 0));
    sim.await("a transfer", who::isIdle);
    assertThat(who.failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"before", "inside"})
  void anInnerLockAdmitsNobodyUntilItsSectionsCallerHasPrinted(String where) {
    heatTheLock();
    printAround(Transfers.LEDGER, where);
    isShipped();
    SimulatedThread next = a.thread().lock(Transfers.LEDGER).unlock(Transfers.LEDGER);
    aWhile();
    assertThat(next.isIdle()).as("the next holder has passed the printer").isFalse();

    a.execute(payer.strand.waiter.outputTurn::end);
    succeeds(next);
  }

  @Test
  void oneThatWasLeftBeforeTheLineDoesNotWaitForIt() {
    heatTheLock();
    printAround(Transfers.LEDGER, "after");
    isShipped();
    succeeds(a.thread().lock(Transfers.LEDGER).unlock(Transfers.LEDGER));
    a.execute(payer.strand.waiter.outputTurn::end);
  }

  @Test
  void butTheLineWaitsForThoseOfThatLocksEarlierSections() {
    heatTheLock();
    Payer earlier = sim.transfers.payer(a);
    for (Payer each : List.of(earlier, earlier, sim.transfers.payer(b))) {
      pay(each, 0, Transfers.LEDGER);
    }
    earlier.strand.waiter.printsLate = answer -> {};
    pay(earlier, 0, Transfers.LEDGER);
    printAround(Transfers.LEDGER, "after");
    isShipped();
    OutputTurn turn = payer.strand.waiter.outputTurn;
    assertThat(turn.isDue()).isFalse();

    a.execute(earlier.strand.waiter.outputTurn::end);
    aWhile();

    assertThat(turn.isDue()).isTrue();
    a.execute(turn::end);
  }

  /** That stripe's grant could reach the caller's node before the answer does. */
  @ParameterizedTest
  @ValueSource(strings = {"before", "inside", "after"})
  void aSectionThatPrintsRunsInPlaceIfAnInnerLockIsOnAnotherStripe(String where) {
    heatTheLock();
    printAround(OTHER_ACCOUNT, where);
    takesEffect();
    assertThat(shipped()).isOne();
    a.execute(payer.strand.waiter.outputTurn::end);
  }

  @Test
  @ExpectedToFail(value = "logging-section-stays-in-place", withExceptions = AssertionError.class)
  void suchASectionIsShippedLikeOneThatPrintsNothing() {
    heatTheLock();
    printAround(OTHER_ACCOUNT, "after");
    takesEffect();
    a.execute(payer.strand.waiter.outputTurn::end);
    assertThat(shipped()).isEqualTo(2);
  }

  @Test
  void theNodePrintsForACallerThatHasGivenUp() {
    begin(TWO_STRIPES.withTimeLimit(100 * MILLISECOND));
    heatTheLock();
    List<Object[]> printed = new ArrayList<>();
    payer.strand.waiter.printsLate = printed::add;
    Runnable save = holdSaves(0);
    payer.make(transfer);
    sim.await("the caller to give up", payer::isIdle);
    assertThat(payer.failures).singleElement().isInstanceOf(OutcomeUnknownException.class);
    payer.strand.waiter.printsLate = null;
    save.run();
    sim.await("the leases", () -> a.hasLease() && b.hasLease());
    aWhile();

    Waiter thread = new Waiter(() -> {});
    for (Runnable lines; (lines = a.core.strayLines.next(thread)) != null; ) {
      lines.run();
    }
    assertThat(printed).hasSize(1);
    pay(sim.transfers.payer(a), WALLET, HOT);
    assertThat(transfer.tookEffect()).isTrue();
  }

  private void printAround(long inner, String where) {
    transfer = sim.transfers.newTransfer(WALLET, HOT, inner);
    transfer.printsBeforeInnerLock = where.equals("before");
    transfer.prints = where.equals("inside");
    transfer.printsAfterInnerLock = where.equals("after");
    payer.strand.waiter.printsLate = answer -> {};
    payer.make(transfer);
  }

  private void takesEffect() {
    sim.await("the transfer", payer::isIdle);
    assertThat(payer.failures).isEmpty();
    assertThat(transfer.tookEffect()).isTrue();
  }

  private void isShipped() {
    takesEffect();
    assertThat(shipped()).isEqualTo(2);
  }

  private long shipped() {
    return sim.trace.count("section is shipped with drafts");
  }
}

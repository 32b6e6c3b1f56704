package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.HeapUnavailableException;
import io.oneheap.LeaseExpiredException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.Tenures;
import io.oneheap.protocol.operator.Holdings.State;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.faults.SimulatedOperator;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.stripe.settings.GarbageSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Partition 0, which has group {@code one} and a bucket, moves from stripe 0 to stripe 1. */
class MoveScenariosTest extends StripesStory {
  private static final Partitions MOVING = Partitions.parse("0");
  private static final long MOMENT_NANOS = 200 * MILLISECOND;

  @Override
  Setup plainSetup() {
    return TWO_STRIPES.withGarbage(new GarbageSettings(4096, 2 * SECOND, 20, SECOND, MOMENT_NANOS));
  }

  @Test
  void aLockStaysWithItsHolderHoweverLateThatDeclaresIt() {
    SimulatedThread holder = ran(a.thread().lock(one.lock()).write(one.field()));
    SimulatedThread waiter = waitsFor(one, b.thread().increment(one.field()));
    orderAndRunUntil("ready");
    Faults.Fault cut = sim.faults.cutOff(a, 1);
    awaitMove();

    waitsFor(one, waiter);
    cut.heal();
    succeeds(holder.unlock(one.lock()), waiter);
    heapHas(one.field(), 2);
  }

  @Test
  void copiesOfWhatStaysAreKept_andStillHearOfChanges() {
    SimulatedOperator.move(sim, stripe(1), Partitions.parse("1"), 0, Integer.MAX_VALUE);
    sim.await("the first move", () -> sim.owners.of(two.lock()) == 0);
    sim.world.runFor(5 * SECOND);
    SimulatedThread reader = ran(a.thread().read(two.detail()).read(one.detail()));
    move();
    assertThat(sim.owners.of(two.detail().object)).isZero();

    long fetches = sim.trace.count("fetch");
    succeeds(reader.read(two.detail()));
    assertThat(sim.trace.count("fetch")).isEqualTo(fetches);

    succeeds(b.thread().increment(two.detail()).increment(one.detail()));
    sim.world.runFor(SECOND);
    sees(reader.read(two.detail()), two.detail(), 1);
    sees(reader.read(one.detail()), one.detail(), 1);
  }

  @Test
  void aHolderThatNeverHearsOfTheMoveStopsWithItsLeaseOnTheTarget() {
    SimulatedThread holder = ran(a.thread().lock(one.lock()).write(one.field()));
    sim.faults.cutOff(a, 1);
    sim.world.runFor(SECOND);
    orderAndRunUntil("ready");
    sim.faults.cutOff(a, 0);

    succeeds(b.thread().increment(one.field()));
    sim.world.runFor(3 * SECOND);
    sim.faults.healAll();
    fails(holder.unlock(one.lock()), LeaseExpiredException.class);
    heapHas(one.field(), 1);
  }

  /** The node agrees to stripe 1's move and misses stripe 0's. This tests the checker too. */
  @Test
  void twoSourcesMayUseTheSameTenure() {
    begin(plainSetup().withStripes(3));
    SimulatedThread keeper = ran(a.thread().lock(two.lock()).write(two.field()));
    SimulatedThread loser = ran(a.thread().lock(one.lock()).write(one.field()));
    SimulatedOperator.move(sim, stripe(1), Partitions.parse("1"), 2, Integer.MAX_VALUE);
    sim.await("the first move", () -> a.core.memberships().tenures().hasMoved(1));
    succeeds(keeper.unlock(two.lock()));
    sim.faults.cutOff(a, 0);
    Faults.Fault fromTarget = sim.faults.cutOff(a, 1);
    sim.world.runFor(4 * SECOND);
    move();
    fromTarget.heal();
    sim.await("the news", () -> a.core.memberships().tenures().hasMoved(0));
    sim.faults.cutOff(a, 1); // So only the move, and no word of an expiry, explains the loss.
    Tenures tenures = a.core.memberships().tenures();
    assertThat(tenures.of(0)).isEqualTo(tenures.of(1));

    fails(loser.unlock(one.lock()), LeaseExpiredException.class);
    sim.faults.healAll();
    heapHas(one.field(), 0);
    heapHas(two.field(), 1);
  }

  @Test
  void aNodeThatNeverHearsOfTheMoveHasGivenUpItsCovers() {
    begin(plainSetup().withGroups(3).withStripes(3));
    var three = sim.layout.groups.get(2);
    SimulatedThread holder = ran(a.thread().lock(one.lock()).read(one.field()));
    succeeds(a.thread().increment(three.detail()).increment(three.detail()));
    succeeds(holder.read(one.field()).unlock(one.lock()));
    orderAndRunUntil("ready");
    for (int stripe = 0; stripe < 2; stripe++) {
      sim.faults.cutOff(a, stripe);
      sim.faults.cutStripes(stripe, 2, true, true);
    }
    awaitMove();

    succeeds(b.thread().increment(three.detail(), three.neighbour()));
    aWhile();
    SimulatedThread reader = a.thread();
    sees(reader.read(three.detail()), three.detail(), 3);
    waits(reader.read(three.neighbour()));

    sim.faults.healAll();
    sees(reader, three.neighbour(), 1);
  }

  @Test
  void aBatchWhoseNodeMissedTheMoveTakesEffectOnce() {
    begin(plainSetup().withStripes(3));
    long elsewhere = sim.layout.groups.get(2).lock();
    SimulatedThread writer = ran(a.thread().lock(one.lock()).splice(one.list(), 0, 0, 2));
    holdMessagesTo(a, 0);
    waits(writer.unlock(one.lock()));
    SimulatedThread follower =
        waits(a.thread().lock(one.lock()).lock(elsewhere).unlock(elsewhere).unlock(one.lock()));
    Faults.Fault fromSource = sim.faults.cutOff(a, 0);
    Faults.Fault fromTarget = sim.faults.cutOff(a, 1);
    move();

    fromTarget.heal();
    until("welcome", a, 1);
    a.execute(() -> a.core.prefetch(List.of(a.handle(one.list().object))));
    SimulatedThread reader = waits(a.thread().lock(elsewhere).read(one.list()).unlock(elsewhere));
    fromSource.heal();
    succeeds(writer);
    sim.finish(follower);
    sees(reader, one.list(), 1);
  }

  @Test
  void aNodeThatExpiredAndMissedTheMoveUsesTheTargetWhileTheSourceIsDown() {
    sim.faults.cutOff(a);
    returnAfterTheMoveToFindTheSourceDown();

    succeeds(a.thread().increment(two.field()));
  }

  @Test
  void soItDoesIfItLeftABatchOnTheSource() {
    SimulatedThread writer = ran(a.thread().lock(one.lock()).write(one.field()));
    sim.faults.cutOff(a);
    waits(writer.unlock(one.lock()));
    returnAfterTheMoveToFindTheSourceDown();
    SimulatedThread bystander = a.thread().increment(two.field());
    sim.world.runFor(10 * SECOND);

    assertThat(bystander.isIdle()).as("it is served").isTrue();
    succeeds(bystander);
  }

  @Test
  void itUsesThatBatchsObjectsAfterTheTimeLimit_andSeesTheBatchOnce() {
    begin(plainSetup().withTimeLimit(15 * SECOND));
    SimulatedThread writer = ran(a.thread().lock(one.lock()).splice(one.list(), 0, 0, 2));
    holdMessagesTo(a, 0);
    waits(writer.unlock(one.lock()));
    sim.faults.cutOff(a);
    returnAfterTheMoveToFindTheSourceDown();

    sees(a.thread().increment(two.field()).readLocked(one.list()), one.list(), 1);
    assertThat(writer.failures).singleElement().isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void changesAfterTheCopyFollowIt() {
    orderAndRunUntil("carry");
    aWhile();
    succeeds(writerOfBoth(a).unlock(one.lock()));
    succeeds(b.thread().increment(one.field()));
    awaitMove();

    heapHas(one.field(), 2);
    heapHas(one.neighbour(), 1);
    sim.poll("the source to erase", () -> stripe(0).active().store().objects() == 0);
  }

  @Test
  void aMomentAndItsScanOutlastTheMove() {
    LockedCell bucket = sim.layout.buckets.get(0);
    orderAndRunUntil("carry");
    aWhile();
    SimulatedThread reader = a.thread();
    reader.call(() -> reader.read(one.field()).sleep(2 * SECOND).read(one.detail()).scan(0, 4));
    aWhile();
    succeeds(b.thread().increment(one.field(), one.detail()).increment(bucket));
    awaitMove();

    sees(reader, one.detail(), 0);
  }

  @Test
  void soDoesAMomentThatReadsNothingForLong() {
    begin(TWO_STRIPES.withGarbage(new GarbageSettings(4096, 2 * SECOND, 20, SECOND, 5 * SECOND)));
    SimulatedThread reader = a.thread();
    reader.call(() -> reader.read(one.field()).sleep(20 * SECOND).read(one.detail()));
    aWhile();
    succeeds(b.thread().increment(one.field(), one.detail()));
    orderAndRunUntil("propose");
    sim.world.runFor(25 * SECOND);
    awaitMove();

    sees(reader, one.detail(), 0);
  }

  @Test
  void soDoesAMomentThatIsTooYoungToBeNamedAsTheMoveBegins() {
    begin(TWO_STRIPES.withGarbage(GarbageSettings.DEFAULTS));

    sees(callThatLeavesAnInnerLockAfterAPause(), one.detail(), 0);
  }

  /** Tests the checker. Only simulated moves wait for less time than a node takes to name one. */
  @Test
  void aShortenedWaitExcusesTheLossOfAnOldMomentThatOutlivedARelease() {
    fails(callThatLeavesAnInnerLockAfterAPause(), HeapUnavailableException.class);
  }

  /** Its moment opens just before a move begins. */
  private SimulatedThread callThatLeavesAnInnerLockAfterAPause() {
    SimulatedThread reader = ran(a.thread().lock(two.lock()).lock(two.lock()));
    reader.call(
        () -> reader.read(one.field()).sleep(8 * SECOND).unlock(two.lock()).read(one.detail()));
    sim.world.runFor(50 * MILLISECOND);
    succeeds(b.thread().increment(one.field(), one.detail()));
    orderAndRunUntil("propose");
    sim.world.runFor(10 * SECOND);
    awaitMove();
    return reader.failures.isEmpty() ? reader.unlock(two.lock()) : reader;
  }

  @Test
  void anEntryIsCountedOnceWhileTwoStripesHaveIt() {
    succeeds(a.thread().increment(sim.layout.buckets.get(0)));
    orderAndRunUntil("carry");
    aWhile();
    SimulatedThread reader = b.thread();
    succeeds(reader.call(() -> reader.scan(0, 4).read(sim.layout.buckets.get(0))));
    awaitMove();
  }

  @Test
  void tokensRiseThoughTheSourceHasHadMoreViews() {
    failOver(0);
    succeeds(a.thread().increment(one.field()));
    move();

    succeeds(b.thread().increment(one.field()));
  }

  @Test
  void aNodeBringsTheDecisionOfASourceThatTheTargetCannotHear() {
    orderAndRunUntil("ready");
    sim.faults.cutStripes(0, 1, true, false);
    awaitMove();
    sim.faults.killStripe(0);

    succeeds(a.thread().increment(one.field()));
  }

  @Test
  void aPausedNodeDelaysTheMoveAndNobodyElse() {
    orderAndRunUntil("propose");
    until("callsEnded", a, 0);
    Faults.Fault pause = sim.faults.pause(a);
    aWhile();
    long startNanos = sim.world.nowNanos();
    succeeds(b.thread().increment(one.field()));

    assertThat(sim.world.nowNanos() - startNanos).isLessThan(300 * MILLISECOND);
    assertThat(stripe(0).active().holdings().move().step()).contains("node a");
    pause.heal();
    awaitMove();
  }

  @Test
  void aLullFailsNoCallThoughItsNodeHasLostAnotherStripe() {
    begin(plainSetup().withStripes(3).withTimeLimit(200 * MILLISECOND));
    sim.faults.cutOff(b, 2);
    sim.world.runFor(4 * SECOND);
    sim.cues.atNext("holdBatches", a, 0, () -> holdMessagesFrom(a, 0));
    orderAndRunUntil("propose");
    until("batchesEnded", b, 0);

    succeeds(b.thread().increment(one.field()));
  }

  @Test
  void itGetsThroughThoughANodeTakesHalfASecondToAnswer() {
    sim.network.impair(a.host(), SECOND / 2, 0);
    move();

    succeeds(a.thread().increment(one.field()));
  }

  @ParameterizedTest
  @CsvSource({
    "0,carry",
    "1,carry",
    "0,holdBatches",
    "1,finish",
    "0,ready",
    "1,ready",
    "0,ended",
    "1,ended",
    "1,believes"
  })
  void aFailoverAtAnyStepLeavesOneOwnerAndFailsNoCall(int stripe, String step) {
    SimulatedThread holder = ran(a.thread().lock(one.lock()).write(one.field()));
    orderAndRunUntil(step);
    failOver(stripe);

    succeeds(holder.unlock(one.lock()), b.thread().increment(one.field()));
    sim.poll(
        "both to clean up",
        () -> sim.stripes.stream().allMatch(each -> each.active().holdings().delay().isEmpty()));
    assertThat(sim.stripes)
        .filteredOn(each -> each.active().holdings().owned().contains(0))
        .hasSize(1);
    assertThat(sim.stripes)
        .filteredOn(each -> each.active().store().transit().bytesOf(0) > 0)
        .hasSize(1);
    heapHas(one.field(), 2);
  }

  @Test
  void aFullTargetRefuses() {
    beginWithAFullStripe(1);
    orderAndRunUntil("refuse");
    aWhile();

    assertThat(stripe(0).active().holdings().move().state()).isEqualTo(State.NO_ROOM);
    succeeds(a.thread().increment(one.field()));
  }

  private void returnAfterTheMoveToFindTheSourceDown() {
    sim.world.runFor(4 * SECOND);
    move();
    sim.faults.healAll();
    sim.faults.killStripe(0);
    until("welcome", a, 1);
  }

  private void move() {
    orderAndRunUntil("propose");
    awaitMove();
  }

  private void orderAndRunUntil(String cue) {
    boolean[] reached = {false};
    sim.cues.atNext(cue, host -> reached[0] = true);
    SimulatedOperator.move(sim, stripe(0), MOVING, 1, Integer.MAX_VALUE);
    sim.await(cue, () -> reached[0]);
  }

  private void awaitMove() {
    sim.await("the move", () -> sim.owners.of(one.lock()) == 1);
    aWhile();
  }
}

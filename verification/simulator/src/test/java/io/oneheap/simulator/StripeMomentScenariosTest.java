package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.HeapException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.workload.TillWorker;
import io.oneheap.simulator.world.FakeProcess;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One call or snapshot reads one state of several stripes. */
class StripeMomentScenariosTest extends StripesStory {
  private static final long PAUSE_NANOS = 200 * MILLISECOND;

  @Test // L-late, M-R6stamp, L-commitstamp
  void aBatchIsAfterAMomentOnEveryStripeThoughOneVotedLow() {
    runAhead(one);
    var writer = writerOfBoth(a);
    var reader = beginCall(b, one.field(), one.neighbour());

    succeeds(writer.unlock(one.lock()));

    sees(reader, one.neighbour(), 0);
  }

  @Test // L-momentthrough, L-pastearly
  void aCopyServesAMomentOnlyOnceItsStripeHasReachedIt() {
    var reader = ran(b.thread().read(one.neighbour()));
    Faults.Fault late = holdMessagesTo(b, 1);
    succeeds(writerOfBoth(a).unlock(one.lock()));
    aWhile();

    waits(reader.call(() -> reader.read(one.field()).read(one.neighbour())));
    late.heal();

    sees(reader, one.neighbour(), 1);
  }

  @Test // L-pastwait, L-pastsaved
  void aPastVersionWaitsForAnUndecidedPart() {
    Runnable decide = commitUndecidedOn(1, writerOfBoth(a));
    var reader = beginCall(b, one.field(), one.neighbour());
    succeeds(join("c").thread().increment(sim.layout.volatiles.get(0))); // It cannot move on.
    sim.world.runFor(PAUSE_NANOS);

    waits(reader);
    decide.run();

    sees(reader, one.neighbour(), 1);
  }

  @Test // L-momentfold, L-pastown
  void aMomentDoesNotShowHalfOfItsOwnNodesLaterBatch() {
    var writer = writerThatHoldsUpNoReader();
    var reader = beginCall(a, one.field(), one.neighbour());

    succeeds(writer.unlock(one.lock()));

    sees(reader, one.neighbour(), 0);
  }

  @Test // L-momentvote, L-momentwait
  void aMomentDoesNotMoveOnPastItsOwnNodesVote() {
    begin(TWO_STRIPES.withGroups(3));
    LockedCell later = sim.layout.groups.get(2).detail();
    var writer = writerThatHoldsUpNoReader();
    var reader = a.thread();
    reader.call(
        () ->
            reader
                .read(one.field())
                .sleep(60 * MILLISECOND)
                .read(later)
                .sleep(PAUSE_NANOS)
                .read(one.neighbour()));
    aWhile();
    Faults.Fault late = holdMessagesTo(a, 1);
    writer.unlock(one.lock());
    until("prepared", a, 0);
    for (int i = 0; i < 3; i++) {
      succeeds(b.thread().increment(later));
    }
    sim.world.runFor(60 * MILLISECOND);

    late.heal();

    sees(reader, one.neighbour(), 0);
  }

  /** A first reader uses up the time for which the node's threads wait for these drafts. */
  private SimulatedThread writerThatHoldsUpNoReader() {
    var writer = writerOfBoth(a);
    sees(a.thread().read(one.field()), one.field(), 0);
    return writer;
  }

  @Test // L-momentlow, L-ownfloor
  void aMomentOnAQuietStripeShowsWhatTheThreadSavedOnABusyOne() {
    var thread = ran(a.thread().read(two.detail()));
    runAhead(one);
    thread.increment(one.detail());

    thread.call(() -> thread.read(two.detail()).read(one.detail()));

    sees(thread, one.detail(), 1);
  }

  @Test // L-momentfloor
  void whatASnapshotShowedIsNotUndoneAfterIt() {
    var reader = ran(b.thread().read(two.detail()));
    succeeds(a.thread().increment(two.detail()).increment(one.detail()));

    reader.snapshot(() -> reader.read(one.detail())).read(two.detail());

    sees(reader, two.detail(), 1);
  }

  @Test // L-rejoinfloor, L-momentowed
  void aMomentShowsABatchWhoseResultCameWithAnExpiry() {
    begin(TWO_STRIPES.withTimeLimit(1500 * MILLISECOND));
    var writer = ran(a.thread().read(two.detail()).lock(one.lock()).write(one.detail()));
    sim.faults.cut(a, stripe(0).servers, false, true);
    writer.unlock(one.lock());
    aWhile();
    runAhead(two);
    sim.faults.cutOff(a, 0);
    fails(writer, OutcomeUnknownException.class);
    sim.faults.healAll();

    writer.call(() -> writer.read(two.detail()).read(one.detail()));

    sees(writer, one.detail(), 1);
  }

  @Test // L-horizon
  void aMomentWhosePastOneStripeHasLostThrows() {
    var writer = writerOfBoth(a);
    var reader = beginCall(b, one.field(), one.neighbour());
    succeeds(writer.unlock(one.lock()));
    aWhile();

    sim.trace.add("snapshots loaded", 1);
    stripe(1).active().store().past().clear();

    fails(reader, HeapUnavailableException.class);
  }

  @Test
  void aSnapshotShowsWhatABusyStripeSavedThoughItStartsOnAQuietOne() {
    var reader = ran(b.thread().read(one.detail()).read(two.detail()));
    Faults.Fault late = holdMessagesTo(b, 0);
    runAhead(one);
    succeeds(a.thread().increment(one.detail()));

    waits(reader.snapshot(() -> reader.read(two.detail()).read(one.detail())));
    late.heal();

    sees(reader, one.detail(), 1);
  }

  @Test
  void aMomentFromAQuietStripeDoesNotShowTheDistantPastOfABusyOne() {
    Faults.Fault cut = sim.faults.cutOff(b, 0);
    sim.dismiss(a);
    SimulatedNode c = join("c");
    sim.faults.cutOff(c, 1); // So nobody shows stripe 1 the stamps of stripe 0.
    for (int i = 0; i < 10; i++) {
      succeeds(c.thread().increment(one.detail()));
    }
    sim.world.runFor(4 * SECOND);
    var reader = beginCall(b, two.detail(), one.detail());

    cut.heal();

    sees(reader, one.detail(), 10);
  }

  @Test
  void aMomentThatOpenedWithoutALeaseWaitsForAnOldVersion() {
    var reader = ran(b.thread().read(one.field()).read(one.neighbour()));
    Faults.Fault cut = lapseOnStripeOneAfterABatch();
    waits(reader.call(() -> reader.read(one.field()).sleep(PAUSE_NANOS).read(one.neighbour())));
    succeeds(writerOfBoth(a).unlock(one.lock()));
    sim.world.runFor(2 * PAUSE_NANOS);

    waits(reader);
    cut.heal();

    sees(reader, one.neighbour(), 1);
  }

  @Test
  void aMomentThatOpenedWithoutALeaseWaitsForAScan() {
    Faults.Fault cut = lapseOnStripeOneAfterABatch();
    SimulatedThread reader = b.thread();
    reader.call(() -> reader.read(one.field()).sleep(PAUSE_NANOS).scan(0, 3).read(one.neighbour()));
    waits(reader);
    succeeds(writerOfBoth(a).unlock(one.lock()));
    sim.world.runFor(2 * PAUSE_NANOS);

    waits(reader);
    cut.heal();

    sees(reader, one.neighbour(), 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMomentThatOpenedWithoutALeaseNeverShowsWhatWasReplacedLongBefore(boolean failsOver) {
    changeStripeOneUnheard(4 * SECOND);
    List<HeapException> failures = new ArrayList<>();
    var reader =
        new TillWorker(sim, b, sim.tills) {
          void call() {
            run(() -> strand.readView().enterCall());
            read(strand, one.detail().object, version -> {});
            read(strand, two.detail().object, version -> {});
          }

          @Override
          public void failed(HeapException failure, long sinceNanos) {
            failures.add(failure);
          }
        };
    reader.call();
    aWhile();
    succeeds(a.thread().increment(one.detail()));
    if (failsOver) {
      failOver(stripe(1));
    }

    sim.faults.healAll();
    sim.await("the call", reader.steps::isEmpty);

    assertThat(failures).singleElement().isInstanceOf(HeapUnavailableException.class);
  }

  /** The writer's expiry takes stripe 0 to its ceiling, which is above those changes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatOpenedAfterAnExpiryShowsTheChangesBeforeThat(boolean failsOver) {
    changeStripeOneUnheard(0);
    var reader = beginCall(b, one.detail(), two.detail());
    succeeds(a.thread().increment(one.detail()));
    if (failsOver) {
      failOver(stripe(1));
    }

    sim.faults.healAll();

    sees(reader, two.detail(), 30);
  }

  private void changeStripeOneUnheard(long afterNanos) {
    var writer = join("writer");
    sim.faults.cutOff(a, 1);
    sim.faults.cutOff(b, 1);
    sim.faults.cutOff(writer, 0);
    cutStripesApart();
    sim.world.runFor(afterNanos);
    for (int i = 0; i < 30; i++) {
      succeeds(writer.thread().increment(two.detail()));
    }
    sim.world.runFor(4 * SECOND);
  }

  @Test
  void aMomentThatOpenedWithoutALeaseOutlastsAFailoverAfterLaterChanges() {
    sim.faults.cutOff(b, 1);
    sim.world.runFor(3 * SECOND);
    var reader = beginCall(b, one.detail(), two.detail());
    succeeds(a.thread().increment(one.detail()).increment(two.detail()));

    failOver(stripe(1));
    sim.faults.healAll();

    sees(reader, two.detail(), 0);
  }

  @Test
  void aNodeThatJoinsDuringAFailoverKeepsItsMoment() {
    for (int i = 0; i < 20; i++) {
      succeeds(a.thread().increment(two.detail()));
    }
    sim.faults.stop(stripe(1).active(), FakeProcess.Death.POWER_LOSS);
    var reader = beginCall(sim.node("joining"), one.detail(), two.detail());

    succeeds(b.thread().increment(one.detail()));

    sees(reader, two.detail(), 20);
  }

  @Test
  void aNodeThatJoinsWhileTheNewActiveAwaitsADeadNodeKeepsItsMoment() {
    for (int i = 0; i < 20; i++) {
      succeeds(a.thread().increment(two.detail()));
    }
    die(a);
    sim.faults.stop(stripe(1).active(), FakeProcess.Death.POWER_LOSS);
    var reader = beginCall(sim.node("joining"), one.detail(), two.detail());

    succeeds(b.thread().increment(one.detail()));

    sees(reader, two.detail(), 20);
  }

  @Test
  void aNodeThatJoinsDuringASlowFailoverKeepsItsMoment() {
    for (int i = 0; i < 20; i++) {
      succeeds(a.thread().increment(two.detail()));
    }
    die(a); // So no renewal tells stripe 0 of those stamps.
    sim.world.after(5 * SECOND, holdSaves(1));
    sim.faults.stop(stripe(1).active(), FakeProcess.Death.POWER_LOSS);
    var reader = beginCall(sim.node("joining"), one.detail(), two.detail());

    succeeds(b.thread().increment(one.detail()));

    sees(reader, two.detail(), 20);
  }

  @Test
  void aNodeStartsThoughAStripeNeverEndsItsFailover() {
    holdSaves(1);
    sim.faults.stop(stripe(1).active(), FakeProcess.Death.POWER_LOSS);

    succeeds(sim.node("joining").thread().increment(one.detail()));
  }

  @Test
  void aMomentThatAHealthyStripeLosesDoesNotBlameTheAbsentOne() {
    sim.faults.killStripe(1);
    sim.world.runFor(4 * SECOND);
    SimulatedThread reader = a.thread();
    waits(reader.call(() -> reader.read(one.detail()).sleep(8 * SECOND).read(one.field())));
    for (int i = 0; i < 20; i++) {
      succeeds(
          b.thread()
              .lock(one.lock())
              .write(one.field())
              .write(one.detail())
              .pad(one.detail(), 100_000)
              .unlock(one.lock()));
    }
    sim.world.runFor(2 * SECOND);

    stripe(0).restartWithRoom(Setup.ROOMY);

    assertThat(fails(reader, HeapUnavailableException.class)).hasMessageContaining("is lost");
  }

  @Test
  void aNodeStartsThoughAStripeIsDown() {
    SimulatedNode joining = sim.startNode("joining", SimulatedNode.ROOMY_CACHE_BYTES);
    sim.await("the list of stripes", () -> joining.core.memberships().count() == 2);
    sim.faults.killStripe(1);

    sim.await("the start", joining.core::isReady);
    SimulatedThread thread = joining.thread().increment(one.detail());

    sees(thread.call(() -> thread.read(one.detail())), one.detail(), 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 100})
  void aMomentThatShowsAWriteShowsThoseThatHadReturnedBeforeItBegan(long skewMicros) {
    setDates(Duration.of(skewMicros, ChronoUnit.MICROS));
    assertThat(readTwoUnrelatedWritesAcrossACut()).isEqualTo(20);
  }

  /** A limit: only the servers' dates order two writes that share no lock and no cause. */
  @Test
  void oneWhoseStripesDisagreeOnTheDateCanMissAnUnrelatedEarlierWrite() {
    setDates(Duration.ofMinutes(1));
    assertThat(readTwoUnrelatedWritesAcrossACut()).isLessThan(20);
  }

  @Test
  void aDateThatIsCenturiesAheadStopsNoStripe() {
    setDates(Duration.ofDays(1_000_000));
    succeeds(writerOfBoth(a).unlock(one.lock()));
    failOver(0);
    succeeds(writerOfBoth(b).unlock(one.lock()));

    bothHave(2);
  }

  /** Starts the servers' calendars, with those of stripe 1 ahead by this much. */
  private void setDates(Duration lead) {
    Instant date = Instant.parse("2030-01-01T00:00:00Z");
    stripe(0).servers.forEach(server -> server.firstDate = date);
    stripe(1).servers.forEach(server -> server.firstDate = date.plus(lead));
  }

  private int readTwoUnrelatedWritesAcrossACut() {
    var later = join("later");
    holdMessagesFrom(a, 0);
    holdMessagesTo(later, 1);
    holdMessagesTo(b, 1);
    for (int i = 0; i < 20; i++) {
      succeeds(a.thread().increment(two.detail()));
    }
    succeeds(later.thread().increment(one.detail()));
    var reader = beginCall(b, one.detail(), two.detail());
    succeeds(later.thread().increment(one.detail()));

    sim.faults.healAll();

    succeeds(reader);
    return reader.saw(two.detail());
  }

  @Test
  void aMomentThatOpenedWithoutALeaseShowsWhatWritersHadPassedOn() {
    Faults.Fault cut = sim.faults.cutOff(b, 1);
    for (int i = 0; i < 10; i++) {
      succeeds(a.thread().increment(two.detail()));
    }
    sim.world.runFor(4 * SECOND);
    var reader = beginCall(b, one.detail(), two.detail());
    succeeds(a.thread().increment(one.detail()).increment(two.detail()));

    cut.heal();

    sees(reader, two.detail(), 10);
  }

  @Test
  void aMomentThatIsPinnedJustHighEnoughReadsOn() {
    var reader = ran(b.thread().read(two.detail()).read(one.detail()));
    Faults.Fault late = holdMessagesTo(b, 1);
    runAhead(one);
    succeeds(b.thread().read(one.list()));
    waits(reader.call(() -> reader.read(two.detail()).read(one.detail()).read(one.list())));
    succeeds(a.thread().increment(one.detail()));
    aWhile();

    late.heal();

    sees(reader, one.list(), 20);
  }

  @Test
  void aCopyThatComesAfterItsReadWasServedIsNotTakenForTheNextObject() {
    var reader = ran(b.thread().read(one.detail()).read(two.detail()));
    Faults.Fault lateChange = holdMessagesTo(b, 0);
    reader.call(() -> reader.read(one.detail()).sleep(SECOND).read(two.detail()));
    succeeds(a.thread().increment(one.detail()));
    runAhead(two);
    succeeds(a.thread().increment(two.detail()));
    aWhile();
    Faults.Fault lateCopy = holdMessagesTo(b, 1);
    sim.world.runFor(SECOND);
    lateChange.heal();
    reconnect(b, 0); // The reader wakes, and finds that its old copy will do.
    sees(reader, two.detail(), 0);

    lateCopy.heal();
    aWhile();

    sees(reader.read(one.list()), one.list(), 0);
  }

  @Test
  void aScanInACallIsOfTheLatestStateOfEveryStripe() {
    var reader = ran(b.thread().read(two.detail()));
    Faults.Fault late = holdMessagesTo(b, 0);
    runAhead(one);

    waits(reader.call(() -> reader.read(two.detail()).scan(0, 3).read(one.list())));
    late.heal();

    sees(reader, one.list(), 20);
  }

  /** Cuts b off from stripe 1, saves a batch on both stripes, and lets b's lease there lapse. */
  private Faults.Fault lapseOnStripeOneAfterABatch() {
    Faults.Fault cut = sim.faults.cutOff(b, 1);
    succeeds(writerOfBoth(a).unlock(one.lock()));
    sim.await("the lapse", () -> !b.hasLease());
    return cut;
  }

  /** Returns a thread in a call, between its two reads. */
  private SimulatedThread beginCall(SimulatedNode node, LockedCell first, LockedCell second) {
    SimulatedThread reader = node.thread();
    return waits(reader.call(() -> reader.read(first).sleep(PAUSE_NANOS).read(second)));
  }
}

package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;

import io.oneheap.BatchRefusedException;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.HeapLayout;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Node {@code b} has a copy from stripe 1, and is slow to hear that it has changed. In each story a
 * thread of {@code b} is ordered after the change by way of stripe 0 alone, and must wait for it.
 */
class FloorScenariosTest extends StripesStory {
  /** Also on stripe 0. */
  private HeapLayout.Group three;

  private SimulatedThread reader;
  private Faults.Fault late;

  @Override
  Setup plainSetup() {
    return TWO_STRIPES.withGroups(3);
  }

  @Test // L-show, M-R11through, M-R12floor
  void aVersionBringsWhatItsWriterHadWritten() {
    succeeds(changeUnheard().increment(one.detail()));

    sees(reader.read(one.detail()), one.detail(), 1);

    waitsForTheChange(reader);
  }

  @Test // M-R12lock, L-cover
  void soDoesALockThatIsLeftThroughTheEngine() {
    sim.tryLanes(0, 0);
    aLockBringsWhatItsLastHolderHadSeenThoughItWroteNothing();
  }

  @Test
  void aLockBringsWhatItsLastHolderHadSeenThoughItWroteNothing() {
    succeeds(changeUnheard().lock(one.lock()).unlock(one.lock()));

    waitsForTheChange(reader.lock(one.lock()));
    succeeds(reader.unlock(one.lock()));
  }

  @Test // L-local
  void aLockOrdersTheNextThreadOnItsNode() {
    succeeds(changeUnheard().increment(one.detail()));
    succeeds(b.thread().lock(three.lock()).read(one.detail()).unlock(three.lock()));

    waitsForTheChange(reader.lock(three.lock()).unlock(three.lock()));
  }

  @Test // L-unwind
  void aSectionThatFailedOrdersTheNextThreadToo() {
    beginWithAFullStripe(0);
    succeeds(changeUnheard().increment(one.detail()));
    var failing = grow(b.thread().lock(three.lock()).read(one.detail()), three);
    fails(failing.unlock(three.lock()), BatchRefusedException.class);

    waitsForTheChange(reader.lock(three.lock()).unlock(three.lock()));
  }

  @Test // L-foldfloor
  void aBatchOfTheSameNodeBringsWhatItsWriterHadSeen() {
    succeeds(changeUnheard().increment(one.detail()));
    succeeds(b.thread().read(one.detail()).increment(three.detail()));

    waitsForTheChange(reader.read(three.detail()));
  }

  @Test // L-overfloor
  void soDoesOneThatIsNotYetSaved() {
    succeeds(changeUnheard().increment(one.detail()));
    var writer = ran(b.thread().lock(three.lock()).read(one.detail()).write(three.detail()));
    Runnable save = holdSaves(0);
    waits(writer.unlock(three.lock()));
    sees(reader.lock(three.lock()).read(three.detail()), three.detail(), 1);

    waits(reader.read(two.detail()));
    save.run();

    waitsForTheChange(reader);
    succeeds(reader.unlock(three.lock()));
  }

  @Test // L-idleearly, L-return
  void aLockLeavesWithTheStampOfABatchThatItsHolderOnlyWaitedFor() {
    cacheAndStopHearing();
    Runnable save = holdSaves(1);
    succeeds(a.thread().lock(one.lock()).unlock(one.lock()));
    waits(a.thread().increment(two.detail()));
    waits(a.thread().lock(one.lock()).readLocked(two.detail()).unlock(one.lock()));

    waitsFor(one, reader.lock(one.lock()).unlock(one.lock()));
    save.run();

    waitsForTheChange(reader);
  }

  @Test // L-ridestamp
  void aReturnThatRidesBehindABatchTakesItsStamp() {
    var writer = ran(changeUnheard().lock(one.lock()).write(one.detail()));
    waitsFor(one, reader.lock(one.lock()).unlock(one.lock()));

    succeeds(writer.unlock(one.lock()));

    waitsForTheChange(reader);
  }

  @Test // L-unknown
  void aLockThatANewActiveHasNeverHeardOfTakesItsClock() {
    cacheAndStopHearing();
    SimulatedNode forgetful = sim.node("forgetful", 0);
    succeeds(forgetful.thread().increment(two.detail()).lock(one.lock()).unlock(one.lock()));
    sim.poll("the eviction", () -> sim.active().status().contents().grants() == 0);

    failOver(0);

    waitsForTheChange(reader.lock(one.lock()).unlock(one.lock()));
  }

  @Test // L-taken
  void aLockThatACheckInTakesBackTakesTheClock() {
    var holder = ran(a.thread().lock(one.lock()));
    holdMessagesFrom(a, 0);
    cacheAndStopHearing();
    succeeds(a.thread().increment(two.detail()), holder.sleep(20 * MILLISECOND).read(two.detail()));
    waitsFor(one, reader.lock(one.lock()).unlock(one.lock()));
    succeeds(holder.unlock(one.lock())); // The return is lost.

    reconnect(a, 0);

    waitsForTheChange(reader);
  }

  @Test // L-declared
  void aLockThatIsDeclaredToANewActiveTakesItsClock() {
    var writer = ran(changeUnheard().lock(one.lock()).write(one.detail()));
    holdMessagesTo(a, 0);
    waits(writer.unlock(one.lock()));

    failOver(0);

    waitsForTheChange(reader.lock(one.lock()).unlock(one.lock()));
  }

  @Test // L-asof
  void aLockThatIsFreedByAnExpiryTakesTheStampOfItsPart() {
    begin(plainSetup().withPlace("detail0", 1));
    runAhead(two);
    reader = ran(b.thread().read(one.detail()));
    late = holdMessagesTo(b, 1);
    var writer = ran(a.thread().lock(one.lock()).write(one.detail()));
    holdMessagesTo(a, 1);
    waits(writer.unlock(one.lock()));
    a.leave();

    succeeds(reader.lock(one.lock()).unlock(one.lock()));

    waits(reader.read(one.detail()));
    late.heal();
    sees(reader, one.detail(), 1);
    sim.faults.healAll();
    sim.dismiss(a);
  }

  @Test // L-handed, L-fetchearly
  void anAnswerIsNotHandedToAThreadThatKnowsOfALaterChange() {
    runAhead(two);
    late = holdMessagesTo(b, 1);
    var early = waits(b.thread().read(two.detail()));
    succeeds(a.thread().increment(two.detail()).increment(one.detail()));
    reader = waits(b.thread().read(one.detail()).read(two.detail()));

    b.lastWire(1).resumeUntil("copy");

    sees(early, two.detail(), 0);
    waitsForTheChange(reader);
  }

  @Test // L-through
  void aStripeDoesNotVouchForAStampThatItHasLoggedAndNotSaved() {
    var writer = ran(a.thread().lock(two.lock()).write(two.detail()).write(two.field()));
    reader = ran(b.thread().read(two.detail()));
    Runnable save = holdSaves(1);
    waits(writer.unlock(two.lock()));
    for (int i = 0; i < 10; i++) { // The reader's floor passes that batch's stamp.
      succeeds(reader.increment(one.detail()));
    }

    reader.call(() -> reader.read(two.detail()).sleep(100 * MILLISECOND).read(two.field()));
    aWhile();
    save.run();

    sees(reader, two.detail(), 1);
  }

  @Test // M-R9ceiling
  void aDeposedActiveDoesNotVouchForTheStampsOfItsSuccessor() {
    var writer = ran(a.thread().increment(two.field()).increment(one.field()));
    reader = ran(b.thread().read(two.detail()));
    SimulatedServer old = stripe(1).active();
    List<SimulatedServer> mirrors = stripe(1).mirrors();
    late = sim.faults.cut(b, mirrors, true, true);
    Faults.Fault frozen = sim.faults.pause(old);
    sim.faults.cut(old, mirrors, true, true);
    succeeds(writer.increment(two.detail()).increment(one.detail()));

    frozen.heal();

    waitsForTheChange(reader.read(one.detail()));
  }

  /** Returns the thread of {@code a} that has made the change. */
  private SimulatedThread changeUnheard() {
    cacheAndStopHearing();
    return ran(a.thread().increment(two.detail()));
  }

  private void cacheAndStopHearing() {
    three = sim.layout.groups.get(2);
    runAhead(two);
    reader = ran(b.thread().read(two.detail()));
    late = holdMessagesTo(b, 1);
  }

  private void waitsForTheChange(SimulatedThread thread) {
    thread.read(two.detail());
    sim.world.runFor(100 * MILLISECOND);
    waits(thread);
    late.heal();
    sees(thread, two.detail(), 1);
  }
}

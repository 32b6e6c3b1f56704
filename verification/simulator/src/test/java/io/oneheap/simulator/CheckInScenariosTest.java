package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.world.FakeProcess;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** How locks and copies come through a new connection, to the same active or to a new one. */
class CheckInScenariosTest extends Story {
  @Test // L-idle
  void anIdleGrantIsDeclaredAndSoRecalledBeforeAnotherNodeGetsIt() {
    var first = ran(a.thread().increment(one.field()));
    failOver();
    succeeds(first.increment(one.field()));
    assertThat(sim.trace.count("grant")).isEqualTo(1);

    succeeds(b.thread().increment(one.field()));
    sees(first.readLocked(one.field()), one.field(), 3);
  }

  @Test
  void afterACheckInThatWasCutShortTheNextKeepsFewGrants() {
    assertThat(copiesKeptAfterACut()).isEqualTo(2_000);
  }

  /** {@link KeptCopySabotageTest} plays this, below the third level. */
  void andFewCopiesIfItNamesThem() {
    assertThat(copiesKeptAfterACut()).isLessThanOrEqualTo(256);
  }

  private long copiesKeptAfterACut() {
    List<Handle> locks = new Random(1).longs(2_000).map(Ids::named).mapToObj(a::handle).toList();
    a.execute(() -> locks.forEach(lock -> a.core.request(lock, Mode.READ)));
    a.execute(() -> a.core.prefetch(locks));
    sim.poll("the copies", () -> locks.stream().allMatch(lock -> lock.followed));
    aWhile();
    sim.cues.atNext("checkIn", a, () -> a.lastWire().lose());
    failOver();
    succeeds(a.thread().increment(one.field()));

    assertThat(sim.active().status().contents().grants()).isBetween(256L, 260L);
    long kept = locks.stream().filter(lock -> lock.followed).count();
    long last = locks.get(locks.size() - 1).id();
    var writer = ran(b.thread().lock(last));
    var reader = waits(a.thread().lock(last, Mode.READ).unlock(last));
    succeeds(writer.unlock(last), reader);
    return kept;
  }

  @Test // L-inuse
  void aGrantWhoseReleaseIsUnacknowledgedIsDeclared() {
    cutActiveFromMirrors();
    var writer = waits(a.thread().increment(one.field()));
    Faults.Fault slow = sim.faults.pause(a);
    failOver();
    var reader = waitsFor(one, b.thread().readLocked(one.field()));
    slow.heal();

    succeeds(writer);
    sees(reader, one.field(), 1);
  }

  @Test // L-keep
  void aGrantWhoseReturnWasLostIsTakenBackAtTheCheckIn() {
    succeeds(a.thread().increment(one.field()));
    holdMessagesFrom(a);
    var next = waitsFor(one, b.thread().readLocked(one.field()));
    reconnect(a);

    sees(next, one.field(), 1);
    assertThat(a.incarnation()).isZero();
  }

  @Test // L-oldconn
  void aLateReturnOnAnOldConnectionFreesNothing() {
    var holder = ran(a.thread().increment(one.field()));
    Faults.Fault late = holdMessagesFrom(a);
    var rival = waitsFor(one, b.thread().increment(one.field()));
    a.lastWire().breakAtNode();
    succeeds(rival);
    succeeds(holder.lock(one.lock()));
    late.heal();

    waitsFor(one, rival.increment(one.field()));
    succeeds(holder.write(one.field()).unlock(one.lock()), rival);
    heapHas(one.field(), 4);
  }

  @Test // L-oldcheckin
  void aLateCheckInOnAnOldConnectionTakesNothingBack() {
    sim.cues.atNext("checkIn", a, () -> holdMessagesFrom(a));
    a.lastWire().lose();
    until("checkedIn", a);
    a.lastWire().breakAtNode();
    var holder = ran(a.thread().lock(one.lock()));
    long welcomes = sim.trace.count("welcome");
    sim.faults.healAll();

    var rival = waitsFor(one, b.thread().increment(one.field()));
    succeeds(holder.write(one.field()).unlock(one.lock()), rival);
    assertThat(sim.trace.count("welcome")).isEqualTo(welcomes);
  }

  @Test // L-resendlater
  void aLockThatACheckInLeavesOutPassesOnOnlyBehindTheResends() {
    var writer = ran(a.thread().lock(one.lock()).write(one.field()));
    var next = waitsFor(one, b.thread().readLocked(one.field()));
    holdMessagesFrom(a);
    waits(writer.unlock(one.lock())); // The batch and the return are both lost.
    Runnable save = holdSaves();
    a.lastWire().lose();
    until("checkedIn", a);
    waitsFor(one, next);
    save.run();

    sees(next, one.field(), 1);
  }

  @Test // L-sameview
  void copiesAreRecheckedOnANewConnectionToTheSameActive() {
    var reader = ran(a.thread().read(one.detail()));
    holdMessagesTo(a);
    succeeds(b.thread().increment(one.detail()));
    aWhile();
    reconnect(a);

    sees(reader.read(one.detail()), one.detail(), 1);
  }

  @Test // L-taken
  void aLockTakenFromADeadNodeBringsItsSavedChanges() {
    var reader = ran(b.thread().read(one.detail()));
    succeeds(a.thread().increment(one.detail()));
    sim.faults.kill(a, FakeProcess.Death.POWER_LOSS);

    sees(reader.readLocked(one.detail()), one.detail(), 1);
  }

  @Test // L-declared
  void aDeclaredGrantBringsABatchThatTheNewActiveInherited() {
    var reader = ran(b.thread().read(one.detail()));
    var writer = ran(a.thread().lock(one.lock()).write(one.detail()));
    holdMessagesTo(a);
    holdMessagesTo(b);
    waits(writer.unlock(one.lock()));
    failOver();

    sees(reader.readLocked(one.detail()), one.detail(), 1);
    succeeds(writer);
  }

  @Test // L-asof
  void aLockFreedByAnExpiryBringsABatchThatWasSavedAfterTheExpiryWasLogged() {
    var reader = ran(b.thread().read(one.detail()));
    Runnable save = holdSaves();
    var writer = waits(a.thread().increment(one.detail()));
    a.leave();
    aWhile();
    waitsFor(one, reader.readLocked(one.detail()));
    save.run();

    sees(reader, one.detail(), 1);
    succeeds(writer);
    sim.dismiss(a);
  }

  @Test // L-readpass
  void aDeclaredReadGrantDoesNotPassOnWhileAnotherReaderIsMissing() {
    var upgrader = ran(a.thread().readLocked(one.field()));
    var missing = ran(b.thread().lock(one.lock(), Mode.READ));
    Faults.Fault cut = sim.faults.cutOff(b);
    failOver();
    sim.world.runFor(300 * MILLISECOND);
    waitsFor(one, upgrader.increment(one.field()));
    cut.heal();
    until("welcome", b);
    waitsFor(one, upgrader);

    sees(missing.read(one.field()).unlock(one.lock()), one.field(), 0);
    succeeds(upgrader);
  }
}

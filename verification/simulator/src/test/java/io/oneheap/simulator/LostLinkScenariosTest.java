package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.HeapUnavailableException;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Patience;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.faults.Faults;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a node does between losing its link to the active and its next welcome. */
class LostLinkScenariosTest extends Story {
  @Test
  void aCopyIsNotServedOnceItsInvalidationMayHaveDiedWithTheServers() {
    begin(Setup.PLAIN.withTimeLimit(SECOND));
    var reader = ran(a.thread().read(one.detail()));
    holdMessagesTo(a);
    succeeds(b.thread().increment(one.detail()));
    sim.faults.killStripe(0);
    a.lastWire().lose();
    aWhile();

    assertThat(a.hasLease()).isTrue();
    fails(reader.read(one.detail()), HeapUnavailableException.class);
  }

  @Test
  void norOnceARenewalIsOverdueIfTheServersVanishInSilence() {
    readAfterASilentLoss(500 * MILLISECOND);
  }

  @Test
  @ExpectedToFail(
      value = "stale-while-servers-are-gone: only time tells of a loss that closes no connection",
      withExceptions = AssertionError.class)
  void norBeforeThat() {
    readAfterASilentLoss(30 * MILLISECOND);
  }

  private void readAfterASilentLoss(long nanos) {
    begin(Setup.PLAIN.withTimeLimit(SECOND));
    var reader = ran(a.thread().read(one.detail()));
    holdMessagesTo(a);
    succeeds(b.thread().increment(one.detail()));
    sim.faults.killStripe(0);
    sim.world.runFor(nanos);

    fails(reader.read(one.detail()), HeapUnavailableException.class);
  }

  @Test
  void aReadThatASilenceHasStalledGoesOnWhenThatEnds() {
    var reader = ran(a.thread().read(one.detail()));
    Faults.Fault silence = holdMessagesTo(a);
    succeeds(b.thread().increment(one.detail()));
    sim.world.runFor(500 * MILLISECOND);
    waits(reader.read(one.detail()));

    silence.heal();

    sees(reader, one.detail(), 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFinalFieldIsServedIfItsRefetchMeetsAnOutage(boolean closesTheLink) {
    succeeds(a.thread().read(one.detail()));
    outdateTheDetail();
    Handle object = a.handle(one.detail().object);
    Slots cached = requireNonNull(object.shape());
    boolean[] woken = {false};
    Strand reader = a.core.newStrand(() -> woken[0] = true);
    holdMessagesTo(a);
    assertThat(a.core.finalReads.read(reader, object, 0, cached)).isNull();

    sim.faults.killStripe(0);
    if (closesTheLink) {
      a.lastWire().lose();
    }
    sim.world.runFor(closesTheLink ? 200 * MILLISECOND : 3 * SECOND);

    assertThat(woken[0]).isTrue();
    assertThat(a.core.finalReads.read(reader, object, 0, cached)).isSameAs(cached);
    assertThat(reader.stall.isWaiting()).isFalse();
  }

  @Test
  void aFinalFieldThatIsSetDoesNotWaitForSilentServers() {
    succeeds(a.thread().read(one.detail()));
    outdateTheDetail();
    Handle object = a.handle(one.detail().object);
    Slots cached = Slots.values(1, slot -> 1L);
    boolean[] woken = {false};
    Strand reader = a.core.newStrand(() -> woken[0] = true);
    holdMessagesTo(a);
    assertThat(a.core.finalReads.read(reader, object, 0, cached)).isNull();

    sim.world.runFor(300 * MILLISECOND);

    assertThat(a.core.finalReads.isServing(reader, object)).isTrue();
    assertThat(woken[0]).isTrue();
    assertThat(a.core.finalReads.read(reader, object, 0, cached)).isSameAs(cached);
    assertThat(reader.stall.isWaiting()).isFalse();
    a.core.cancel(reader, object);
  }

  @Test
  void aTimedCallDoesNotGiveUpOnAStripeThatHasAnsweredButNotYetRenewed() {
    sim.excuses.excuseExpiry(a, sim.stripes.get(0));
    Faults.Fault outage = sim.faults.killStripe(0);
    sim.world.runFor(4 * SECOND);
    sim.cues.atNext("welcome", a, () -> a.lastWire().resumeUntil("welcome"));
    outage.heal();
    sim.await("the welcome", () -> a.core.memberships().get(0).isInTouch());
    assertThat(a.hasLease()).isFalse();
    Strand caller = a.core.newStrand(() -> {});
    caller.stall.patience = new Patience(caller, 1, a.core.memberships().nowNanos(), 0, true);
    Handle lock = a.handle(one.lock());

    assertThat(a.core.acquire(caller, lock, Mode.WRITE)).as("it waits").isFalse();

    a.core.cancel(caller, lock);
    a.lastWire().resume();
  }

  @Test
  void aCheckInClaimsOnlySoManyIdleReadGrants() {
    List<Handle> locks = new Random(1).longs(35_000).map(Ids::named).mapToObj(a::handle).toList();
    long last = locks.get(locks.size() - 1).id();
    a.execute(() -> locks.forEach(lock -> a.core.request(lock, Mode.READ)));
    sim.poll("the grants", () -> grants() >= locks.size());
    failOver();
    succeeds(a.thread().increment(one.field()));

    assertThat(grants()).isBetween(32_768L, 32_772L);
    var writer = ran(b.thread().lock(last));
    var reader = waits(a.thread().lock(last, Mode.READ).unlock(last));
    succeeds(writer.unlock(last), reader);
  }

  @Test
  void aNodeWaitsLongerForEachCheckInThatGoesUnanswered() {
    succeeds(a.thread().increment(one.field()));
    sim.excuses.excuseExpiry(a, sim.stripes.get(0));
    answerEachCheckInAfter(2500 * MILLISECOND);
    a.lastWire().lose();

    sim.world.runFor(3 * SECOND);
    succeeds(a.thread().increment(one.field()));
  }

  private void answerEachCheckInAfter(long nanos) {
    sim.cues.atNext(
        "checkIn",
        a,
        () -> {
          Faults.Fault held = holdMessagesTo(a);
          sim.world.after(nanos, held::heal);
          sim.world.after(MILLISECOND, () -> answerEachCheckInAfter(nanos));
        });
  }

  private void outdateTheDetail() {
    succeeds(b.thread().increment(one.detail()));
    aWhile();
  }

  private long grants() {
    return sim.active().status().contents().grants();
  }
}

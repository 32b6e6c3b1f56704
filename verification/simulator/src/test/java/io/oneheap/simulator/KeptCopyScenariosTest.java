package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.NodeStatistics;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Lock;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.world.FakeProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Which copies and covers a node takes over to a new connection. Each group has its own stripe. */
class KeptCopyScenariosTest extends StripesStory {
  @Override
  Setup plainSetup() {
    return Setup.PLAIN.withGroups(3).withStripes(3);
  }

  @Test
  void afterAFailoverALookUpAndAChangeNeedNoFetchGrantOrCatchUp() {
    LockedCell bucket = sim.layout.buckets.get(0);
    succeeds(b.thread().increment(bucket).lookUpInOneCall(bucket));
    coverOn(b);
    for (int stripe = 0; stripe < 3; stripe++) {
      failOver(stripe);
    }
    sim.world.runFor(2 * SECOND);
    raiseFloorOf(b);
    NodeStatistics before = b.core.statistics();
    long grants = sim.trace.count("grant");

    succeeds(b.thread().lookUpInOneCall(bucket).increment(two.field()));
    assertThat(b.core.statistics().faults()).isEqualTo(before.faults());
    assertThat(sim.trace.count("grant")).isEqualTo(grants);
    assertThat(b.core.statistics().catchUps()).isEqualTo(before.catchUps());
  }

  @Test
  void otherStripesCopiesCostNoSlices() {
    coverOn(b);
    List<Handle> others =
        new Random(1)
            .longs(1_000)
            .mapToObj(hash -> b.handle(Ids.inPartition(Ids.bucket(hash), 0)))
            .toList();
    b.execute(() -> b.core.prefetch(others));
    sim.poll("the copies", () -> others.stream().allMatch(handle -> handle.followed));
    die(a);
    failOver(1);
    sim.world.runFor(2 * SECOND);

    assertThat(sim.trace.count("nameCopies")).isBetween(1L, 2L);
    assertThat(sim.trace.count("named")).isEqualTo(sim.trace.count("nameCopies"));
  }

  @Test
  void anInvalidationThatDiedWithTheActiveIsRepeated() {
    succeeds(a.thread().increment(one.detail()));
    var reader = ran(b.thread().read(one.detail()));
    holdMessagesTo(b, 0);
    succeeds(a.thread().increment(one.detail()));
    failOver(0);

    sees(reader.readLocked(one.detail()), one.detail(), 2);
    assertThat(sim.trace.count("kept")).isEqualTo(2);
  }

  @Test
  void soIsThatOfAPart() {
    succeeds(a.thread().increment(two.detail()));
    var reader = ran(b.thread().read(one.neighbour()));
    holdMessagesTo(b, 1);
    succeeds(a.thread().increment(one.field(), one.neighbour()));
    aWhile();
    failOver(1);

    sees(reader.readLocked(one.neighbour()), one.neighbour(), 1);
    assertThat(sim.trace.count("kept")).isEqualTo(2);
  }

  @Test
  void aCopyThatIsYetToBeNamedIsInvalidated() {
    succeeds(a.thread().increment(one.detail()));
    var reader = ran(b.thread().read(one.detail()));
    Runnable names = failOverAheadOfTheNames(0);
    succeeds(a.thread().increment(one.detail()));
    names.run();
    aWhile();

    sees(reader.readLocked(one.detail()), one.detail(), 2);
  }

  @Test
  void untilThenItIsReadWithNoFetch() {
    begin(Setup.PLAIN);
    succeeds(a.thread().increment(one.detail()));
    var reader = ran(b.thread().read(one.detail()));
    failOverAheadOfTheNames(0);

    sees(reader.read(one.detail()), one.detail(), 1);
  }

  @Test
  void aCoverThatIsYetToBeNamedDoesNotCount() {
    coverOn(b);
    Runnable names = failOverAheadOfTheNames(1);
    Faults.Fault late = holdMessagesTo(b, 1);
    succeeds(a.thread().increment(one.detail(), one.neighbour()));
    var reader = b.thread().read(one.detail()).read(one.neighbour());
    sim.world.runFor(10 * MILLISECOND);
    late.heal();
    names.run();

    succeeds(reader);
  }

  /** Returns what lets the names of b's copies through. */
  private Runnable failOverAheadOfTheNames(int stripe) {
    List<Faults.Fault> held = new ArrayList<>();
    sim.cues.atNext("welcome", b, stripe, () -> held.add(holdMessagesFrom(b, stripe)));
    failOver(stripe);
    aWhile();
    assertThat(b.core.memberships().get(stripe).isInTouch()).isTrue();
    return held.get(0)::heal;
  }

  @Test
  void aKeptCoverIsRecalledByTheNewActive() {
    coverOn(b);
    failOver(1);
    sim.world.runFor(2 * SECOND);
    Faults.Fault late = holdMessagesTo(b, 1);
    var writer = a.thread().increment(one.detail(), one.neighbour());
    aWhile();
    var reader = b.thread().read(one.detail()).read(one.neighbour());
    sim.world.runFor(10 * MILLISECOND);
    late.heal();

    succeeds(writer, reader);
    assertThat(sim.trace.count("coversReturned")).isOne();
  }

  /** The batch is turned away and never comes again, so no invalidation takes the cover along. */
  @Test
  void aCoverWhoseRecallWasLostIsNotKept() {
    coverOn(b);
    holdMessagesTo(b, 1);
    waits(a.thread().increment(one.detail(), one.neighbour()));
    die(a);
    sim.world.runFor(300 * MILLISECOND);
    reconnect(b, 1);
    sim.world.runFor(300 * MILLISECOND);

    assertThat(b.handle(two.lock()).followed).isTrue();
    assertThat(b.handle(two.lock()).cover).as("the recalled cover").isNull();
    assertThat(sim.trace.count("coversReturned")).isOne();
    sim.faults.healAll();
  }

  @Test
  void aWriterWhoseRecallWasLostSucceeds() {
    coverOn(b);
    holdMessagesTo(b, 1);
    var writer = waits(a.thread().increment(one.detail(), one.neighbour()));
    reconnect(b, 1);

    succeeds(writer);
    assertThat(b.handle(two.lock()).cover).as("the recalled cover").isNull();
    sees(b.thread().readLocked(one.neighbour()), one.neighbour(), 1);
  }

  /** Stripe 0 has voted, and applies the part before the node has heard stripe 1's vote. */
  @Test
  void anObjectThatAPartCreatedWhileTheLinkWasDownIsNotKept() {
    succeeds(a.thread().increment(one.detail()));
    LockedCell cell = a.newObject(null);
    Handle created = a.handle(cell.object);

    var writer = ran(writerOfBoth(a).link(one.link(), cell));
    Faults.Fault lateVote = holdMessagesTo(a, 1);
    waits(writer.unlock(one.lock()));
    holdMessagesTo(a, 0);
    sim.world.runFor(300 * MILLISECOND);
    sim.cues.atNext("checkIn", a, 0, () -> holdMessagesTo(a, 0));
    reconnect(a, 0);
    lateVote.heal();
    succeeds(writer);
    sim.faults.healAll();
    aWhile();

    assertThat(sim.trace.count("kept")).isOne();
    assertThat(created.followed).as("the new object is followed").isFalse();
  }

  @Test
  void aReaderHearsThatOnlyAMissingNodeHoldsItUp() {
    sim.faults.kill(a, FakeProcess.Death.POWER_LOSS);
    failOver(0);
    sim.world.runFor(300 * MILLISECOND);
    var reader = waitsFor(one, b.thread().lock(one.lock(), Mode.READ).unlock(one.lock()));
    Lock lock = requireNonNull(b.handle(one.lock()).lock);

    assertThat(lock.isHeldUp).isTrue();
    succeeds(reader);
    assertThat(lock.isHeldUp).isFalse();
  }
}

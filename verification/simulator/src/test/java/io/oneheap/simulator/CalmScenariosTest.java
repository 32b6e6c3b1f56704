package io.oneheap.simulator;

import static io.oneheap.protocol.message.CoverMessages.CALM_NANOS;
import static io.oneheap.protocol.message.CoverMessages.LONG_CALM_NANOS;
import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.stripe.copies.CalmObjects;
import io.oneheap.stripe.member.Outboxes;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node {@code b} reads {@code two.detail()}, on stripe 1, with no lock. It becomes calm. */
class CalmScenariosTest extends StripesStory {
  @Override
  Setup plainSetup() {
    return Setup.PLAIN.withGroups(3).withStripes(3);
  }

  @Test
  void anOldObjectWhoseReadersKeepWaitingBecomesCalmAndTheyWaitNoMore() {
    startCalendars();
    succeeds(b.thread().read(two.detail()));
    assertThat(waitsInReads(2 * CalmObjects.WAITS)).isGreaterThanOrEqualTo(CalmObjects.WAITS);

    assertThat(isCalmOn(b)).isTrue();
    assertThat(waitsInReads(10)).isZero();
  }

  @Test
  void oneThatHasJustChangedDoesNot() {
    startCalendars();
    succeeds(a.thread().increment(two.detail()));
    succeeds(b.thread().read(two.detail()));

    assertThat(waitsInReads(2 * CalmObjects.WAITS)).isGreaterThan(CalmObjects.WAITS);
    assertThat(isCalmOn(b)).isFalse();
  }

  @Test
  void aSilentReaderHoldsUpNoWriterAndSeesNoOldVersionAfterANewOne() {
    calmOn(b);
    Faults.Fault late = holdMessagesTo(b, 1);
    long start = sim.world.nowNanos();
    var writer = ran(a.thread().increment(two.detail()));
    assertThat(sim.world.nowNanos() - start).isLessThan(3 * CALM_NANOS);

    succeeds(writer.increment(one.detail()));
    seesOnlyLater(late);
  }

  @Test
  void norDoesOneThatHasHeardOnlyTheAnnouncement() {
    calmOn(b);
    announce();
    sim.world.runFor(2 * SECOND);
    Faults.Fault late = holdMessagesTo(b, 1);

    succeeds(a.thread().increment(two.detail()).increment(one.detail()));
    seesOnlyLater(late);
  }

  @Test
  void anAnnouncementThatIsForgottenStillPutsTheChangeLater() {
    calmOn(b);
    b.lastWire(1).trickleFor(SECOND);
    Faults.Fault late = holdMessagesTo(b, 1);
    announce();
    sim.world.runFor(SECOND + 100 * MILLISECOND);

    succeeds(a.thread().increment(two.detail()).increment(one.detail()));
    seesOnlyLater(late);
  }

  @Test
  void calmIsToldOnlyBehindTheBatchesThatWereAlreadyLogged() {
    succeeds(b.thread().read(two.detail()));
    var writer = ran(a.thread().lock(two.lock()).write(two.detail()));
    aWhile();
    Runnable save = holdSaves(1);
    waits(writer.unlock(two.lock()));
    b.execute(() -> b.askForCalm(two.detail()));
    aWhile();
    b.execute(() -> b.core.prefetch(List.of(b.handle(two.list().object))));
    aWhile();
    Faults.Fault late = holdMessagesTo(b, 1);
    save.run();

    succeeds(writer.increment(one.detail()));
    seesOnlyLater(late);
  }

  @Test
  void aNewActiveOwesCalmObjectsNothing() {
    calmOn(b);
    Faults.Fault late = sim.faults.cut(b, stripe(1).servers, true, true);
    failOver(1);

    succeeds(a.thread().increment(two.detail()).increment(one.detail()));
    seesOnlyLater(late);
  }

  @Test
  void aCopyThatIsKeptThroughAFailoverIsCalmNoLonger() {
    calmOn(b);
    failOver(1);
    sim.world.runFor(SECOND);
    succeeds(b.thread().read(two.detail()));
    Faults.Fault late = holdMessagesTo(b, 1);

    succeeds(a.thread().increment(two.detail()).increment(one.detail()));
    seesOnlyLater(late);
  }

  @Test
  void aWriterWaitsAloneAndItsReadersGetTheNewVersionUnasked() {
    calmOn(b);
    var other = ran(a.thread().increment(sim.layout.buckets.get(1)));
    var writer = ran(a.thread().lock(two.lock()).write(two.detail()));
    writer.unlock(two.lock());
    sim.world.runFor(MILLISECOND);
    succeeds(other.increment(sim.layout.buckets.get(1)));
    assertThat(writer.isIdle()).isFalse();

    succeeds(writer);
    aWhile();
    long fetches = sim.trace.count("fetch");
    sees(b.thread().read(two.detail()), two.detail(), 1);
    assertThat(sim.trace.count("fetch")).isEqualTo(fetches);
  }

  @Test
  void inACrowdAReaderDoesNotWaitForAStripeThatIsSomewhatLate() {
    startCalendars();
    gatherACrowd();
    calmOn(b);
    succeeds(b.thread().increment(sim.layout.buckets.get(1)));
    sim.world.runFor(5 * MILLISECOND); // So that the stripe has said how far it is.
    holdMessagesTo(b, 1);
    sim.world.runFor(2 * CALM_NANOS);

    SimulatedThread reader = b.thread().increment(one.detail()).read(two.detail());
    assertThat(sim.world.runUntil(reader::isIdle, CALM_NANOS)).isTrue();
  }

  @Test
  void aSilentReaderInACrowdSeesNoOldVersionAfterANewOne() {
    gatherACrowd();
    calmOn(b);
    Faults.Fault late = holdMessagesTo(b, 1);
    long start = sim.world.nowNanos();
    var writer = ran(a.thread().increment(two.detail()));
    assertThat(sim.world.nowNanos() - start).isLessThan(LONG_CALM_NANOS + 2 * CALM_NANOS);

    succeeds(writer.increment(one.detail()));
    seesOnlyLater(late);
  }

  @Test
  void aNewActiveWithNoCrowdHasAShortCalm() {
    gatherACrowd().forEach(sim::dismiss);
    failOver(1);
    sim.world.runFor(SECOND);
    calmOn(b);
    Faults.Fault late = holdMessagesTo(b, 1);

    succeeds(a.thread().increment(two.detail()).increment(one.detail()));
    seesOnlyLater(late);
  }

  private List<SimulatedNode> gatherACrowd() {
    var crowd = IntStream.range(0, Outboxes.CROWD).mapToObj(each -> join("c" + each)).toList();
    sim.await("long calm", () -> b.core.memberships().get(1).calmNanos() == LONG_CALM_NANOS);
    return crowd;
  }

  private void startCalendars() {
    sim.servers.forEach(server -> server.firstDate = Instant.parse("2030-01-01T00:00:00Z"));
    sim.world.runFor(2 * SECOND);
  }

  /** Before each read the node hears from stripe 1, and then of a later stamp from stripe 0. */
  private long waitsInReads(int reads) {
    long waits = 0;
    SimulatedThread thread = b.thread();
    for (int read = 0; read < reads; read++) {
      succeeds(thread.increment(sim.layout.buckets.get(1)).increment(one.detail()));
      long before = b.core.statistics().catchUps();
      succeeds(thread.read(two.detail()));
      waits += b.core.statistics().catchUps() - before;
    }
    return waits;
  }

  private void calmOn(SimulatedNode node) {
    succeeds(node.thread().read(two.detail()));
    node.execute(() -> node.askForCalm(two.detail()));
    sim.await("calm", () -> isCalmOn(node));
  }

  private boolean isCalmOn(SimulatedNode node) {
    return node.handle(two.detail().object).isCalm;
  }

  private void announce() {
    long id = two.detail().object;
    a.execute(() -> a.core.memberships().linkOf(id).send(stripe -> stripe.willChange(id)));
  }

  /** Node {@code b} sees a later change on stripe 0, and must then wait for stripe 1. */
  private void seesOnlyLater(Faults.Fault late) {
    var reader = waits(b.thread().read(one.detail()).read(two.detail()));
    late.heal();
    sees(reader, two.detail(), 1);
  }
}

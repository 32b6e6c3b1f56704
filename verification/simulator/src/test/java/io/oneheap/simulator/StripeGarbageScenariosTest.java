package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.HeapException;
import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Partitions;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.faults.SimulatedOperator;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.simulator.workload.TillWorker;
import io.oneheap.simulator.world.FakeProcess;
import io.oneheap.store.garbage.Marking;
import io.oneheap.stripe.settings.GarbageSettings;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entry on stripe 0 refers to an object, which a node comes to hold. */
class StripeGarbageScenariosTest extends StripesStory {
  private static final long ENTRY = Ids.bucket(400L << 40);
  private static final long OBJECT = Ids.of(Ids.WELL_KNOWN_SERIALS, 1);

  @Test
  void aReferenceThatArrivesAfterAnotherStripeHasAskedIsKept() {
    begin(TWO_STRIPES.withGarbage(new GarbageSettings(32, SECOND, 0, 0, 0)));
    Keeper writer = new Keeper(a);
    writer.put(a.core.create(OBJECT, 1, Slots.of(0)));
    Faults.Fault late = holdMessagesTo(b, 0);
    List<Slots> held = new ArrayList<>();
    b.collector.addRoot(held);
    Keeper reader = new Keeper(b);
    reader.read(reader.strand, ENTRY, held::add);
    aWhile();
    writer.put(null);
    sim.dismiss(a);
    until("report", b, 1);
    sim.world.runFor(200 * MILLISECOND);

    late.heal();
    until("verdict", sim.active());
    aWhile();

    assertThat(held.get(0).get(BucketLayout.VALUE)).isSameAs(b.handle(OBJECT));
    assertThat(stripe(1).active().store().stamp(OBJECT)).as("the object's stamp").isPositive();
  }

  @Test
  void anObjectThatIsSavedAfterItsNodeHasReportedItIsNotEvictedAsGarbage() {
    begin(TWO_STRIPES.withGarbage(new GarbageSettings(32, SECOND, 0, 0, 0)));
    Keeper writer = new Keeper(a);
    writer.put(null);
    Handle made = a.core.create(Ids.of(Ids.WELL_KNOWN_SERIALS, 0), 1, Slots.of(0));
    until("report", a, 0);
    Faults.Fault question = holdMessagesTo(a, 1);
    Runnable save = holdSaves(0);
    writer.startPut(made);
    sim.await("the batch", () -> made.creation == Creation.SENT);
    question.heal();
    until("holds", a, 1);
    Faults.Fault lastAnswer = holdMessagesTo(a, 1);
    sim.world.runFor(100 * MILLISECOND);
    save.run();
    sim.await("the put", writer.steps::isEmpty);

    lastAnswer.heal();
    sim.world.runFor(200 * MILLISECOND);

    assertThat(made.isCached()).isTrue();
  }

  @Test
  void norIsOneWhoseStripeHasYetToHearThatItsBatchIsSaved() {
    begin(TWO_STRIPES.withGarbage(new GarbageSettings(32, SECOND, 0, 0, 0)));
    Keeper writer = new Keeper(a);
    writer.put(null);
    Handle made = a.core.create(OBJECT, 1, Slots.of(0));
    List<Runnable> saves = new ArrayList<>();
    sim.cues.atNext("prepared", a, 1, () -> saves.add(holdSaves(1)));
    writer.put(made);

    until("unreachable", a, 1);
    sim.world.runFor(200 * MILLISECOND);

    assertThat(stripe(1).active().store().stamp(OBJECT)).as("the object's stamp").isZero();
    assertThat(made.isCached()).isTrue();
    saves.forEach(Runnable::run);
  }

  /** The move gives up a cycle, and the next begins as soon as it is over. */
  @Test
  void aShortCallKeepsItsMomentThoughAMoveHasMadeAStoreGrow() {
    begin(TWO_STRIPES.withGarbage(GarbageSettings.DEFAULTS));
    succeeds(b.thread().lock(one.lock()).pad(one.detail(), 9 << 20).unlock(one.lock()));
    until("report", b, 1);
    SimulatedOperator.move(sim, stripe(0), Partitions.parse("0"), 1, Integer.MAX_VALUE);
    SimulatedNode litterer = join("litterer");
    Keeper writer = new Keeper(litterer);
    writer.put(litterer.core.create(OBJECT, 1, Slots.of(0)));
    writer.put(null);
    sim.dismiss(litterer);
    until("holdCalls", a, 0);

    SimulatedThread reader = a.thread();
    reader.call(() -> reader.read(two.field()).sleep(2 * SECOND).read(two.detail()));
    sim.await("the move", () -> sim.owners.of(one.lock()) == 1);
    succeeds(b.thread().increment(two.field(), two.detail()));

    sees(reader, two.detail(), 0);
    sim.poll("the garbage to go", () -> stripe(1).active().store().stamp(OBJECT) == 0);
  }

  @Test
  void anIdleThreadDoesNotHoldWhatItReadBehindAnUnsavedBatch() {
    begin(TWO_STRIPES.withGarbage(new GarbageSettings(32, SECOND, 0, 0, 0)));
    long local = Ids.of(Ids.WELL_KNOWN_SERIALS, 0);
    Keeper writer = new Keeper(a);
    Keeper heir = new Keeper(a);
    writer.put(null);
    writer.put(null);
    Runnable save = holdSaves(0);
    writer.startPut(a.core.create(local, 1, Slots.of(0)));
    aWhile();
    heir.steps.add(() -> a.core.acquire(heir.strand, heir.entry, Mode.WRITE));
    sim.await("the lock", heir.steps::isEmpty);
    save.run();
    sim.await("the put", writer.steps::isEmpty);
    heir.steps.add(() -> a.core.release(heir.strand, heir.entry));
    sim.await("the release", heir.steps::isEmpty);
    assertThat(sim.active().store().stamp(local)).isPositive();

    writer.put(null);

    sim.poll("the object to go", () -> sim.active().store().stamp(local) == 0);
  }

  @ParameterizedTest(name = "the nodes come back: {0}")
  @ValueSource(booleans = {false, true})
  void garbageGoesThoughNodesKeepExpiringAndActivesKeepFailing(boolean comeBack) {
    begin(TWO_STRIPES.withGarbage(new GarbageSettings(32, SECOND, 0, 20 * SECOND, 0)));
    Keeper writer = new Keeper(a);
    writer.put(a.core.create(OBJECT, 1, Slots.of(0)));
    sim.faults.kill(b, FakeProcess.Death.KILL);
    sim.world.runFor(4 * SECOND);
    writer.put(null);
    sim.dismiss(a);

    for (int round = 0; round < 10; round++) {
      SimulatedNode victim = join("victim" + round);
      ran(victim.thread().readLocked(one.field()).readLocked(two.field()));
      Faults.Fault pause = sim.faults.pause(victim);
      Faults.Fault death = sim.faults.kill(stripe(round % 2).active());
      sim.world.runFor(6 * SECOND);
      death.heal();
      if (comeBack) {
        pause.heal();
      } else {
        sim.faults.kill(victim, FakeProcess.Death.KILL);
      }
      sim.awaitAllInStep();
      sim.world.runFor(2 * SECOND);
    }

    assertThat(stripe(1).active().store().stamp(OBJECT)).as("the object's stamp").isZero();
  }

  @Test
  void aStripeKeepsItsMarksThroughAnothersFailoverAndTellsItAgainWhatIsLive() {
    begin(TWO_STRIPES.withGarbage(new GarbageSettings(32, SECOND, 0, 0, 0)));
    new Keeper(a).put(a.core.create(OBJECT, 1, Slots.of(0)));
    sim.dismiss(a);
    aWhile();
    until("report", b, 0);
    Faults.Fault lateReport = holdMessagesFrom(b, 0);
    Marking marking = sim.active().store().marking();
    long marked = marking.marked();
    long cycles = sim.active().status().counters().garbageCycles();

    failOver(1);
    lateReport.heal();
    sim.poll("a cycle", () -> sim.active().status().counters().garbageCycles() > cycles);
    aWhile();

    assertThat(stripe(1).active().store().stamp(OBJECT)).as("the object's stamp").isPositive();
    assertThat(marking.marked()).as("the marks made so far").isEqualTo(marked);
  }

  @Test
  void itAlsoTellsWhatWasLinkedWhileTheOtherWasDown() {
    begin(TWO_STRIPES.withGarbage(new GarbageSettings(32, SECOND, 0, 0, 0)));
    Keeper writer = new Keeper(a);
    Handle held = a.core.create(OBJECT, 1, Slots.of(0));
    writer.put(held);
    writer.put(a.handle(HeapLayout.ROOT));
    a.collector.addRoot(List.of(held));
    aWhile();
    until("report", b, 0);
    Faults.Fault lateReport = holdMessagesFrom(b, 0);
    Faults.Fault cut = cutStripesApart();
    failOver(1);
    lateReport.heal();

    writer.put(held);
    sim.dismiss(a);
    long cycles = sim.active().status().counters().garbageCycles();
    cut.heal();
    sim.poll("a cycle", () -> sim.active().status().counters().garbageCycles() > cycles);
    aWhile();

    assertThat(stripe(1).active().store().stamp(OBJECT)).as("the object's stamp").isPositive();
  }

  private final class Keeper extends TillWorker {
    private final Handle entry;
    private final Handle map;

    Keeper(SimulatedNode node) {
      super(sim, node, sim.tills);
      entry = node.handle(ENTRY);
      map = node.handle(HeapLayout.ROOT);
    }

    void put(@Nullable Handle value) {
      startPut(value);
      sim.await("a put", steps::isEmpty);
    }

    void startPut(@Nullable Handle value) {
      steps.add(() -> core.acquire(strand, entry, Mode.WRITE));
      steps.add(() -> core.set(strand, entry, BucketLayout.OWNER, map));
      steps.add(() -> core.set(strand, entry, BucketLayout.VALUE, value));
      steps.add(() -> core.release(strand, entry));
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      throw failure;
    }
  }
}

package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.LeaseExpiredException;
import io.oneheap.node.engine.commit.EncodedBatch;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.cluster.Steps;
import io.oneheap.simulator.faults.Faults;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Sections that need no mutex, and what happens when the engine takes one over. */
class LaneScenariosTest extends Story {
  private final List<RuntimeException> failures = new ArrayList<>();

  @Test
  void oneProgramSavesTheSameBatchesWithLanesOnAndOff() {
    List<String> without = batchesOfAProgram(0);
    assertThat(sim.trace.count("lane drafts with no version")).isZero();

    assertThat(batchesOfAProgram(0.5)).isEqualTo(without);
    assertThat(batchesOfAProgram(1)).isEqualTo(without).hasSizeGreaterThan(300);
    assertThat(sim.trace.count("lane drafts with no version")).isGreaterThan(100);
  }

  private List<String> batchesOfAProgram(double laneShare) {
    begin(plainSetup());
    sim.tryLanes(laneShare, 1);
    List<String> batches = new ArrayList<>();
    a.batchListener = arguments -> batches.add(HexFormat.of().formatHex(bytesOf(arguments)));
    Local local = new Local(a);
    Handle numbers = local.savedNumbers(1);
    SimulatedThread thread = a.thread();
    SplittableRandom random = new SplittableRandom(7);
    for (int round = 0; round < 500; round++) {
      switch (random.nextInt(6)) {
        case 0 -> thread.increment(one.field(), one.list());
        case 1 ->
            thread.lock(one.lock()).increment(two.field()).write(one.field()).unlock(one.lock());
        case 2 -> grow(thread.lock(two.lock()), two).readLocked(one.field()).unlock(two.lock());
        case 3 -> succeeds(b.thread().increment(one.field()));
        default -> local.addToThreeFields(numbers);
      }
      succeeds(thread);
    }
    return batches;
  }

  @Test
  void aChangeOfThreeFieldsNeedsTheEngineOnlyToPublishAndIsUnder100Bytes() {
    Local local = new Local(a);
    Handle numbers = local.savedNumbers(1);
    List<byte[]> batches = new ArrayList<>();
    a.batchListener = arguments -> batches.add(bytesOf(arguments));

    assertThat(a.core.lanes.enter(local.strand, numbers, Mode.WRITE)).isTrue();
    for (int slot = 0; slot < 3; slot++) {
      assertThat(a.core.lanes.set(local.strand, numbers, slot, 1L << 41)).isTrue();
      assertThat(a.core.lanes.readSlot(local.strand, numbers, slot)).isEqualTo(1L << 41);
    }
    assertThat(a.core.lanes.leave(local.strand, numbers, true)).isFalse();
    EncodedBatch prepared = a.core.lanes.prepare(local.strand, numbers);
    assertThat(prepared).isNotNull();
    local.run(() -> a.core.release(local.strand, numbers, prepared));

    assertThat(batches).singleElement().satisfies(bytes -> assertThat(bytes).hasSizeLessThan(100));
    assertThat(a.core.lanes.enter(local.strand, numbers, Mode.WRITE)).isTrue();
    assertThat(a.core.lanes.leave(local.strand, numbers, true)).isTrue();
  }

  @Test
  void aRecallWaitsForAThreadInTheLane() {
    SimulatedThread holder = inTheLane();
    SimulatedThread other = waitsFor(one, b.thread().increment(one.field()));

    succeeds(holder.unlock(one.lock()), other);
    heapHas(one.field(), 3);
  }

  @Test
  void aSecondThreadAndAnOperatorBothFindAThreadInTheLane() {
    SimulatedThread holder = inTheLane();
    sim.world.runFor(SECOND);
    SimulatedThread other = waitsFor(one, a.thread().increment(one.field()));

    assertThat(a.core.occupants().sightings()).hasSize(2);
    succeeds(holder.unlock(one.lock()), other);
  }

  @Test
  void aSectionInTheLaneFailsIfItsNodeHasExpired() {
    SimulatedThread holder = inTheLane();
    Faults.Fault pause = sim.faults.pause(a);
    succeeds(b.thread().increment(one.field()));
    pause.heal();

    fails(holder.unlock(one.lock()), LeaseExpiredException.class);
  }

  @Test
  void aDraftWithNoVersionStillMeetsAChangeUnderAnotherLock() {
    Local local = new Local(a);
    Local racer = new Local(b);
    Handle numbers = local.savedNumbers(1);
    Handle otherLock = racer.savedNumbers(2);
    Handle there = b.handle(numbers.id());

    assertThat(numbers.isMutable()).isTrue();
    assertThat(a.core.lanes.enter(local.strand, numbers, Mode.WRITE)).isTrue();
    assertThat(a.core.lanes.set(local.strand, numbers, 1, -1L)).isTrue();
    EncodedBatch prepared = a.core.lanes.prepare(local.strand, numbers);
    racer.run(() -> b.calls.acquire(racer.strand, otherLock, Mode.WRITE));
    racer.run(() -> b.calls.set(racer.strand, there, 1, -2L));
    racer.run(() -> b.calls.release(racer.strand, otherLock));
    local.run(() -> a.core.release(local.strand, numbers, prepared));

    assertThat(failures).singleElement().isInstanceOf(BatchRefusedException.class);
  }

  @Test
  void itAlsoMeetsOneFromAnotherThreadOfItsNode() {
    Local local = new Local(a);
    Local racer = new Local(a);
    Handle otherLock = racer.savedNumbers(2);
    Handle numbers = local.savedNumbers(1);

    local.run(() -> a.calls.acquire(local.strand, numbers, Mode.WRITE));
    assertThat(local.strand.readView().cleanSource(numbers)).isNotNull();
    racer.run(() -> a.calls.acquire(racer.strand, otherLock, Mode.WRITE));
    racer.run(() -> a.calls.set(racer.strand, numbers, 1, -2L));
    racer.run(() -> a.calls.release(racer.strand, otherLock));
    assertThat(numbers.isMutable()).isTrue();
    assertThat(a.core.lanes.set(local.strand, numbers, 1, -1L)).isTrue();
    local.run(() -> a.calls.release(local.strand, numbers));

    assertThat(failures).singleElement().isInstanceOf(BatchRefusedException.class);
  }

  @Test
  void theSectionsOfATurnNeedTheEngineOnlyToLockAndToPublish() {
    Handle numbers = new Local(a).savedNumbers(1);
    Runnable save = holdSaves();
    Local last = behindTwoUnsavedBatches(numbers);

    assertThat(a.core.lanes.readSlot(last.strand, numbers, 0)).isEqualTo(102L);
    assertThat(a.core.lanes.set(last.strand, numbers, 0, 103L)).isTrue();
    assertThat(a.core.lanes.readSlot(last.strand, numbers, 0)).isEqualTo(103L);
    save.run();
    last.run(() -> a.calls.release(last.strand, numbers));
    assertThat(failures).isEmpty();
  }

  @Test
  void noLaneShowsUnsavedBatchesToAThreadThatDependsOnOthers() {
    Local stranger = new Local(a);
    Handle numbers = stranger.savedNumbers(1);
    Handle others = stranger.savedNumbers(2);
    Runnable save = holdSaves();
    Local heir = behindTwoUnsavedBatches(numbers);
    Local otherHeir = behindTwoUnsavedBatches(others);

    assertThat(a.core.lanes.read(heir.strand, numbers)).isNotNull();
    assertThat(a.core.lanes.read(otherHeir.strand, numbers)).isNull();
    assertThat(a.core.lanes.read(stranger.strand, numbers)).isNull();
    save.run();
    heir.run(() -> a.calls.release(heir.strand, numbers));
    otherHeir.run(() -> a.calls.release(otherHeir.strand, others));
  }

  @Test
  void anotherNodesChangeEndsTheLaneOverUnsavedBatches() {
    Local racer = new Local(b);
    Handle otherLock = racer.savedNumbers(2);
    Handle numbers = new Local(a).savedNumbers(1);
    Faults.Fault held = holdMessagesFrom(a);
    Local heir = behindTwoUnsavedBatches(numbers);
    assertThat(a.core.lanes.read(heir.strand, numbers)).isNotNull();

    racer.run(() -> b.calls.acquire(racer.strand, otherLock, Mode.WRITE));
    racer.run(() -> b.calls.set(racer.strand, b.handle(numbers.id()), 1, -2L));
    racer.run(() -> b.calls.release(racer.strand, otherLock));
    aWhile();

    assertThat(a.core.lanes.read(heir.strand, numbers)).isNull();
    held.heal();
    heir.run(() -> a.calls.release(heir.strand, numbers));
  }

  /** Returns a thread that has taken the lock behind two that have set slot 0 to 101 and 102. */
  private Local behindTwoUnsavedBatches(Handle numbers) {
    for (long value : new long[] {101, 102}) {
      Local writer = new Local(a);
      writer.run(() -> a.calls.acquire(writer.strand, numbers, Mode.WRITE));
      writer.run(() -> a.calls.set(writer.strand, numbers, 0, value));
      writer.steps.add(() -> a.calls.release(writer.strand, numbers));
    }
    Local last = new Local(a);
    last.run(() -> a.calls.acquire(last.strand, numbers, Mode.WRITE));
    return last;
  }

  private SimulatedThread inTheLane() {
    SimulatedThread thread = ran(a.thread().increment(one.field()).increment(one.field()));
    long before = sim.trace.count("lane enters");
    ran(thread.lock(one.lock()).read(one.field()));
    assertThat(sim.trace.count("lane enters")).isEqualTo(before + 1);
    return thread;
  }

  private static byte[] bytesOf(List<Object> batch) {
    Output out = new Output().writeVar((Long) batch.get(0)).writeVar((Long) batch.get(1));
    return ((Premises) batch.get(2)).write(out).writeSized((Input) batch.get(3)).toArray();
  }

  /** A thread whose objects the checker does not know. */
  private final class Local {
    final SimulatedNode node;
    final Steps steps;
    final Strand strand;

    Local(SimulatedNode node) {
      this.node = node;
      steps = new Steps(sim.world, node, (failure, since) -> failures.add(failure));
      strand = node.core.newStrand(steps::wake);
    }

    void run(BooleanSupplier step) {
      steps.add(step);
      sim.await("a step", steps::isEmpty);
    }

    /** Returns a new object of numbers that has been changed until it changes in place. */
    Handle savedNumbers(int serial) {
      Handle numbers = node.core.create(Ids.of(1L << 30 | serial, 0), 1, Slots.of(0L, 0L, 0L, "x"));
      numbers.isLasting = true;
      for (int round = 0; round < 30; round++) {
        addToThreeFields(numbers);
        sim.world.runFor(MILLISECOND);
      }
      return numbers;
    }

    void addToThreeFields(Handle numbers) {
      run(() -> node.calls.acquire(strand, numbers, Mode.WRITE));
      for (int slot : new int[] {2, 0, 1, 0}) {
        long[] seen = {0};
        run(
            () -> {
              Slots version = node.calls.read(strand, numbers, slot);
              seen[0] = version == null ? 0 : (Long) version.get(slot);
              return version != null;
            });
        run(() -> node.calls.set(strand, numbers, slot, seen[0] + 1));
      }
      run(() -> node.calls.release(strand, numbers));
    }
  }
}

package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.node.engine.delegation.Run;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.workload.TillWorker;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The promise {@code counted}. A thread of {@code a} adds one to a counter, with its read or its
 * write shipped to {@code b}. It must be refused if another thread's change comes in between, and
 * only then.
 */
class CallRaceScenariosTest extends StripesStory {
  // All but the last are on the counter's stripe.
  private static final long HOT = Ids.bucket(300L << 40);
  private static final long OWN = Ids.named(1L << 40);
  private static final long RIVALS = Ids.named(2L << 40);
  private static final long ELSEWHERE = Ids.named(3L << 40 | 1);

  /** Stands for a call that reads the counter, and writes only the hot object. */
  private static final int GET = -1;

  /** Stands for one that writes nothing at all. */
  private static final int PEEK = -2;

  @Test
  void aLaterCallOfTheSameRunIsAChangeThatTheReadMissed() {
    Adder caller = new Adder(a);
    Adder rival = new Adder(join("c"));
    Adder holder = heatTheLockOnB(caller);
    caller.lock(OWN).call(GET);
    aWhile();
    rival.lock(RIVALS).call(100).unlock(RIVALS);
    aWhile();
    holder.serve(null);
    rival.finish();

    isRefused(caller.finish().set(1));
    assertThat(a.core.statistics().sectionsShipped()).isOne();
  }

  @Test
  void alsoIfTheThreadHasResizedTheCountersListInAnEarlierSection() {
    Adder caller = new Adder(a);
    Adder rival = new Adder(join("c"));
    Adder bystander = new Adder(a).lock(ELSEWHERE).finish(); // So the node remembers that change.
    caller.lock(OWN).grow().unlock(OWN).finish();
    Adder holder = heatTheLockOnB(caller);
    new Adder(join("e")).lock(RIVALS).set(50).unlock(RIVALS).finish(); // Its copy is now stale.
    aWhile();
    holder.readCounter().finish(); // So the first body misses nothing, and stays the first.
    caller.lock(OWN).call(GET);
    aWhile();
    rival.lock(RIVALS).call(100).unlock(RIVALS);
    aWhile();
    holder.serve(null);
    rival.finish();

    isRefused(caller.finish().set(1));
    assertThat(a.core.statistics().sectionsShipped()).isOne();
    bystander.unlock(ELSEWHERE).finish();
  }

  @Test
  void soIsALaterRunThatIsSavedBeforeTheAnswerIsToldAgain() {
    Adder caller = new Adder(a);
    Adder rival = new Adder(join("c"));
    Adder holder = heatTheLockOnB(caller);
    caller.lock(OWN).call(GET);
    aWhile();
    holdMessagesTo(a, 0);
    holder.serve(null);
    aWhile();
    rival.call(100).finish();
    a.lastWire(0).lose();

    isRefused(caller.finish().set(1));
    assertThat(a.core.statistics().sectionsShipped()).isOne();
  }

  @Test
  void aShippedWriteAnswersForANeighboursBatchThatHadNoStampYet() {
    Adder caller = new Adder(a);
    heatTheLockOnB(caller).serve(null);
    caller.lock(OWN).readCounter().finish();
    Adder neighbour = new Adder(a).lock(ELSEWHERE).set(100).finish();
    Faults.Fault late = holdMessagesTo(a, 1);
    neighbour.unlock(ELSEWHERE);
    for (int i = 0; i < 10; i++) { // Stripe 0 passes both votes.
      succeeds(b.thread().increment(one.detail()));
    }
    succeeds(a.thread().readLocked(one.detail()));
    caller.call(1);
    aWhile();
    late.heal();
    neighbour.finish();

    isRefused(caller.finish());
  }

  /** No stripe checks that such a caller still has its locks. */
  @Test
  void theLockOfACallerThatOnlyReadExcusesNoOtherCallOfItsRun() {
    Adder caller = new Adder(a);
    Adder rival = new Adder(join("c"));
    Adder next = new Adder(join("e")).lock(OWN).readCounter().finish();
    Adder holder = heatTheLockOnB(caller, rival);
    caller.lock(ELSEWHERE).call(PEEK).unlock(ELSEWHERE);
    aWhile();
    rival.lock(RIVALS).call(100).unlock(RIVALS);
    aWhile();
    holder.serve(null);
    rival.finish();
    caller.finish();
    aWhile();

    isRefused(next.lock(ELSEWHERE).set(1).unlock(ELSEWHERE).finish());
  }

  enum EarlierCall {
    NONE,
    BEFORE_THE_SECTION,
    IN_THE_SECTION
  }

  @ParameterizedTest
  @EnumSource
  void aShippedWriteMayReplaceABatchThatItsThreadTookTheLockBehind(EarlierCall earlier) {
    Adder caller = new Adder(a);
    heatTheLockOnB(caller).serve(null);
    if (earlier == EarlierCall.BEFORE_THE_SECTION) {
      caller.call(GET).finish();
    }
    readBehindANeighbour(caller);
    if (earlier == EarlierCall.IN_THE_SECTION) {
      caller.call(GET).finish();
    }
    long shipped = a.core.statistics().sectionsShipped();

    caller.call(51).unlock(OWN).finish();

    assertThat(caller.failures).isEmpty();
    assertThat(a.core.statistics().sectionsShipped()).isEqualTo(shipped + 1);
    assertThat(new Adder(join("d")).readCounter().finish().seen).isEqualTo(51);
  }

  @Test
  void butNotALaterChangeUnderAnotherLock() {
    Adder caller = new Adder(a);
    heatTheLockOnB(caller).serve(null);
    readBehindANeighbour(caller);
    new Adder(join("c")).lock(RIVALS).set(100).unlock(RIVALS).finish();

    isRefused(caller.call(51).finish());
  }

  /** The moment shows the neighbour's batch, and keeps a stamp from before it. */
  private void readBehindANeighbour(Adder caller) {
    Adder neighbour = new Adder(a).lock(OWN).set(50).finish();
    Runnable save = holdSaves(0);
    neighbour.unlock(OWN);
    caller.lock(OWN).finish();
    boolean[] inMoment = caller.strand.readView().enterCall();
    assertThat(caller.readCounter().finish().seen).isEqualTo(50);
    save.run();
    neighbour.finish();
    caller.readCounter().finish();
    inMoment[0] = false;
  }

  private void isRefused(Adder caller) {
    caller.unlock(OWN).finish();
    assertThat(caller.failures).isNotEmpty().allMatch(BatchRefusedException.class::isInstance);
    assertThat(new Adder(join("d")).readCounter().finish().seen).isEqualTo(100);
  }

  /** An offer that finds the lock on another node warms it, so the next one is shipped. */
  private Adder heatTheLockOnB(Adder... callers) {
    // The first write to a bucket leaves only a read grant.
    Adder holder = new Adder(b).call(GET).call(GET).finish();
    for (Adder caller : callers) {
      caller.call(GET).finish();
      holder.body(holder.strand, GET);
      holder.finish();
    }
    return holder;
  }

  private final class Adder extends TillWorker {
    final List<HeapException> failures = new ArrayList<>();
    int seen;

    private final SimulatedNode home;
    private final Handle counter;

    Adder(SimulatedNode node) {
      super(sim, node, sim.tills);
      home = node;
      counter = node.handle(sim.layout.racedList);
    }

    Adder lock(long lock) {
      steps.add(() -> core.acquire(strand, home.handle(lock), Mode.WRITE));
      return this;
    }

    Adder unlock(long lock) {
      steps.add(() -> core.release(strand, home.handle(lock)));
      return this;
    }

    Adder readCounter() {
      read(strand, counter.id(), version -> seen = version.get(0) instanceof Integer n ? n : 0);
      return this;
    }

    Adder set(int value) {
      steps.add(() -> core.set(strand, counter, 0, value));
      return this;
    }

    Adder grow() {
      steps.add(() -> core.splice(strand, counter, 1, 0, 1));
      return this;
    }

    Adder call(int value) {
      offer(HOT, new Object[] {"call", value}, answer -> {}, () -> body(strand, value));
      return this;
    }

    Adder finish() {
      sim.await("a program", steps::isEmpty);
      return this;
    }

    void body(Strand runner, int value) {
      Handle hot = home.handle(HOT);
      steps.add(() -> core.acquire(runner, hot, Mode.WRITE));
      read(runner, counter.id(), version -> {});
      steps.add(() -> value == PEEK || core.set(runner, value == GET ? hot : counter, 0, value));
      steps.add(() -> core.release(runner, hot));
    }

    void serve(@Nullable Run ended) {
      await(() -> core.nextRun(strand, ended), this::serveAll);
    }

    private void serveAll(Run run) {
      @Nullable Object[] parcel = run.next();
      if (parcel == null) {
        serve(run);
        return;
      }
      body(run.strand(), (Integer) parcel[1]);
      run(() -> run.answer(0));
      run(() -> serveAll(run));
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      failures.add(failure);
      if (strand.holds(home.handle(HOT))) {
        unlock(HOT);
      }
    }
  }
}

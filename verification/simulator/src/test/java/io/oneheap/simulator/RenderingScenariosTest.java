package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.HeapException;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.workload.TillWorker;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A rendering's getter takes a lock on stripe 1, which guards a counter on stripe 0. */
class RenderingScenariosTest extends StripesStory {
  private static final long LOCK = Ids.named(1L << 40 | 1);
  private static final long BESIDE_COUNTER = Ids.named(3L << 40);
  private static final long EARLIER = Ids.named(2L << 40 | 1);

  @Test
  void itsFirstLockShowsAChangeWhoseInvalidationIsLate() {
    Getter getter = new Getter(a).readCounter().finish();
    Faults.Fault late = holdMessagesTo(a, 0);
    new Getter(b).increment().finish();

    getter.render().increment();
    aWhile();
    late.heal();
    getter.finish();

    assertThat(getter.failures).isEmpty();
    assertThat(new Getter(join("c")).readCounter().finish().seen).isEqualTo(2);
  }

  @Test
  void soDoesThatOfARenderingWhichWasNotExpectedToLock() {
    Getter getter = new Getter(a).readCounter();
    for (int i = 0; i < 1000; i++) {
      getter.render().run(() -> getter.strand.readView().leave(false));
      getter.finish();
    }
    Faults.Fault late = holdMessagesTo(a, 0);
    new Getter(b).increment().finish();

    assertThat(getter.render().readCounter().finish().seen).as("with no round trip").isZero();
    getter.increment();
    aWhile();
    late.heal();
    getter.finish();

    assertThat(getter.failures).isEmpty();
    assertThat(new Getter(join("c")).readCounter().finish().seen).isEqualTo(2);
  }

  @Test
  void aBlockThatWritesNothingPassesOnAChangeThatItsNodeHasRead() {
    assertThat(counterSeenAfterASilentBlock(() -> new Getter(a).readCounter().finish())).isOne();
  }

  @Test
  void soItDoesIfOnlyASocketCouldHaveToldIt() {
    assertThat(counterSeenAfterASilentBlock(this::aWhile)).isOne();
  }

  @Test
  void soDoesAnotherNodesBlockThatTheRenderingWaitsFor() {
    assertThat(counterSeenAfterARemoteSilentBlock(true)).isOne();
  }

  @Test
  void andOneThatHasEndedBefore() {
    assertThat(counterSeenAfterARemoteSilentBlock(false)).isOne();
  }

  @Test
  void andOneUnderALockOfAnotherStripe() {
    Getter block = new Getter(join("c")).lock(EARLIER).finish();
    block.strand.expose();
    Getter getter = new Getter(a).render().readCounter().finish();
    new Getter(b).increment().finish();
    aWhile();
    block.unlock(EARLIER).finish();

    assertThat(getter.readUnder(EARLIER).finish().seen).isOne();
  }

  @Test
  void oneThatEndedBeforeTheRenderingBeganLeavesItsMomentAlone() {
    Getter block = new Getter(join("c")).lock(BESIDE_COUNTER).finish();
    block.strand.expose();
    block.unlock(BESIDE_COUNTER).finish();
    aWhile();
    Getter getter = new Getter(a).render().readCounter().finish();
    new Getter(b).increment().finish();

    assertThat(getter.readUnder(BESIDE_COUNTER).finish().seen).isZero();
  }

  @Test
  void aSilentBlockPassesAChangeOnInsideALockThatHasChanged() {
    Getter block = new Getter(join("c")).lock(EARLIER).finish();
    block.strand.expose();
    Getter getter = new Getter(a).render().readCounter().finish();
    new Getter(b).increment().finish();
    aWhile();
    block.unlock(EARLIER).finish();

    getter.run(() -> getter.strand.readView().seal.bodyOnlyReads = true);
    getter.lock(LOCK).readUnder(EARLIER).unlock(LOCK).finish();
    assertThat(getter.failures).first().asString().contains("one lock inside another");

    // The runtime now starts it again. The same blocks run beside that run.
    block.lock(EARLIER).finish().strand.expose();
    getter.failures.clear();
    getter.strand.readView().dropRendering();
    getter.strand.readView().seal.beCarefulNext();
    getter.render().readCounter().finish();
    new Getter(b).increment().finish();
    aWhile();
    block.unlock(EARLIER).finish();

    getter.run(() -> getter.strand.readView().seal.bodyOnlyReads = true);
    assertThat(getter.lock(LOCK).readUnder(EARLIER).unlock(LOCK).finish().seen).isEqualTo(2);
    assertThat(getter.failures).isEmpty();
  }

  @Test
  void soDoesOneWhoseNodeHasDied() {
    SimulatedNode c = join("c");
    assertThat(counterSeenAfterASilentBlockAnd(c, () -> die(c))).isEqualTo(2);
  }

  @Test
  void andOneWhoseStripeHasFailedOver() {
    Runnable fault =
        () -> {
          new Getter(b).lock(EARLIER).unlock(EARLIER).finish();
          failOver(1);
        };
    assertThat(counterSeenAfterASilentBlockAnd(join("c"), fault)).isEqualTo(2);
  }

  /**
   * A fault gives a lock its stripe's latest stamp, which mostly does. Here the counter's stripe is
   * far ahead by its date, and nobody tells the lock's stripe of that.
   */
  private int counterSeenAfterASilentBlockAnd(SimulatedNode blocksNode, Runnable fault) {
    SimulatedNode writersNode = join("d");
    Getter block = new Getter(blocksNode).lock(EARLIER).finish();
    block.strand.expose();
    cutStripesApart();
    sim.faults.cutOff(writersNode, 1);
    sim.faults.cutOff(blocksNode, 0);
    sim.faults.cutOff(b, 0);
    stripe(0).active().firstDate = Instant.parse("2030-01-01T00:00:00Z");
    Getter writer = new Getter(writersNode).increment(BESIDE_COUNTER).finish();
    Getter getter = new Getter(a);
    getter.run(() -> getter.strand.readView().enterRendering());
    assertThat(getter.readCounter().finish().seen).isOne();
    Faults.Fault cut = sim.faults.cutOff(a, 1);
    writer.increment(BESIDE_COUNTER).finish();
    block.unlock(EARLIER).finish();
    fault.run();
    sim.world.runFor(10 * SECOND);
    cut.heal();
    sim.await("the lease", a::hasLease);

    getter.readUnder(EARLIER).finish();
    assertThat(getter.failures).isEmpty();
    return getter.seen;
  }

  @Test
  void andOneThatWasFirstExposedDuringItsRoundTrip() {
    Faults.Fault slow = holdMessagesTo(a, 0);
    Getter getter = new Getter(a).render().readCounter();
    aWhile();
    Getter block = new Getter(a).lock(EARLIER).finish();
    block.strand.expose();
    succeeds(a.thread().lock(two.lock()).write(two.detail()).unlock(two.lock()));
    slow.heal();
    assertThat(getter.readDetail().finish().seen).as("the reply to that block").isOne();
    new Getter(b).increment().finish();
    block.unlock(EARLIER).finish();

    assertThat(getter.readUnder(EARLIER).finish().seen).isOne();
  }

  @Test
  void ifTheRenderingHasWaitedForThatBlockItFailsInstead() {
    Getter block = new Getter(join("c")).lock(EARLIER).finish();
    block.strand.expose();
    Getter getter = new Getter(a).render().readCounter().finish();
    new Getter(b).increment().finish();
    getter.run(() -> getter.strand.readView().seal.bodyOnlyReads = true);
    getter.lock(LOCK).readUnder(EARLIER);
    aWhile();
    block.unlock(EARLIER).finish();

    assertThat(getter.finish().failures).first().asString().contains("rendering");
  }

  private int counterSeenAfterARemoteSilentBlock(boolean isAwaited) {
    Getter block = new Getter(join("c")).lock(BESIDE_COUNTER).finish();
    block.strand.expose();
    Getter getter = new Getter(a).render().readCounter().finish();
    new Getter(b).increment().finish();
    if (isAwaited) {
      getter.readUnder(BESIDE_COUNTER);
    }
    aWhile();
    block.unlock(BESIDE_COUNTER).finish();
    return (isAwaited ? getter : getter.readUnder(BESIDE_COUNTER)).finish().seen;
  }

  private int counterSeenAfterASilentBlock(Runnable beforeItsEnd) {
    Getter block = new Getter(a).lock(EARLIER).finish();
    block.strand.expose();
    Getter getter = new Getter(a).render().readCounter().finish();
    new Getter(b).increment().finish();
    aWhile();
    beforeItsEnd.run();
    block.unlock(EARLIER).finish();
    return getter.readUnder(EARLIER).finish().seen;
  }

  @Test
  void aWriteUnderALaterLockLosesNoUpdate() {
    Getter getter = new Getter(a).render().lock(EARLIER).readCounter().unlock(EARLIER).finish();
    Faults.Fault late = holdMessagesTo(a, 0);
    new Getter(b).increment().finish();

    getter.increment();
    aWhile();
    late.heal();
    getter.finish();

    assertThat(getter.failures).isEmpty();
    assertThat(new Getter(join("c")).readCounter().finish().seen).isEqualTo(2);
  }

  @Test
  void aStripeThatItDoesNotReadHoldsItUpForALeaseAtMost() {
    Getter getter = new Getter(a);
    Faults.Fault cut = sim.faults.cutOff(a, 0);

    getter.render().lock(LOCK).unlock(LOCK);
    sim.world.runFor(4 * SECOND);

    assertThat(getter.steps.isEmpty()).isTrue();
    assertThat(getter.failures).isEmpty();
    cut.heal();
  }

  @Test
  void itStaysSealedThroughAFailoverThatOutlastsTheLease() {
    Runnable save = holdSaves(0);
    Getter getter = new Getter(a).render();
    sim.poll("the lease to lapse", () -> !a.core.hasLease(0));
    sim.world.runFor(SECOND);
    save.run();

    assertThat(getter.finish().failures).isEmpty();
    assertThat(getter.strand.readView().seal.isIntact()).isTrue();
  }

  @Test
  void aLockOnAStripeThatWasAwayAsItBeganShowsWhatWasSavedBefore() {
    Getter getter = new Getter(a).readCounter().finish();
    Faults.Fault cut = sim.faults.cutOff(a, 0);
    sim.world.runFor(4 * SECOND);
    Getter writer = new Getter(b);
    for (int i = 0; i < 20; i++) {
      writer.increment(BESIDE_COUNTER).finish();
    }

    getter.render().finish().lock(BESIDE_COUNTER).readCounter().unlock(BESIDE_COUNTER);
    // What the rendering has shown is now old, so its moment cannot simply move on.
    succeeds(b.thread().lock(two.lock()).write(two.detail()).unlock(two.lock()));
    aWhile();
    cut.heal();
    getter.finish();

    assertThat(getter.failures).isEmpty();
    assertThat(getter.seen).isEqualTo(20);
  }

  /** Such a read goes round a lock that is kept for long. */
  @Test
  void aReadThatSoundsItsStripeWaitsForTheAnswerThoughTheLeaseLapses() {
    Getter getter = new Getter(a).readCounter().finish();
    Handle lock = a.handle(BESIDE_COUNTER);
    Faults.Fault cut = sim.faults.cutOff(a, 0);
    getter.steps.add(() -> a.core.quietReads.hasSounded(getter.strand, lock));
    sim.poll("the lease to lapse", () -> !a.core.hasLease(0));
    sim.world.runFor(SECOND / 10);

    assertThat(getter.strand.readView().sounding.unheard).isNotZero();
    cut.heal();
    assertThat(getter.finish().failures).isEmpty();
  }

  @Test
  void aSlowRecallDoesNotMakeALaterBlockSeemEarlier() {
    Getter writer = new Getter(b).incrementExposed().finish();
    new Getter(a).increment().finish();
    writer.incrementExposed().finish();
    Getter getter = new Getter(a).render().readCounter().finish();
    sim.world.runFor(SECOND / 2);
    writer.incrementExposed().finish();

    Faults.Fault slow = holdMessagesTo(b, 1);
    getter.readUnder(LOCK);
    sim.world.runFor(SECOND);
    slow.heal();

    assertThat(getter.finish().seen).isEqualTo(3);
  }

  @Test
  void itKeepsItsMomentAsItLeavesAFirstLockWhoseBatchWasUnsaved() {
    Getter writer = new Getter(a).increment(BESIDE_COUNTER).lock(BESIDE_COUNTER).finish();
    Getter getter = new Getter(a);
    getter.run(() -> getter.strand.readView().enterRendering());
    getter.readUnder(BESIDE_COUNTER);
    aWhile();
    writer.increment(BESIDE_COUNTER).unlock(BESIDE_COUNTER).finish();
    assertThat(getter.finish().seen).isEqualTo(2);
    writer.increment(BESIDE_COUNTER).finish();

    assertThat(getter.readCounter().finish().seen).isEqualTo(2);
  }

  @Test
  void itsWaitForALockDoesNotAgeItsMoment() {
    Getter writer = new Getter(b).lock(LOCK).finish();
    Getter getter = new Getter(a);
    getter.run(() -> getter.strand.readView().enterCall());
    getter.render().readCounter().finish().readUnder(LOCK);
    sim.world.runFor(31 * SECOND);
    writer.increment().unlock(LOCK).finish();

    assertThat(getter.finish().failures).isEmpty();
    assertThat(getter.seen).isZero();
  }

  @Test
  void itShowsABlockAlongWithAReplyToIt() {
    Getter block = new Getter(a).enterExposed().finish();
    Faults.Fault slow = holdMessagesTo(a, 0);
    Getter getter = new Getter(a).render();
    aWhile();

    assertThat(shownAfterAReply(getter, block, slow)).isEqualTo("reply 1, block 1");
  }

  @Test
  void soItDoesIfTheBlockIsFirstExposedDuringItsRoundTrip() {
    Faults.Fault slow = holdMessagesTo(a, 0);
    Getter getter = new Getter(a).render();
    aWhile();
    Getter block = new Getter(a).enterExposed().finish();

    assertThat(shownAfterAReply(getter, block, slow)).isNotEqualTo("reply 1, block 0");
  }

  /** A thread that has heard from the block saves a reply, and only then does the trip end. */
  private String shownAfterAReply(Getter getter, Getter block, Faults.Fault slowTrip) {
    succeeds(a.thread().lock(two.lock()).write(two.detail()).unlock(two.lock()));
    slowTrip.heal();
    int reply = getter.readDetail().finish().seen;
    block.increment().unlock(LOCK).finish();
    return "reply " + reply + ", block " + getter.readUnder(LOCK).finish().seen;
  }

  private final class Getter extends TillWorker {
    final List<HeapException> failures = new ArrayList<>();
    int seen;

    private final SimulatedNode home;
    private final Handle counter;

    Getter(SimulatedNode node) {
      super(sim, node, sim.tills);
      home = node;
      counter = node.handle(sim.layout.racedList);
    }

    Getter render() {
      run(() -> strand.readView().enterRendering());
      read(strand, two.detail().object, version -> {});
      return this;
    }

    Getter lock(long lock) {
      run(() -> strand.mayOnlyRead = true);
      steps.add(() -> core.acquire(strand, home.handle(lock), Mode.WRITE));
      return this;
    }

    Getter unlock(long lock) {
      steps.add(() -> core.release(strand, home.handle(lock)));
      return this;
    }

    Getter readCounter() {
      read(strand, counter.id(), version -> seen = version.get(0) instanceof Integer n ? n : 0);
      return this;
    }

    /** Sees 1 if that cell has been written. */
    Getter readDetail() {
      LockedCell cell = two.detail();
      read(
          strand,
          cell.object,
          it -> seen = cell.contentIn(it).equals(cell.first().content) ? 0 : 1);
      return this;
    }

    Getter readUnder(long lock) {
      run(() -> strand.readView().seal.bodyOnlyReads = true);
      return lock(lock).readCounter().unlock(lock);
    }

    Getter enterExposed() {
      lock(LOCK).run(strand::expose);
      return this;
    }

    Getter incrementExposed() {
      return enterExposed().increment().unlock(LOCK);
    }

    Getter increment() {
      return increment(LOCK);
    }

    Getter increment(long lock) {
      lock(lock).readCounter().steps.add(() -> core.set(strand, counter, 0, seen + 1));
      return unlock(lock);
    }

    Getter finish() {
      sim.await("a program", steps::isEmpty);
      return this;
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      failures.add(failure);
      if (failures.size() == 1 && strand.holds(home.handle(LOCK))) {
        steps.add(this::leaveFailedSection);
      }
    }

    private boolean leaveFailedSection() {
      try {
        return core.release(strand, home.handle(LOCK));
      } catch (HeapException again) {
        return true;
      }
    }
  }
}

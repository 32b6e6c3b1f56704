package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.HeapException;
import io.oneheap.node.engine.delegation.Run;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.Sabotage.Cut;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.workload.TillWorker;
import io.oneheap.simulator.workload.Transfers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Reads that must wait for another stripe, in orders that random runs seldom reach. */
class UncutSafeguardScenariosTest extends StripesStory {
  private static final long HOT = Transfers.ACCOUNTS.get(0);

  /** On stripe 1. The section reads it, but it is neither an input nor a lock of the caller's. */
  private static final long PRICE = Transfers.WALLETS.get(1);

  private final List<@Nullable Object> pricesSeen = new ArrayList<>();

  /** The node has expired before it had the result of the object's creation. */
  @Test
  void aMomentWaitsForAPartThatChangesItsNodesNewObject() {
    SimulatedNode c = join("c");
    LockedCell made = a.newObject(null, 1);
    SimulatedThread maker = ran(a.thread().lock(two.lock()).link(two.link(), made));
    holdMessagesTo(a, 1);
    waits(maker.unlock(two.lock()));
    Faults.Fault away = sim.faults.cutOff(a, 1);
    sim.world.runFor(4 * SECOND);
    SimulatedThread writer = b.thread().read(two.link()).lock(made.lock).lock(one.lock());
    Runnable decide = commitUndecidedOn(1, ran(writer.write(made).write(one.field())));
    SimulatedThread reader = a.thread();
    reader.call(() -> reader.read(one.field()).sleep(600 * MILLISECOND).read(made));
    aWhile();
    succeeds(c.thread().increment(one.field()).increment(one.field()));
    sim.world.runFor(300 * MILLISECOND);
    away.heal();
    reconnect(a, 1);
    sim.world.runFor(400 * MILLISECOND);

    decide.run();

    sees(reader, one.field(), 1);
    sees(reader, made, 1);
    succeeds(maker, writer.unlock(made.lock));
  }

  @Test
  void aBodySeesWhatItsCallerSavedOnAnotherStripe() {
    Clerk caller = new Clerk(a);
    Clerk holder = new Clerk(b);
    holder.offer().finish();
    caller.offer().finish(); // An offer that finds the lock on another node warms it.
    holder.body(holder.strand);
    holder.finish();
    holder.serve(null);
    Faults.Fault late = holdMessagesTo(b, 1);

    caller.raiseThePrice().offer();
    aWhile();
    late.heal();
    caller.finish();

    assertThat(a.core.statistics().sectionsShipped()).isOne();
    assertThat(pricesSeen).last().isEqualTo(2);
  }

  @Test
  void theCallersFloorIsMissedWhenItIsCut() throws ClassNotFoundException {
    isMissed(
        new Cut("node.engine.delegation.Run", "begin", "serve", Sabotage.NOTHING),
        "aBodySeesWhatItsCallerSavedOnAnotherStripe");
  }

  private static void isMissed(Cut cut, String scenario) throws ClassNotFoundException {
    Sabotage sabotage = new Sabotage(cut);
    assertThatThrownBy(() -> sabotage.play(UncutSafeguardScenariosTest.class, scenario))
        .hasMessageFindingMatch("NEVER_NEW_THEN_OLD|MOMENT_IS_ONE_STATE|expected: 2");
  }

  /** Runs a section that reads the price under the hot lock, for itself or for others. */
  private final class Clerk extends TillWorker {
    private final Handle hot;
    private final Handle price;

    Clerk(SimulatedNode node) {
      super(sim, node, sim.tills);
      hot = node.handle(HOT);
      price = node.handle(PRICE);
    }

    Clerk raiseThePrice() {
      steps.add(() -> core.acquire(strand, price, Mode.WRITE));
      steps.add(() -> core.set(strand, price, 0, 2));
      steps.add(() -> core.release(strand, price));
      return this;
    }

    Clerk offer() {
      offer(HOT, new Object[] {"read"}, answer -> {}, () -> body(strand));
      return this;
    }

    void finish() {
      sim.await("a section", steps::isEmpty);
    }

    void body(Strand runner) {
      steps.add(() -> core.acquire(runner, hot, Mode.WRITE));
      read(runner, PRICE, version -> pricesSeen.add(version.get(0)));
      steps.add(() -> core.release(runner, hot));
    }

    void serve(@Nullable Run ended) {
      await(() -> core.nextRun(strand, ended), this::serveAll);
    }

    private void serveAll(Run run) {
      if (run.next() == null) {
        serve(run);
        return;
      }
      body(run.strand());
      run(() -> run.answer(0));
      run(() -> serveAll(run));
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      throw failure;
    }
  }
}

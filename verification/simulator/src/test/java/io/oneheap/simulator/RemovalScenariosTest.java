package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.oneheap.node.engine.cache.Watches;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Partitions;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.faults.Mover;
import io.oneheap.simulator.faults.Resizer;
import io.oneheap.simulator.faults.SimulatedOperator;
import io.oneheap.simulator.workload.Cashier;
import io.oneheap.simulator.workload.Payer;
import io.oneheap.simulator.workload.Transfers;
import io.oneheap.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node has asked both stripes something, and one is removed before its answer comes. */
class RemovalScenariosTest extends Story {
  @Override
  int spares() {
    return 1;
  }

  @BeforeEach
  void moveAllToASecondStripe() {
    new Resizer(sim, sim.faults).add();
    sim.poll("the nodes to join", () -> a.hasLease(1) && b.hasLease(1) && a.hasLease());
    aWhile();
    SimulatedOperator.move(
        sim, sim.stripes.get(0), Partitions.where(any -> true), 1, Integer.MAX_VALUE);
    sim.await("the move", () -> sim.owners.of(one.lock()) == 1);
    succeeds(a.thread().read(one.detail()));
  }

  @Test
  void aSnapshotShowsWhatTheRemovedStripeHadSaved() {
    sim.faults.stall(a, 1, false, true);
    for (int i = 0; i < 20; i++) {
      succeeds(b.thread().increment(one.detail()));
    }
    var reader = a.thread();
    waits(reader.snapshot(() -> reader.read(one.detail())));

    removeItUnseen();

    sees(reader, one.detail(), 20);
  }

  @Test
  void aWatchOfAMapBegins() {
    sim.faults.stall(a, 1, false, true);
    Strand strand = a.core.newStrand(() -> {});
    var watcher = new Watches.Watcher(() -> {});
    Handle map = a.handle(one.lock());
    a.execute(() -> assertThat(a.core.watches.watchEntries(strand, watcher, map)).isFalse());
    aWhile();

    removeItUnseen();

    assertThat(a.core.watches.watchEntries(strand, watcher, map)).isTrue();
    assertThat(a.core.watches.nextDue(strand)).containsExactly(watcher);
    a.core.watches.takeChanged(strand, watcher);
    a.core.watches.unwatch(watcher, map);
  }

  /** The stripe cannot tell a caller that has yet to print from one that has yet to hear. */
  @Test
  void aStripeIsNotRemovedBeforeACallerHasConfirmedItsAnswer() {
    for (SimulatedNode node : List.of(a, b)) {
      new Cashier(sim, node, sim.tills, sim.transfers, sim.garden).start();
    }
    Payer caller = sim.transfers.payer(a);
    List.of(caller, caller, sim.transfers.payer(b)).forEach(this::pay);
    caller.strand.waiter.printsLate = answer -> {};
    pay(caller);

    new Resizer(sim, sim.faults).remove();
    sim.poll("the move back", () -> drainsAndIsRemoved() || sim.owners.of(one.lock()) == 0);
    for (int i = 0; i < 20; i++) {
      aWhile();
      assertThat(drainsAndIsRemoved()).isFalse();
    }

    a.execute(caller.strand.waiter.outputTurn::end);
    sim.poll("the removal", this::drainsAndIsRemoved);
  }

  private void pay(Payer payer) {
    payer.make(sim.transfers.newTransfer(0, Transfers.ACCOUNTS.get(0), 0));
    sim.await("a transfer", payer::isIdle);
    assertThat(payer.failures).isEmpty();
  }

  private boolean drainsAndIsRemoved() {
    Mover.drainLast(sim);
    return sim.stripes.get(1).active().status().isRemoved();
  }

  /** A call first saves its thread's writes, and its node agrees to a move meanwhile. */
  @Test
  void aCallThatAwaitsItsSaveAsAStripeIsRemovedGetsItsAnswer() {
    List<Long> results = new ArrayList<>();
    var waits = new LongSummaryStatistics();
    List.of(a, b).forEach(node -> new CounterThread(sim, node, results, waits).serve(null));
    var holder = new CounterThread(sim, b, results, waits);
    holder.call();
    holder.call();
    sim.await("the first calls", holder.steps::isEmpty);
    var caller = new CounterThread(sim, a, results, waits);
    Handle own = a.handle(Ids.named(1L << 40));
    caller.steps.add(() -> a.core.acquire(caller.strand, own, Mode.WRITE));
    caller.steps.add(() -> a.core.set(caller.strand, own, 0, 1));
    sim.await("the write", caller.steps::isEmpty);
    sim.cues.atNext("holdCalls", a, 1, () -> callWithALateSave(caller));
    List<Faults.Fault> deaf = new ArrayList<>();
    sim.cues.atNext("checkedIn", a, 1, () -> deaf.add(sim.faults.stall(a, 1, false, true)));
    sim.cues.atNext("call", a, 1, () -> fail("The call has left after its node agreed to move"));

    new Resizer(sim, sim.faults).remove();
    sim.poll(
        "the move",
        () -> {
          Mover.drainLast(sim);
          return !deaf.isEmpty();
        });
    sim.world.runFor(World.SECOND);

    deaf.get(0).heal();
    caller.steps.add(() -> a.core.release(caller.strand, own));
    sim.await("the call", caller.steps::isEmpty);
    assertThat(results).containsExactly(1L, 2L, 3L);
    sim.poll("the removal", () -> sim.stripes.get(1).active().status().isRemoved());
  }

  private void callWithALateSave(CounterThread caller) {
    Faults.Fault late = sim.faults.stall(a, 1, true, false);
    sim.world.after(5 * World.MILLISECOND, late::heal);
    caller.callAtOnce();
  }

  private void removeItUnseen() {
    Faults.Fault pause = sim.faults.pause(a);
    sim.servers.forEach(server -> sim.faults.reset(a, server));
    new Resizer(sim, sim.faults).remove();
    sim.poll("the removal", this::drainsAndIsRemoved);
    pause.heal();
    sim.poll("a to join", () -> a.core.memberships().count() == 1 && a.hasLease());
    aWhile();
  }
}

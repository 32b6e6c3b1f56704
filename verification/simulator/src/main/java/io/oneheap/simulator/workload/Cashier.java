package io.oneheap.simulator.workload;

import io.oneheap.HeapException;
import io.oneheap.node.delegation.Run;
import io.oneheap.node.state.Slots;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A node's thread for delegated calls. Now and then it declines one, or undoes a whole run. */
final class Cashier extends TillWorker {
  private final Garden garden;
  private @Nullable Run run;

  Cashier(SimulatedCluster cluster, SimulatedNode node, Tills tills, Garden garden) {
    super(cluster, node, tills);
    this.garden = garden;
  }

  void start() {
    await(
        () -> {
          Run ended = run;
          run = null;
          inHand.clear();
          return core.nextRun(strand, ended);
        },
        next -> {
          run = next;
          inHand.add(next);
          serve(next);
        });
  }

  private void serve(Run current) {
    @Nullable Object[] arguments = current.next();
    if (arguments == null) {
      start();
      return;
    }
    if (world.oneIn(100)) {
      current.decline();
    } else {
      Tills.Call call = tills.call((Integer) Objects.requireNonNull(arguments[0]));
      runBody(current.strand(), call, body -> answer(current, body));
    }
    run(() -> serve(current));
  }

  /** The answer may hold the only reference to a new object. */
  private void answer(Run current, Tills.Body body) {
    if (world.oneIn(200)) {
      cluster.trace.note(node, "cashier undoes a run");
      current.undo();
    } else if (garden.isOpen() && garden.hasRoom() && world.oneIn(4)) {
      long id = garden.newPlant();
      current.answer(body.batch.marker, core.create(id, 1, Slots.of(id, null, null)));
    } else {
      current.answer(body.batch.marker, null);
    }
  }

  @Override
  public void failed(HeapException failure, long sinceNanos) {
    Objects.requireNonNull(run).undo();
    start();
  }
}

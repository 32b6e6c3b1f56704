package io.oneheap.simulator.workload;

import io.oneheap.node.engine.delegation.Run;
import io.oneheap.node.section.ShippedBody;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.Cues;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.world.World;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A thread that can run the body of a call on one of the {@link Tills}. */
public abstract class TillWorker extends Worker {
  final Tills tills;

  public TillWorker(SimulatedCluster cluster, SimulatedNode node, Tills tills) {
    super(cluster, node);
    this.tills = tills;
  }

  /** Undoes a run's present body, and returns true, if it has thrown for want of a copy. */
  public static boolean undoIfSteppedAside(@Nullable Run run) {
    ShippedBody body = run == null ? null : run.strand().shipped;
    if (run == null || body == null || body.missing == null || body.missingMode != Mode.NONE) {
      return false;
    }
    run.undo();
    return true;
  }

  /** Runs a body as a strand that holds the till's lock. */
  final void runBody(Strand holder, Tills.Call call, Consumer<Tills.Body> then) {
    read(
        holder,
        call.till,
        till -> {
          Tills.Body body = tills.newBody(call, till);
          cluster.trace.note(node, "body runs", body);
          if (call.purse != 0) {
            read(holder, call.purse, purse -> body.purseHeld = purse.get(0));
          }
          steps.add(() -> calls.set(holder, node.handle(call.till), 0, body.batch.marker));
          if (world.oneIn(10)) {
            run(() -> cluster.cues.reach(Cues.INSIDE_A_LOCK, node.host()));
            sleep(world.oneIn(200) ? 4 * World.SECOND : World.MILLISECOND);
          }
          run(() -> then.accept(body));
        });
  }
}

package io.oneheap.simulator.workload;

import io.oneheap.HeapException;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.trace.Promise;
import io.oneheap.simulator.world.World;
import java.util.function.BooleanSupplier;

/** A thread that needs one stripe only, and so must be served whatever befalls the others. */
public final class Bystander extends Worker {
  private static final long LIMIT_NANOS = 2 * World.SECOND;

  /** A new active, or a new owner, may wait a lease for nodes that are missing. */
  private static final long AFTERMATH_NANOS = 4 * World.SECOND;

  private final long bucket;
  private final BooleanSupplier stopped;
  private int sections;

  /** It works on a bucket of its own, until it is stopped. */
  public Bystander(SimulatedCluster cluster, SimulatedNode node, BooleanSupplier stopped) {
    super(cluster, node);
    this.stopped = stopped;
    int stripe = cluster.drawStripe().index % cluster.topology.count();
    this.bucket = Ids.bucket(world.between(1 << 10, 1 << 20) << 40 | stripe);
    steps.drive(() -> 0, this::rest);
  }

  /** Starts the next section after a while. */
  public void rest() {
    if (!stopped.getAsBoolean() && !node.isLeaving()) {
      sleep(World.SECOND);
      run(this::work);
    }
  }

  private void work() {
    if (stopped.getAsBoolean() || (sections == 0 && !node.hasLease(cluster.owners.of(bucket)))) {
      return;
    }
    int section = sections;
    long beganNanos = world.nowNanos();
    world.after(LIMIT_NANOS, () -> checkServed(sections > section, beganNanos, "still waits"));
    Handle handle = node.handle(bucket);
    read(strand, bucket, unused -> {});
    steps.add(() -> calls.acquire(strand, handle, Mode.WRITE));
    steps.add(() -> calls.set(strand, handle, 0, true));
    steps.add(() -> calls.release(strand, handle));
    run(() -> sections++);
  }

  @Override
  public void failed(HeapException failure, long sinceNanos) {
    sections++;
    checkServed(cluster.storeMayFill(), sinceNanos, "got " + failure);
    Handle handle = node.handle(bucket);
    if (strand.holds(handle)) {
      steps.add(() -> calls.release(strand, handle));
    }
  }

  private void checkServed(boolean served, long sinceNanos, String otherwise) {
    int stripe = cluster.owners.of(bucket);
    Promise.PROGRESS.check(
        served
            || cluster.owners.hasMovedSince(bucket, sinceNanos - AFTERMATH_NANOS)
            || !node.isAlive()
            || node.isLeaving()
            || cluster.excuses.hasHadTrouble(node, stripe, sinceNanos - AFTERMATH_NANOS),
        "a thread of %s needs only stripe %d, which is well, and %s",
        node,
        stripe,
        otherwise);
  }
}

package io.oneheap.simulator.workload;

import static java.util.Objects.requireNonNull;

import io.oneheap.HeapException;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.SlotSource;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.trace.Promise;
import io.oneheap.simulator.world.World;
import java.util.function.LongConsumer;

/** A thread that reads or raises a count in two fields, mostly under their object's own lock. */
final class Counter extends Worker {
  private static final long WRONG_LOCK = Ids.named(77L << 40 | 1);

  private final Counts counts;
  private final long object;
  private long lock;
  private boolean dozing = true;

  Counter(SimulatedCluster cluster, SimulatedNode node, Counts counts) {
    super(cluster, node);
    this.counts = counts;
    this.object = cluster.layout.counter;
    steps.drive(() -> world.oneIn(4) ? world.between(0, World.MILLISECOND / 2) : 0, this::rest);
  }

  void rouse() {
    if (dozing) {
      rest();
    }
  }

  private void rest() {
    dozing = node.isLeaving() || !counts.startsSection();
    if (!dozing) {
      sleep(2 * World.MILLISECOND);
      run(this::section);
    }
  }

  private void section() {
    lock = world.oneIn(6) ? WRONG_LOCK : object;
    long least = counts.highestUnder(lock);
    boolean writes = !world.oneIn(4);
    steps.add(() -> calls.acquire(strand, node.handle(lock), Mode.WRITE));
    readField(
        world.oneIn(2) ? 0 : 1,
        seen -> {
          long count = writes ? seen + 1 : seen;
          if (writes) {
            write(count);
          }
          steps.add(() -> calls.release(strand, node.handle(lock)));
          run(
              () -> {
                Promise.ACQUIRER_SEES_EARLIER_RELEASES.check(
                    seen >= least, "%s saw the count %d after %d", node, seen, least);
                counts.returned(lock, count, writes);
              });
        });
  }

  private void write(long count) {
    Handle handle = node.handle(object);
    steps.add(() -> calls.set(strand, handle, 1, count));
    steps.add(() -> strand.setAgain(handle, 0, count) || calls.set(strand, handle, 0, count));
    readField(
        1,
        own ->
            Promise.NO_LOST_UPDATE.check(
                own == count, "%s wrote %d, and read %d", node, count, own));
  }

  private void readField(int slot, LongConsumer then) {
    await(
        () -> {
          Handle handle = node.handle(object);
          SlotSource source =
              strand.stall.isWaiting() ? null : strand.readView().cleanSource(handle);
          source = source != null ? source : calls.read(strand, handle, slot);
          return source == null ? null : (Long) requireNonNull(source.get(slot));
        },
        then::accept);
  }

  @Override
  public void failed(HeapException failure, long sinceNanos) {
    if (strand.holds(node.handle(lock))) {
      steps.add(() -> calls.release(strand, node.handle(lock)));
    }
  }
}

package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.oneheap.HeapException;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.simulator.workload.TillWorker;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

/** A release that waits is repeated at each wake-up, while nothing else can use its node's core. */
class WaitingBatchScenariosTest extends StripesStory {
  private static final long ENTRY = Ids.bucket(400L << 40);
  private static final long OTHER_ENTRY = Ids.bucket(401L << 40);
  private static final long SHEET = Ids.of(Ids.WELL_KNOWN_SERIALS, 1);
  private static final int CELLS = 50_000;

  @Test
  void aLargeBatchThatWaitsForACopyIsNotCheckedAgainAndAgain() {
    begin(TWO_STRIPES.withStripes(3));
    Writer writer = new Writer(a, ENTRY, a.core.create(SHEET, 1, Slots.of(new Object[CELLS])));
    writer.share();
    writer.fill(1, CELLS);
    Writer rival = new Writer(b, OTHER_ENTRY, b.handle(SHEET));
    rival.fill(0, 1);
    rival.release();
    rival.finish();
    aWhile();
    for (int stripe = 1; stripe < 3; stripe++) {
      sim.faults.cutOff(a, stripe);
      a.lastWire(stripe).lose();
    }
    aWhile();
    long idleBytes = allocatedInFetches();
    writer.release();
    aWhile();

    assertThat(allocatedInFetches() - idleBytes).isLessThan(40L * CELLS);

    assertThat(writer.steps.isEmpty()).as("the release is done").isFalse();
    sim.faults.healAll();
    writer.finish();
  }

  /** Each copy that comes wakes the release. The whole simulation runs on this thread. */
  private long allocatedInFetches() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    for (int i = 0; i < 20; i++) {
      succeeds(b.thread().increment(one.field()));
      succeeds(a.thread().readLocked(one.field()));
    }
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  private final class Writer extends TillWorker {
    private final Handle entry;
    private final Handle map;
    private final Handle sheet;

    Writer(SimulatedNode node, long lock, Handle sheet) {
      super(sim, node, sim.tills);
      entry = node.handle(lock);
      map = node.handle(HeapLayout.ROOT);
      this.sheet = sheet;
    }

    void share() {
      steps.add(() -> core.acquire(strand, entry, Mode.WRITE));
      steps.add(() -> core.set(strand, entry, BucketLayout.OWNER, map));
      steps.add(() -> core.set(strand, entry, BucketLayout.VALUE, sheet));
      release();
      finish();
    }

    void fill(int from, int to) {
      steps.add(() -> core.acquire(strand, entry, Mode.WRITE));
      steps.add(
          () -> {
            boolean done = true;
            for (int cell = from; done && cell < to; cell++) {
              done = core.set(strand, sheet, cell, 1L);
            }
            return done;
          });
      finish();
    }

    void release() {
      steps.add(() -> core.release(strand, entry));
    }

    void finish() {
      sim.await("the steps", steps::isEmpty);
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      throw failure;
    }
  }
}

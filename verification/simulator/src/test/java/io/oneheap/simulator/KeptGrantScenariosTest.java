package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedThread;
import org.junit.jupiter.api.Test;

/** A thread of {@code a} has read under an unshared lock, and {@code b} then wants to write. */
class KeptGrantScenariosTest extends StripesStory {
  private Strand reader;
  private Handle lock;

  @Test
  void theWriterWaitsUntilTheUnsharedLockIsLeft() {
    SimulatedThread writer = writerBehindReader();

    reader.reads.early.locks.exited();
    sim.world.runFor(SECOND / 10);

    assertThat(writer.isIdle()).isTrue();
  }

  @Test
  void aReaderThatGoesOnReadingKeepsItOutOnlyForAWhile() {
    SimulatedThread writer = writerBehindReader();

    int reads = 0;
    for (; reads < 100 && a.core.tryAcquire(reader, lock, Mode.READ); reads++) {
      sim.world.runFor(SECOND / 20);
      assertThat(a.core.release(reader, lock)).isTrue();
    }

    assertThat(reads).isBetween(2, 6);
    succeeds(writer);
    reader.reads.early.locks.exited();
  }

  private SimulatedThread writerBehindReader() {
    reader = a.core.newStrand(() -> {});
    lock = a.handle(one.lock());
    succeeds(a.thread().readLocked(one.field()));
    reader.reads.early.locks.entered();
    assertThat(a.core.acquire(reader, lock, Mode.READ) && a.core.release(reader, lock)).isTrue();

    SimulatedThread writer = b.thread().increment(one.field());
    sim.world.runFor(SECOND / 10);
    assertThat(writer.isIdle()).isFalse();
    return writer;
  }
}

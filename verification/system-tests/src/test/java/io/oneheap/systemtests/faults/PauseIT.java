package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A node is frozen past its lease. Its threads then run before its timer or its network can. */
class PauseIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  private static final int READERS = 8;

  /** Less than the wait for a lease to expire. */
  private static final Duration PAUSE = Duration.ofMillis(2500);

  static final class Flag {
    boolean raised;

    boolean isRaised() {
      return raised;
    }

    synchronized void set(boolean value) {
      raised = value;
    }
  }

  @Test
  void theFirstUnlockedReadAfterAPauseIsFresh() {
    TestNode paused = cluster.node();
    TestNode writer = cluster.node();
    writer.run(heap -> {});
    paused.run(heap -> flag(heap).set(false));
    List<Pending<Boolean>> reads = new ArrayList<>();
    for (int i = 0; i < READERS; i++) {
      int reader = i;
      reads.add(paused.submit(heap -> readAfterPause(flag(heap), reader)));
      Cue.awaitFrom(paused, reads.get(i), "reading " + i);
    }
    paused.process().freeze();
    try {
      writer.run(heap -> flag(heap).set(true)); // It gets the lock when the lease has expired.
    } finally {
      paused.process().thaw();
    }

    assertThat(reads).allMatch(Pending::get, "sees the write");
  }

  /** Half of the readers read in a call, and half outside any. */
  private static boolean readAfterPause(Flag flag, int reader) {
    for (long last = System.nanoTime(); ; ) {
      long now = System.nanoTime();
      boolean raised = reader % 2 == 0 ? flag.isRaised() : flag.raised;
      if (raised || now - last > PAUSE.toNanos()) {
        return raised;
      }
      last = now;
      Cue.give("reading " + reader);
      LockSupport.parkNanos(1_000_000);
    }
  }

  private static Flag flag(Heap heap) {
    return heap.root("flag", Flag::new);
  }
}

package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.object.TryKind;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedThread;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A try fails for a thread that is inside the lock, and not for one that only waits. */
class TryScenariosTest extends StripesStory {
  /** One thread's try of lock {@code one}. */
  private final class Try {
    private final SimulatedNode node;
    private final Strand strand;
    private final Mode mode;

    Try(SimulatedNode node, Mode mode, TryKind kind) {
      this.node = node;
      this.mode = mode;
      strand = node.core.newStrand(() -> {});
      strand.waiter.tryKind = kind;
    }

    @Nullable Boolean step() {
      return node.core.acquireUnlessUsed(strand, node.handle(one.lock()), mode);
    }

    /** Returns null if it is still waiting. */
    @Nullable Boolean result() {
      Boolean taken = step();
      for (int i = 0; i < 3 && taken == null; i++) {
        aWhile();
        taken = step();
      }
      return taken;
    }

    void leave() {
      while (!node.core.release(strand, node.handle(one.lock()))) {
        aWhile();
      }
    }
  }

  @Test
  void aTryWaitsBehindAnotherThatHasYetToGetTheLock() {
    succeeds(b.thread().increment(one.field()));
    Try first = new Try(a, Mode.WRITE, TryKind.IN_TURN);
    Try second = new Try(a, Mode.WRITE, TryKind.IN_TURN);
    assertThat(first.step()).isNull();
    assertThat(second.step()).isNull();

    assertThat(first.result()).isTrue();
    assertThat(second.step()).isFalse();
    first.leave();
  }

  /** The reader's node has had the lock for reading, or for writing. */
  @ParameterizedTest
  @CsvSource({"0,0,false", "0,1,false", "1,0,false", "1,1,false", "1,1,true", "0,1,true"})
  void aReaderPassesAWriterThatWaits(int writersNode, int triersNode, boolean hasWritten) {
    List<SimulatedNode> nodes = List.of(a, b);
    if (hasWritten) {
      succeeds(a.thread().increment(one.field()));
    }
    SimulatedThread reader = ran(a.thread().lock(one.lock(), Mode.READ));
    SimulatedThread writer = nodes.get(writersNode).thread().increment(one.field());
    waits(writer);

    Try passing = new Try(nodes.get(triersNode), Mode.READ, TryKind.PASSING);
    assertThat(passing.result()).isTrue();
    succeeds(reader.unlock(one.lock()));
    waits(writer);
    passing.leave();
    succeeds(writer);
  }

  @Test
  void butNotOneThatIsInside() {
    SimulatedThread writer = ran(a.thread().lock(one.lock()));
    assertThat(new Try(a, Mode.READ, TryKind.PASSING).result()).isFalse();
    assertThat(new Try(b, Mode.READ, TryKind.PASSING).result()).isFalse();
    succeeds(writer.unlock(one.lock()));
  }
}

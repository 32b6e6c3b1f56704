package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SmallServersIT {
  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          spec -> spec.withStripes(1).withJvm(TestCluster.jvm().plusOptions("-Xmx96m")));

  @Test
  void aLegalBatchThatTheServersHaveNoMemoryForIsRefusedByName() {
    TestNode node = cluster.node("-Xmx512m");

    assertThatThrownBy(() -> node.run(heap -> addMegabytes(heap, 40)))
        .isInstanceOf(BatchRefusedException.class)
        .hasMessageContainingAll("server's Java heap", "-Xmx");
    assertThat(node.<Integer>call(heap -> addMegabytes(heap, 10))).isEqualTo(10);
    cluster
        .servers()
        .servers()
        .forEach(server -> assertThat(server.log()).content().doesNotContain("OutOfMemory"));
  }

  private static int addMegabytes(Heap heap, int count) {
    List<byte[]> blocks = heap.root("blocks", () -> new ArrayList<>());
    synchronized (blocks) {
      for (int i = 0; i < count; i++) {
        blocks.add(new byte[1 << 20]);
      }
      return blocks.size();
    }
  }
}

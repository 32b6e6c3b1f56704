package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.junit.TestNode;
import io.oneheap.protocol.Release;
import io.oneheap.systemtests.harness.OtherRelease;
import io.oneheap.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Data from before the first fencing token is recovered, while an upgrade is not yet finished. */
class SecondLevelTokensIT {
  @TempDir static Path installed;

  @RegisterExtension
  static final TestCluster cluster = new TestCluster(SecondLevelTokensIT::withOlderServers);

  /** {@link OperationsIT} shows that refusal at level 3. */
  @Test
  @ExpectedToFail(
      value = "tokens-fall-after-restore: below level 3, no message tells a node of the doubt",
      withExceptions = AssertionError.class)
  void theFirstTokenIsRefusedUntilTheHighestIsNamed() {
    cluster.node().run(SecondLevelTokensIT::lock);
    LocalCluster servers = cluster.servers();
    servers.killAll();
    servers.restartFrom(servers.server(0).index());
    servers.startAll();
    servers.awaitServing();
    TestNode node = cluster.node();

    assertThatThrownBy(() -> node.call(SecondLevelTokensIT::token))
        .hasMessageContaining("oneheap tokens --highest-token");
  }

  private static ClusterSpec withOlderServers(ClusterSpec spec) {
    OtherRelease.install(installed, "0.2.0", Release.SECOND_LEVEL);
    return spec.withStripes(1).withJvm(spec.jvm().plusOptions(OtherRelease.optionFor(installed)));
  }

  private static List<String> lock(Heap heap) {
    return heap.root("lock", ArrayList::new);
  }

  private static long token(Heap heap) {
    Object lock = lock(heap);
    synchronized (lock) {
      return heap.fencingToken(lock);
    }
  }
}

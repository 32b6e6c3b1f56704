package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalServer;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Servers that still run, but badly. */
class SickServerIT {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path folder;

  @Test
  void anActiveThatRunsAFifthOfTheTimeHandsOverAndNoCallFails() {
    Traffic traffic = Traffic.start(cluster.node());
    LocalServer slow = cluster.servers().active();

    for (int round = 0; round < 300 && slow.awaitStatus().isActive(); round++) {
      slow.freeze();
      Await.sleep(Duration.ofMillis(160));
      slow.thaw();
      Await.sleep(Duration.ofMillis(40));
    }

    assertThat(cluster.servers().active()).isNotEqualTo(slow);
    assertThat(logOf(slow)).contains("it answers both mirrors late");
    assertThat(traffic.stop()).isPositive();
  }

  @Test
  void aServerWithNoFileDescriptorsLeftDoesNotBlameItsDisk() throws Exception {
    Traffic traffic = Traffic.start(cluster.node());
    LocalServer mirror = cluster.servers().mirrors().get(0);
    String pid = "--pid=" + mirror.awaitStatus().pid();

    assertThat(new ProcessBuilder("prlimit", pid, "--nofile=3:").start().waitFor()).isZero();
    cluster.node().run(heap -> heap.root("enough for a new log file", () -> new byte[4 << 20]));
    Await.within(PATIENCE, () -> logOf(mirror).contains("file descriptors"));
    assertThat(new ProcessBuilder("prlimit", pid, "--nofile=1024:").start().waitFor()).isZero();

    assertThat(logOf(mirror)).contains("run out of file descriptors").doesNotContain("disk failed");
    cluster.servers().awaitServing();
    assertThat(traffic.stop()).isPositive();
  }

  @Test
  void aNodeReachesAServerThroughTheLastAddressOfItsName() throws IOException {
    Path hosts = folder.resolve("hosts");
    Files.writeString(hosts, "127.0.0.9 heap\n127.0.0.1 heap\n");
    NodeSpec spec =
        new NodeSpec(
            TestCluster.jvm().plusOptions("-Djdk.net.hosts.file=" + hosts),
            "io.oneheap.systemtests",
            cluster.servers().addresses().replace("127.0.0.1", "heap"));

    assertThat(cluster.node(spec).<Long>call(heap -> Tally.of(heap, "named").add(1))).isOne();
  }

  private static String logOf(LocalServer server) {
    try {
      return Files.readString(server.log());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

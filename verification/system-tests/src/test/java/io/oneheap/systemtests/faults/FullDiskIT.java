package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.oneheap.OutcomeUnknownException;
import io.oneheap.admin.client.Probe;
import io.oneheap.chaos.faults.Disks;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Two servers on a small real filesystem. It runs only where the user may mount one. */
class FullDiskIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int MORE_CRATES_THAN_FIT = 1000;

  /** The loading node's own count. */
  private static final AtomicInteger acknowledged = new AtomicInteger();

  @TempDir Path small;
  private boolean mounted;
  private List<LocalServer> cramped;

  @BeforeEach
  void moveTwoServersToTheSmallDisk() throws IOException {
    mounted = succeeds("mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", small.toString());
    assumeTrue(mounted || System.getenv("CI") != null, "This user may not mount a tmpfs");
    assertThat(mounted).as("CI may mount a tmpfs").isTrue();
    LocalCluster servers = cluster.servers();
    servers.stopAll();
    cramped = servers.servers().subList(0, 2);
    for (LocalServer server : cramped) {
      Path moved = small.resolve("server-" + server.index());
      Disks.copy(server.directory(), moved);
      server.wipe();
      Files.createSymbolicLink(server.directory(), moved);
    }
    servers.startAll();
    servers.awaitServing();
  }

  @AfterEach
  void unmount() throws IOException {
    if (mounted) {
      cluster.servers().killAll();
      assertThat(succeeds("umount", small.toString())).isTrue();
    }
  }

  @Test
  void aDiskWarnsThenAcknowledgesNothingFalselyAndFreeingSpaceRestoresService() throws IOException {
    cramped.forEach(server -> awaitWarning(server, "free"));
    TestNode node = cluster.node("-Doneheap.timeout=3s");
    node.run(heap -> Freight.crates(heap));
    Path ballast = small.resolve("ballast");
    assertThatThrownBy(() -> fill(ballast)).hasMessageContaining("No space left");

    assertThatThrownBy(
            () ->
                node.run(
                    heap -> {
                      for (int n = 0;
                          n < MORE_CRATES_THAN_FIT;
                          n = acknowledged.incrementAndGet()) {
                        Freight.load(heap, n, n + 1);
                      }
                    }))
        .isInstanceOf(OutcomeUnknownException.class);
    assertThat(
            Await.within(PATIENCE, () -> cramped.stream().anyMatch(s -> warns(s, "No space left"))))
        .isTrue();
    int saved = node.call(heap -> acknowledged.get());

    node.process().kill();
    Files.delete(ballast);
    TestNode next = cluster.node("-Doneheap.connect.timeout=2min");
    next.run(heap -> Freight.load(heap, saved, saved + 2));
    cluster.servers().killAll();
    cluster.servers().startAll();
    cluster.servers().awaitServing();
    cluster.node().run(heap -> Freight.verify(heap, saved + 2));
  }

  @Test
  void noServerIsSafeToStopWhileAnothersDiskIsFull() {
    LocalCluster servers = cluster.servers();
    Supplier<Probe.Verdict> mayStop =
        () -> Probe.SAFE_TO_STOP.check(servers.server(2).address(), servers.security());
    assertThat(Await.within(PATIENCE, () -> mayStop.get().ok())).isTrue();

    assertThatThrownBy(() -> fill(small.resolve("ballast"))).hasMessageContaining("No space left");

    assertThat(Await.within(PATIENCE, () -> mayStop.get().reason().contains("disk"))).isTrue();
  }

  private static void fill(Path file) throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      while (true) {
        out.write(new byte[1 << 20]);
      }
    }
  }

  private static void awaitWarning(LocalServer server, String text) {
    assertThat(Await.within(PATIENCE, () -> warns(server, text))).as("%s warns", server).isTrue();
  }

  private static boolean warns(LocalServer server, String text) {
    return server
        .status()
        .filter(status -> status.warnings().toString().contains(text))
        .isPresent();
  }

  private static boolean succeeds(String... command) throws IOException {
    return new ProcessBuilder(command).start().onExit().join().exitValue() == 0;
  }
}

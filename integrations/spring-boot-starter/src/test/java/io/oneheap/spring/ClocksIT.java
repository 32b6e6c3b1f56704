package io.oneheap.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.oneheap.cluster.Await;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes whose wall clocks libfaketime moves. Sessions last for half an hour. */
@Timeout(300)
class ClocksIT {
  private final List<SiteNode> nodes = new ArrayList<>();
  private LocalCluster servers;

  @TempDir private Path directory;

  @AfterEach
  void stop() {
    nodes.forEach(node -> node.process().kill());
    if (servers != null) {
      servers.killAll();
    }
  }

  @Test
  void noWallClockEndsASession_andTheTimeWhenNoNodeRanCounts() throws Exception {
    Path library = libfaketime();
    assumeThat(library != null || System.getenv("CI") != null)
        .as("libfaketime is installed")
        .isTrue();
    assertThat(library).as("CI has installed libfaketime").isNotNull();
    servers = LocalCluster.start(directory, SiteNode.SERVERS);
    SiteNode keeper = launch(library, "keeper", 0);
    Client user = new Client();
    String id = user.get(keeper, "/open?lines=0");
    SiteNode other = launch(library, "other", 2);
    assertThat(user.get(other, "/id")).isEqualTo(id);

    for (int hours : new int[] {1, -1}) {
      step(keeper, "keeper", hours);
      Client newcomer = new Client();
      String newId = newcomer.get(keeper, "/open?lines=0");
      letASessionExpire(keeper, other);
      assertThat(List.of(user.get(keeper, "/id"), user.get(other, "/id"))).containsOnly(id);
      assertThat(newcomer.get(other, "/id")).isEqualTo(newId);
    }

    keeper.process().stop();
    letASessionExpire(other, other);
    assertThat(user.get(other, "/id")).isEqualTo(id);

    other.process().stop();
    SiteNode ahead = launch(library, "ahead", 3);
    assertThat(user.get(ahead, "/id")).isEqualTo(id);

    Client idler = new Client();
    idler.get(ahead, "/open?lines=0");
    idler.get(ahead, "/timeout?seconds=8");
    ahead.process().kill();
    servers.killAll();
    Thread.sleep(9000); // The time with no node is what is tested.
    servers.startAll();
    servers.awaitServing();
    SiteNode behind = launch(library, "behind", -3);
    assertThat(idler.get(behind, "/id")).isEqualTo("none");
    assertThat(user.get(behind, "/id")).isEqualTo(id);
  }

  private static void letASessionExpire(SiteNode sweeper, SiteNode used) {
    Client idler = new Client();
    String id = idler.get(used, "/open?lines=0");
    idler.get(used, "/timeout?seconds=1");
    assertThat(Await.within(Duration.ofSeconds(90), () -> sweeper.events("destroyed " + id) == 1))
        .isTrue();
  }

  private SiteNode launch(Path library, String name, int hours) throws IOException {
    Path java = Files.createDirectories(directory.resolve(name + "/bin")).resolve("java");
    Files.writeString(
        java,
        """
        #!/bin/sh
        export LD_PRELOAD='%s' FAKETIME_TIMESTAMP_FILE='%s' FAKETIME_CACHE_DURATION=1
        export FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0
        exec '%s' "$@"
        """
            .formatted(library, setClock(name, hours), SiteNode.JVM.java()));
    assertThat(java.toFile().setExecutable(true)).isTrue();
    Jvm jvm = SiteNode.JVM.withJavaHome(directory.resolve(name));
    SiteNode node = SiteNode.launch(servers, jvm);
    nodes.add(node);
    awaitClock(node.awaitServing(), hours);
    return node;
  }

  private void step(SiteNode node, String name, int hours) throws IOException {
    setClock(name, hours);
    awaitClock(node, hours);
  }

  private Path setClock(String name, int hours) throws IOException {
    Path next = Files.writeString(directory.resolve("next"), "%+dh\n".formatted(hours));
    return Files.move(next, directory.resolve(name + "/clock"), StandardCopyOption.ATOMIC_MOVE);
  }

  private static void awaitClock(SiteNode node, int hours) {
    assertThat(Await.within(Duration.ofSeconds(90), () -> hoursAhead(node) == hours)).isTrue();
  }

  private static long hoursAhead(SiteNode node) {
    return Math.round((node.number("/wallClock") - System.currentTimeMillis()) / 3_600_000.0);
  }

  /** Debian keeps it in a directory for each architecture. */
  private static Path libfaketime() throws IOException {
    try (Stream<Path> directories = Files.list(Path.of("/usr/lib"))) {
      return directories
          .map(each -> each.resolve("faketime/libfaketimeMT.so.1"))
          .filter(Files::exists)
          .findAny()
          .orElse(null);
    }
  }
}

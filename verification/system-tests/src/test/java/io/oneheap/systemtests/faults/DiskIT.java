package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.admin.client.Probe;
import io.oneheap.chaos.faults.Disks;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.TestNode;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Servers that return with blank or damaged disks. */
class DiskIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private LocalCluster servers;
  private TestNode node;

  @BeforeEach
  void startNode() {
    servers = cluster.servers();
    node = cluster.node();
  }

  /** The mirrors are frozen meanwhile, so the active is back before its death can be noticed. */
  @Test
  void anActiveThatReturnsBlankBeforeItIsMissedBecomesAMirror() {
    node.run(heap -> Freight.load(heap, 0, 10));
    Traffic traffic = Traffic.start(node);
    LocalServer blank = servers.active();
    List<LocalServer> mirrors = servers.mirrors();
    mirrors.forEach(LocalServer::freeze);
    blank.wipe();
    blank.start();
    assertThat(blank.awaitStatus().isInStep()).isFalse();
    mirrors.forEach(LocalServer::thaw);
    servers.awaitServing();

    assertThat(blank.awaitStatus().role()).isEqualTo("mirror");
    assertHeldBy(blank, 10, traffic.stop());
  }

  @Test
  void aMirrorWhoseFilesAreDeletedIsNoCopyUntilItHasRestarted() throws IOException {
    node.run(heap -> Freight.load(heap, 0, 10));
    LocalServer emptied = servers.mirrors().get(0);
    LocalServer other = servers.mirrors().get(1);
    Supplier<Probe.Verdict> mayStop =
        () -> Probe.SAFE_TO_STOP.check(other.address(), servers.security());
    for (Path file : Disks.files(emptied.directory())) {
      Files.deleteIfExists(file);
    }

    assertThat(Await.within(PATIENCE, () -> mayStop.get().reason().contains("disk"))).isTrue();
    assertThat(emptied.awaitStatus().warnings()).anyMatch(line -> line.contains("was deleted"));
    node.run(heap -> Freight.load(heap, 10, 11));

    emptied.kill();
    emptied.start();
    assertThat(Await.within(PATIENCE, () -> mayStop.get().ok())).isTrue();
  }

  @Test
  void aNewMirrorCatchesUpUnderLoadAndShowsProgress() {
    int crates = 1500;
    node.run(heap -> Freight.load(heap, 0, crates));
    Traffic traffic = Traffic.start(node);
    LocalServer newcomer = servers.mirrors().get(0);
    newcomer.wipe();
    newcomer.start();

    ServerStatus catchingUp =
        Await.value(
                PATIENCE,
                () ->
                    newcomer
                        .status()
                        .filter(s -> s.isInStep() || s.log().catchUp().matches(".*\\d.*")))
            .orElseThrow();
    assertThat(catchingUp.isInStep()).as("in step before it showed progress").isFalse();
    servers.awaitServing();
    assertHeldBy(newcomer, crates, traffic.stop());
  }

  /** Together the two would be a majority, but neither has the last change. */
  @Test
  void aBlankServerAndAStaleOneWaitForTheThird() {
    LocalServer keeper = servers.active();
    List<LocalServer> mirrors = servers.mirrors();
    node.run(heap -> Freight.load(heap, 0, 1));
    mirrors.get(0).kill();
    node.run(heap -> Freight.load(heap, 1, 2));
    keeper.kill();
    mirrors.get(1).wipe();
    mirrors.forEach(LocalServer::start);
    mirrors.forEach(LocalServer::awaitStatus);

    assertThat(Await.value(Duration.ofSeconds(4), servers::findActive)).isEmpty();
    keeper.start();
    servers.awaitServing();
    cluster.node().run(heap -> Freight.verify(heap, 2));
  }

  @Test
  void allThreeDieInMidWriteAndOneDiskIsDamaged() {
    node.run(heap -> Freight.load(heap, 0, 50));
    Traffic traffic = Traffic.start(node);
    Random random = new Random(1);
    LocalServer damaged = servers.active();

    servers.killAll();
    Disks.tear(largestFile(damaged), random);
    servers.startAll();
    servers.awaitServing();
    servers.killAll();
    Disks.flipBit(largestFile(damaged), random);
    servers.startAll();
    servers.awaitServing();

    assertHeldBy(damaged, 50, traffic.stop());
  }

  /** Restarts the heap from this one server's disk, and reads it all on a new node. */
  private void assertHeldBy(LocalServer server, int crates, long increments) {
    long saved = servers.active().awaitStatus().log().savedPosition();
    assertThat(Await.within(PATIENCE, () -> server.awaitStatus().log().savedPosition() >= saved))
        .isTrue();
    node.process().kill();
    servers.stopAll();
    servers.restartFrom(server.index());
    servers.startAll();
    servers.awaitServing();
    cluster
        .node()
        .run(
            heap -> {
              Freight.verify(heap, crates);
              assertThat(Tally.of(heap, Traffic.TALLY).read()).isEqualTo(increments);
            });
  }

  private static Path largestFile(LocalServer server) {
    return Disks.files(server.directory()).stream()
        .max(Comparator.comparingLong(file -> file.toFile().length()))
        .orElseThrow();
  }
}

package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.oneheap.HeapException;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.cluster.ServerDisks;
import io.oneheap.junit.TestNode;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Mistakes in setting up several stripes are refused, with their cause and remedy. */
class StripeSetupIT {
  private static final String ON_STRIPE_1 = "held0";

  @RegisterExtension
  final TestCluster cluster = new TestCluster(spec -> spec.withStripes(2).withSize(1));

  @TempDir Path folder;

  @Test
  void aChangedCountIsRefused_andRecoveringGivesEveryStripeTheNewId() {
    TestNode writer = cluster.node();
    writer.run(heap -> IntStream.range(0, 8).forEach(i -> Tally.of(heap, "t" + i).add(1)));
    writer.process().kill();
    LocalCluster servers = cluster.servers();
    servers.killAll();
    String data = servers.directory().resolve("server-0").toString();
    String address = servers.server(0).address().toString();

    assertThat(
            Program.oneheap(folder, "server", "--dir", data, "--servers", address, "--index", "0")
                .finish()
                .err())
        .contains(
            "belongs to a heap of 2 stripes, and the settings list 1 stripe",
            "List the heap's own stripes");
    assertThatThrownBy(
            () -> LocalCluster.open(servers.directory(), ClusterSpec.defaults().withStripes(3)))
        .hasMessageContaining("resize --stripes 3");

    assertThat(servers.restartFrom(0)).hasSize(2);
    servers.startAll();
    servers.awaitServing();
    assertThat(
            cluster
                .node()
                .<Long>call(
                    heap ->
                        IntStream.range(0, 8).mapToLong(i -> Tally.of(heap, "t" + i).read()).sum()))
        .isEqualTo(8);
  }

  @Test
  void aStripeThatWasWipedAndCreatedAnewServesNoNode() throws IOException {
    LocalCluster servers = cluster.servers();
    LocalServer wiped = servers.server(1);
    TestNode earlier = cluster.node();
    earlier.run(heap -> Tally.of(heap, ON_STRIPE_1).add(1));
    earlier.process().kill();
    wiped.wipe();
    ServerDisks.init(folder, 2);
    Files.createDirectories(wiped.directory());
    Files.copy(folder.resolve("stripe-1/identity"), wiped.directory().resolve("identity"));
    wiped.start();
    servers.awaitServing();

    Program.Outcome status =
        Program.oneheap(folder, "status", "--servers", servers.addresses()).finish();
    assertThat(status.exitCode()).isOne();
    assertThat(status.err()).contains("holds stripe 1 of the heap", "restore the whole heap");
    Program.Outcome up = Program.oneheap(folder, "up", "--dir=" + servers.directory()).finish();
    assertThat(up.exitCode()).isOne();
    assertThat(up.err()).contains("holds stripe 1 of the heap");
    TestNode node = cluster.node("-Doneheap.timeout=2s");
    assertThat(
            Await.within(
                Duration.ofMinutes(2), () -> failureOn(node).contains("restore the whole heap")))
        .isTrue();
    servers.killAll();
    assertThatThrownBy(() -> servers.restartFrom(0)).hasMessageContaining("Nothing was changed");
  }

  @Test
  void statusFailsForAStripeOnAnOlderDirectory_untilTheLossIsAccepted() throws IOException {
    LocalCluster servers = cluster.servers();
    LocalServer behind = servers.server(1);
    TestNode earlier = cluster.node();
    earlier.run(heap -> Tally.of(heap, ON_STRIPE_1).add(1));
    behind.kill();
    Path copy = folder.resolve("copy");
    RollbackIT.copy(behind.directory(), copy);
    behind.start();
    earlier.run(heap -> Tally.of(heap, ON_STRIPE_1).add(1));
    earlier.process().kill();
    behind.wipe();
    RollbackIT.copy(copy, behind.directory());
    behind.start();

    assertThat(
            Await.within(
                Duration.ofMinutes(1),
                () -> behind.status().filter(ServerStatus::lacksData).isPresent()))
        .isTrue();
    Program.Outcome status =
        Program.oneheap(folder, "status", "--servers", servers.addresses()).finish();
    assertThat(status.exitCode()).isOne();
    assertThat(status.err()).contains("Stripe 1 lacks data", "latest directories");
    assertThatThrownBy(servers::requireOneHeap).hasMessageContaining("Stripe 1 lacks data");

    servers.killAll();
    servers.restartFrom(0);
    servers.startAll();
    servers.awaitServing();
    assertThat(cluster.node().<Long>call(heap -> Tally.of(heap, ON_STRIPE_1).read())).isOne();
  }

  /** Fails if the node is served, since it would then take the lost root for a new one. */
  private static String failureOn(TestNode node) {
    return assertThrows(HeapException.class, () -> node.run(heap -> Tally.of(heap, ON_STRIPE_1)))
        .getMessage();
  }
}

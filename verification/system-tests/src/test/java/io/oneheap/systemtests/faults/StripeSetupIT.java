package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.cluster.ServerDisks;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Mistakes in setting up several stripes are refused, with their cause and remedy. */
class StripeSetupIT {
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
        .contains("belongs to a heap of 2 stripes, and the settings list 1 stripe", "restore it");
    assertThatThrownBy(
            () -> LocalCluster.open(servers.directory(), ClusterSpec.defaults().withStripes(3)))
        .hasMessageContaining("restore --local --stripes 3");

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
    assertThatThrownBy(() -> cluster.node().run(heap -> Tally.of(heap, "any")))
        .hasMessageContaining("restore the whole heap");
    servers.killAll();
    assertThatThrownBy(() -> servers.restartFrom(0)).hasMessageContaining("Nothing was changed");
  }
}

package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.HeapUnavailableException;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Every server is put back to a copy of its directory, while a node runs on. */
class RollbackIT {
  @RegisterExtension final TestCluster cluster = TestCluster.ofStripes(1);

  @Test
  void aNodeThatHasSeenLostChangesStaysOutHoweverFarTheStampsRise(@TempDir Path copies)
      throws IOException {
    LocalCluster servers = cluster.servers();
    TestNode old = cluster.node("-Doneheap.timeout=5s");
    old.run(heap -> Tally.of(heap, "kept").add(1));
    servers.servers().forEach(LocalServer::freeze);
    for (LocalServer server : servers.servers()) {
      copy(server.directory(), copies.resolve("server-" + server.index()));
    }
    servers.servers().forEach(LocalServer::thaw);
    old.run(heap -> Tally.of(heap, "kept").add(1));

    servers.killAll();
    for (LocalServer server : servers.servers()) {
      server.wipe();
      copy(copies.resolve("server-" + server.index()), server.directory());
    }
    old.process().freeze();
    servers.startAll();
    servers.awaitServing();
    TestNode young = cluster.node();
    young.run(
        heap -> {
          for (int i = 0; i < 100; i++) {
            Tally.of(heap, "new").add(1);
          }
        });
    old.process().thaw();

    assertThatThrownBy(() -> old.run(heap -> Tally.of(heap, "kept").add(1)))
        .isInstanceOf(HeapUnavailableException.class);
    assertThat(servers.active().log()).content().contains("has lost saved changes");
    assertThat(young.<Long>call(heap -> Tally.of(heap, "kept").read())).isEqualTo(1);
  }

  private static void copy(Path from, Path to) throws IOException {
    Files.createDirectories(to);
    try (Stream<Path> files = Files.list(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(file.getFileName()));
      }
    }
  }
}

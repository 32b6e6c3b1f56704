package io.oneheap.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.oneheap.protocol.net.StripeId;
import io.oneheap.replication.disk.FileDirectory;
import io.oneheap.replication.storage.Survivor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerDisksTest {
  @TempDir Path data;

  @Test
  void theStripesThatRootCreatesGoToTheOwnerOfTheDataDirectory() throws IOException {
    assumeTrue(Files.getAttribute(data, "unix:uid").equals(0), "only root can give files away");
    Files.setAttribute(data, "unix:uid", 4321);

    ServerDisks.init(data, 2);

    try (Stream<Path> all = Files.walk(data)) {
      assertThat(all)
          .hasSizeGreaterThan(3)
          .allSatisfy(path -> assertThat(Files.getAttribute(path, "unix:uid")).isEqualTo(4321));
    }
  }

  @Test
  void aRecoveryThatFailsHalfWayCanBeRepeated() throws IOException {
    long before = ServerDisks.init(data, 3);
    for (String stripe : List.of("stripe-1", "stripe-2")) {
      Path obstacle = Files.createDirectories(data.resolve(stripe + "/identity.draft/in-the-way"));
      assertThatThrownBy(() -> ServerDisks.restartFrom(data)).hasMessageContaining("Could not");
      Directories.delete(obstacle.getParent());
    }

    List<Survivor> survivors = ServerDisks.restartFrom(data);

    assertThat(survivors.stream().map(one -> StripeId.heap(one.newHeap())).distinct())
        .hasSize(1)
        .doesNotContain(before);
    assertThat(data.resolve("recovering")).doesNotExist();
  }

  @Test
  void aServerThatNoPidFileNamesIsNotTakenForStopped() throws IOException {
    ClusterProperties.choose(ClusterSpec.defaults()).write(data);
    LocalCluster cluster = LocalCluster.open(data, ClusterSpec.defaults());

    try (FileDirectory unused = FileDirectory.open(cluster.server(1).directory())) {
      assertThatThrownBy(cluster::requireDirectoriesFree).hasMessageContaining("server-1");
      assertThatThrownBy(() -> cluster.restartFrom(0)).hasMessageContaining("still uses");
    }
    cluster.requireDirectoriesFree();
  }
}

package io.oneheap.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.oneheap.protocol.net.StripeId;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.RecordReader;
import io.oneheap.replication.disk.FileDirectory;
import io.oneheap.replication.storage.DirectoryContents;
import io.oneheap.replication.storage.Survivor;
import io.oneheap.store.ObjectStore;
import io.oneheap.stripe.backup.LostTokens;
import io.oneheap.stripe.commit.LostNumbers;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.locks.Tokens;
import io.oneheap.stripe.metrics.Counters;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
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
      assertThatThrownBy(() -> ServerDisks.restartFrom(data, LostTokens.UNKNOWN))
          .hasMessageContaining("Could not");
      Directories.delete(obstacle.getParent());
    }

    List<Survivor> survivors = ServerDisks.restartFrom(data, LostTokens.UNKNOWN);

    assertThat(survivors.stream().map(one -> StripeId.heap(one.newHeap())).distinct())
        .hasSize(1)
        .doesNotContain(before);
    assertThat(data.resolve("recovering")).doesNotExist();
  }

  @Test
  void aRestoreRisesAboveRecoveriesInQuickSuccession() throws IOException {
    long backup = Tokens.eraAt(Instant.now());
    ServerDisks.init(data, 1);
    for (int i = 0; i < 3; i++) {
      ServerDisks.restartFrom(data, LostTokens.UNKNOWN);
    }

    SavedState state =
        new SavedState(new ObjectStore(ByteBuffer::allocate), id -> true, new Counters());
    try (FileDirectory directory = FileDirectory.open(data)) {
      DirectoryContents log = DirectoryContents.load(directory);
      var reader = new RecordReader(next -> {}, (position, record) -> state.apply(record, null));
      long end = log.history().end().position();
      log.segments().readBlocks(directory, 0, end, Block.MAX_BYTES).forEach(reader::read);
    }

    long restored = LostNumbers.eraAfter(backup, backup, Tokens.eraAt(Instant.now()) + 1, 0);
    assertThat(state.tokenEra()).isGreaterThan(backup).isLessThan(restored);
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

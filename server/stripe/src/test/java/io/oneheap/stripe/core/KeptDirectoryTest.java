package io.oneheap.stripe.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.protocol.message.Role;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.storage.DataDirectory;
import io.oneheap.stripe.backup.LostTokens;
import io.oneheap.stripe.backup.Restriping;
import io.oneheap.stripe.memory.MemoryDirectory;
import io.oneheap.stripe.settings.GarbageSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stripe 1 starts again from a copy of the directory that it began with. */
class KeptDirectoryTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 1 << 30})
  void aStripeThatWasInUseServesNoNode(long snapshotAfterBytes) throws IOException {
    TestHeap heap = newHeap(snapshotAfterBytes);
    heap.stripe(1).node().frozen = true;
    heap.stripe(1).pass(2_000);

    startOnTheCopy(heap.stripe(1));
    heap.stripe(0).failOver();

    assertThat(serves(heap.stripe(1))).isFalse();
    assertThat(heap.stripe(1).status().warnings())
        .anyMatch(line -> line.contains("another stripe has seen it save"));
  }

  @Test
  void aBackupOfItIsRefused(@TempDir Path folder) throws IOException {
    TestHeap heap = newHeap(1 << 30);
    heap.stripe(1).node().frozen = true;
    heap.stripe(1).pass(2_000);
    Restriping.requireEveryStripe(TestBackup.write(heap, folder));

    startOnTheCopy(heap.stripe(1));
    heap.stripe(1).awaitServing();
    Path file = TestBackup.write(heap, folder);

    assertThatThrownBy(() -> Restriping.requireEveryStripe(file))
        .hasMessageContaining("lacks the data of stripe 1");
    assertThatThrownBy(
            () ->
                Restriping.restore(
                    file,
                    (done, all) -> {},
                    Instant.EPOCH,
                    LostTokens.UNKNOWN,
                    List.of(chunk -> {})))
        .hasMessageContaining("lacks the data of stripe 1");
  }

  @Test
  void aStripeThatTheFirstNodeHasYetToReachServes() throws IOException {
    TestHeap heap = newHeap(1 << 30);
    heap.stripe(0).node();
    heap.stripe(1).pass(2_000);

    startOnTheCopy(heap.stripe(1));

    assertThat(serves(heap.stripe(1))).isTrue();
  }

  private static TestHeap newHeap(long snapshotAfterBytes) {
    var replica = ReplicaSettings.DEFAULTS.withSnapshotAfterBytes(snapshotAfterBytes);
    return new TestHeap(2, 1, 1L << 30, replica, GarbageSettings.DEFAULTS);
  }

  private static void startOnTheCopy(TestStripe stripe) throws IOException {
    MemoryDirectory copy = new MemoryDirectory();
    DataDirectory.createHeap(copy, stripe.status().heap());
    stripe.restart(stripe.active(), copy);
  }

  private static boolean serves(TestStripe stripe) {
    stripe.awaitServing();
    TestNode node = stripe.stranger();
    node.connect(stripe.active());
    stripe.pass(2_000);
    return node.roles.stream().anyMatch(Role::active);
  }
}

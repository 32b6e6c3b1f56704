package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.Edits.ref;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.message.Role;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.backup.Restriping;
import io.oneheap.stripe.memory.MemoryDirectory;
import io.oneheap.stripe.settings.GarbageSettings;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Stripe 0 starts from a copy that lacks its latest map, whose one bucket lies on stripe 1. */
class OlderDirectoryTest {
  private static final int ROOT = 1;
  private static final int MAP = (int) Ids.WELL_KNOWN_SERIALS;

  private final TestHeap heap =
      new TestHeap(2, 1, 1L << 30, ReplicaSettings.DEFAULTS, new GarbageSettings(4096, 0, 0, 0, 0));
  private final TestStripe first = heap.stripe(0);
  private final TestStripe second = heap.stripe(1);
  private final TestNode onFirst = first.node();
  private final TestNode onSecond = second.node();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDetourHarmsNothing(boolean bothRestart) throws IOException {
    MemoryDirectory older = copyAndGoOn(1_000);
    MemoryDirectory latest = first.active().directory;

    first.restart(first.active(), older);
    if (bothRestart) {
      second.failOver();
    }

    assertThat(serves(first)).isFalse();
    first.pass(20_000);
    assertThat(second.status().contents().objects()).isOne();
    assertThat(first.status().lacksData()).isTrue();
    assertThat(serves(second)).isTrue();

    first.restart(first.active(), latest);

    assertThat(serves(first)).isTrue();
    assertThat(first.status().lacksData()).isFalse();
    long cycles = second.status().counters().garbageCycles();
    heap.await(() -> second.status().counters().garbageCycles() > cycles + 1);
    assertThat(second.status().contents().objects()).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "old-stripe-frees-healthy-data: no other stripe had heard of what the copy lacks",
      withExceptions = AssertionError.class)
  void norDoesItIfTheCopyLacksOnlyTheLastInstant() throws IOException {
    MemoryDirectory older = copyAndGoOn(0);
    MemoryDirectory latest = first.active().directory;

    first.restart(first.active(), older);
    first.pass(20_000);
    first.restart(first.active(), latest);

    assertThat(second.status().contents().objects()).isOne();
  }

  @Test
  void aBackupOfItIsRefused(@TempDir Path folder) throws IOException {
    MemoryDirectory older = copyAndGoOn(1_000);
    first.restart(first.active(), older);
    first.awaitServing();

    Path file = TestBackup.write(heap, folder);

    assertThatThrownBy(() -> Restriping.requireEveryStripe(file))
        .hasMessageContaining("lacks the data of stripe 0");
  }

  @Test
  void aCopyThatLacksOnlyRestartsServes() throws IOException {
    onFirst.save(edits().create(ROOT, 0));
    MemoryDirectory copy = TestStripe.copyOf(first.active().directory);
    first.failOver();
    first.failOver();
    first.pass(2_000);

    first.restart(first.active(), copy);

    assertThat(serves(first)).isTrue();
  }

  @Test
  void aStripeThatStartsWhileAnotherIsCutOffServes() {
    onFirst.save(edits().create(ROOT, 0));
    heap.holdLinks(true);

    first.failOver();

    assertThat(serves(first)).isTrue();
  }

  @Test
  void theWaitForAnotherStripeCostsNoNodeItsLease() {
    heap.holdLinks(true);
    first.failOver();
    onFirst.frozen = true;
    first.pass(4_000);

    onFirst.checkIn(stripe -> {});

    onFirst.hears("welcome 0");
  }

  private MemoryDirectory copyAndGoOn(int millis) throws IOException {
    onFirst.save(edits().create(ROOT, 0));
    MemoryDirectory copy = TestStripe.copyOf(first.active().directory);
    onFirst.save(edits().set(id(ROOT), ref(MAP)).create(MAP));
    onSecond.save(edits().set(Ids.bucket(Ids.of(MAP, 1)), ref(MAP), "key", "value"));
    first.pass(millis);
    onFirst.frozen = true;
    onSecond.frozen = true;
    return copy;
  }

  private static boolean serves(TestStripe stripe) {
    stripe.awaitServing();
    TestNode node = stripe.stranger();
    node.connect(stripe.active());
    stripe.pass(4_000);
    return node.roles.stream().anyMatch(Role::active);
  }
}

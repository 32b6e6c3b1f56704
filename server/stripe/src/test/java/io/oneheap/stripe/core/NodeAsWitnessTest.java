package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.Edits.ref;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.memory.MemoryDirectory;
import io.oneheap.stripe.settings.GarbageSettings;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/**
 * Stripe 0 starts from a copy that lacks a map, whose one bucket lies on stripe 1. The stripes were
 * cut off from each other when it was made, so only its node knows.
 */
class NodeAsWitnessTest {
  private static final int ROOT = 1;
  private static final int MAP = (int) Ids.WELL_KNOWN_SERIALS;

  private final TestHeap heap =
      new TestHeap(2, 1, 1L << 30, ReplicaSettings.DEFAULTS, GarbageSettings.DEFAULTS);
  private final TestStripe first = heap.stripe(0);
  private final TestStripe second = heap.stripe(1);
  private final TestNode witness = first.node();
  private final MemoryDirectory latest = first.active().directory;

  NodeAsWitnessTest() throws IOException {
    TestNode onSecond = second.node();
    witness.save(edits().create(ROOT, 0));
    MemoryDirectory older = TestStripe.copyOf(latest);
    heap.holdLinks(true);
    first.pass(5_000);
    witness.save(edits().set(id(ROOT), ref(MAP)).create(MAP));
    onSecond.save(edits().set(Ids.bucket(Ids.of(MAP, 1)), ref(MAP), "key", "value"));
    first.restart(first.active(), older);
    heap.holdLinks(false);
    first.pass(4_000);
  }

  @Test
  void nothingIsFreedWhileTheNodeKeepsAsking() {
    askFor(90);
    first.restart(first.active(), latest);
    passCycles();

    assertThat(second.status().contents().objects()).isOne();
  }

  @Test
  void endingTheNodeAcceptsTheLoss() {
    askFor(5);
    passCycles();

    assertThat(second.status().contents().objects()).isZero();
  }

  private void askFor(int seconds) {
    for (int i = 0; i < seconds; i++) {
      witness.beginCheckIn();
      assertThat(witness.heard()).anyMatch(words -> words.contains("lost saved changes"));
      first.pass(1_000);
    }
  }

  private void passCycles() {
    long cycles = second.status().counters().garbageCycles();
    first.pass(70_000);
    assertThat(second.status().counters().garbageCycles()).isGreaterThan(cycles);
  }
}

package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.ReadSet;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.memory.MemoryServer;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Small batches that each move all of a large object. */
class LargeObjectsTest {
  private static final int OBJECT_BYTES = 4 << 20;

  /** So many such moves fill the window of work. */
  private static final int WINDOW = 8;

  private TestStripe stripe = new TestStripe(1);

  @Test
  void anotherNodeDoesNotWaitForAllOfThem() {
    TestNode seller = sellerOf(1);
    TestNode other = stripe.node();
    long before = applied();
    stripe.holdDisks();
    sell(seller, 1, 100);
    other.publish(edits().create(2));

    writeUntil(() -> stripe.status().contents().objects() == 2);

    assertThat(applied() - before).isLessThanOrEqualTo(2 * WINDOW + 1);
    stripe.releaseDisks();
    assertThat(applied() - before).isEqualTo(101);
    assertThat(seller.heard()).last().isEqualTo("saved 102");
  }

  @Test
  void nodesTakeTurns() {
    TestNode first = sellerOf(1);
    TestNode second = sellerOf(2);
    long before = applied();
    stripe.holdDisks();
    sell(first, 1, 100);
    sell(second, 2, 1);

    writeUntil(() -> second.heard().contains("saved 3"));

    assertThat(applied() - before).isLessThanOrEqualTo(3 * WINDOW);
  }

  @Test
  void cheapChangesToALargeObjectAreLoggedTogether() {
    TestNode writer = stripe.node();
    writer.save(edits().create(1, "x".repeat(OBJECT_BYTES)));
    long before = applied();
    stripe.holdDisks();
    IntStream.rangeClosed(1, 200).forEach(slot -> writer.publish(edits().setSlot(id(1), slot, 7)));

    assertThat(writeUntil(() -> applied() - before == 200)).isLessThan(10);
  }

  @Test
  void aNodeThatExpiresWhileItWaitsLeavesItsTurnToOthers() {
    TestNode first = sellerOf(1);
    TestNode second = sellerOf(2);
    stripe.holdDisks();
    sell(first, 1, 100);
    sell(second, 2, 20);
    first.say(server -> server.leave());

    stripe.releaseDisks();
    stripe.pass(20);

    assertThat(second.heard()).last().isEqualTo("saved 22");
    assertThat(stripe.status().contents().nodes()).isOne();
  }

  @Test
  void aSpeculationDoesNotPassTheLastHoldersWaitingBatch() {
    TestNode seller = sellerOf(1);
    TestNode other = stripe.node();
    seller.take(1, Mode.WRITE);
    stripe.holdDisks();
    sell(seller, 1, 100);
    seller.giveBack(1, Mode.NONE);

    ReadSet reads = new ReadSet(id(1), List.of());
    other.say(server -> server.speculation(1, 0, reads, Premises.NONE, edits().create(2).build()));

    stripe.releaseDisks();
    other.hears("refused 1 ABORTED");
  }

  @Test
  void aReplayAppliesFewOfThemInOnePass() {
    TestNode seller = sellerOf(1);
    for (int i = 0; i < 40; i++) {
      sell(seller, 1, 1);
    }
    stripe.pass(1100); // The server notes how much is saved, so it replays that at once.
    stripe.restart(stripe.active(), stripe.active().directory);
    MemoryServer server = stripe.servers.get(0);

    long done = 0;
    for (int pass = 0; pass < 1000; pass++) {
      server.runDisk();
      server.core.flush();
      long now = server.core.status().counters().batches();
      assertThat(now - done).isLessThan(4);
      done = now;
    }
    assertThat(done).isEqualTo(42);
  }

  @Test
  void aSnapshotCutsTheirReplayShort() {
    // That bounds a replay at what 19 MB of log cost, or 37 such moves.
    stripe = new TestStripe(1, 1 << 30, ReplicaSettings.DEFAULTS.withSnapshotAfterBytes(100_000));
    TestNode seller = sellerOf(1);
    for (int i = 0; i < 100; i++) {
      sell(seller, 1, 1);
      stripe.pass(20);
    }

    stripe.restart(stripe.active(), stripe.active().directory);
    stripe.awaitServing();

    assertThat(applied()).isLessThan(37);
  }

  /** Returns a node that has made a large object and moved it once, in two batches. */
  private TestNode sellerOf(int serial) {
    TestNode seller = stripe.node();
    seller.save(edits().create(serial, "x".repeat(OBJECT_BYTES)));
    seller.save(edits().prepend(serial, 1));
    return seller;
  }

  private static void sell(TestNode seller, int serial, int times) {
    for (int i = 0; i < times; i++) {
      seller.publish(edits().prepend(serial, 1));
    }
  }

  /** Lets the held disk do one task at a time, and returns how many it took. */
  private int writeUntil(BooleanSupplier condition) {
    int writes = 0;
    for (; !condition.getAsBoolean(); writes++) {
      assertThat(stripe.active().runDisk()).as("the disk has work").isTrue();
      stripe.settle();
    }
    return writes;
  }

  private long applied() {
    return stripe.status().counters().batches();
  }
}

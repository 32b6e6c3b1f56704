package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Values;
import io.oneheap.replication.base.ReplicaSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch of a few bytes can add megabytes to the store. */
class PaddingTest {
  private static final int MEGABYTE = 1 << 20;
  private static final int OBJECTS = 48;

  private final TestStripe stripe = new TestStripe(1, 4 * MEGABYTE, ReplicaSettings.DEFAULTS);
  private final TestNode node = stripe.node();

  PaddingTest() {
    for (int serial = 1; serial <= OBJECTS; serial++) {
      node.save(edits().create(serial));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchesOnTheirWayCountByWhatTheyWillAdd(boolean inserts) {
    stripe.holdDisks();
    for (int serial = 1; serial <= OBJECTS; serial++) {
      if (inserts) {
        node.publish(edits().prepend(serial, MEGABYTE));
      } else {
        setSlot(serial, MEGABYTE);
      }
    }
    stripe.releaseDisks();

    assertThat(node.heard()).filteredOn(line -> line.startsWith("saved")).hasSize(4);
  }

  @Test
  void manySmallPaddingsOnTheirWayCountToo() {
    for (int serial = OBJECTS + 1; serial <= 2000; serial++) {
      node.save(edits().create(serial));
    }
    stripe.holdDisks();
    for (int serial = 1; serial <= 2000; serial++) {
      setSlot(serial, 4000);
    }
    stripe.releaseDisks();

    assertThat(node.heard()).filteredOn(line -> line.startsWith("saved")).hasSizeBetween(900, 1050);
  }

  @Test
  void oneBatchCannotTakeTheStoreFarPastItsCapacity() {
    Edits all = edits();
    for (int serial = 1; serial <= OBJECTS; serial++) {
      all.prepend(serial, MEGABYTE);
    }

    node.publish(all);

    node.hears("refused " + node.lastBatch + " STORE_FULL");
  }

  @Test
  void slotsThatAnUnsavedBatchAddsCountOnce() {
    stripe.holdDisks();
    for (int i = 0; i < 20; i++) {
      setSlot(1, MEGABYTE + i);
    }
    node.publish(edits().prepend(2, MEGABYTE));
    stripe.releaseDisks();

    assertThat(node.heard()).hasSize(21).allMatch(line -> line.startsWith("saved"));
  }

  @Test
  void whatIsSavedCountsOnlyAsItIsNow() {
    for (int i = 0; i < 10; i++) {
      node.save(edits().prepend(1, 3 * MEGABYTE));
      node.save(edits().empty(id(1)));
    }
  }

  @Test
  void slotsOfAnObjectWhoseCreationIsUnsavedAreNoPadding() {
    TestStripe small = new TestStripe(1, 640 << 10, ReplicaSettings.DEFAULTS);
    TestNode writer = small.node();
    writer.save(edits().create(1, "x".repeat(200 << 10)));
    writer.save(edits().create(2));
    small.holdDisks();
    writer.publish(edits().create(3, new Object[60_000]));
    writer.publish(edits().setSlot(id(3), 59_999, 1));
    writer.publish(edits().create(4));
    small.releaseDisks();

    writer.hears("saved 3", "saved 4", "saved 5");
  }

  private void setSlot(int serial, int slot) {
    Output changes = new Output();
    Changes.begin(changes, id(serial));
    Changes.set(changes, slot);
    Values.write(changes, 1);
    Changes.end(changes);
    node.say(s -> s.batch(++node.lastBatch, 0, Premises.NONE, changes.toInput()));
  }
}

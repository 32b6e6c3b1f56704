package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.block.FileNames;
import io.oneheap.store.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store can get no more slabs while a snapshot keeps old versions, as when the disk is full. */
class SnapshotRoomTest {
  private static final int OBJECTS = 200;
  private static final int FIRST = 100_000;
  private static final String TEXT = "x".repeat(50_000);

  private final TestStripe stripe =
      new TestStripe(1, 1L << 30, ReplicaSettings.DEFAULTS.withSnapshotAfterBytes(4 << 20));
  private int failures;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSnapshotIsGivenUp_andALaterOneIsWhole(boolean isForNewObject) throws IOException {
    TestNode node = stripe.node();
    Edits all = edits();
    for (int i = 0; i < OBJECTS; i++) {
      all.create(FIRST + i, 0, TEXT);
      node.held.add(id(FIRST + i));
    }
    node.save(all);
    if (!isForNewObject) {
      stripe.memory = this::noSlab;
    }
    long[] stamps = new long[OBJECTS];
    for (int i = 0; i < OBJECTS; i++) {
      node.save(edits().set(id(FIRST + i), 1));
      stamps[i] = node.highestStamp;
    }
    stripe.memory = this::noSlab;
    for (int i = 0; isForNewObject && i < OBJECTS / 2; i++) {
      node.save(edits().create(FIRST + OBJECTS + i, 1, TEXT));
    }
    assertThat(failures).isPositive();

    stripe.pass(3_000);
    assertThat(stripe.active().directory.list().keySet())
        .anyMatch(name -> name.startsWith("snapshot"))
        .noneMatch(name -> name.startsWith("snapshot") && name.endsWith(FileNames.DRAFT_SUFFIX));
    node.hangUp();
    stripe.memory = ByteBuffer::allocate;
    stripe.failOver();
    node.checkIn(claims -> {});
    node.heard();
    for (int i = 0; i < OBJECTS; i++) {
      node.fetch(id(FIRST + i), stamps[i]);
      node.hears("unchanged #" + (FIRST + i));
    }
  }

  private ByteBuffer noSlab(int bytes) {
    if (bytes < ObjectStore.SLAB_BYTES) {
      return ByteBuffer.allocate(bytes);
    }
    failures++;
    throw new UncheckedIOException(new IOException("No space left on device"));
  }
}

package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.message.ToStripe;
import io.oneheap.protocol.net.StripeId;
import io.oneheap.protocol.operator.Holdings;
import io.oneheap.protocol.operator.Request;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.storage.DataDirectory;
import io.oneheap.store.ObjectStore;
import io.oneheap.stripe.backup.LostTokens;
import io.oneheap.stripe.backup.Restriping;
import io.oneheap.stripe.commit.Eras;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.log.Records;
import io.oneheap.stripe.memory.MemoryDirectory;
import io.oneheap.stripe.metrics.Counters;
import io.oneheap.stripe.settings.GarbageSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What backups, old directories and recoveries make of partition 2's move from stripe 0 to stripe
 * 1.
 */
class MovedDataTest {
  private static final long BUCKET = Ids.bucket(Ids.of(1, 2));
  private static final long NEW_HEAP = 77;

  private final TestHeap heap =
      new TestHeap(
          2,
          1,
          1L << 30,
          ReplicaSettings.DEFAULTS,
          new GarbageSettings(4096, 0, 0, 0, 300_000_000));
  private final TestStripe source = heap.stripe(0);
  private final TestStripe target = heap.stripe(1);

  @TempDir Path folder;

  @BeforeEach
  void storeAndLeave() {
    TestNode writer = source.node();
    writer.save(edits().set(BUCKET, "kept"));
    writer.say(ToStripe::leave);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupHasEachObjectOnce(boolean isAfterTheMove) throws IOException {
    order();
    heap.await(() -> objectsOn(target) == 1 && objectsOn(source) == (isAfterTheMove ? 0 : 1));
    heap.holdLinks(true);
    Path file = TestBackup.write(heap, folder);

    SavedState restored =
        new SavedState(new ObjectStore(ByteBuffer::allocate), id -> true, new Counters());
    Restriping.restore(
        file, (done, total) -> {}, Instant.EPOCH, LostTokens.UNKNOWN, List.of(restored::restore));

    assertThat(restored.store().objects()).isOne();
    assertThat(restored.store().stamp(BUCKET)).isPositive();
  }

  /** A command may have had its list of stripes from before the target was added. */
  @Test
  void aBackupThatLacksTheTargetIsRefused() throws IOException {
    order();
    heap.await(() -> objectsOn(source) == 0);
    Path file = Files.write(folder.resolve("backup"), TestBackup.of(List.of(source)));

    assertThatThrownBy(() -> Restriping.requireEveryStripe(file))
        .hasMessageContaining("lacks stripe 1");
  }

  @Test
  void anObjectLongerThanALinksQueueMoves() {
    TestNode writer = source.node();
    writer.save(edits().set(BUCKET, "x".repeat(20 << 20)));
    writer.say(ToStripe::leave);
    long bytes = source.status().contents().storeBytes();

    move();

    assertThat(target.status().contents().storeBytes()).isEqualTo(bytes);
  }

  @Test
  void aSourceThatHasErasedItsCopyCountsNoneOfItInAnOlderMoment() {
    TestNode node = source.node();
    node.save(edits().create(1, "map"));
    long moment = node.through;
    node.save(edits().set(Ids.bucket(Ids.of(2, 2)), Edits.ref(1), 1, "added"));
    node.say(ToStripe::leave);
    long staying = 1;
    order();
    heap.await(() -> objectsOn(source) <= staying);

    TestNode reader = source.stranger();
    reader.believed = holdings(source).tenures();
    reader.checkIn(s -> {});
    reader.say(s -> s.scanAt(1, moment, 1, Edits.id(1), 0, 0));

    assertThat(reader.heard())
        .filteredOn(line -> line.startsWith("page") || line.startsWith("lost"))
        .containsExactly("page [] of 0");
  }

  @Test
  void aSourceOnOldDirectoriesErasesNothing() throws IOException {
    MemoryDirectory older = TestStripe.copyOf(source.active().directory);
    move();

    source.restart(source.active(), older);
    source.pass(20_000);

    assertThat(source.status().lacksData()).isTrue();
    assertThat(objectsOn(source)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void afterARecoveryThatLostOneSideOfTheMoveTheTargetOwnsIt(int behind) throws IOException {
    MemoryDirectory older = TestStripe.copyOf(heap.stripe(behind).active().directory);
    move();

    for (int index = 0; index < 2; index++) {
      TestStripe stripe = heap.stripe(index);
      recover(
          stripe,
          index == behind ? older : TestStripe.copyOf(stripe.active().directory),
          StripeId.of(NEW_HEAP, index, 2));
    }
    heap.stripes.forEach(TestStripe::awaitServing);
    awaitRest();

    assertThat(holdings(source).owned().hold(BUCKET)).isFalse();
    assertThat(holdings(target).owned().hold(BUCKET)).isTrue();
    TestOperator operator = new TestOperator(target, target.active());
    assertThat(slotsOf(operator, BUCKET))
        .as("the data, unless its owner lost it")
        .isEqualTo(1 - behind);
    assertThat(slotsOf(operator, Ids.bucket(Ids.counter(2))))
        .as("a counter past the lost ids")
        .isPositive();
  }

  private static int slotsOf(TestOperator operator, long id) {
    Input body = operator.ask(Request.object(id)).body();
    Body.readWidth(body);
    return Body.readLength(body);
  }

  private static void recover(TestStripe stripe, MemoryDirectory survivor, long id)
      throws IOException {
    Output mark = new Output();
    Records.recovered(mark, id, Eras.EARLIEST, 0);
    DataDirectory.restartFromSurvivor(survivor, id, mark.toInput());
    stripe.restart(stripe.active(), survivor);
  }

  private void order() {
    new TestOperator(source, source.active())
        .ask(Request.move(Partitions.parse("2"), 1, Integer.MAX_VALUE));
  }

  private void move() {
    order();
    heap.await(() -> objectsOn(source) == 0);
    source.pass(1_000);
  }

  private void awaitRest() {
    heap.await(() -> holdings(source).delay().isEmpty() && holdings(target).delay().isEmpty());
  }

  private static Holdings holdings(TestStripe stripe) {
    TestOperator operator = new TestOperator(stripe, stripe.active());
    Holdings holdings = operator.ask(Request.holdings());
    operator.pipe.close();
    return holdings;
  }

  private static long objectsOn(TestStripe stripe) {
    return stripe.status().contents().objects();
  }
}

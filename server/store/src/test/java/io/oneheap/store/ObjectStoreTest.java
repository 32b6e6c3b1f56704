package io.oneheap.store;

import static io.oneheap.store.TestBatch.bytes;
import static io.oneheap.store.TestBatch.values;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Ref;
import io.oneheap.protocol.Refusal;
import io.oneheap.store.ObjectStore.Outcome;
import io.oneheap.store.batch.Room;
import io.oneheap.store.batch.SlotOffsets;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ObjectStoreTest {
  private static final long A = Ids.of(1, 0);
  private static final long B = Ids.of(2, 0);

  private long allocatedBytes;
  private long stamp;
  private final ObjectStore store =
      new ObjectStore(
          bytes -> {
            allocatedBytes += bytes;
            return ByteBuffer.allocate(bytes);
          });

  @Test
  void smallStoreTakesLittleMemory() {
    assertThat(allocatedBytes).isZero();
    apply(new TestBatch().on(A).create(1, values("seat")));
    assertThat(allocatedBytes).isLessThan(1024);
  }

  @Test
  void secondCreationChangesNothing() {
    assertThat(apply(new TestBatch().on(A).create(1, values(1))).created().toLongArray())
        .containsExactly(A);
    assertThat(apply(new TestBatch().on(A).create(2, values(2))).changed().toLongArray()).isEmpty();
    assertThat(bytes(store.read(A).body())).isEqualTo(bytes(values(1)));
  }

  @Test
  void referencesIncludeThoseInsideComposites() {
    apply(new TestBatch().on(A).create(1, values(new Ref(5), "x", new Composite(2, new Ref(6)))));
    List<Long> references = new ArrayList<>();
    store.references(A, references::add);
    assertThat(references).containsExactly(5L, 6L);
  }

  @Test
  void objectFoundToHaveNoReferencesHasThemOnceOneIsSetInPlace() {
    apply(new TestBatch().on(A).create(1, values(1, 2)));
    List<Long> references = new ArrayList<>();
    store.readIf(A, 100, any -> true, references::add);
    assertThat(references).isEmpty();
    assertThat(bytes(store.read(A).body())).isEqualTo(bytes(values(1, 2)));

    apply(new TestBatch().on(A).set(0, new Ref(5)));
    store.readIf(A, 100, any -> true, references::add);
    assertThat(references).containsExactly(5L);
  }

  @Test
  void swappingNeighboursOfTwoSizesInALongBodyMisplacesNoLaterSet() {
    Object[] slots = new Object[8 * SlotOffsets.STRIDE];
    Arrays.setAll(slots, slot -> slot % 2 == 0 ? "a" : "a longer one");
    apply(new TestBatch().on(A).create(1, values(slots)));

    for (int slot = SlotOffsets.STRIDE; slot < slots.length; slot += SlotOffsets.STRIDE) {
      Collections.swap(Arrays.asList(slots), slot - 1, slot);
      apply(new TestBatch().on(A).set(slot - 1, slots[slot - 1]).set(slot, slots[slot]));
      slots[slot] = "b";
      apply(new TestBatch().on(A).set(slot, slots[slot]));
      assertThat(bytes(store.read(A).body())).as("slot %d", slot).isEqualTo(bytes(values(slots)));
    }
  }

  @Test
  void aLongDequeThatRotatesIsMovedOnceEachTimeAndNotSearched() {
    List<Object> sales = new ArrayList<>(Collections.nCopies(50_000, "A ticket to Foxglove"));
    apply(new TestBatch().on(A).create(1, values(sales.toArray())));
    apply(new TestBatch().on(A).set(1, sales.get(1)));

    store.work().beginRecord(0);
    for (int i = 0; i < 200; i++) {
      sales.remove(0);
      sales.add("Sale " + i);
      apply(new TestBatch().on(A).splice(0, 1, 0).set(sales.size() - 1, "Sale " + i));
    }
    store.work().endRecord();

    assertThat(bytes(store.read(A).body())).isEqualTo(bytes(values(sales.toArray())));
    assertThat(store.work().expectedBytes(LongList.of(A)) / (double) store.bodyBytes(A))
        .isBetween(0.9, 1.1);
  }

  @Test
  void objectMayReachTheLimitButNotPassIt() {
    int lastSlot = Limits.OBJECT_BYTES - 5 - 1;
    apply(new TestBatch().on(A).create(1, TestBatch.body(1, List.of())).set(lastSlot, 7L));
    assertThat(store.read(A).body().remaining()).isEqualTo(Limits.OBJECT_BYTES);

    Outcome outcome = apply(new TestBatch().on(B).create(1, values()).on(A).splice(0, 0, 1));

    assertThat(outcome.refusal()).isEqualTo(Refusal.OBJECT_TOO_LARGE);
    assertThat(store.stamp(A)).isEqualTo(1);
    assertThat(store.stamp(B)).isZero();
  }

  @Test
  void shortBatchCannotAskForGigabytesOfPadding() {
    TestBatch manyObjects = new TestBatch();
    TestBatch manySplices = new TestBatch().on(A).create(1, TestBatch.body(8, List.of()));
    for (int i = 1; i <= 10_000; i++) {
      manyObjects.on(Ids.bucket((long) i << 11)).set(1 << 22, true);
      manySplices.splice(0, 0, Limits.OBJECT_SLOTS);
    }
    assertThat(apply(manyObjects).refusal()).isEqualTo(Refusal.OBJECT_TOO_LARGE);
    assertThat(apply(manySplices).refusal()).isEqualTo(Refusal.OBJECT_TOO_LARGE);
    assertThat(allocatedBytes).isZero();
  }

  /** Applied one at a time, these steps would move terabytes. */
  @Test
  void scatteredStepsOnALongObjectAreFolded() {
    int slots = 16 << 20;
    TestBatch batch = new TestBatch().on(A).create(1, values()).splice(0, 0, slots);
    Random random = new Random(1);
    for (int i = 0; i < 200_000; i++) {
      batch.splice(random.nextInt(slots), 0, 1).set(random.nextInt(slots), i);
    }
    apply(batch);
    Input body = store.read(A).body();
    assertThat(Body.readWidth(body)).isEqualTo(Body.VALUES);
    assertThat(Body.readLength(body)).isEqualTo(slots + 200_000);
  }

  @Test
  void fullStoreStillShrinksAndOverwrites() {
    long bucket = Ids.bucket(1);
    apply(new TestBatch().on(A).create(1, values(1)).on(bucket).set(0, new Ref(A)));
    assertThat(
            store
                .apply(new TestBatch().on(B).create(1, values()).changes(), 2, List.of(), Room.FULL)
                .refusal())
        .isEqualTo(Refusal.STORE_FULL);
    Input shrink = new TestBatch().on(A).set(0, 2).on(bucket).splice(0, 3, 0).changes();
    assertThat(store.apply(shrink, 3, List.of(), Room.FULL).changed().toLongArray())
        .containsExactly(A, bucket);
    assertThat(store.objects()).isEqualTo(1);
  }

  @Test
  void memoryFreedInOneSizeClassServesAnother() {
    for (int characters = 1000; characters <= 2000; characters += 200) {
      for (int serial = 1; serial <= 20_000; serial++) {
        apply(
            new TestBatch()
                .on(Ids.of(serial, 0))
                .create(1, values())
                .set(0, "x".repeat(characters)));
      }
    }
    assertThat(allocatedBytes).isLessThan(20_000L * 2000 * 13 / 10);
  }

  @Test
  void mapIsListedInIdOrderAsItGrowsAndShrinks() {
    Random random = new Random(1);
    List<Long> ids = random.longs(20_000).map(Ids::bucket).boxed().toList();
    ids.forEach(id -> apply(new TestBatch().on(id).set(0, new Ref(A)).set(2, id)));
    TreeSet<Long> expected = new TreeSet<>(ids);
    for (int from = 0; from < ids.size(); from += 1999) {
      List<Long> listed = new ArrayList<>();
      for (long[] page = store.buckets(A, 0, 700);
          page.length > 0;
          page = store.buckets(A, page[page.length - 1], 700)) {
        LongStream.of(page).forEach(listed::add);
      }
      assertThat(listed).isEqualTo(List.copyOf(expected));
      assertThat(store.entries(A)).isEqualTo(expected.size());
      assertThat(store.buckets(A, 0, 0)).isEmpty();
      for (long id : ids.subList(from, Math.min(from + 1999, ids.size()))) {
        apply(new TestBatch().on(id).splice(0, 3, 0));
        expected.remove(id);
      }
    }
    assertThat(store.usedBytes()).isZero();
  }

  @Test
  void checkRejectsAnObjectNamedTwice() {
    Input changes = new TestBatch().on(A).on(B).on(A).changes();
    assertThatThrownBy(() -> ObjectStore.check(changes)).isInstanceOf(MalformedException.class);
  }

  @Test
  void damagedBatchThatPassesTheCheckCanBeApplied() {
    Random random = new Random(1);
    TestBatch batch = new TestBatch().on(A).create(1, values(1, "two", new Ref(B))).splice(1, 1, 2);
    batch.on(B).create(1, TestBatch.body(4, List.of(1L, 2L))).set(3, 4L);
    byte[] sound = bytes(batch.on(Ids.bucket(1)).set(0, new Ref(A)).set(2, 1.5).changes());
    int applied = 0;
    for (int round = 0; round < 30_000; round++) {
      Input damaged = damage(sound, random);
      if (passes(() -> ObjectStore.check(damaged))) {
        store
            .apply(damaged, ++stamp, List.of(), Room.FREE)
            .changed()
            .forEach(id -> store.references(id, to -> {}));
        applied++;
      }
      if (round % 5 == 0) {
        store.clear();
      }
    }
    assertThat(applied).isGreaterThan(1000);
  }

  @Test
  void damagedChunkIsRestoredOrCalledMalformed() {
    apply(new TestBatch().on(A).create(1, values(1, "two")).on(Ids.bucket(1)).set(0, new Ref(A)));
    Output chunk = new Output();
    store.beginSnapshot();
    assertThat(store.nextChunk(chunk)).isFalse();
    Random random = new Random(1);
    int rejected = 0;
    for (int round = 0; round < 20_000; round++) {
      store.clear();
      rejected += passes(() -> store.restore(damage(chunk.toArray(), random))) ? 0 : 1;
    }
    assertThat(rejected).isBetween(1000, 19_000);
  }

  private static Input damage(byte[] sound, Random random) {
    byte[] damaged = sound.clone();
    damaged[random.nextInt(damaged.length)] = (byte) random.nextInt(1 << random.nextInt(9));
    return new Input(damaged);
  }

  private static boolean passes(Runnable reader) {
    try {
      reader.run();
      return true;
    } catch (MalformedException e) {
      return false;
    }
  }

  private Outcome apply(TestBatch batch) {
    Input changes = batch.changes();
    ObjectStore.check(changes);
    return store.apply(changes, ++stamp, List.of(), Room.FREE);
  }
}

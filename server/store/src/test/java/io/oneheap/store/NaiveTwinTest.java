package io.oneheap.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Ref;
import io.oneheap.store.batch.Room;
import io.oneheap.store.batch.SlotOffsets;
import io.oneheap.store.memory.StoredVersion;
import io.oneheap.store.past.Allowance;
import io.oneheap.store.past.EntryChanges;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs seeded random batches and snapshots on the store and on {@link NaiveStore}. */
class NaiveTwinTest {
  private static final int MAPS = 3;

  private NaiveStore twin = new NaiveStore();
  private ObjectStore store = new ObjectStore(ByteBuffer::allocate);
  private final List<Output> chunks = new ArrayList<>();
  private NaiveStore twinAtSnapshot;
  private NaiveStore twinAtMoment;
  private long moment;
  private Random random;
  private Shape shape;

  /** The most objects, slots in a body and characters in a string; the run's length. */
  record Shape(int objects, int slots, int characters, int batches) {}

  private static final Shape[] SHAPES = {
    new Shape(4, 4, 4, 2000),
    new Shape(200, 12, 40, 2000),
    new Shape(3, 1500, 3, 2000),
    new Shape(150, 4, 40_000, 600),
    new Shape(6, 4, 300_000, 200),
    new Shape(2, 5000, 600, 600)
  };

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 18));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void storeAgreesWithItsTwin(int seed) {
    random = new Random(seed);
    shape = SHAPES[seed % SHAPES.length];
    int snapshots = 0;
    int moments = 0;
    for (long stamp = 1; stamp <= shape.batches; stamp++) {
      Input changes = randomBatch();
      boolean full = random.nextInt(8) == 0;
      ObjectStore.check(changes);
      ObjectStore.Outcome outcome =
          store.apply(changes, stamp, List.of(), full ? Room.FULL : Room.FREE);
      assertThat(outcome).isEqualTo(twin.apply(changes, stamp, full));
      outcome.changed().forEach(id -> assertSame(store, twin, id));
      if (random.nextInt(10) == 0 && stepSnapshot()) {
        snapshots++;
      }
      if (stamp % 25 == 0) {
        moments += checkMoment(stamp) ? 1 : 0;
      }
    }
    assertSame(store, twin);
    assertThat(snapshots).isPositive();
    if (shape.characters < 100) { // Longer strings soon push a moment out of the past.
      assertThat(moments).isPositive();
    }
  }

  /** Returns whether the store could still show the last moment, and begins the next. */
  private boolean checkMoment(long stamp) {
    boolean kept = twinAtMoment != null && store.past().reachesBackTo(moment);
    if (kept) {
      Stream.concat(twin.objects.keySet().stream(), twinAtMoment.objects.keySet().stream())
          .forEach(id -> assertSame(TestBatch.readAt(store, id, moment), twinAtMoment.get(id)));
      for (long map = 1; map <= MAPS; map++) {
        EntryChanges changes = store.past().entryChanges(map, moment, id -> true);
        while (!changes.catchUp(new Allowance(1))) {
          // One note at a time.
        }
        long gained = changes.gained();
        assertThat(store.entries(map) - gained).isEqualTo(twinAtMoment.entries(map).size());
      }
    }
    moment = stamp;
    twinAtMoment = twin.copy();
    return kept;
  }

  /** Returns whether a snapshot ended. Half the time, the run goes on from what it restores. */
  private boolean stepSnapshot() {
    if (twinAtSnapshot == null || random.nextInt(40) == 0) {
      store.beginSnapshot();
      twinAtSnapshot = twin.copy();
      chunks.clear();
      return false;
    }
    chunks.add(new Output());
    if (store.nextChunk(chunks.get(chunks.size() - 1))) {
      return false;
    }
    assertSame(store, twin);
    Collections.shuffle(chunks, random);
    ObjectStore restored = new ObjectStore(ByteBuffer::allocate);
    if (random.nextInt(4) == 0) {
      store.clear();
      restored = store;
      twin = twinAtSnapshot;
      twinAtMoment = null;
    }
    for (Output chunk : chunks) {
      restored.restore(chunk.toInput());
    }
    assertSame(restored, twinAtSnapshot);
    twinAtSnapshot = null;
    return true;
  }

  private void assertSame(ObjectStore actual, NaiveStore expected) {
    assertThat(actual.objects()).isEqualTo(expected.objects.size());
    assertThat(actual.usedBytes()).isEqualTo(expected.usedBytes());
    expected.objects.keySet().forEach(id -> assertSame(actual, expected, id));
    for (long map = 1; map <= MAPS; map++) {
      List<Long> entries = expected.entries(map);
      assertThat(actual.entries(map)).isEqualTo(entries.size());
      assertThat(LongStream.of(actual.buckets(map, 0, 1000)).boxed().toList())
          .isEqualTo(entries.stream().distinct().toList());
    }
  }

  private static void assertSame(ObjectStore actual, NaiveStore expected, long id) {
    NaiveStore.Entry entry = expected.get(id);
    assertSame(actual.read(id), entry);
    assertThat(actual.bodyBytes(id)).isEqualTo(entry.stamp() == 0 ? 0 : entry.body().length);
    assertThat(actual.stamp(id)).isEqualTo(entry.stamp());
  }

  private static void assertSame(StoredVersion version, NaiveStore.Entry entry) {
    Input body = version.body();
    assertThat(ByteBuffer.wrap(body.array(), body.position(), body.remaining()))
        .isEqualTo(ByteBuffer.wrap(entry.body()));
    assertThat(version.type()).isEqualTo(entry.type());
    assertThat(version.stamp()).isEqualTo(entry.stamp());
  }

  private Input randomBatch() {
    TestBatch batch = new TestBatch();
    if (random.nextInt(3) == 0) {
      LongStream.generate(this::randomId).limit(2).distinct().forEach(id -> addSets(batch, id));
      return batch.changes();
    }
    if (random.nextInt(3) == 0) {
      LongStream.generate(this::randomId).limit(2).distinct().forEach(id -> replace(batch, id));
      return batch.changes();
    }
    LongStream.generate(this::randomId).limit(3).distinct().forEach(id -> addSteps(batch, id));
    return batch.changes();
  }

  private long randomId() {
    int serial = 1 + random.nextInt(shape.objects);
    return random.nextInt(3) == 0 ? Ids.bucket(serial * 0x9E3779B97F4A7C15L) : Ids.of(serial, 0);
  }

  /** Small values in a few neighbouring slots, which often fit where the old ones were. */
  private void addSets(TestBatch batch, long id) {
    batch.on(id);
    int first = randomSlot() / (1 + random.nextInt(3));
    for (int slot = first; slot < first + random.nextInt(4); slot++) {
      batch.set(
          slot,
          random.nextBoolean() ? new Ref(1 + random.nextInt(MAPS)) : (long) random.nextInt(50));
    }
  }

  /** Values of any size for slots that exist, in any order. */
  private void replace(TestBatch batch, long id) {
    Input body = store.read(id).body();
    Body.readWidth(body);
    int length = Math.max(1, Body.readLength(body));
    batch.on(id);
    for (int left = 1 + random.nextInt(4); left > 0; left--) {
      batch.set(random.nextInt(length), randomValue());
    }
  }

  private void addSteps(TestBatch batch, long id) {
    batch.on(id);
    if (!Ids.isBucket(id) && random.nextInt(4) == 0) {
      int width = random.nextInt(3) == 0 ? 1 << random.nextInt(4) : Body.VALUES;
      List<Object> slots = Stream.generate(this::randomValue).limit(randomSlot()).toList();
      batch.create(random.nextInt(1000), TestBatch.body(width, slots));
    }
    int near = randomSlot();
    for (int steps = random.nextInt(random.nextInt(10) == 0 ? 40 : 4); steps > 0; steps--) {
      int slot = random.nextBoolean() ? randomSlot() : near++;
      switch (random.nextInt(20)) {
        case 0 -> batch.splice(random.nextInt(2) * slot, randomSlot(), random.nextInt(2) * slot);
        case 1, 2, 3 -> batch.splice(slot, random.nextInt(3), random.nextInt(3));
        default -> batch.set(slot, randomValue());
      }
    }
  }

  /** Favours the slots on either side of a landmark. */
  private int randomSlot() {
    int slot = random.nextInt(shape.slots + 1);
    return slot > SlotOffsets.STRIDE && random.nextBoolean()
        ? slot - slot % SlotOffsets.STRIDE - random.nextInt(2)
        : slot;
  }

  private Object randomValue() {
    return switch (random.nextInt(8)) {
      case 0 -> null;
      case 1, 2 -> new Ref(1 + random.nextInt(MAPS));
      case 3 -> random.nextLong() >> random.nextInt(64);
      case 4 -> random.nextInt(50);
      case 5 -> new Composite(7, new Ref(1), true);
      default -> Character.toString(random.nextInt(256)).repeat(random.nextInt(shape.characters));
    };
  }
}

package io.oneheap.store;

import static io.oneheap.store.TestBatch.values;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Ref;
import io.oneheap.store.batch.Room;
import io.oneheap.store.memory.CellWalk;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StoreGarbageTest {
  private static final long ROOT = Ids.of(1, 0);

  private final ObjectStore store = new ObjectStore(ByteBuffer::allocate);
  private long stamp;

  @Test
  void allThatWasReachableAtTheStartIsMarkedHoweverAListIsEditedMeanwhile() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      store.clear();
      int length = 1 + random.nextInt(700);
      TestBatch batch = new TestBatch().on(mortal(length)).create(1, values());
      Object[] slots = new Object[length];
      for (int i = 0; i < length; i++) {
        batch.on(mortal(i)).create(1, values());
        slots[i] =
            random.nextBoolean() ? new Ref(mortal(i)) : new Composite(1, "x", new Ref(mortal(i)));
      }
      apply(batch.on(ROOT).create(1, values(slots)));

      store.marking().begin(null);
      do {
        batch = new TestBatch().on(ROOT);
        for (int steps = random.nextInt(4); steps > 0; steps--) {
          batch.splice(random.nextInt(length), random.nextInt(20), random.nextInt(3));
          batch.set(random.nextInt(length), "x".repeat(random.nextInt(9)));
        }
        apply(batch);
      } while (!store.marking().advance(1));

      assertThat(doubtUnmarked()).as("seed %d", seed).containsExactly(mortal(length));
    }
  }

  @Test
  void anObjectThatHadNoReferenceIsReadAgainOnceItHasOneOrIsAMap() {
    TestBatch batch = new TestBatch().on(ROOT);
    batch.create(1, values(new Ref(mortal(0)), new Ref(mortal(1)), new Ref(mortal(2))));
    for (int i = 0; i < 3; i++) {
      batch.on(mortal(i)).create(1, values("text"));
    }
    apply(batch);
    assertThat(markAndDoubt()).isEmpty();

    batch = new TestBatch().on(mortal(0)).set(0, new Ref(mortal(3)));
    batch.on(mortal(1)).set(100, new Ref(mortal(4)));
    batch.on(Ids.bucket(1)).set(0, new Ref(mortal(2))).set(2, new Ref(mortal(5)));
    for (int i = 3; i < 7; i++) {
      batch.on(mortal(i)).create(1, values());
    }
    apply(batch);

    assertThat(markAndDoubt()).containsExactly(mortal(6));
  }

  @Test
  void aLargeMapIsMarkedThroughItsBucketsAndFreedWithThem() {
    TestBatch batch = new TestBatch().on(ROOT).create(1, values(new Ref(mortal(0))));
    batch.on(mortal(0)).create(1, values());
    for (int i = 1; i <= 1000; i++) {
      batch.on(mortal(i)).create(1, TestBatch.body(8, List.of(1L, 2L)));
      batch.on(Ids.bucket((long) i << 11)).set(0, new Ref(mortal(0))).set(2, new Ref(mortal(i)));
    }
    apply(batch);
    assertThat(markAndDoubt()).isEmpty();

    apply(new TestBatch().on(ROOT).set(0, null));
    Set<Long> garbage = markAndDoubt();
    store.verdict().pass();
    assertThat(store.verdict().free(array(garbage)).toLongArray()).hasSize(2001);
    assertThat(store.verdict().isPassed()).isFalse();
    assertThat(store.entries(mortal(0))).isZero();
    assertThat(store.objects()).isEqualTo(1);
  }

  @Test
  void aSnapshotHasTheVerdictAsItWasWhenTheSnapshotBegan() {
    long[] both = {mortal(1), mortal(2)};
    apply(new TestBatch().on(both[0]).create(1, values()).on(both[1]).create(1, values()));
    store.verdict().doubt(new long[] {both[0]}, true);
    store.beginSnapshot();
    store.verdict().doubt(both, true);
    store.verdict().pass();
    store.verdict().free(new long[] {both[0]});

    ObjectStore before = restore();
    assertThat(before.verdict().isPassed()).isFalse();
    before.verdict().pass();
    assertThat(LongStream.of(both).filter(before.verdict()::condemns)).containsExactly(both[0]);

    store.beginSnapshot();
    store.verdict().free(both);
    ObjectStore midway = restore();
    assertThat(midway.objects()).isEqualTo(1);
    assertThat(midway.verdict().condemns(both[1])).isTrue();
    assertThat(midway.stamp(both[1])).isZero();
  }

  private static long mortal(int number) {
    return Ids.of(Ids.WELL_KNOWN_SERIALS + number, 0);
  }

  private static long[] array(Set<Long> ids) {
    return new LongArrayList(ids).toLongArray();
  }

  @Test
  void anExactMarkingTakesNothingForRootedOnlyBecauseItIsInUse() {
    TestBatch batch = new TestBatch().on(ROOT).create(1, values(new Ref(mortal(0))));
    batch.on(mortal(0)).create(1, values(new Ref(mortal(1)))).on(mortal(1)).create(1, values());
    batch.on(mortal(2)).create(1, values(new Ref(mortal(3)))).on(mortal(3)).create(1, values());
    batch.on(Ids.bucket(1)).set(0, new Ref(mortal(2))).set(1, "key").set(2, "value");
    apply(batch.on(mortal(4)).create(1, values()));
    Set<Long> held = new TreeSet<>();

    store.marking().begin(null);
    store.marking().makeExact(held::add);
    apply(new TestBatch().on(mortal(0)).set(0, "dropped").on(mortal(2)).set(0, "dropped"));
    apply(new TestBatch().on(Ids.bucket(1)).splice(0, 3, 0));
    assertThat(store.marking().advance(Integer.MAX_VALUE)).isTrue();
    store.marking().endOfRooted();
    assertThat(store.marking().advance(Integer.MAX_VALUE)).isTrue();

    assertThat(held).containsExactly(mortal(2), mortal(3));
    assertThat(doubtUnmarked()).containsExactly(mortal(4));
  }

  @Test
  void norBecauseANewObjectOrMapHasDroppedIt() {
    TestBatch batch = new TestBatch().on(ROOT).create(1, values());
    apply(batch.on(mortal(0)).create(1, values()).on(mortal(1)).create(1, values()));
    Set<Long> held = new TreeSet<>();

    store.marking().begin(null);
    store.marking().makeExact(held::add);
    batch = new TestBatch().on(mortal(2)).create(1, values(new Ref(mortal(0))));
    batch.on(mortal(3)).create(1, values());
    apply(batch.on(Ids.bucket(1)).set(0, new Ref(mortal(3))).set(2, new Ref(mortal(1))));
    apply(new TestBatch().on(mortal(2)).set(0, null).on(Ids.bucket(1)).set(2, "dropped"));
    assertThat(store.marking().advance(Integer.MAX_VALUE)).isTrue();
    store.marking().endOfRooted();
    assertThat(store.marking().advance(Integer.MAX_VALUE)).isTrue();

    assertThat(held).containsExactly(mortal(0), mortal(1));
    assertThat(store.marking().isMarked(mortal(3))).isTrue();
    assertThat(doubtUnmarked()).isEmpty();
  }

  private void apply(TestBatch batch) {
    assertThat(store.apply(batch.changes(), ++stamp, List.of(), Room.FREE).refusal()).isNull();
  }

  private Set<Long> markAndDoubt() {
    store.marking().begin(null);
    assertThat(store.marking().advance(Integer.MAX_VALUE)).isTrue();
    return doubtUnmarked();
  }

  private Set<Long> doubtUnmarked() {
    Set<Long> doubted = new TreeSet<>();
    List<Long> cleared = new ArrayList<>();
    CellWalk walk = store.marking().compareDoubts(doubted::add, cleared::add);
    assertThat(walk.advance(Integer.MAX_VALUE)).isTrue();
    assertThat(cleared).isEmpty();
    store.marking().end();
    store.verdict().doubt(array(doubted), true);
    return doubted;
  }

  private ObjectStore restore() {
    ObjectStore restored = new ObjectStore(ByteBuffer::allocate);
    for (boolean more = true; more; ) {
      Output chunk = new Output();
      more = store.nextChunk(chunk);
      restored.restore(chunk.toInput());
    }
    return restored;
  }
}

package io.oneheap.store;

import static io.oneheap.store.TestBatch.values;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Output;
import io.oneheap.store.batch.Room;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CommonLocksTest {
  private static final long ROW = Ids.of(1_000_000, 3);
  private static final long TABLE = Ids.of(999_000, 3);
  private static final long LEADER = Ids.named(77);
  private static final int HASH = Integer.MAX_VALUE;

  private ObjectStore store = new ObjectStore(ByteBuffer::allocate);
  private long stamp;

  @Test
  void aCreationIsNoChange_butAWriteInItsBatchIs() {
    long written = Ids.of(1_000_001, 3);
    apply(creation().on(written).create(1, values(0)).set(0, 1), List.of(TABLE));

    assertThat(covers(0, LEADER)).isTrue();
    assertThat(store.locks(written).cover(written, 0, List.of(LEADER))).isFalse();
    assertThat(store.locks(written).cover(written, 0, List.of(TABLE))).isTrue();
  }

  @Test
  void anOuterLockIsLearntThoughEachBatchHasAnotherInnerOne() {
    apply(creation(), List.of());
    for (int i = 0; i < 5; i++) {
      apply(new TestBatch().on(ROW).set(0, i), List.of(Ids.named(i), Ids.of(5_000_000, 3), TABLE));
    }

    assertThat(covers(0, TABLE)).isTrue();
    assertThat(covers(0, Ids.named(0))).isFalse();
  }

  @Test
  void anObjectThatPassesToAnotherLockIsKnownFromThenOn() {
    apply(creation(), List.of());
    apply(new TestBatch().on(ROW).set(0, 1), List.of(TABLE));
    apply(new TestBatch().on(ROW).set(0, 2), List.of(LEADER));
    restart();

    assertThat(covers(2, LEADER)).isTrue();
    assertThat(covers(1, LEADER)).isFalse();
  }

  @Test
  void noLockIsEverClaimedForAChangeThatLackedIt() {
    Random random = new Random(1);
    List<Long> all = List.of(ROW, TABLE, LEADER, Ids.guard(ROW), Ids.of(1L << 43, 3));
    List<List<Long>> changes = new ArrayList<>();
    apply(creation(), List.of());
    int claims = 0;
    while (changes.size() < 300) {
      List<Long> locks = new ArrayList<>(all);
      Collections.shuffle(locks, random);
      changes.add(locks.subList(0, random.nextInt(5)));
      String text = "x".repeat(100 * random.nextInt(2));
      apply(new TestBatch().on(ROW).set(0, text), changes.get(changes.size() - 1));
      restart();
      for (int from = 0; from < changes.size(); from++) {
        for (long lock : all) {
          if (covers(from + 1L, lock)) {
            assertThat(changes.subList(from, changes.size())).allMatch(had -> had.contains(lock));
            claims++;
          }
        }
      }
    }
    assertThat(claims).isGreaterThan(changes.size());
  }

  /** Searching all the locks for each object would take many minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void eachObjectFindsItsOwnAmongVeryManyLocks() {
    List<Long> rows = LongStream.range(0, 500_000).mapToObj(n -> ROW + Ids.of(n, 0)).toList();
    TestBatch batch = new TestBatch();
    rows.forEach(row -> batch.on(row).create(1, values(0)).set(0, 1));
    apply(batch, rows);
    apply(batch, rows);

    assertThat(rows).allMatch(row -> store.locks(row).cover(row, 0, List.of(row)));
    assertThat(covers(0, TABLE)).isFalse();
  }

  private static TestBatch creation() {
    return new TestBatch().on(ROW).create(1, HASH, values(0));
  }

  private void apply(TestBatch batch, List<Long> locks) {
    assertThat(store.apply(batch.changes(), ++stamp, locks, Room.FREE).refusal()).isNull();
  }

  private boolean covers(long afterStamp, long lock) {
    return store.locks(ROW).cover(ROW, afterStamp, List.of(lock));
  }

  private void restart() {
    ObjectStore copy = new ObjectStore(ByteBuffer::allocate);
    store.beginSnapshot();
    for (boolean more = true; more; ) {
      Output chunk = new Output();
      more = store.nextChunk(chunk);
      copy.restore(chunk.toInput());
    }
    assertThat(copy.locks(ROW)).isEqualTo(store.locks(ROW));
    assertThat(copy.read(ROW).hash()).isEqualTo(HASH);
    store = copy;
  }
}

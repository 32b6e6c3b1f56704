package io.oneheap.store;

import static io.oneheap.store.TestBatch.bytes;
import static io.oneheap.store.TestBatch.values;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Limits;
import io.oneheap.store.batch.Room;
import io.oneheap.store.memory.StoredVersion;
import io.oneheap.store.past.Allowance;
import io.oneheap.store.past.Rewind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RewindTest {
  private static final long ID = Ids.of(1, 0);

  private final ObjectStore store = new ObjectStore(ByteBuffer::allocate, 64 << 20);
  private long stamp;

  @Test
  void aDequeMovesOnceForAllItsChanges() {
    Object[] slots = new Object[20_000];
    Arrays.setAll(slots, i -> "A sale of a ticket, number " + i);
    save(new TestBatch().on(ID).create(1, values(slots)));
    for (int i = 0; i < 500; i++) {
      save(new TestBatch().on(ID).splice(0, 1, 0).set(slots.length - 1, "Sale " + i));
    }

    Allowance work = new Allowance(5L * store.bodyBytes(ID));
    Rewind rewind = store.past().rewind(ID);
    assertThat(rewind.backTo(1, work)).isTrue();
    assertThat(bytes(rewind.version(1, work).body())).isEqualTo(bytes(values(slots)));
    assertThat(work.isSpent()).isFalse();
  }

  @Test
  void oneRewindFindsEachVersionInSlicesWhileTheObjectGoesOnChanging() {
    Random random = new Random(1);
    for (int round = 1; round <= 100; round++) {
      long id = Ids.bucket(Ids.of(round, 0)); // A bucket can also end, and begin again.
      long first = stamp + 1;
      List<byte[]> bodies = new ArrayList<>();
      for (int i = 0; i < 100; i++) {
        change(id, random);
        bodies.add(bytes(store.read(id).body()));
      }
      Rewind rewind = store.past().rewind(id);
      for (int i = bodies.size() - 1; i >= 0; i -= random.nextInt(50)) {
        while (!rewind.backTo(first + i, new Allowance(5_000))) {
          change(id, random);
        }
        StoredVersion version = rewind.version(first + i, new Allowance(1));
        assertThat(bytes(version.body())).isEqualTo(bodies.get(i));
      }
    }
  }

  /** Most steps fall on a few slots, so that their ranges touch and overlap. */
  private void change(long id, Random random) {
    TestBatch batch = new TestBatch().on(id);
    if (store.stamp(id) == 0) {
      save(batch.set(1, "x".repeat(50_000)).set(40, "y".repeat(50_000)));
      return;
    } else if (random.nextInt(200) == 0) {
      save(batch.splice(0, Limits.OBJECT_SLOTS, 0));
      return;
    }
    for (int steps = 1 + random.nextInt(3); steps > 0; steps--) {
      int slot = 2 + random.nextInt(random.nextBoolean() ? 12 : 200);
      if (random.nextInt(3) == 0) {
        batch.splice(slot, random.nextInt(3), random.nextInt(3));
      } else {
        batch.set(slot, String.valueOf(random.nextInt(10)).repeat(random.nextInt(5)));
      }
    }
    save(batch);
  }

  private void save(TestBatch batch) {
    assertThat(store.apply(batch.changes(), ++stamp, List.of(), Room.FREE).refusal()).isNull();
  }
}

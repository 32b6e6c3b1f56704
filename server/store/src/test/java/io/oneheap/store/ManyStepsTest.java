package io.oneheap.store;

import static io.oneheap.store.TestBatch.bytes;
import static io.oneheap.store.TestBatch.values;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises.Base;
import io.oneheap.protocol.Premises.Scope;
import io.oneheap.protocol.Values;
import io.oneheap.store.batch.Room;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch takes memory and time in proportion to its length, however many steps it has. */
class ManyStepsTest {
  private static final long ID = Ids.of(1, 0);
  private final ObjectStore store = new ObjectStore(ByteBuffer::allocateDirect, 64 << 20);

  /** Sets every second element of 5 million, in a batch of 12 MB. */
  public static void main(String[] args) {
    ObjectStore store = new ManyStepsTest().store;
    int length = 5_000_000;
    Input empty = TestBatch.body(Integer.parseInt(args[0]), List.of());
    save(store, new TestBatch().on(ID).create(1, empty).splice(0, 0, length).changes(), 1);
    Output changes = new Output(3 * length);
    Changes.begin(changes, ID);
    for (int slot = 0; slot < length; slot += 2) {
      Changes.set(changes, slot);
      Values.write(changes, true);
    }
    Changes.end(changes);
    assertThat(store.stillHas(changes.toInput(), List.of(new Base(ID, 0, Scope.ENTRIES, 0))))
        .isFalse();
    save(store, changes.toInput(), 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "1"})
  void scatteredSetsFitASmallJavaHeap(String width) throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process child =
        new ProcessBuilder(
                java,
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-XX:MaxDirectMemorySize=1g",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                width)
            .redirectErrorStream(true)
            .start();
    String output = new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(child.waitFor()).as(output).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "4, false", "4, true"})
  void theResultIsThatOfTakingTheStepsOneByOne(int width, boolean isNew) {
    Random random = new Random(width);
    NaiveStore twin = new NaiveStore();
    for (long stamp = 1; stamp <= 4; stamp++) {
      TestBatch batch = new TestBatch();
      List<Long> ids = List.of(ID, Ids.of(2, 0));
      for (long id : ids) {
        batch.on(id).create(1, TestBatch.body(width, List.of(1L, 2L)));
        for (int left = (stamp % 2 == 1) == isNew ? 140_000 : 50; left > 0; left--) {
          int slot = random.nextInt(100_000);
          if (random.nextInt(100) == 0) {
            batch.splice(slot, random.nextInt(9), random.nextInt(9));
          } else {
            batch.set(slot, random.nextLong() >> random.nextInt(64));
          }
        }
      }
      byte[] before = twin.get(ID).body();
      assertThat(store.apply(batch.changes(), stamp, List.of(), Room.FREE))
          .isEqualTo(twin.apply(batch.changes(), stamp, false));
      ids.forEach(id -> assertThat(bytes(store.read(id).body())).isEqualTo(twin.get(id).body()));
      assertThat(bytes(TestBatch.readAt(store, ID, stamp - 1).body())).isEqualTo(before);
    }
  }

  /** Moving the rest of the body for each set would take many minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anOlderMomentTakesBackScatteredSetsInOnePass() {
    Object[] slots = new Object[2_000_000];
    Arrays.fill(slots, "ten bytes");
    save(store, new TestBatch().on(ID).create(1, values(slots)).changes(), 1);
    for (int stamp = 2; stamp < 32; stamp++) {
      TestBatch batch = new TestBatch().on(ID);
      for (int slot = stamp; slot < slots.length; slot += 32) {
        batch.set(slot, "a bit longer");
      }
      save(store, batch.changes(), stamp);
    }
    assertThat(bytes(TestBatch.readAt(store, ID, 1).body())).isEqualTo(bytes(values(slots)));
  }

  private static void save(ObjectStore store, Input changes, long stamp) {
    assertThat(store.apply(changes, stamp, List.of(), Room.FREE).refusal()).isNull();
  }
}

package io.oneheap.store;

import static io.oneheap.store.TestBatch.bytes;
import static io.oneheap.store.TestBatch.values;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Output;
import io.oneheap.store.batch.Room;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryWipeTest {
  private static final int OBJECTS = 5_000;

  private final List<ByteBuffer> memory = new ArrayList<>();
  private final ObjectStore store = new ObjectStore(this::allocate, 4 << 20);
  private final Map<Long, String> texts = new HashMap<>();
  private final Random random = new Random(1);
  private long stamp;

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 1_000})
  void itLeavesNoOldByteAndHarmsNoNewOne(int batchesPerStep) {
    for (long id = 1; id <= OBJECTS; id++) {
      write(id, "secret", 1_000);
    }
    store.beginSnapshot();
    for (long id = 1; id <= OBJECTS; id++) {
      write(id, "public", 300);
    }
    store.abandonSnapshot();
    assertThat(memory).anyMatch(MemoryWipeTest::hasSecret);

    long before = stamp;
    String textBefore = texts.get(1L);
    try (MemoryWipe wipe = store.wipe()) {
      write(1, "public", 300);
      store.beginSnapshot();
      while (!wipe.advance()) {
        random.ints(batchesPerStep, 1, OBJECTS).forEach(id -> write(id, "public", 600));
        if (store.hasSnapshot()) {
          store.nextChunk(new Output());
        }
      }
    }

    assertThat(memory).noneMatch(MemoryWipeTest::hasSecret);
    texts.forEach(
        (id, text) ->
            assertThat(bytes(store.read(Ids.of(id, 0)).body())).isEqualTo(bytes(values(text))));
    assertThat(store.past().reachesBackTo(before - 1)).isFalse();
    if (batchesPerStep < 1_000) {
      assertThat(store.past().reachesBackTo(before)).isTrue();
      assertThat(bytes(TestBatch.readAt(store, Ids.of(1, 0), before).body()))
          .isEqualTo(bytes(values(textBefore)));
    }
  }

  private void write(long id, String word, int mostRepeats) {
    String text = word.repeat(1 + random.nextInt(mostRepeats));
    TestBatch batch = new TestBatch().on(Ids.of(id, 0)).create(1, values("")).set(0, text);
    assertThat(store.apply(batch.changes(), ++stamp, List.of(), Room.FREE).refusal()).isNull();
    texts.put(id, text);
  }

  private ByteBuffer allocate(int bytes) {
    memory.add(ByteBuffer.allocate(bytes));
    return memory.get(memory.size() - 1);
  }

  private static boolean hasSecret(ByteBuffer buffer) {
    return new String(buffer.array(), ISO_8859_1).contains("secret");
  }
}

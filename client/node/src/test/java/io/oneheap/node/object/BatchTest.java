package io.oneheap.node.object;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.junit.jupiter.api.Test;

class BatchTest {
  /** The node reports each handle that it can reach, so a lock's object could not be collected. */
  @Test
  void aBatchKeepsNoLockOnceItHasUnpinnedIt() {
    Batch batch = new Batch(1, Batch.SEVERAL, 0);
    Lock lock = new Lock(Handle.create(Ids.of(1, 0), 0), 0, new Long2ObjectOpenHashMap<>());
    batch.pin(lock);
    batch.settle(null);

    assertThat(batch.takePinned()).containsExactly(lock);
    assertThat(batch.takePinned()).isEmpty();
  }
}

package io.oneheap.node.object;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import org.junit.jupiter.api.Test;

class BatchTest {
  /** The node reports each handle that it can reach, so a lock's object could not be collected. */
  @Test
  void aBatchKeepsNoLockOnceItHasUnpinnedIt() {
    Batch batch = new Batch(1, Batch.SEVERAL, 0);
    Lock lock = new Lock(Handle.create(Ids.of(1, 0), 0), 0, new LockTables());
    batch.pin(lock);
    batch.settle(null);

    assertThat(batch.takePinned()).containsExactly(lock);
    assertThat(batch.takePinned()).isEmpty();
  }
}

package io.oneheap.stripe.locks;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Exposures;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LockStampsTest {
  private static final long LOCK = 1;

  @Test
  void aLockOwesItsOwnBlocksAndNotTheLatestOfOneWithTheSameHash() {
    LockStamps stamps = new LockStamps();
    stamps.raise(LOCK, 1);
    long twin =
        LongStream.iterate(2, id -> id + 1)
            .filter(id -> stamps.get(id) > 0)
            .findFirst()
            .orElseThrow();

    stamps.expose(LOCK, Exposures.NONE.plus(100, 5), 5);
    assertThat(stamps.exposed(twin).stampAt(300)).isZero();

    stamps.expose(twin, Exposures.NONE.plus(50, 9), 9);
    assertThat(stamps.exposed(LOCK).stampAt(300)).isEqualTo(5);
    assertThat(stamps.exposed(twin).stampAt(300)).isEqualTo(9);
  }
}

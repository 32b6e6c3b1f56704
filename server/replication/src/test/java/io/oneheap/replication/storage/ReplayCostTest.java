package io.oneheap.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.replication.base.ReplicaSettings;
import org.junit.jupiter.api.Test;

class ReplayCostTest {
  private static final long GIB = 1 << 30;

  private final ReplayCost cost = new ReplayCost(ReplicaSettings.DEFAULTS);

  @Test
  void aSnapshotIsLateIfItIsNotHalfWrittenAfterHalfOfItsShare() {
    cost.snapshotBegun();
    apply(2);

    assertThat(cost.isSnapshotLate(11 * GIB, 24 * GIB)).isTrue();
    assertThat(cost.isSnapshotLate(13 * GIB, 24 * GIB)).isFalse();
  }

  @Test
  void aSnapshotSparesOnlyWhatCameBeforeItAndOnlyOnceItIsComplete() {
    apply(9);
    Runnable completed = cost.snapshotBegun();
    apply(4);
    assertThat(cost.callsForSnapshot(1)).isTrue();

    completed.run();
    assertThat(cost.callsForSnapshot(1)).isFalse();
    apply(4);
    assertThat(cost.callsForSnapshot(1)).isTrue();
  }

  private void apply(int gib) {
    for (int i = 0; i < gib << 10; i++) {
      cost.applied(1 << 20);
    }
  }
}

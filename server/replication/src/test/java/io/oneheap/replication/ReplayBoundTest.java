package io.oneheap.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Input;
import io.oneheap.replication.base.ReplicaSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When snapshots are taken, for the sake of the next start. */
class ReplayBoundTest {
  /** These bound a replay at 500 small records. */
  private static final ReplicaSettings SETTINGS =
      ReplicaSettings.DEFAULTS.withSnapshotAfterBytes(1000);

  @TempDir Path path;

  @Test
  void aLargeStateIsNotLeftWithALongLogOfSmallRecords() throws IOException {
    ReplicaFixture.createHeap(path);
    try (ReplicaFixture rig = ReplicaFixture.alone(path, SETTINGS).settle()) {
      rig.save(new byte[100_000]);
      List<Long> positions = new ArrayList<>();
      while (positions.size() < 1000) {
        for (int i = 0; i < 50; i++) {
          positions.add(rig.replica.append(new Input(new byte[1])));
        }
        long snapshot = rig.settle().replica.status().snapshot();

        assertThat(positions.stream().filter(each -> each > snapshot).count()).isLessThan(500);
      }
    }
  }

  @Test
  void noSnapshotBeginsInTheMiddleOfAReplay() throws IOException {
    ReplicaFixture.createHeap(path);
    long last;
    try (ReplicaFixture rig = ReplicaFixture.alone(path, ReplicaSettings.DEFAULTS).settle()) {
      rig.save(new byte[200_000]);
      last = rig.replica.append(new Input(new byte[1]));
      rig.settle();
    }

    try (ReplicaFixture rig = ReplicaFixture.alone(path, SETTINGS).settle()) {
      assertThat(rig.replica.status().snapshot()).isGreaterThan(last);
    }
  }

  /** A mirror that is barely faster than the load replays for ever, and its log must be cut. */
  @Test
  void aReplayThatGoesOnAndOnTakesSnapshotsAllTheSame() throws IOException {
    ReplicaFixture.createHeap(path);
    long last;
    try (ReplicaFixture rig = ReplicaFixture.alone(path, ReplicaFixture.SMALL).settle()) {
      for (int i = 0; i < 2000; i++) {
        rig.replica.append(new Input(new byte[100]));
      }
      last = rig.settle().replica.append(new Input(new byte[1]));
      rig.settle();
    }

    ReplicaSettings often = ReplicaFixture.SMALL.withSnapshotAfterBytes(1000);
    try (ReplicaFixture rig = ReplicaFixture.alone(path, often)) {
      while (rig.replica.status().snapshot() == 0) {
        rig.pass();
      }

      assertThat(rig.replica.status().snapshot()).isLessThan(last / 2);
    }
  }
}

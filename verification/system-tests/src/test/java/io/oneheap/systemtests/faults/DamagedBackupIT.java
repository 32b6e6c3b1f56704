package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedBackupIT {
  private static final Path SOUND = Path.of("src/test/resources/first-release-kinds.backup");

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aRefusedRestoreLeavesNothingInTheWayOfTheNext(int stripes, @TempDir Path folder)
      throws IOException {
    byte[] bytes = Files.readAllBytes(SOUND);
    bytes[bytes.length - 1]++;
    Path damaged = Files.write(folder.resolve("damaged.backup"), bytes);
    Path directory = folder.resolve("heap");
    ClusterSpec spec = ClusterSpec.defaults().withStripes(stripes).withSize(1);

    assertThatThrownBy(() -> LocalCluster.restore(directory, spec, damaged, (done, total) -> {}))
        .hasStackTraceContaining("is damaged");
    assertThat(LocalCluster.existsIn(directory)).isFalse();

    LocalCluster.restore(directory, spec, SOUND, (done, total) -> {});
    assertThat(LocalCluster.existsIn(directory)).isTrue();
  }
}

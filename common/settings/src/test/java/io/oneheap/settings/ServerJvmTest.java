package io.oneheap.settings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ServerJvmTest {
  private static final long GIB = 1L << 30;

  @Test
  void theCapacityAloneSizesHeapAndDirectMemory() {
    assertThat(ServerJvm.options(Optional.of(40 * GIB), List.of(), 64 * GIB))
        .contains("-Xmx21248m", "-Xmn256m", "-XX:MaxDirectMemorySize=" + 80 * GIB);
  }

  @Test
  void aSmallMachineGetsWhatTheJvmWouldChoose() {
    assertThat(ServerJvm.options(Optional.empty(), List.of(), GIB))
        .contains("-Xmx256m", "-XX:MaxDirectMemorySize=" + GIB / 4)
        .noneMatch(option -> option.startsWith("-Xmn") || option.startsWith("-Xms"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"-Xmx64m", "-Xms8g", "-XX:MaxRAMPercentage=50", "@options"})
  void aUserWhoSizesTheHeapSizesAllOfIt(String own) {
    assertThat(ServerJvm.options(Optional.of(GIB), List.of(own), 64 * GIB))
        .contains("-XX:MaxDirectMemorySize=" + 2 * GIB)
        .noneMatch(option -> option.startsWith("-Xm"));
  }

  @ParameterizedTest
  @CsvSource({
    "-Xmx96m, true",
    "-Xmx1023M, true",
    "-Xmx268435456, true",
    "-Xmx8g -Xmx256m, true",
    "-Xmx2g -XX:MaxHeapSize=128m, true",
    "-Xmx96m -XX:-UseParallelGC, true",
    "-Xmx96m -XX:-UseSerialGC, false",
    "-Xmx1g, false",
    "-Xmx256m -Xmx8G, false",
    "-Xmx96m -XX:+UseG1GC, false",
    "-Xmx96m @options, false"
  })
  void aSmallHeapGetsACollectorThatMovesLargeArrays(String own, boolean isSerial) {
    List<String> options = ServerJvm.options(Optional.empty(), List.of(own.split(" ")), 64 * GIB);

    assertThat(options.contains("-XX:+UseSerialGC")).isEqualTo(isSerial);
  }

  @Test
  void soDoesTheHeapOfASmallMachine() {
    assertThat(ServerJvm.options(Optional.empty(), List.of(), 2 * GIB))
        .contains("-XX:+UseSerialGC");
    assertThat(ServerJvm.options(Optional.empty(), List.of(), 8 * GIB))
        .doesNotContain("-XX:+UseSerialGC");
  }

  @Test
  void noOptionOfTheUsersIsOverridden() {
    List<String> own = List.of("-XX:-UseTransparentHugePages", "-XX:MaxDirectMemorySize=60g");

    assertThat(ServerJvm.options(Optional.of(GIB), own, 64 * GIB))
        .contains("-Xmn256m")
        .noneMatch(option -> option.contains("HugePages") || option.contains("Direct"));
  }
}

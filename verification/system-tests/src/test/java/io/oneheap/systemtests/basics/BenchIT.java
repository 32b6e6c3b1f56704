package io.oneheap.systemtests.basics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.gson.JsonObject;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small runs. They check the method and the audit, and say nothing of speed. */
@Tag("busy")
class BenchIT {
  @TempDir Path scratch;

  @Test
  void bookingKeepsItsMixAndPassesItsAudit() {
    JsonObject result = bench("booking --plain --seconds 3 --rate 300 --warm-up 1");

    assertThat(result.get("errors").getAsLong()).isZero();
    assertThat(result.get("bytesPerRequest").getAsDouble()).isPositive();
    assertThat(result.get("serverCpuMicrosPerRequest").getAsDouble()).isPositive();
    assertThat(result.get("seatsInCarts").getAsInt()).isPositive();
    JsonObject classes = result.getAsJsonObject("classes");
    assertThat(classes.keySet()).contains("read", "change", "seat");
    assertThat(served(classes) + result.get("unserved").getAsLong()).isEqualTo(3 * 300);
  }

  private static long served(JsonObject classes) {
    return classes.asMap().values().stream()
        .mapToLong(one -> one.getAsJsonObject().get("requests").getAsLong())
        .sum();
  }

  @Test
  void webServesBookingsOverHttpAndPassesItsAudit() {
    JsonObject result = bench("web --seconds 3 --warm-up 0 --node-option=-XX:TieredStopAtLevel=1");

    assertThat(result.get("errors").getAsLong()).isZero();
    assertThat(result.get("seatsInCarts").getAsInt()).isPositive();
    assertThat(result.getAsJsonObject("classes").keySet()).contains("read", "change", "awayChange");
  }

  @Test
  void shopPassesItsAuditThoughANodeIsKilled() {
    JsonObject classes = shopWithAKill(6);
    // A slow machine may serve too few for the rare kinds, which are one request in a hundred.
    if (served(classes) < 2_000 && !classes.keySet().containsAll(List.of("payment", "create"))) {
      classes = shopWithAKill(30);
    }
    assertThat(classes.keySet()).contains("payment", "create");
  }

  private JsonObject shopWithAKill(int seconds) {
    JsonObject result = bench("shop --seconds " + seconds + " --warm-up 0 --fault kill-node");

    assertThat(result.get("errors").getAsLong()).isZero();
    assertThat(result.get("seatsInCarts").getAsInt()).isPositive();
    JsonObject classes = result.getAsJsonObject("classes");
    assertThat(classes.keySet()).contains("change", "seat");
    return classes;
  }

  @Test
  void hotMovesOneLockBetweenNodesAndPassesItsAudit() {
    JsonObject result = bench("hot --delegated --seconds 2 --warm-up 0");

    assertThat(result.get("errors").getAsLong()).isZero();
    assertThat(result.get("handOffsPerSecond").getAsDouble()).isPositive();
    assertThat(result.get("acquisitionsPerSecond")).isEqualTo(result.get("requestsPerSecond"));
  }

  @Test
  void pausesAndTheirSurvivorsAreCounted() {
    JsonObject result = bench("roaming --seconds 3 --warm-up 0 --survivors --node-option=-Xmn4m");

    assertThat(result.getAsJsonObject("scale").get("plain").getAsBoolean()).isTrue();
    assertThat(result.getAsJsonObject("pauses").get("count").getAsInt()).isPositive();
    assertThat(result.getAsJsonObject("pauses").get("survivedBytes").getAsLong()).isPositive();
    assertThat(result.getAsJsonObject("readings").get("survivors").getAsDouble()).isPositive();
  }

  @Test
  @Tag("newer-java")
  void requestsCanRunOnVirtualThreads() throws IOException {
    String release = Files.readString(TestCluster.jvm().javaHome().resolve("release"));
    assumeThat(release).doesNotContainPattern("JAVA_VERSION=.(17|18|19|20)");
    JsonObject result = bench("booking --seconds 2 --warm-up 0 --virtual-threads");

    assertThat(result.get("errors").getAsLong()).isZero();
  }

  @Test
  void aRunCanUseTls() throws IOException {
    String command = "bench hot --tls --nodes 2 --threads 4 --seconds 1 --warm-up 0 --dir . --keep";
    Program.oneheap(scratch, (command + " --node-heap 256m").split(" ")).finish().succeeded();

    try (Stream<Path> runs = Files.list(scratch)) {
      assertThat(runs.findAny().orElseThrow().resolve("server-0.log"))
          .content()
          .contains("with TLS");
    }
  }

  @Test
  void spillHasHitsAndMissesAndScansEverySession() {
    JsonObject result = bench("spill --seconds 1 --warm-up 0", 1, 1000);

    // A hit counts only if its node received nothing meanwhile, which during the scan is luck.
    JsonObject afterTheScan = result.getAsJsonArray("phases").get(2).getAsJsonObject();
    assertThat(afterTheScan.get("hitRate").getAsDouble())
        .as(result::toString)
        .isStrictlyBetween(0.0, 1.0);
    assertThat(result.get("hitRate").getAsDouble()).isLessThan(1.0);
    JsonObject scan = result.getAsJsonObject("chores").getAsJsonObject("scan");
    assertThat(scan.get("requests").getAsLong()).isEqualTo(2 * 1000);
    assertThat(result.getAsJsonObject("readings").get("bestFixedHitRate").getAsDouble())
        .isStrictlyBetween(0.3, 0.8);
    assertThat(result.getAsJsonArray("phases")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill-active-and-node", "freeze-active"})
  void auditHoldsThroughAFaultAndSurvivorsSeeNoException(String fault) {
    JsonObject result = bench("booking --seconds 5 --warm-up 0 --fault " + fault);

    JsonObject felt = result.getAsJsonArray("faults").get(0).getAsJsonObject();
    assertThat(felt.get("fault").getAsString()).isEqualTo(fault);
    assertThat(felt.get("exceptions").getAsLong()).isZero();
    assertThat(felt.get("longestStallMillis").getAsDouble()).isPositive();
    assertThat(result.get("unserved").getAsLong()).isZero();
    assertThat(result.getAsJsonArray("perSecond")).hasSize(5);
  }

  private JsonObject bench(String options) {
    return bench(options, 4, 200);
  }

  private JsonObject bench(String options, int threads, int sessions) {
    String command =
        "bench %s --nodes 2 --threads %d --sessions %d --node-heap 256m --dir . --json"
            .formatted(options, threads, sessions);
    JsonObject result = Program.oneheap(scratch, command.split(" ")).finish().succeeded().json();
    assertThat(result.get("audit").getAsString()).isEqualTo("ok");
    assertThat(result.get("requestsPerSecond").getAsDouble()).isPositive();
    assertThat(result.get("p99Millis").getAsDouble()).isPositive();
    assertThat(scratch).isEmptyDirectory();
    return result;
  }
}

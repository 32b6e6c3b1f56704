package io.oneheap.systemtests.basics;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.Ports;
import io.oneheap.systemtests.harness.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The commands for real machines, with each machine played by a process on the loopback address.
 */
class ManyMachinesIT {
  @TempDir Path scratch;
  private final List<Program> programs = new ArrayList<>();

  @AfterEach
  void endAll() {
    programs.forEach(Program::close);
  }

  @Test
  void workersRunOneBenchmarkOnServersThatWereStartedOneByOne() {
    int port = Ports.free(4);
    String servers = "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 1, port + 2);
    String driver = "127.0.0.1:" + (port + 3);
    start("init --dir disk-1").finish().succeeded();
    for (int index = 0; index < 3; index++) {
      start("server --dir disk-%d --servers %s --index %d".formatted(index, servers, index));
    }
    List<Program> workers =
        List.of(
            start("bench-worker --nodes 1 --node-heap 200m --dir . --driver " + driver),
            start("bench-worker --nodes 1 --node-heap 200m --dir . --driver " + driver));

    String bench = "bench day --nodes 2 --threads 4 --sessions 200 --dir . --servers " + servers;
    JsonObject result =
        start(bench + " --listen " + driver + " --seconds 2 --warm-up 0 --json")
            .finish()
            .succeeded()
            .json();
    assertThat(result.get("audit").getAsString()).isEqualTo("ok");
    assertThat(result.get("errors").getAsLong()).isZero();
    assertThat(result.get("smallestNodeShare").getAsDouble()).isPositive();
    assertThat(result.get("serverCpuMicrosPerRequest").getAsDouble()).isPositive();
    assertThat(result.getAsJsonObject("chores").keySet()).containsExactly("fareChange");
    workers.forEach(worker -> worker.finish().succeeded());

    Program.Outcome again = start(bench).finish();
    assertThat(again.exitCode()).isEqualTo(1);
    assertThat(again.err()).contains("These servers hold objects");
  }

  @Test
  void aCapacityInTheClustersFileSizesTheServersJvm() throws IOException {
    String server = "127.0.0.1:" + Ports.free(1);
    Files.writeString(scratch.resolve("file"), "capacity = 4000g\nservers = " + server);
    start("init --dir disk").finish().succeeded();
    start("server --dir disk --index 0 --config file");

    // No JVM has that much direct memory by default, and a server refuses to start with too little.
    Supplier<Program.Outcome> status = () -> start("status --json --servers " + server).finish();
    assertThat(Await.within(Duration.ofSeconds(60), () -> status.get().exitCode() == 0)).isTrue();
    assertThat(status.get().json().toString()).contains("\"capacityBytes\":" + (4000L << 30));
  }

  private Program start(String command) {
    Program program = Program.oneheap(scratch, command.split(" "));
    programs.add(program);
    return program;
  }
}

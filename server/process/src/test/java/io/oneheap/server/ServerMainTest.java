package io.oneheap.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.admin.client.StatusClient;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.replication.disk.FileDirectory;
import io.oneheap.replication.storage.DataDirectory;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerMainTest {
  @TempDir Path temp;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --servers=127.0.0.1:1,127.0.0.1:2 --index=0                   | three servers
          --servers=127.0.0.1:1,127.0.0.1:1,127.0.0.1:2 --index=0       | its own address
          --servers=127.0.0.1:1 --index=1                               | from 0 to 0
          --servers=127.0.0.1:1/127.0.0.1:2 --index=0                   | Give --stripe
          --servers=127.0.0.1:1/127.0.0.1:2 --stripe=2 --index=0        | from 0 to 1
          --servers=127.0.0.1:1/127.0.0.1:1 --stripe=1 --index=0        | its own address
          --servers=127.0.0.1:1,127.0.0.1:2,127.0.0.1:3 --index=0 --listen=127.0.0.1:3 | listen at 127.0.0.1:3
          --servers=127.0.0.1:1/127.0.0.1:2 --stripe=0 --index=0 --listen=127.0.0.1:2  | those of 127.0.0.1:1
          --servers=127.0.0.1 --index=0                                 | host:port
          --servers=127.0.0.1:1 --index=0 --dial=127.0.0.1:1,127.0.0.1:2 | one address for each
          --servers=127.0.0.1:1 --index=0 --capacity=lots               | not a size
          --servers=127.0.0.1:1 --index=0 --lease=100ms                 | from 1s to 60s
          --servers=127.0.0.1:1 --index=0 --capacity=900t               | MaxDirectMemorySize
          """)
  void aWrongCommandSaysWhatIsWrongAndTouchesNothing(String options, String message) {
    StringWriter errors = new StringWriter();
    String[] arguments = (options + " --dir=").split(" ");
    arguments[arguments.length - 1] += temp;

    assertThat(ServerMain.commandLine().setErr(new PrintWriter(errors)).execute(arguments))
        .isEqualTo(2);
    assertThat(errors.toString().lines().findFirst()).get().asString().contains(message);
    assertThat(temp).isEmptyDirectory();
  }

  @Test
  @Timeout(120)
  void aProcessServesAnswersOperatorsAndStopsWhenAsked() throws Exception {
    Path data = temp.resolve("data");
    Path log = temp.resolve("log");
    try (FileDirectory directory = FileDirectory.open(data)) {
      DataDirectory.createHeap(directory, 42);
    }
    Address address = freeAddress();
    Process server =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=info",
                "-cp",
                System.getProperty("java.class.path"),
                ServerMain.class.getName(),
                "--dir=" + data,
                "--servers=" + address,
                "--index=0")
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      while (!isActive(address)) {
        assertThat(server.waitFor(50, TimeUnit.MILLISECONDS)).as(Files.readString(log)).isFalse();
      }
      ServerStatus status = StatusClient.ask(address, Security.LOOPBACK, Duration.ofSeconds(30));
      assertThat(status.pid()).isEqualTo(server.pid());
      assertThat(status.heap()).isEqualTo(42);

      server.destroy();
      assertThat(server.waitFor(30, TimeUnit.SECONDS)).isTrue();
      assertThat(log).content().contains("development only").doesNotContain("ERROR");
    } finally {
      server.destroyForcibly();
    }
  }

  static Address freeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      return new Address("127.0.0.1", socket.getLocalPort());
    }
  }

  private static boolean isActive(Address address) {
    try {
      return StatusClient.ask(address, Security.LOOPBACK, Duration.ofSeconds(5)).isActive();
    } catch (IOException notYetListening) {
      return false;
    }
  }
}

package io.oneheap.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.Ports;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each mistake gets its exit code and a sentence, with no stack trace. */
class MistakesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          statos                                   | 2 | Did you mean: oneheap status
          up                                       | 2 | --dir
          up --dir DIR --stripes 0                 | 2 | from 1 to 64
          up --dir DIR --servers 2                 | 1 | 3 servers, or 1
          up --dir DIR --port 65535                | 1 | from 1 to 65533
          up --dir DIR --capacity lots             | 2 | a size
          down --dir DIR                           | 1 | holds no cluster
          status --servers nonsense                | 2 | host:port
          status --config DIR/absent               | 2 | does not exist
          status --credentials DIR                 | 2 | operator.pem does not exist
          init                                     | 2 | Give --servers
          init --servers a:1@x,b:1@x,c:1@y --config DIR/c | 2 | 2 servers in the zone x
          init --servers a:1,b:1 --config DIR/c    | 2 | three servers
          rotate certificates                      | 2 | names credentials
          rotate all --credentials DIR             | 2 | add-authority
          recover --dir DIR                        | 1 | --accept-data-loss
          backup DIR/a --max-size 1g               | 2 | go with --follow
          backup DIR --follow --max-size 9         | 2 | a size with a unit
          backup DIR --follow --max-size 9k        | 2 | at least 1m
          restore DIR --dir DIR/a --at noon        | 2 | a time with its zone
          restore DIR --dir DIR/a                  | 1 | is not an archive
          verify DIR                               | 1 | is not an archive
          bench nonsense                           | 2 | booking
          bench booking --stripes 65               | 2 | from 1 to 64
          bench booking --nodes 0                  | 2 | --nodes must be from 1
          bench booking --nodes 1 --fault kill-node | 2 | --nodes must be from 2
          bench booking --sessions 3               | 2 | --sessions must be from 8
          bench hot --rate NaN                     | 2 | --rate
          bench spill --rate 1,2                   | 2 | its own phases
          bench day --peer valkey-locks            | 2 | There is no peer valkey-locks
          bench hot --listen 127.0.0.1:1           | 2 | needs --servers
          bench hot --servers 127.0.0.1:1 --fault kill-node | 2 | --fault strikes only
          bench-worker --driver nonsense           | 2 | host:port
          server --dir DIR --servers nonsense      | 2 | host:port
          bench hot --node-cpus all                | 2 | list of CPUs
          """)
  void isExplained(String command, int exitCode, String explanation) {
    assertFails(command, exitCode, explanation);
  }

  @Test
  void busyPortLeavesTheDirectoryFreeForAnother() throws IOException {
    try (ServerSocket busy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertFails("up --dir DIR --port " + busy.getLocalPort(), 1, "Cannot listen on");
    }
    assertFails("down --dir DIR", 1, "holds no cluster");
  }

  @Test
  void upNeverCreatesAHeapOverAServersData() throws IOException {
    Files.createDirectory(directory.resolve("server-0"));
    assertFails("up --dir DIR --port " + Ports.free(3), 1, "cluster.properties");
    assertThat(directory.resolve("server-0")).isEmptyDirectory();
  }

  @Test
  void initNeverCreatesAHeapOverAnother() {
    assertThat(OneHeapCommand.commandLine().execute("init", "--dir", directory.toString()))
        .isZero();
    assertFails("init --dir DIR", 1, "already holds a server's files");
  }

  @Test
  void aFollowerLeavesADirectoryOfOtherFilesAlone() throws IOException {
    Files.createFile(directory.resolve("notes"));

    assertFails("backup DIR --follow", 1, "neither an archive nor an empty directory");

    assertThat(directory.toFile().list()).containsExactly("notes");
  }

  private void assertFails(String command, int exitCode, String explanation) {
    String[] arguments =
        Stream.of(command.split(" "))
            .map(word -> word.replace("DIR", directory.toString()))
            .toArray(String[]::new);
    StringWriter err = new StringWriter();
    int actual = OneHeapCommand.commandLine().setErr(new PrintWriter(err)).execute(arguments);
    assertThat(err.toString()).contains(explanation).doesNotContain("\tat ");
    assertThat(actual).isEqualTo(exitCode);
  }
}

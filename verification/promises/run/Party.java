package promises.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A server or a node. Each runs under a group id of its own, by which the firewall knows its
 * packets.
 */
abstract class Party {
  final int group;
  Process process;
  Path log;

  Party(int group) {
    this.group = group;
  }

  List<Object> underGroup() {
    return List.of("setpriv", "--regid", group, "--clear-groups");
  }

  /** The name of its credentials. */
  abstract String role();

  long timesLogged(String text) {
    try (Stream<String> lines = Files.lines(log, StandardCharsets.ISO_8859_1)) {
      return lines.filter(line -> line.contains(text)).count();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean isAlive() {
    return process != null && process.isAlive();
  }

  void kill() throws InterruptedException {
    if (process != null) {
      process.destroyForcibly().waitFor();
    }
  }
}

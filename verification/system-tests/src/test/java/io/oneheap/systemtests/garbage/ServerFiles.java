package io.oneheap.systemtests.garbage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Searches all that servers have written. */
final class ServerFiles {
  private ServerFiles() {}

  static List<LocalServer> serversThatHave(LocalCluster servers, String text) throws IOException {
    List<LocalServer> found = new ArrayList<>();
    for (LocalServer server : servers.servers()) {
      try (Stream<Path> files = Files.walk(server.directory())) {
        if (files.anyMatch(file -> has(file, text))) {
          found.add(server);
        }
      }
    }
    return found;
  }

  private static boolean has(Path file, String text) {
    try {
      return Files.isRegularFile(file) && Files.readString(file, ISO_8859_1).contains(text);
    } catch (IOException e) {
      assertThat(file).as("a file that cannot be read").doesNotExist();
      return false;
    }
  }
}

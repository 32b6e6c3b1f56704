package io.oneheap.spring;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.admin.client.OperatorLink;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.protocol.operator.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What {@code oneheap purge} asks, of stripes that have one server each. */
final class Purge {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private Purge() {}

  /** It runs {@code whileHeld} each second while it waits for garbage. */
  static void run(LocalCluster servers, Runnable whileHeld) throws IOException {
    List<OperatorLink> links = new ArrayList<>();
    try {
      for (LocalServer server : servers.servers()) {
        links.add(OperatorLink.open(server.address(), servers.security(), PATIENCE));
      }
      askAll(links, Request.collect(true));
      askAll(links, Request.collect(true));
      Runnable rest =
          () -> {
            whileHeld.run();
            Await.sleep(Duration.ofSeconds(1));
          };
      await(links, Request.collect(false), rest);
      await(links, Request.wipe(0), () -> Await.sleep(Duration.ofMillis(5)));
    } finally {
      for (OperatorLink link : links) {
        link.close();
      }
    }
  }

  private static void await(List<OperatorLink> links, Request<String> request, Runnable rest)
      throws IOException {
    Instant deadline = Instant.now().plus(PATIENCE);
    for (String awaited; !(awaited = askAll(links, request)).isEmpty(); ) {
      assertThat(Instant.now()).as(awaited).isBefore(deadline);
      rest.run();
    }
  }

  private static String askAll(List<OperatorLink> links, Request<String> request)
      throws IOException {
    StringBuilder answers = new StringBuilder();
    for (OperatorLink link : links) {
      answers.append(link.order(request));
    }
    return answers.toString();
  }

  static List<Path> filesWith(String text, LocalCluster servers) throws IOException {
    List<Path> found = new ArrayList<>();
    for (LocalServer server : servers.servers()) {
      try (Stream<Path> files = Files.walk(server.directory())) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          if (Files.readString(file, ISO_8859_1).contains(text)) {
            found.add(file);
          }
        }
      }
    }
    return found;
  }
}

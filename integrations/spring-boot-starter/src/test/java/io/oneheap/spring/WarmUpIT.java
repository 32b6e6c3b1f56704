package io.oneheap.spring;

import static io.oneheap.spring.OnTripSite.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class WarmUpIT {
  private static final int SESSIONS = 500;
  private static final String NO_LIMIT = "--oneheap.session.warm-up=1h";
  private static final String LOG_READINESS =
      "--logging.level.org.springframework.boot.availability=debug";

  @Test
  void aBusySitesNewNodeRehearsesBeforeItIsReady_andLeavesNoTrace(@TempDir Path directory)
      throws IOException {
    try (LocalCluster servers = LocalCluster.start(directory, SiteNode.SERVERS);
        SiteNode first = SiteNode.launch(servers, SiteNode.JVM)) {
      Client customer = new Client();
      customer.get(first.awaitServing(), "/increment");
      await(() -> first.get("/readiness").equals("ACCEPTING_TRAFFIC"));
      assertThat(logOf(first)).as("a small site").doesNotContain("Warming up");
      IntStream.range(1, SESSIONS).parallel().forEach(i -> new Client().get(first, "/fare"));

      try (SiteNode fresh = SiteNode.launch(servers, SiteNode.JVM, NO_LIMIT)) {
        awaitWarmUp(fresh);
        assertThat(fresh.get("/readiness")).isEqualTo("REFUSING_TRAFFIC");
        assertThat(fresh.get("/liveness")).startsWith("CORRECT");
        await(() -> logOf(fresh).matches("(?s).*(Warmed up|ended early).*"));
        assertThat(logOf(fresh)).containsPattern("with 1000\\d made-up").doesNotContain("WARN");
        await(() -> fresh.get("/readiness").equals("ACCEPTING_TRAFFIC"));
        assertThat(fresh.get("/health")).isEqualTo("UP");
        assertThat(fresh.number("/counted")).isEqualTo(SESSIONS);
        assertThat(fresh.get("/heard")).isEqualTo("[]");
        assertThat(customer.get(fresh, "/increment")).isEqualTo("2");
        assertThat(customer.get(fresh, "/fare")).as("initialised after the start").isEqualTo("EUR");
      }

      try (SiteNode early = SiteNode.launch(servers, SiteNode.JVM, NO_LIMIT)) {
        awaitWarmUp(early);
        assertThat(customer.get(early, "/increment")).isEqualTo("3");
        await(() -> logOf(early).contains("Warmed up"));
        assertThat(logOf(early)).as("a customer ends it").containsPattern("with \\d{1,4} made-up");
      }

      try (SiteNode stopped = SiteNode.launch(servers, SiteNode.JVM, NO_LIMIT, LOG_READINESS)) {
        awaitWarmUp(stopped);
        stopped.process().stop();
        assertThat(logOf(stopped))
            .as("a node that is shutting down")
            .contains("to REFUSING_TRAFFIC")
            .doesNotContain("from REFUSING_TRAFFIC to ACCEPTING_TRAFFIC", "ERROR");
      }
    }
  }

  private static void awaitWarmUp(SiteNode node) throws IOException {
    node.awaitServing();
    await(() -> node.get("/health").equals("OUT_OF_SERVICE"));
    await(() -> node.get("/liveness").startsWith("CORRECT"));
  }

  private static String logOf(SiteNode node) {
    try {
      return Files.readString(node.process().log());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package io.oneheap.spring;

import static io.oneheap.spring.OnTripSite.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A site whose servers go away, and come back with the same heap or another. */
@Timeout(180)
class OutageIT {
  private static final Duration LIMIT = Duration.ofSeconds(5);

  @Test
  void aRequestWaitsOnce_andOnlyAnotherHeapBreaksLiveness(
      @TempDir Path directory, @TempDir Path elsewhere) throws IOException {
    try (LocalCluster servers = LocalCluster.start(directory, SiteNode.SERVERS.withSize(1));
        SiteNode site =
            SiteNode.launch(
                servers, SiteNode.JVM, "--oneheap.timeout=" + LIMIT.toSeconds() + "s")) {
      Client user = new Client();
      user.get(site.awaitServing(), "/increment");
      user.visit(site, "/fail"); // Loads the error page.
      servers.killAll();
      await(() -> site.get("/health").equals("DOWN"));
      assertThat(site.get("/liveness")).startsWith("CORRECT").doesNotContain("restart");

      long began = System.nanoTime();
      assertThat(user.visit(site, "/private/name").statusCode()).isEqualTo(500);
      assertThat((System.nanoTime() - began) / LIMIT.toNanos()).as("whole waits").isLessThan(2);

      servers.startAll();
      await(() -> site.get("/health").equals("UP"));
      assertThat(site.get("/liveness")).startsWith("CORRECT");
      assertThat(user.get(site, "/id")).isNotEqualTo("none");

      servers.killAll();
      var samePorts = SiteNode.SERVERS.withSize(1).withPort(servers.server(0).address().port());
      try (LocalCluster other = LocalCluster.start(elsewhere, samePorts)) {
        await(() -> site.get("/liveness").startsWith("BROKEN"));
        assertThat(site.get("/liveness"))
            .contains("must be restarted", other.server(0).address() + " holds ");
      }
    }
  }
}

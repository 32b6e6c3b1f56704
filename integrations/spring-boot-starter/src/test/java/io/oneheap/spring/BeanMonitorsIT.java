package io.oneheap.spring;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.office.OfficeSite;
import io.oneheap.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes call the same bean at once. */
@Timeout(180)
class BeanMonitorsIT {
  private static final int SHORT_MILLIS = 300;
  private static final int LONG_MILLIS = 20_000;

  @Test
  void aSingletonKeepsOutTheOtherNode_unlessItIsListed(@TempDir Path directory) throws IOException {
    try (LocalCluster servers = LocalCluster.start(directory, SiteNode.SERVERS.withSize(1));
        SiteNode one = launch(servers);
        SiteNode other = launch(servers)) {
      one.awaitServing();
      other.awaitServing();
      assertThat(meet(one, other, "optedOut", "method", LONG_MILLIS)).isTrue();
      assertThat(meet(one, other, "prototype", "method", LONG_MILLIS)).isTrue();
      for (String bean : List.of("plain", "proxied")) {
        for (String way : List.of("method", "block", "caller")) {
          assertThat(meet(one, other, bean, way, SHORT_MILLIS)).as(bean + " " + way).isFalse();
        }
      }
    }
  }

  private static SiteNode launch(LocalCluster servers) {
    return SiteNode.launch(
        servers, SiteNode.JVM, OfficeSite.class, "--oneheap.beans.local-monitors=other,opted*");
  }

  private static boolean meet(SiteNode one, SiteNode other, String bean, String way, int millis) {
    String path = "/meets?bean=%s&way=%s&millis=%d".formatted(bean, way, millis);
    CompletableFuture<String> first = CompletableFuture.supplyAsync(() -> one.get(path));
    String second = other.get(path);
    assertThat(first.join()).isIn("true", "false").isEqualTo(second);
    return Boolean.parseBoolean(second);
  }
}

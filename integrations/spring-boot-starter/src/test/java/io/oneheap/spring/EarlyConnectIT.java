package io.oneheap.spring;

import static io.oneheap.spring.OnTripSite.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.example.early.EarlySite;
import io.oneheap.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Spring's settings name one heap, and a source of lower rank another. */
@Timeout(180)
class EarlyConnectIT {
  @Test
  void aNodeJoinsTheHeapThatSpringNames_orDoesNotStart(@TempDir Path one, @TempDir Path two)
      throws IOException {
    try (LocalCluster named = LocalCluster.start(one, SiteNode.SERVERS.withSize(1));
        LocalCluster other = LocalCluster.start(two, SiteNode.SERVERS.withSize(1));
        SiteNode agreeing = launch(named, named, true);
        SiteNode inBean = launch(other, named, false);
        SiteNode inMain = launch(other, named, true)) {
      assertThat(agreeing.awaitServing().number("/")).isOne();
      assertThat(inBean.awaitServing().number("/")).isEqualTo(2);

      await(() -> !inMain.process().isRunning() || SiteNode.isListening(inMain.port()));
      assertThat(inMain.process().log()).content().contains("without Spring's oneheap.servers");
    }
  }

  private static SiteNode launch(LocalCluster lower, LocalCluster named, boolean connectsFirst) {
    return SiteNode.launch(
        lower,
        SiteNode.JVM.plusOptions("-Dconnect.first=" + connectsFirst),
        EarlySite.class,
        "--oneheap.servers=" + named.server(0).address());
  }
}

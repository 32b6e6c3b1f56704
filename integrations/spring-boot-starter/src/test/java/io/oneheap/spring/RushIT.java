package io.oneheap.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RushIT {
  @Test
  void sessionsThatBeginTogetherSpreadOverTheStripes(@TempDir Path directory) throws IOException {
    LocalCluster servers =
        LocalCluster.start(directory, SiteNode.SERVERS.withSize(1).withStripes(3));
    try (SiteNode site = SiteNode.launch(servers, SiteNode.JVM).awaitServing()) {
      IntStream.range(0, 300).parallel().forEach(any -> site.get("/open?lines=20"));

      List<Long> objects =
          servers.servers().stream().map(each -> each.awaitStatus().contents().objects()).toList();
      long all = objects.stream().mapToLong(Long::longValue).sum();
      assertThat(objects).hasSize(3).allMatch(each -> each > all / 6);
    } finally {
      servers.killAll();
    }
  }
}

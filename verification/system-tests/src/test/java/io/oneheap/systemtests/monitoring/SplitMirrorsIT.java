package io.oneheap.systemtests.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.admin.client.Probe;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.Ports;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Server 1 looks for server 2 at a port where nothing listens. */
class SplitMirrorsIT {
  private final int port = Ports.free(4);
  private final String dial =
      "--dial=%1$s:%2$d,%1$s:%3$d,%1$s:%4$d".formatted(Ports.HOST, port, port + 1, port + 3);

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          spec ->
              spec.withStripes(1)
                  .withPort(port)
                  .withArguments(index -> index == 1 ? List.of(dial) : List.of()));

  @Test
  void onlyAMirrorIsSafeToStop() {
    LocalCluster servers = cluster.servers();

    Probe.Verdict apart =
        new Probe.Verdict(false, "The other two servers do not reach each other.");

    assertThat(Await.within(Operator.PATIENCE, () -> ask(servers, 0).equals(apart))).isTrue();
    assertThat(Await.within(Operator.PATIENCE, () -> ask(servers, 2).ok())).isTrue();
  }

  private static Probe.Verdict ask(LocalCluster servers, int index) {
    return Probe.SAFE_TO_STOP.check(servers.server(index).address(), servers.security());
  }
}

package io.oneheap.systemtests.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.admin.client.Actives;
import io.oneheap.admin.client.OperatorLink;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.operator.Request;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.transport.Security;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A command such as {@code usage} may work on one stripe for long before it asks another again. */
class IdleLinksIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void anActiveStillAnswersAfterItHasHungUpOnSilentCallers() throws IOException {
    Address active = cluster.servers().active(0).address();
    Security security = cluster.servers().security();
    try (Actives actives = new Actives(List.of(Optional.of(active)), security, PATIENCE)) {
      Partitions owned = actives.askInOwnTime(0, Request.holdings()).owned();
      try (OperatorLink later = OperatorLink.open(active, security, PATIENCE)) {
        later.ask(Request.holdings());
        assertThatThrownBy(() -> later.receive(reply -> reply)).isInstanceOf(EOFException.class);
      }

      assertThat(actives.askInOwnTime(0, Request.holdings()).owned()).isEqualTo(owned);
    }
  }
}

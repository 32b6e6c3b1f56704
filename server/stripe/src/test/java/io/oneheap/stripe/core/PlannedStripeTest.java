package io.oneheap.stripe.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.StripeId;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.net.Topology;
import io.oneheap.protocol.operator.Request;
import io.oneheap.stripe.memory.MemoryServer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The servers' settings list a stripe that the heap does not have. */
class PlannedStripeTest {
  @Test
  void itIsIgnoredOnceAnotherIsAddedInItsPlace() {
    TestStripe stripe = new TestStripe(3);
    Topology planned = stripe.status().stripes().topology().with(addresses("planned"));
    for (MemoryServer server : List.copyOf(stripe.servers)) {
      stripe.restart(server, planned);
    }
    stripe.awaitServing();
    stripe.pass(4_000);
    StripeList grown = stripe.status().stripes().adding(StripeId.added(7, 1), addresses("added"));

    new TestOperator(stripe, stripe.active()).ask(Request.editStripes(grown));
    stripe.awaitServing();
    stripe.pass(1_000);

    assertThat(stripe.servers)
        .extracting(server -> server.core.status().stripes().topology())
        .containsOnly(grown.topology());
  }

  private static List<Address> addresses(String host) {
    return List.of(new Address(host, 1), new Address(host, 2), new Address(host, 3));
  }
}

package io.oneheap.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.ThisRelease;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.StripeId;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.net.Topology;
import io.oneheap.protocol.operator.ServerStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class StripeSurveyTest {
  private final StripeList before = StripeList.founding(7, Topology.parse("a:1,b:1,c:1"));
  private final StripeList grown =
      before.adding(StripeId.added(8, 1), Address.parseAll("d:1,e:1,f:1"));

  @Test
  void aSeedThatHasMissedAGrowthHidesNoStripe() {
    List<Address> seeds = Address.parseAll("a:1");

    assertThat(
            StripeSurvey.from(
                seeds, server -> answer(server, seeds.contains(server) ? before : grown)))
        .hasSize(2);
  }

  private static StripeSurvey.Answer answer(Address server, StripeList list) {
    int index = list.topology().all().indexOf(server);
    ServerStatus status =
        new ServerStatus(
            "mirror",
            ThisRelease.RELEASE,
            1,
            1,
            0,
            list.id(index / 3),
            1,
            index / 3,
            index % 3,
            list,
            new ServerStatus.Log(0, 0, ""),
            new ServerStatus.Contents(0, 0, 0, 0, 0),
            new ServerStatus.Counters(0, 0, 0, 0, 0, 0, 0, 0, 0),
            false,
            List.of());
    return new StripeSurvey.Answer(server, status, null);
  }
}

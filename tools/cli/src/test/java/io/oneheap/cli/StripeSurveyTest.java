package io.oneheap.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

  @Test
  void aServerOfAnotherHeapAtAListedAddressCountsAsDown() {
    List<Address> seeds = before.topology().all();
    StripeList other = StripeList.founding(9, Topology.parse("a:1,x:1,y:1"));

    var stripes =
        StripeSurvey.from(
            seeds,
            server -> seeds.indexOf(server) == 0 ? active(server, other) : answer(server, before));

    assertThat(stripes.get(0)).map(StripeSurvey.Answer::address).isEqualTo(seeds);
    assertThat(stripes.get(0).get(0).status()).isNull();
    assertThat(stripes.get(0).get(0).error()).contains("heap 0000000000000009");
  }

  @Test
  void twoHeapsThatFitAlikeAreBothNamed() {
    StripeList other = StripeList.founding(9, Topology.parse("x:1,y:1,z:1"));

    assertThatThrownBy(
            () ->
                StripeSurvey.from(
                    Address.parseAll("a:1,x:1"),
                    server ->
                        active(server, other.topology().all().contains(server) ? other : before)))
        .hasMessageContainingAll("0000000000000007", "0000000000000009");
  }

  private static StripeSurvey.Answer active(Address server, StripeList list) {
    return answer(server, list, "active");
  }

  private static StripeSurvey.Answer answer(Address server, StripeList list) {
    return answer(server, list, "mirror");
  }

  private static StripeSurvey.Answer answer(Address server, StripeList list, String role) {
    int index = list.topology().all().indexOf(server);
    ServerStatus status =
        new ServerStatus(
            role,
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

package io.oneheap.settings;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Topology;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MachinesTest {
  @Test
  void everyLayoutUsesEveryMachineAboutEquallyAndCrowdsNone() {
    for (int stripes = 1; stripes <= 16; stripes++) {
      for (int count = 3; count <= 3 * stripes; count++) {
        List<Address> machines =
            IntStream.range(0, count).mapToObj(i -> new Address("machine" + i, 7800)).toList();
        Topology topology = Layout.over(stripes, machines, Zones.NONE).topology();
        IntSummaryStatistics load =
            machines.stream()
                .mapToInt(one -> Machines.stripesBeside(one, topology))
                .summaryStatistics();

        Machines.requireWellFormed(topology);
        assertThat(topology.count()).isEqualTo(stripes);
        assertThat(Machines.crowding(topology)).isEmpty();
        assertThat(load.getMin()).as("%s", topology).isPositive();
        assertThat(load.getMax() - load.getMin()).as("%s", topology).isLessThanOrEqualTo(1);
      }
    }
  }

  @Test
  void twoServersOfAStripeMayShareOnlyLoopback() {
    assertThat(Machines.crowding(Topology.parse("a:1,b:1,c:1/a:2,B:2,b:3")))
        .get()
        .asString()
        .startsWith("Stripe 1 has two servers on B");
    assertThat(Machines.crowding(Topology.parse("127.0.0.1:1,127.0.0.1:2,localhost:3"))).isEmpty();
  }
}

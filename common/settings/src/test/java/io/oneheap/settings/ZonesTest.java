package io.oneheap.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Topology;
import io.oneheap.settings.Configuration.Flag;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZonesTest {
  @Test
  void everyLayoutUsesEveryMachineAndPutsEachStripeInThreeZones() {
    Random random = new Random(1);
    for (int trial = 0; trial < 2000; trial++) {
      int stripes = random.nextInt(1, 12);
      int zones = random.nextInt(3, 7);
      List<String> machines = new ArrayList<>();
      for (int zone = 0; zone < zones; zone++) {
        for (int left = random.nextInt(1, stripes + 1); left > 0; left--) {
          machines.add("m" + machines.size() + ":7800@z" + zone);
        }
      }
      if (machines.size() <= 3 * stripes) {
        Configuration file = read(layOut(stripes, String.join(",", machines)).toString());
        Topology topology = file.require(Setting.SERVERS, "--servers");

        Machines.requireWellFormed(topology);
        assertThat(topology.count()).isEqualTo(stripes);
        assertThat(topology.stripes())
            .allSatisfy(
                all ->
                    assertThat(all)
                        .map(file.zones().byServer()::get)
                        .doesNotHaveDuplicates()
                        .doesNotContainNull());
        assertThat(topology.all().stream().map(Address::host).distinct()).hasSameSizeAs(machines);
      }
    }
  }

  @Test
  void theStripesBeginInDifferentZones() {
    assertThat(layOut(3, "a:1@x,b:1@x,c:1@x,d:1@y,e:1@y,f:1@y,g:1@z,h:1@z,i:1@z"))
        .hasToString("a:1@x,d:1@y,g:1@z/e:1@y,h:1@z,b:1@x/i:1@z,c:1@x,f:1@y");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a:1@x,b:1@y,c:1@X                   | needs three zones
          a:1@x,b:1@y,c:1                     | c:1 has no zone
          a:1@x,b:1@x,c:1@x,d:1@y,e:1@z       | The zone x has 3 machines
          a:1@x,b:1@y,c:1@                    | no zone's name
          a:1@x,b:1@y,c:1@z@z                 | no zone's name
          a:1@x,b:1@y,c@z:1                   | is not an address
          """)
  void aListThatCannotBeLaidOutSaysWhy(String machines, String message) {
    assertThatThrownBy(() -> layOut(2, machines)).hasMessageContaining(message);
  }

  @Test
  void aStripeIsAtRiskIfItsServersShareAZoneOrLackOne() {
    Configuration file = read("a:1@x, b:1 @ y, [::1]:1@z / a:2@x b:2@X c:2@z / a:3@x,b:3,c:3@z");

    assertThat(file.zones().risks(file.require(Setting.SERVERS, "--servers")))
        .satisfiesExactly(
            risk -> assertThat(risk).startsWith("Stripe 1 has 2 servers in the zone x"),
            risk -> assertThat(risk).startsWith("b:3 has no zone"));
    assertThat(Zones.NONE.risks(Topology.parse("a:1,b:1,c:1"))).isEmpty();
  }

  private static Layout layOut(int stripes, String machines) {
    return Layout.over(stripes, Address.parseAll(Zones.without(machines)), Zones.in(machines));
  }

  private static Configuration read(String servers) {
    return Configuration.load(
        new Properties(), Map.of(), new Flag("--servers", Setting.SERVERS, servers));
  }
}

package io.oneheap.systemtests.basics;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.cluster.Ports;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.Program.Outcome;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands, and the README's program, as a user types them, from another directory. */
class CommandsIT {
  private static final String DIR = "my $heap";
  private static final int TICKETS_PER_RUN = 20;

  @TempDir Path home;
  private final int port = Ports.free(3);
  private final String address = Ports.HOST + ":" + port;

  @AfterEach
  void killWhatIsLeft() {
    if (LocalCluster.existsIn(home.resolve(DIR))) {
      cluster().killAll();
    }
  }

  @Test
  void readmeProgramRunsTwiceSideBySideAndItsDataOutlastsDown() {
    up();
    try (Program one = tickets();
        Program other = tickets()) {
      assertThat(Stream.concat(sold(one).stream(), sold(other).stream()))
          .containsExactlyInAnyOrderElementsOf(numbers(1, 2 * TICKETS_PER_RUN));
    }

    oneheap("down", "--dir", DIR).succeeded();
    assertThat(cluster().servers()).noneMatch(LocalServer::isRunning);
    assertThat(oneheap("status", "--servers", address).exitCode()).isEqualTo(1);

    oneheap("up", "--dir", DIR).succeeded();
    assertThat(sold(tickets())).isEqualTo(numbers(2 * TICKETS_PER_RUN + 1, TICKETS_PER_RUN));
  }

  @Test
  void statusShowsEveryServerAndSecondUpStartsOnlyTheStoppedOne() {
    up();
    List<JsonObject> before = status();
    assertThat(field(before, "role")).containsExactlyInAnyOrder("active", "mirror", "mirror");
    assertThat(field(before, "address"))
        .isEqualTo(numbers(port, 3).stream().map(p -> Ports.HOST + ":" + p).toList());

    cluster().server(2).kill();
    cluster().active();
    assertThat(field(status(), "role")).containsExactlyInAnyOrder("active", "mirror", "down");

    up();
    List<String> pids = field(status(), "pid");
    assertThat(pids.subList(0, 2)).isEqualTo(field(before, "pid").subList(0, 2));
    assertThat(pids.get(2)).isNotEqualTo(field(before, "pid").get(2));
  }

  @Test
  void recoverWarnsFirstAndThenRestartsFromOneSurvivor() {
    up();
    sold(tickets());
    String survivor = Integer.toString(cluster().active().index());
    String[] recover = {"recover", "--dir", DIR, "--survivor", survivor, "--accept-data-loss"};
    assertThat(oneheap(recover).err()).contains("still running");
    cluster().killAll();

    Outcome warned = oneheap("recover", "--dir", DIR, "--survivor", survivor);
    assertThat(warned.exitCode()).isEqualTo(1);
    assertThat(warned.err()).contains("lost for good", "--accept-data-loss");

    assertThat(oneheap(recover).succeeded().out()).contains("is lost");
    up();
    assertThat(sold(tickets())).isEqualTo(numbers(TICKETS_PER_RUN + 1, TICKETS_PER_RUN));
  }

  @Test
  void oneServerSaysThatItIsForDevelopment() {
    Outcome up = oneheap("up", "--dir", DIR, "--port", Integer.toString(port), "--servers", "1");
    assertThat(up.succeeded().out()).contains("for development");
    assertThat(field(status(), "role")).containsExactly("active");
    assertThat(sold(tickets())).isEqualTo(numbers(1, TICKETS_PER_RUN));

    Outcome grown = oneheap("up", "--dir", DIR, "--servers", "3");
    assertThat(grown.exitCode()).isEqualTo(1);
    assertThat(grown.err()).contains("holds a cluster of 1");
  }

  @Test
  void aClusterKeepsItsDataWhenItTakesUpTls() {
    oneheap("up", "--dir", DIR, "--port", Integer.toString(port), "--servers", "1").succeeded();
    String heap = field(status(), "heap").get(0);
    assertThat(oneheap("up", "--dir", DIR, "--tls").err()).contains("`oneheap down` first");
    oneheap("down", "--dir", DIR).succeeded();

    assertThat(oneheap("up", "--dir", DIR, "--tls").succeeded().out())
        .contains("-Doneheap.config=");
    assertThat(oneheap("status", "--json", "--config", DIR + "/oneheap.conf").succeeded().out())
        .contains(heap);
    assertThat(oneheap("status", "--servers", address).out()).contains("it uses TLS");
  }

  private Outcome oneheap(String... arguments) {
    return Program.oneheap(home, arguments).finish();
  }

  private void up() {
    oneheap("up", "--dir", DIR, "--port", Integer.toString(port)).succeeded();
  }

  private LocalCluster cluster() {
    return LocalCluster.open(home.resolve(DIR), ClusterSpec.defaults());
  }

  private List<JsonObject> status() {
    JsonObject json = oneheap("status", "--servers", address, "--json").succeeded().json();
    JsonObject stripe = json.getAsJsonArray("stripes").get(0).getAsJsonObject();
    return stripe.getAsJsonArray("servers").asList().stream()
        .map(JsonElement::getAsJsonObject)
        .toList();
  }

  private static List<String> field(List<JsonObject> servers, String name) {
    return servers.stream().map(server -> server.get(name).getAsString()).toList();
  }

  private Program tickets() {
    String agent = oneheap("agent-path").succeeded().out().strip();
    return Program.java(
        Program.ROOT,
        "-javaagent:" + agent + "=packages=tickets",
        "-Doneheap.servers=" + address,
        "-cp",
        agent,
        "examples/tickets/Tickets.java");
  }

  private static List<Integer> sold(Program tickets) {
    String out = tickets.finish().succeeded().out();
    return out.lines().map(line -> Integer.valueOf(line.replace("Sold ticket ", ""))).toList();
  }

  private static List<Integer> numbers(int first, int count) {
    return IntStream.range(first, first + count).boxed().toList();
  }
}

package io.oneheap.systemtests.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.cluster.Ports;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The scrape settings, the alerts and the dashboard's queries, in a real Prometheus. */
class PrometheusIT {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int FIRST_PORT = Ports.free(5);
  private static final String FOLLOWER = Ports.HOST + ":" + (FIRST_PORT + 3);
  private static final int PROMETHEUS_PORT = FIRST_PORT + 4;

  /** These are right to hold where the tests have a slow or nearly full disk. */
  private static final List<String> ALERTS_OF_THE_MACHINE =
      List.of("OneHeapSavesSlow", "OneHeapDiskLow");

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          spec ->
              spec.withStripes(1)
                  .withTls(true)
                  .withArguments(index -> List.of("--http=" + target(index))));

  private final LocalCluster servers = CLUSTER.servers();
  private final Path directory = servers.directory();

  @BeforeAll
  static void needsPrometheus() {
    List<String> look = List.of("bash", "-c", "type prometheus promtool");
    boolean isInstalled = Program.of(Program.ROOT, look).finish().exitCode() == 0;
    assumeThat(isInstalled || System.getenv("CI") != null).as("Prometheus").isTrue();
  }

  @Test
  void eachAlertFiresAtItsThresholdAndTime() throws IOException {
    List<String> test = List.of("promtool", "test", "rules", "alerts-test.yml");
    Program.of(Shipped.DIRECTORY.resolve("prometheus"), test).finish().succeeded();

    List<String> alerts = values("prometheus/alerts.yml", "alert");
    assertThat(Shipped.text("prometheus/alerts-test.yml")).contains(alerts);
    assertThat(Program.ROOT.resolve("docs/operating/alerts.md")).content().contains(alerts);
  }

  @Test
  void everyQueryHasData_andAlertsFollowTheFaults() throws IOException {
    try (Program unused = startPrometheus()) {
      List<TestNode> nodes = CLUSTER.nodes(2);
      try (Program unusedFollower = startFollower()) {
        nodes.forEach(PrometheusIT::fightOverALock);
        for (String metric : metricsOfTheAlerts()) {
          awaitNumbers(metric);
        }
        for (String query : values("grafana/dashboard.json", "expr")) {
          awaitNumbers(query.replace("$job", "oneheap").replace("$__rate_interval", "1m"));
        }
        eventually(() -> assertThat(api("rules").findValuesAsText("health")).containsOnly("ok"));
        eventually(() -> assertThat(alerts()).isSubsetOf(ALERTS_OF_THE_MACHINE));
      }
      nodes.forEach(node -> node.process().stop());
      List<LocalServer> mirrors = servers.mirrors();
      mirrors.get(0).kill();
      awaitAlerts("OneHeapBackupDown", "OneHeapServerDown", "OneHeapMirrorMissing");
      assertThat(alerts()).doesNotContain("OneHeapUnreachable");
      mirrors.get(1).kill();
      awaitAlerts("OneHeapStripeDown");
      servers.killAll();
      awaitAlerts("OneHeapUnreachable");
    }
  }

  private static void fightOverALock(TestNode node) {
    node.start(
        heap -> {
          Lock lock = heap.lock("till");
          long[] sold = heap.root("sold", () -> new long[1]);
          while (true) {
            lock.lock();
            try {
              sold[0]++;
              Thread.sleep(10);
            } finally {
              lock.unlock();
            }
          }
        });
  }

  private static String target(int index) {
    return Ports.HOST + ":" + (FIRST_PORT + index);
  }

  private Program startFollower() {
    String config = "--config=" + servers.file();
    return Program.oneheap(directory, "backup", "archive", "--follow", config, "--http", FOLLOWER);
  }

  /** The cluster's directory has the credentials where the settings expect them. */
  private Program startPrometheus() throws IOException {
    String settings =
        Shipped.text("prometheus/prometheus.yml")
            .replace("15s", "1s")
            .replace("a:7880", target(0))
            .replace("b:7880", target(1))
            .replace("c:7880", target(2))
            .replace("standby:7900", FOLLOWER);
    Files.writeString(directory.resolve("prometheus.yml"), settings);
    Files.writeString(directory.resolve("alerts.yml"), Shipped.text("prometheus/alerts.yml"));
    return Program.of(
        directory,
        List.of(
            "prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=samples",
            "--web.listen-address=" + Ports.HOST + ":" + PROMETHEUS_PORT));
  }

  private static List<String> values(String file, String key) throws IOException {
    List<String> values = Shipped.parse(Shipped.text(file)).get(0).findValuesAsText(key);
    assertThat(values).isNotEmpty();
    return values;
  }

  /** An alert on a metric that nobody exports would stay silent for ever. */
  private static List<String> metricsOfTheAlerts() throws IOException {
    return Pattern.compile("\\b(up|oneheap_\\w+)(\\{.*?})?")
        .matcher(String.join("\n", values("prometheus/alerts.yml", "expr")))
        .results()
        .map(MatchResult::group)
        .toList();
  }

  private static void awaitNumbers(String query) {
    eventually(
        () ->
            assertThat(api("query?query=" + URLEncoder.encode(query, UTF_8)).findValues("value"))
                .as(query)
                .isNotEmpty()
                .allSatisfy(sample -> assertThat(sample.get(1).asText()).matches("\\d.*")));
  }

  /** Returns those whose conditions hold, however briefly. */
  private static List<String> alerts() {
    return api("alerts").findValuesAsText("alertname");
  }

  private static void awaitAlerts(String... names) {
    eventually(() -> assertThat(alerts()).contains(names));
  }

  private static JsonNode api(String request) {
    Page page = Page.at(Ports.HOST, PROMETHEUS_PORT, "/api/v1/" + request);
    assertThat(page.code()).as("%s: %s", request, page.body()).isEqualTo(200);
    return Shipped.parse(page.body()).get(0);
  }

  private static void eventually(Runnable check) {
    if (!Await.within(PATIENCE, () -> catchThrowable(check::run) == null)) {
      check.run();
    }
  }
}

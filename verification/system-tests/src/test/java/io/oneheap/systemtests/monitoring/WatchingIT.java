package io.oneheap.systemtests.monitoring;

import static io.oneheap.systemtests.monitoring.Operator.list;
import static io.oneheap.systemtests.monitoring.Operator.text;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.gson.JsonObject;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.cluster.Ports;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Metrics, probes and the console, on each server's HTTP port. */
class WatchingIT {
  private static int firstPort;

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          spec -> {
            firstPort = Ports.free(3);
            return spec.withStripes(1)
                .withArguments(
                    index -> List.of("--http=" + Ports.HOST + ":" + (firstPort + index)));
          });

  private final HttpClient http = HttpClient.newHttpClient();
  private final LocalCluster servers = CLUSTER.servers();
  private final Operator operator = new Operator(servers);

  @Test
  void aHotLockShowsInTheMetrics_theCommandAndTheConsole(@TempDir Path browser) throws Exception {
    List<TestNode> nodes = CLUSTER.nodes(2);
    List<Pending<Void>> visits =
        nodes.stream()
            .map(node -> node.start(heap -> Depot.named(heap, "busy").visitUntilStopped()))
            .toList();
    var advised = operator.await(seen -> seen.out().contains("Depot.visit"), "hot-locks", "--json");
    JsonObject hottest = list(Operator.parse(advised), "locks").get(0);
    assertThat(text(hottest, "id")).isEqualTo(text(operator.json("object", "busy"), "id"));
    assertThat(text(hottest, "about")).startsWith("busy {trips=");
    assertThat(hottest.get("delegateAt").toString()).contains("Depot.visit");

    String page = render(browser, uri(servers.mirrors().get(0), "/"));
    assertThat(page)
        .contains("Serving, with", ">active<", ">mirror<", Depot.class.getName())
        .containsPattern("<b>[\\d,]+</b> batches/s");

    nodes.forEach(node -> node.run(heap -> Depot.stopped = true));
    visits.forEach(Pending::get);
    long trips = nodes.get(0).call(heap -> Depot.named(heap, "busy").tripsMade());
    LocalServer active = servers.active();
    assertThat(metric(active, "oneheap_server_role{role=\"active\"}")).isEqualTo(1);
    assertThat(metric(active, "oneheap_nodes")).isEqualTo(2);
    assertThat(metric(active, "oneheap_save_seconds_count"))
        .isEqualTo(metric(active, "oneheap_batches_total"))
        .isGreaterThanOrEqualTo(trips);
    assertThat(metric(active, "oneheap_lock_wait_seconds_count"))
        .isBetween(1.0, metric(active, "oneheap_lock_grants_total"));

    nodes.forEach(node -> node.process().kill());
    Await.within(Operator.PATIENCE, () -> metric(active, "oneheap_nodes") == 0);
    assertThat(metric(active, "oneheap_lease_expirations_total")).isEqualTo(2);
  }

  @Test
  void probesRecoverByThemselves_andARollingRestartWaitsForASyncedMirror() {
    for (LocalServer server : servers.servers()) {
      awaitProbe(server, "/safe-to-stop", 200);
      server.stop();
      assertThat(others(server)).allMatch(other -> code(other, "/safe-to-stop") == 503);
      others(server).forEach(other -> awaitProbe(other, "/ready", 200));
      server.start();
    }

    servers.awaitServing();
    LocalServer frozen = servers.active();
    String other = others(frozen).get(0).address().toString();
    frozen.freeze();
    var unsafe = operator.run("probe", "safe-to-stop", other);
    assertThat(unsafe.exitCode()).isEqualTo(1);
    assertThat(unsafe.out()).contains(frozen.address() + " does not answer");
    frozen.thaw();
    operator.await(seen -> seen.exitCode() == 0, "probe", "safe-to-stop", other);

    servers.killAll();
    LocalServer alone = servers.server(2);
    alone.start();
    awaitProbe(alone, "/live", 200);
    assertThat(code(alone, "/ready")).isEqualTo(503);
    assertThat(operator.run("nodes").err()).contains("No server is active");
    servers.startAll();
    servers.servers().forEach(server -> awaitProbe(server, "/safe-to-stop", 200));
  }

  @Test
  void thePortIsReadOnly() throws Exception {
    LocalServer server = servers.server(0);
    var post = HttpRequest.newBuilder(uri(server, "/")).POST(HttpRequest.BodyPublishers.noBody());
    assertThat(http.send(post.build(), HttpResponse.BodyHandlers.discarding()).statusCode())
        .isEqualTo(405);
    assertThat(code(server, "/Console.class")).isEqualTo(404);
  }

  @Test
  void anotherSitesNameIsRefused() throws IOException {
    awaitProbe(servers.server(0), "/live", 200);
    assertThat(statusFor("shop.example:80")).contains("403");
    assertThat(statusFor("localhost.shop.example")).contains("403");
    assertThat(statusFor("localhost:" + firstPort)).contains("200");
    assertThat(statusFor("[::1]:" + firstPort)).contains("200");
  }

  private static String statusFor(String host) throws IOException {
    try (Socket socket = new Socket(Ports.HOST, firstPort)) {
      String request = "HEAD / HTTP/1.1\r\nHost: " + host + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      return new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
          .readLine();
    }
  }

  private static String render(Path profile, URI page) throws Exception {
    List<String> command = new ArrayList<>(List.of("chromium", "--headless", "--disable-gpu"));
    command.addAll(List.of("--no-first-run", "--disable-quic", "--disable-sync"));
    command.addAll(List.of("--disable-background-networking", "--disable-component-update"));
    command.addAll(List.of("--user-data-dir=" + profile, "--virtual-time-budget=5000"));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    command.addAll(List.of("--dump-dom", page.toString()));
    Path dom = profile.resolve("page.html");
    Process chromium =
        new ProcessBuilder(command)
            .redirectOutput(dom.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(chromium.waitFor(Operator.PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
    } finally {
      chromium.destroyForcibly();
    }
    return Files.readString(dom);
  }

  @Test
  void aRequestWithHugeHeadersIsDropped() throws Exception {
    HttpRequest.Builder request = HttpRequest.newBuilder(uri(servers.active(), "/metrics"));
    request.header("Padding", "x".repeat(8_000));
    assertThat(http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body())
        .contains("oneheap_store_objects_ratio");

    request.header("More-Padding", "x".repeat(20_000));
    assertThatIOException()
        .isThrownBy(() -> http.send(request.build(), HttpResponse.BodyHandlers.ofString()));
  }

  private List<LocalServer> others(LocalServer server) {
    return servers.servers().stream().filter(other -> other != server).toList();
  }

  private void awaitProbe(LocalServer server, String probe, int wanted) {
    assertThat(Await.within(Operator.PATIENCE, () -> code(server, probe) == wanted))
        .as("%s of %s", probe, server)
        .isTrue();
  }

  private double metric(LocalServer server, String name) {
    List<String> lines = get(server, "/metrics").body().lines().toList();
    String line = lines.stream().filter(one -> one.startsWith(name + " ")).findAny().orElseThrow();
    return Double.parseDouble(line.substring(name.length()));
  }

  private int code(LocalServer server, String path) {
    HttpResponse<String> response = get(server, path);
    return response == null ? 0 : response.statusCode();
  }

  /** Returns null if the server is not listening. */
  private HttpResponse<String> get(LocalServer server, String path) {
    try {
      HttpRequest request = HttpRequest.newBuilder(uri(server, path)).build();
      return http.send(request, HttpResponse.BodyHandlers.ofString());
    } catch (IOException e) {
      return null;
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private static URI uri(LocalServer server, String path) {
    return URI.create("http://" + Ports.HOST + ":" + (firstPort + server.index()) + path);
  }
}

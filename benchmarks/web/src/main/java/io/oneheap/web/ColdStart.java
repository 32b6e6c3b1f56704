package io.oneheap.web;

import com.larkspur.bench.site.ShopSite;
import io.oneheap.bench.servers.Workspace;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shows what customers see of a node that gets its whole load as soon as it is ready, and of the
 * nodes beside it. Run it in a checkout. Each argument is one start: {@code plain} or the folder of
 * a built checkout, and then any JVM options, with spaces between.
 */
public final class ColdStart {
  private static final int SESSIONS = Integer.getInteger("sessions", 2000);
  private static final int RATE = Integer.getInteger("rate", 500);
  private static final int SECONDS = Integer.getInteger("seconds", 15);
  private static final int OTHERS = Integer.getInteger("others", 0);
  private static final int OTHERS_WARM_UP_SECONDS = 45;

  private static final String SITE =
      "benchmarks/web/target/classes:benchmarks/bench/target/classes:examples/larkspur/target/classes";

  private record Node(Process process, int port, Customers customers) {
    double[] browse(int seconds) {
      return customers.browse(port, RATE, seconds);
    }

    double cpuSeconds() {
      return process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
    }
  }

  private final LocalCluster cluster;
  private final List<Node> others = new ArrayList<>();

  private ColdStart(LocalCluster cluster) {
    this.cluster = cluster;
  }

  public static void main(String[] starts) throws IOException {
    Path parent = Path.of(System.getProperty("java.io.tmpdir"));
    ClusterSpec spec =
        ClusterSpec.defaults().withJvm(Jvm.current().withCpus(System.getProperty("serverCpus")));
    try (Workspace workspace = new Workspace(parent, Boolean.getBoolean("keep"))) {
      LocalCluster cluster =
          workspace.start(
              () -> LocalCluster.launch(workspace.directory(), spec), LocalCluster::killAll);
      cluster.awaitServing();
      new ColdStart(cluster).run(starts);
    } finally {
      ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
    }
    System.exit(0);
  }

  private void run(String[] starts) throws IOException {
    String oldest =
        Stream.of(starts)
            .map(it -> it.replaceFirst(" .*", ""))
            .filter(it -> !it.startsWith("plain"))
            .findFirst()
            .orElse(".");
    oldest += " -Doneheap.session.warm-up=0";
    Customers customers = new Customers(0, SESSIONS);
    Node old = start(oldest, customers, System.getProperty("cpus"));
    customers.logIn(old.port);
    for (int i = 1; i <= OTHERS; i++) {
      Customers theirs = new Customers(i * SESSIONS, SESSIONS);
      others.add(start(oldest, theirs, System.getProperty("otherCpus")));
      theirs.logIn(others.get(i - 1).port);
    }
    CompletableFuture<double[]> warmUp = browseOthers(OTHERS_WARM_UP_SECONDS);
    old.browse(SECONDS); // Warms the servers too.
    warmUp.join();
    stop(old);
    if (OTHERS > 0) {
      System.out.printf(
          "others alone: p99 %.0f ms%n", percentile(browseOthers(SECONDS).join(), 99));
    }
    for (String start : starts) {
      measure(start, start.startsWith("plain") ? new Customers(0, SESSIONS) : customers);
    }
  }

  private void measure(String start, Customers customers) throws IOException {
    long began = System.nanoTime();
    Node node = start(start, customers, System.getProperty("cpus"));
    double startSeconds = (System.nanoTime() - began) / 1e9;
    double startCpu = node.cpuSeconds();
    CompletableFuture<double[]> beside = browseOthers(SECONDS);
    double[] millis = node.browse(SECONDS);
    System.out.printf(
        "%s: start %.1f s (CPU %.1f); p50 %.0f ms, p99 %.0f, in the last third %.0f; CPU %.1f s%s%n",
        start,
        startSeconds,
        startCpu,
        percentile(millis, 50),
        percentile(millis, 99),
        percentile(Arrays.copyOfRange(millis, millis.length * 2 / 3, millis.length), 99),
        node.cpuSeconds() - startCpu,
        OTHERS == 0 ? "" : "; others' p99 %.0f".formatted(percentile(beside.join(), 99)));
    stop(node);
  }

  private CompletableFuture<double[]> browseOthers(int seconds) {
    List<CompletableFuture<double[]>> each =
        others.stream().map(node -> inThread(node, seconds)).toList();
    return CompletableFuture.allOf(each.toArray(CompletableFuture[]::new))
        .thenApply(done -> each.stream().flatMapToDouble(it -> Arrays.stream(it.join())).toArray());
  }

  private static CompletableFuture<double[]> inThread(Node node, int seconds) {
    return CompletableFuture.supplyAsync(
        () -> node.browse(seconds), task -> new Thread(task).start());
  }

  private Node start(String start, Customers customers, @Nullable String cpus) throws IOException {
    List<String> words = List.of(start.split(" "));
    boolean isPlain = words.get(0).equals("plain");
    String build = isPlain ? "." : words.get(0);
    int port = Ports.free(1);
    List<String> command =
        new ArrayList<>(cpus == null ? List.of() : List.of("taskset", "-c", cpus));
    command.addAll(List.of(Jvm.current().java().toString(), "-Xms1g", "-Xmx1g", "-XX:+UseG1GC"));
    command.addAll(words.subList(1, words.size()));
    command.addAll(
        isPlain
            ? List.of("-Doneheap.enabled=false")
            : List.of(
                "-javaagent:"
                    + build
                    + "/client/agent/target/oneheap-agent.jar=packages=com.larkspur",
                "-Doneheap.config=" + cluster.file()));
    command.addAll(
        List.of(
            "-cp",
            SITE + ":" + build + "/benchmarks/web/target/dependency/*",
            ShopSite.class.getName(),
            "--spring.application.name=shop",
            "--server.address=" + Ports.HOST,
            "--server.port=" + port,
            "--server.tomcat.max-keep-alive-requests=-1"));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(cluster.directory().resolve("node-" + port + ".log").toFile())
            .start();
    if (!Await.within(Duration.ofMinutes(2), () -> isReady(port) || !process.isAlive())
        || !process.isAlive()) {
      throw new IOException(start + " did not start. Keep its log with -Dkeep=true.");
    }
    return new Node(process, port, customers);
  }

  private static boolean isReady(int port) {
    Await.sleep(Duration.ofMillis(500)); // Frequent probes would be a warm-up.
    try (Connection connection = new Connection(port)) {
      return connection.ask("GET /ready", "", "").body().equals("true");
    } catch (IOException e) {
      return false;
    }
  }

  private static void stop(Node node) {
    node.process.destroy();
    node.process.onExit().join();
  }

  private static double percentile(double[] values, int percent) {
    return Arrays.stream(values).sorted().toArray()[(values.length - 1) * percent / 100];
  }
}

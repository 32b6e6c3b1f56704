package io.oneheap.spring;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.Ports;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times single requests, a rush of visitors, and the expiry of many sessions. It runs only when
 * named: {@code -Dit.test=Speed}.
 */
class Speed {
  private static final Jvm JVM =
      Jvm.current().plusOptions("-Xmx6g", "-Xms2g").plusOptions(profiler());
  private static final String KEEP_ALIVE = "--server.tomcat.max-keep-alive-requests=-1";
  private static final int WARM_UP_ROUNDS = 2;
  private static final int RUSH_SECONDS = 8;

  @TempDir Path directory;

  private static List<String> profiler() {
    String option = System.getProperty("node.option");
    return option == null ? List.of() : List.of(option);
  }

  @Test
  void requests() throws IOException {
    int port = Ports.free(1);
    Process plain =
        SiteNode.withoutAgent(JVM, "--oneheap.enabled=false", "--server.port=" + port, KEEP_ALIVE)
            .redirectOutput(directory.resolve("plain.log").toFile())
            .start();
    try (LocalCluster servers = LocalCluster.start(directory, ClusterSpec.defaults())) {
      SiteNode a = SiteNode.launch(servers, JVM, KEEP_ALIVE);
      SiteNode b = SiteNode.launch(servers, JVM, KEEP_ALIVE).awaitServing();
      a.awaitServing();
      Await.within(Duration.ofMinutes(1), () -> SiteNode.isListening(port));
      SiteNode tomcat = new SiteNode(null, port);
      for (int round = 0; round <= WARM_UP_ROUNDS; round++) {
        System.out.println("speed: median us: lines, page, Tomcat, one node, two nodes in turn");
        for (int lines : new int[] {3, 1000}) {
          for (String path : List.of("/count", "/sum", "/page", "/more?line=1")) {
            System.out.printf(
                "speed: %5d %-13s %6d %6d %6d%n",
                lines,
                path,
                median(lines, path, tomcat),
                median(lines, path, a),
                median(lines, path, a, b));
          }
        }
        System.out.printf(
            "speed: new session %14d %6d%n", median(0, "/count", tomcat), median(0, "/count", a));
      }
      a.process().stop();
      b.process().stop();
    } finally {
      plain.destroyForcibly();
    }
  }

  /** Many visitors at once begin a session, and then also log in and out. */
  @Test
  void visitors() throws Exception {
    try (LocalCluster servers = LocalCluster.start(directory, ClusterSpec.defaults());
        SiteNode site = SiteNode.launch(servers, JVM, KEEP_ALIVE).awaitServing()) {
      for (int round = 0; round <= WARM_UP_ROUNDS; round++) {
        rush("new sessions", visitor -> visitor.get(site, "/open?lines=3"));
        rush(
            "whole visits",
            visitor -> {
              visitor.logIn(site, UUID.randomUUID().toString());
              visitor.post(site, "/logout", visitor.get(site, "/token"), "");
            });
      }
    }
  }

  private static void rush(String what, Consumer<Client> visit) throws Exception {
    BooleanSupplier goOn = lasting(RUSH_SECONDS * 1000L);
    Queue<Long> micros = new ConcurrentLinkedQueue<>();
    Callable<Integer> visits =
        () -> {
          while (goOn.getAsBoolean()) {
            long start = System.nanoTime();
            visit.accept(new Client());
            micros.add((System.nanoTime() - start) / 1000);
          }
          return 0;
        };
    ExecutorService threads = Executors.newCachedThreadPool();
    for (Future<Integer> each : threads.invokeAll(Collections.nCopies(64, visits))) {
      each.get();
    }
    threads.shutdown();
    printPercentiles(
        micros.size() / RUSH_SECONDS + " " + what + " a second",
        micros.stream().mapToLong(Long::longValue).sorted().toArray());
  }

  /** A crowd's time passes while no node runs, so that all of it is due at once. */
  @Test
  void expiry() throws IOException {
    int size = Integer.getInteger("sessions", 100_000);
    try (LocalCluster servers = LocalCluster.start(directory, ClusterSpec.defaults())) {
      long start = System.nanoTime();
      int timeout = 5 + size / 5_000; // Longer than making them takes.
      SiteNode maker = SiteNode.launch(servers, JVM, "--spring.session.timeout=" + timeout);
      maker.awaitServing().get("/crowd?size=" + size);
      maker.process().stop();
      System.out.printf("speed: made in %d s%n", (System.nanoTime() - start) / 1_000_000_000);
      Await.sleep(Duration.ofSeconds(timeout));

      SiteNode sweeper = SiteNode.launch(servers, JVM).awaitServing();
      start = System.nanoTime();
      SiteNode other = SiteNode.launch(servers, JVM, KEEP_ALIVE).awaitServing();
      long[] next = {0};
      BooleanSupplier busy =
          () -> ++next[0] % 500 != 0 || sweeper.events("SessionExpiredEvent") < size;
      printPercentiles("during expiry", time(3, "/more?line=1", busy, other));
      System.out.printf(
          "speed: %d expired in %d s%n",
          sweeper.events("SessionExpiredEvent"), (System.nanoTime() - start) / 1_000_000_000);
      printPercentiles("afterwards", time(3, "/more?line=1", lasting(10_000), other));
      sweeper.process().stop();
      other.process().stop();
    }
  }

  private static void printPercentiles(String when, long[] micros) {
    int last = micros.length - 1;
    System.out.printf(
        "speed: %s: p50 %d, p99 %d, p99.9 %d, max %d us%n",
        when, micros[last / 2], micros[last * 99 / 100], micros[last * 999 / 1000], micros[last]);
  }

  private static long median(int lines, String path, SiteNode... nodes) throws IOException {
    long[] micros = time(lines, path, lasting(600), nodes);
    return micros[micros.length / 2];
  }

  private static BooleanSupplier lasting(long millis) {
    long end = System.currentTimeMillis() + millis;
    return () -> System.currentTimeMillis() < end;
  }

  /** One logged-in user, one request at a time, on bare sockets. With no lines, no cookie. */
  private static long[] time(int lines, String path, BooleanSupplier goOn, SiteNode... nodes)
      throws IOException {
    Client user = new Client();
    if (lines > 0) {
      user.get(nodes[0], "/open?lines=" + lines);
      user.logIn(nodes[0], "ada");
    }
    byte[] request =
        "GET %s HTTP/1.1\r\nHost: site\r\nCookie: %s\r\n\r\n"
            .formatted(path, user.cookie())
            .getBytes(ISO_8859_1);
    List<Socket> sockets = new ArrayList<>();
    for (SiteNode node : nodes) {
      sockets.add(new Socket(Ports.HOST, node.port()));
    }
    LongStream.Builder micros = LongStream.builder();
    byte[] buffer = new byte[1 << 16];
    int turn = 0;
    do {
      Socket socket = sockets.get(turn++ % sockets.size());
      long start = System.nanoTime();
      socket.getOutputStream().write(request);
      String response = "";
      while (!isWhole(response)) {
        response += new String(buffer, 0, socket.getInputStream().read(buffer), ISO_8859_1);
      }
      micros.add((System.nanoTime() - start) / 1000);
      assertThat(response).startsWith("HTTP/1.1 200");
    } while (goOn.getAsBoolean());
    for (Socket socket : sockets) {
      socket.close();
    }
    return micros.build().sorted().toArray();
  }

  private static boolean isWhole(String response) {
    int body = response.indexOf("\r\n\r\n") + 4;
    return response.endsWith("\r\n0\r\n\r\n")
        || response.contains("Content-Length: " + (response.length() - body) + "\r\n");
  }
}

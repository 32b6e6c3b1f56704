package io.oneheap.systemtests.deploy;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.CommandChannel;
import io.oneheap.cluster.NodeProcess;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.cluster.Ports;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The steps of docs/operating/kubernetes.md, with each {@link Pod} as a plain process. */
class PodsIT {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Page YES = new Page(200, "Yes.\n");
  private static final Page NO = new Page(503, "No.\n");

  private final int port = Ports.free(3);
  private final String servers =
      IntStream.range(0, 3).mapToObj(i -> Pod.host(i) + ":" + port).collect(joining(","));
  private final List<Pod> pods = new ArrayList<>();

  @TempDir Path directory;

  @AfterEach
  void killPods() {
    pods.forEach(Pod::close);
  }

  @Test
  void podsFormAHeap_andAreReplacedInTurnWhileANodeSells() throws IOException {
    create();
    aServerAloneIsLiveButNotReady_andTellsNoMore(pods.get(0));
    pods.subList(1, 3).forEach(Pod::start);
    pods.forEach(pod -> await(pod, "readiness"));

    String credentials = "-Doneheap.credentials=" + directory.resolve("credentials");
    var spec =
        new NodeSpec(TestCluster.jvm().plusOptions(credentials), "io.oneheap.systemtests", servers);
    try (NodeProcess seller = NodeProcess.start(spec, directory.resolve("log"), Seller.class)) {
      assertThat(seller.receive(PATIENCE)).isEqualTo("selling");
      replaceEach();
      seller.send("stop");
      assertThat(seller.receive(PATIENCE)).isEqualTo("0 lost");
    }
  }

  private void create() throws IOException {
    Program.oneheap(directory, "init", "--servers", servers).finish().succeeded();
    Path secret = directory.resolve("credentials");
    Files.copy(directory.resolve("oneheap.conf"), secret.resolve("oneheap.conf"));
    try (Pod job = new Pod("create-heap.yaml", 0, directory, port)) {
      job.start().finish().succeeded();
      assertThat(job.start().finish().err()).contains("already holds a server's files");
    }
    for (int index = 0; index < 3; index++) {
      pods.add(new Pod("servers.yaml", index, directory, port));
      pods.get(index).mountSecret(secret);
    }
  }

  private static void aServerAloneIsLiveButNotReady_andTellsNoMore(Pod pod) {
    pod.start();
    await(pod, "startup");
    assertThat(pod.probe("liveness")).isEqualTo(YES);
    assertThat(pod.probe("readiness")).isEqualTo(NO);
    assertThat(pod.get("probes", "/safe-to-stop")).isEqualTo(NO);
    assertThat(List.of("/", "/metrics", "/console.json"))
        .allMatch(path -> pod.get("probes", path).code() == 404);
    assertThat(pod.get("https", "/metrics").code()).isZero();
    pod.startHook().finish().succeeded(); // Nobody needs it, so it does not wait.
  }

  private void replaceEach() throws IOException {
    for (int index = 2; index > 0; index--) {
      delete(pods.get(index));
      pods.get(index).start();
      await(pods.get(index), "readiness");
    }

    // The pod on which the heap was created loses its volume. Another must wait for its return.
    Pod first = pods.get(0);
    delete(first);
    Files.move(first.volume().resolve("data"), directory.resolve("lost"));
    try (Program hook = pods.get(1).startHook()) {
      hook.awaitOutput(first.host + ":" + port + " does not answer");
      first.start();
      assertThat(hook.finish().succeeded().out()).contains("The other two servers are in step");
    }
    assertThat(first.probe("readiness")).isEqualTo(YES);
  }

  private static void delete(Pod pod) {
    assertThat(pod.delete().succeeded().out()).contains("No active is on " + pod.host);
  }

  private static void await(Pod pod, String probe) {
    assertThat(Await.within(PATIENCE, () -> pod.probe(probe).equals(YES)))
        .as("%s of %s", probe, pod.host)
        .isTrue();
  }

  /** Sells until it is told to stop. Any exception ends it. */
  static final class Seller {
    private Seller() {}

    public static void main(String[] arguments) throws InterruptedException {
      CommandChannel parent = CommandChannel.open();
      AtomicLong sold = Heap.connect().root("sold", AtomicLong::new);
      FutureTask<String> stop = new FutureTask<>(parent::receive);
      new Thread(stop).start();
      sold.incrementAndGet();
      parent.send("selling");
      long sales = 1;
      for (; !stop.isDone(); sales++) {
        sold.incrementAndGet();
        Thread.sleep(10);
      }
      parent.send((sales + 1 - sold.incrementAndGet()) + " lost");
    }
  }
}

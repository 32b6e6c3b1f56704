package io.oneheap.systemtests.faults;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalServer;
import io.oneheap.cluster.Ports;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * The procedures in docs/operating/growing.md, by hand, on a TLS cluster whose node keeps working.
 */
class StripeCommandsIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String WAS_STARVED = "gave up the role of active: it answers both mirrors";

  @RegisterExtension
  final TestCluster cluster = new TestCluster(spec -> spec.withStripes(1).withTls(true));

  @TempDir Path folder;
  private final List<Program> started = new ArrayList<>();

  @AfterEach
  void stopServers() {
    started.forEach(Program::close);
  }

  @Test
  void aStripeIsAdded_aServerMoves_andTheStripeIsRemoved() {
    TestNode node = cluster.node();
    Pending<Void> work = node.start(StripeCommandsIT::countUntilStopped);
    Cue.awaitFrom(node, work, "working");
    int port = Ports.free(4);
    String first = cluster.servers().addresses();
    String second =
        IntStream.range(port, port + 3).mapToObj(StripeCommandsIT::at).collect(joining(","));

    assertThat(refusal("stripes", "add", "--machines", at(port))).contains("needs 3 addresses");
    assertThat(refusal("stripes", "remove", "--stripe", "1")).contains("that is stripe 0");
    String[] add = {"stripes", "add", "--machines", second, "--dir", "new-0"};
    try (Program killed = begin(add)) {
      killed.awaitOutput("Waiting for its servers");
    }
    for (int index = 0; index < 3; index++) {
      serve(first + "/" + second, 1, index, "new-" + index);
    }
    assertThat(output(add)).contains("Stripe 1 is part of the heap.");
    assertThat(output(add)).contains("part of the heap already");

    LocalServer old = cluster.servers().mirrors().get(1);
    String from = old.address().toString();
    String to = at(port + 3);
    assertThat(refusal("stripes", "readdress", from, to)).contains("still runs");
    old.stop();
    output("stripes", "readdress", from, to);
    serve(first.replace(from, to), 0, old.index(), "moved");
    Program moved = started.get(started.size() - 1);
    assertThat(Await.within(PATIENCE, () -> switchesOverOnceInStep(to))).isTrue();
    // A server's log is written by a thread of its own.
    assertThat(Await.within(PATIENCE, () -> moved.printed().contains(to + " is active in view")))
        .isTrue();

    assertThat(output("stripes", "remove", "--stripe", "1")).contains("Stripe 1 is removed.");
    assertThat(output("stripes", "remove", "--stripe", "1")).contains("removed already");
    assertThat(refusal(add)).contains("is or was part of a heap");
    String status = output("status");
    assertThat(status).containsPattern(to + " +(active|mirror)").doesNotContain(from, "Stripe 1");
    if (!Pattern.compile(to + " +active").matcher(status).find()) {
      // A new JVM on starved cores must hand over, and says so. GrowthScenariosTest has no such
      // cores, and there the role must stay.
      assertThat(Await.within(PATIENCE, () -> moved.printed().contains(WAS_STARVED))).isTrue();
    }
    assertThat(moved.printed().replace(WAS_STARVED, ""))
        .doesNotContain("gave up the role of active");

    node.run(heap -> Cue.give("stop"));
    work.get();
    long rounds = node.call(heap -> Tally.of(heap, "rounds").read());
    assertThat(cluster.node().<Long>call(heap -> Tally.of(heap, "rounds").read()))
        .isEqualTo(rounds);
  }

  /** Only a refusal may be repeated. A switchover that has begun must succeed. */
  private boolean switchesOverOnceInStep(String to) {
    Program.Outcome outcome = begin("switchover", "--to", to).finish();
    if (outcome.err().contains("so nothing was changed")) {
      return false;
    }
    assertThat(outcome.succeeded().out()).contains(to + " is the active of stripe 0");
    return true;
  }

  /** A map's size and a snapshot need every stripe. */
  private static void countUntilStopped(Heap heap) throws InterruptedException {
    Map<Long, Long> seen = heap.root("seen", ConcurrentHashMap::new);
    for (; !Cue.isGiven("stop"); Cue.give("working")) {
      long rounds = Tally.of(heap, "rounds").add(1);
      seen.put(rounds, rounds);
      assertThat(seen.size()).isEqualTo(rounds);
      assertThat(heap.<Integer>snapshot(seen::size)).isEqualTo((int) rounds);
      Thread.sleep(5);
    }
  }

  private static String at(int port) {
    return Ports.HOST + ":" + port;
  }

  private void serve(String servers, int stripe, int index, String directory) {
    started.add(
        begin(
            "server",
            "--servers=" + servers,
            "--stripe=" + stripe,
            "--index=" + index,
            "--dir=" + directory,
            "--capacity=64m"));
  }

  private String output(String... arguments) {
    return begin(arguments).finish().succeeded().out();
  }

  private String refusal(String... arguments) {
    Program.Outcome outcome = begin(arguments).finish();
    assertThat(outcome.exitCode()).isPositive();
    return outcome.err();
  }

  private Program begin(String... arguments) {
    Stream<String> where = Stream.of("--config", cluster.servers().file().toString());
    return Program.oneheap(
        folder, Stream.concat(Stream.of(arguments), where).toArray(String[]::new));
  }
}

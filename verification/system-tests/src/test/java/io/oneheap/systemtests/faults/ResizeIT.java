package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.Ports;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A local cluster grows and shrinks under audited load. */
@SuppressWarnings("FutureReturnValueIgnored")
class ResizeIT {
  private static final int ACCOUNTS = 200;
  private static final int TASKS = 30;

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(spec -> spec.withStripes(1).withSize(1).withPort(Ports.free(4)));

  @TempDir Path folder;

  static final class Account {
    long balance;
  }

  private record Count(Tally tally) implements Runnable {
    @Override
    public void run() {
      tally.add(1);
    }
  }

  @AfterEach
  void stopTheAddedServers() {
    servers().killAll();
  }

  @Test
  void oneStripeBecomesFourAndThenTwo() {
    List<TestNode> nodes = cluster.nodes(2);
    nodes
        .get(0)
        .run(
            heap ->
                IntStream.range(0, ACCOUNTS).forEach(i -> accounts(heap).put(i, new Account())));
    nodes.get(0).run(heap -> heap.executor("jobs"));
    List<Pending<Void>> work = nodes.stream().map(node -> node.start(ResizeIT::transfer)).toList();
    Cue.awaitFrom(nodes.get(1), work.get(1), "working");

    try (Program killed = begin("resize", "--stripes=4")) {
      killed.awaitOutput("Stripe 1 is part of the heap");
    }
    resizeTo(4);
    tasksOfADeadNodeRunOn(nodes.get(0));
    resizeTo(2);
    nodes.forEach(node -> node.run(heap -> Cue.give("stop")));
    work.forEach(Pending::get);
    assertThat(servers().directory().resolve("server-0/stripe-2")).doesNotExist();
    nodes.forEach(node -> node.process().kill());

    begin("down").finish().succeeded();
    assertThat(begin("resize", "--stripes=3").finish().err()).contains("not running");
    begin("recover", "--survivor=0", "--accept-data-loss").finish().succeeded();
    begin("up").finish().succeeded();
    cluster.node().run(ResizeIT::audit);
  }

  /** The older node began to serve the executor when the heap had one stripe. */
  private void tasksOfADeadNodeRunOn(TestNode older) {
    TestNode newer = cluster.node();
    newer.run(
        heap -> {
          for (int i = 0; i < TASKS; i++) {
            heap.executor("jobs").schedule(new Count(Tally.of(heap, "runs")), 5, TimeUnit.SECONDS);
          }
        });
    newer.process().kill();
    assertThat(
            Await.within(
                Duration.ofMinutes(2),
                () -> older.<Long>call(heap -> Tally.of(heap, "runs").read()) == TASKS))
        .isTrue();
  }

  private void resizeTo(int stripes) {
    begin("resize", "--stripes=" + stripes).finish().succeeded();
    assertThat(servers().servers())
        .hasSize(stripes)
        .allSatisfy(
            server ->
                assertThat(server.awaitStatus().contents().objects())
                    .isGreaterThan(ACCOUNTS / stripes));
  }

  private static Map<Integer, Account> accounts(Heap heap) {
    return heap.root("accounts", ConcurrentHashMap::new);
  }

  private static void transfer(Heap heap) throws InterruptedException {
    for (Random random = new Random(); !Cue.isGiven("stop"); Cue.give("working")) {
      int second = random.nextInt(1, ACCOUNTS);
      Account from = accounts(heap).get(random.nextInt(second));
      Account to = accounts(heap).get(second);
      synchronized (from) {
        synchronized (to) {
          from.balance--;
          to.balance++;
        }
      }
      if (random.nextInt(50) == 0) {
        audit(heap);
      }
      Thread.sleep(2);
    }
  }

  private static void audit(Heap heap) {
    Map<Integer, Account> accounts = accounts(heap);
    assertThat(accounts.size()).isEqualTo(ACCOUNTS);
    assertThat(
            heap.<Long>snapshot(
                () -> accounts.values().stream().mapToLong(one -> one.balance).sum()))
        .isZero();
  }

  private LocalCluster servers() {
    return LocalCluster.open(cluster.servers().directory(), ClusterSpec.defaults());
  }

  private Program begin(String... arguments) {
    Stream<String> where = Stream.of("--dir=" + cluster.servers().directory());
    return Program.oneheap(
        folder, Stream.concat(Stream.of(arguments), where).toArray(String[]::new));
  }
}

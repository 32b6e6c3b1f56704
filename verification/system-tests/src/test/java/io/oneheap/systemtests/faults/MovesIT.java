package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.FrameworkHooks;
import io.oneheap.Heap;
import io.oneheap.admin.client.Actives;
import io.oneheap.admin.inspect.Browser;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** {@code oneheap move} and {@code oneheap rebalance}, while two nodes share some locks. */
class MovesIT {
  private static final int TALLIES = 16;
  private static final int ENTRIES = 100;

  @RegisterExtension
  final TestCluster cluster = new TestCluster(spec -> spec.withStripes(2).withSize(1));

  @TempDir Path folder;

  @Test
  void aDrainSurvivesItsCommandAndWrongArgumentsChangeNothing() {
    List<TestNode> nodes = cluster.nodes(2);
    List<Pending<Long>> work =
        nodes.stream().map(node -> node.<Long>submit(MovesIT::count)).toList();
    Cue.awaitFrom(nodes.get(1), work.get(1), "counting");
    Pending<Void> filling = nodes.get(0).start(MovesIT::putAllAcrossTheMove);
    Cue.awaitFrom(nodes.get(0), filling, "filling");

    assertThat(begin("move", "--partitions=9-3", "--to=1").finish().err())
        .contains("'9-3' names no partitions");
    assertThat(begin("move", "--partitions=3", "--to=2").finish().err())
        .contains("--to must be from 0 to 1");
    assertThat(run("move", "--partitions=0-3", "--to=1", "--dry-run"))
        .contains("Would move 2 partitions");
    try (Program killed = begin("rebalance", "--drain=0")) {
      killed.awaitOutput("copied");
    }
    run("rebalance", "--drain=0");

    assertThat(run("status")).contains("Stripe 0 has 1 of 1024", "Stripe 1 has 1023 of 1024");
    assertThat(run("roots")).contains("tally0", "tally" + (TALLIES - 1));
    nodes.forEach(node -> node.run(heap -> Cue.give("stop")));
    filling.get();
    long counted = work.stream().mapToLong(Pending::get).sum();
    assertThat(
            cluster
                .node()
                .<Long>call(
                    heap ->
                        IntStream.range(0, TALLIES)
                            .mapToLong(i -> Tally.of(heap, "tally" + i).read())
                            .sum()))
        .isEqualTo(counted);
  }

  @Test
  void aMoveMisleadsNeitherACommandThatIsReadingNorTheHeapsClock() throws IOException {
    TestNode node = cluster.node();
    node.run(heap -> IntStream.range(0, TALLIES).forEach(i -> Tally.of(heap, "tally" + i)));
    long timeline = node.call(MovesIT::timelineOf);
    var addresses = cluster.actives().stream().map(one -> Optional.of(one.address())).toList();
    AtomicBoolean hasMoved = new AtomicBoolean();

    try (Actives actives =
        new Actives(addresses, cluster.servers().security(), Duration.ofMinutes(5))) {
      Browser.Contents roots =
          actives.betweenMoves(
              () -> {
                Browser browser = new Browser(actives);
                if (!hasMoved.getAndSet(true)) {
                  run("move", "--partitions=0-1000", "--to=1");
                }
                return browser.roots(100);
              });

      assertThat(roots.entries())
          .filteredOn(root -> String.valueOf(root.key()).startsWith("tally"))
          .hasSize(TALLIES);
    }
    node.run(heap -> heap.cache("fares", Duration.ofHours(1), 10).put("York", 1));
    assertThat(run("object", "oneheap/clock")).contains("timeline = " + timeline);
    assertThat(cluster.node().<Long>call(MovesIT::timelineOf)).isEqualTo(timeline);
  }

  private static long timelineOf(Heap heap) {
    return ((FrameworkHooks) heap).serverClock().timeline();
  }

  /** The call begins with stripe 1, and waits there while stripe 0's keys come over. */
  private static void putAllAcrossTheMove(Heap heap) throws Exception {
    FrameworkHooks hooks = (FrameworkHooks) heap;
    Map<Integer, Integer> map = heap.root("filled", ConcurrentHashMap::new);
    int first =
        IntStream.range(0, ENTRIES)
            .filter(key -> hooks.stripeOf(hooks.lockOfKey(map, key)) == 1)
            .findFirst()
            .orElseThrow();
    Map<Integer, Integer> entries = new LinkedHashMap<>(Map.of(first, first));
    IntStream.range(0, ENTRIES).forEach(key -> entries.put(key, key));
    FutureTask<Void> putAll = new FutureTask<>(() -> map.putAll(entries), null);
    Semaphore begin = new Semaphore(0);
    new Thread(
            () -> {
              begin.acquireUninterruptibly();
              Cue.give("filling");
              putAll.run();
            })
        .start();
    Lock obstacle = hooks.lockOfKey(map, first);
    obstacle.lock();
    try {
      begin.release();
      assertThat(Await.within(Duration.ofMinutes(5), () -> Cue.isGiven("stop"))).isTrue();
    } finally {
      obstacle.unlock();
    }
    putAll.get();
    assertThat(map.size()).isEqualTo(ENTRIES);
  }

  private static Long count(Heap heap) throws InterruptedException {
    long counted = 0;
    for (; !Cue.isGiven("stop"); Cue.give("counting")) {
      Tally.of(heap, "tally" + counted++ % TALLIES).add(1);
      Thread.sleep(1);
    }
    return counted;
  }

  private String run(String... arguments) {
    return begin(arguments).finish().succeeded().out();
  }

  private Program begin(String... arguments) {
    Stream<String> where = Stream.of("--config", cluster.servers().file().toString());
    return Program.oneheap(
        folder, Stream.concat(Stream.of(arguments), where).toArray(String[]::new));
  }
}

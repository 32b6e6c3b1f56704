package io.oneheap.systemtests.executor;

import static io.oneheap.systemtests.executor.Board.until;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.LocalServer;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.executor.Board.Gate;
import io.oneheap.systemtests.executor.Board.Gated;
import io.oneheap.systemtests.executor.Board.Mark;
import io.oneheap.systemtests.executor.Board.Tick;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each task takes effect once, whatever fails while it waits or runs. */
@SuppressWarnings("FutureReturnValueIgnored")
class ExecutorFaultsIT {
  private static final String NAME = "jobs";
  private static final int BOARDS = 8;
  private static final int TASKS = 4000;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** Has written, and holds its board's lock, while it waits at the gate. */
  private record MarksFirst(Board board) implements Callable<Long> {
    @Override
    public Long call() throws InterruptedException {
      board.mark(1);
      Gate.pass();
      return ProcessHandle.current().pid();
    }
  }

  private static Board board(Heap heap) {
    return Board.of(heap, "board");
  }

  private static void startAndHoldUp(Heap heap, Callable<Long> task) {
    Gate.close();
    board(heap).keep(heap.executor(NAME).schedule(task, 0, SECONDS));
    until(() -> Gate.arrived() == 1);
  }

  private static void runsItHere(Heap heap) throws Exception {
    heap.executor(NAME);
    assertThat(board(heap).future.get()).isEqualTo(ProcessHandle.current().pid());
    assertThat(board(heap).marks()).containsExactly(1);
  }

  @Test
  void aNodeIsKilledMidRun_andAnotherRepeatsIt() {
    TestNode doomed = cluster.node();
    TestNode survivor = cluster.node();
    doomed.run(
        heap -> {
          Gate.close();
          Board board = board(heap);
          heap.atomically(
              List.of(board),
              () -> board.keep(heap.executor(NAME).schedule(new MarksFirst(board), 0, SECONDS)));
          until(() -> Gate.arrived() == 1);
        });
    doomed.process().kill();
    survivor.run(ExecutorFaultsIT::runsItHere);
  }

  @Test
  void aFrozenNodeThatWakesMidRunAddsNothing() {
    TestNode frozen = cluster.node();
    TestNode other = cluster.node();
    frozen.run(heap -> startAndHoldUp(heap, new Gated(board(heap), 1)));
    frozen.process().freeze();
    other.run(ExecutorFaultsIT::runsItHere);
    frozen.process().thaw();
    frozen.run(
        heap -> {
          Gate.open();
          ScheduledExecutorService executor = heap.executor(NAME);
          executor.shutdown();
          assertThat(executor.awaitTermination(1, MINUTES)).isTrue();
        });
    other.run(heap -> assertThat(board(heap).marks()).containsExactly(1));
  }

  @Test
  void aNodeAndAnActiveAreKilledUnderLoad_andEveryTaskTakesEffectOnce() {
    List<TestNode> nodes = cluster.nodes(3);
    nodes.forEach(node -> node.run(heap -> heap.executor(NAME)));
    TestNode doomed = nodes.get(0);
    TestNode survivor = nodes.get(1);
    Pending<Void> half = survivor.start(heap -> scheduleEverySecond(heap, 1));
    doomed.run(heap -> scheduleEverySecond(heap, 0));
    doomed.run(heap -> until(() -> marks(heap).size() > TASKS / 10));
    doomed.process().kill();
    LocalServer active = cluster.servers().active(0);
    active.kill();
    half.get();
    survivor.run(
        heap -> {
          until(() -> marks(heap).size() >= TASKS);
          assertThatThrownBy(board(heap).future::get).hasRootCauseMessage("one too many");
          assertThat(board(heap).marks()).hasSize(200);
          assertThat(marks(heap)).isEqualTo(IntStream.range(0, TASKS).boxed().toList());
        });
  }

  /** Schedules the odd or the even numbers over 10 s. The even ones come with a periodic task. */
  private static void scheduleEverySecond(Heap heap, int firstNumber) {
    ScheduledExecutorService executor = heap.executor(NAME);
    for (int number = firstNumber; number < TASKS; number += 2) {
      Board board = Board.of(heap, "board " + number % BOARDS);
      executor.schedule(new Mark(board, number), number * 7L % 10_000, MILLISECONDS);
    }
    if (firstNumber == 0) {
      board(heap)
          .keep(executor.scheduleAtFixedRate(new Tick(board(heap), 200), 0, 50, MILLISECONDS));
    }
  }

  private static List<Integer> marks(Heap heap) {
    return IntStream.range(0, BOARDS)
        .mapToObj(i -> Board.of(heap, "board " + i))
        .flatMap(board -> board.marks().stream())
        .sorted()
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"+1h", "-1h"})
  void aNodeWithAWrongClockGoesByTheActives(String error, @TempDir Path home) throws IOException {
    TestNode right = cluster.node();
    TestNode wrong = cluster.node(withWrongClock(error, home));
    right.run(
        heap -> {
          ScheduledExecutorService executor = heap.executor(NAME);
          Board later = Board.of(heap, "later");
          later.keep(executor.schedule(new Mark(later, 1), 10, MINUTES));
          board(heap).keep(executor.schedule(new Mark(board(heap), 1), 4, SECONDS));
          executor.shutdown();
        });
    long date = System.currentTimeMillis();
    wrong.run(
        heap -> {
          assertThat(Math.abs(System.currentTimeMillis() - date))
              .isGreaterThan(MINUTES.toMillis(50));
          heap.executor(NAME);
          assertThat(board(heap).future.get()).isEqualTo(1);
          assertThat(Board.of(heap, "later").future.getDelay(MINUTES)).isBetween(5L, 10L);
          assertThat(Board.of(heap, "later").marks()).isEmpty();
        });
  }

  /** Returns a JVM whose date is wrong by so much. A second call changes it for later starts. */
  static Jvm jvmWithWrongClock(String error, Path home) throws IOException {
    Path library;
    try (Stream<Path> directories = Files.list(Path.of("/usr/lib"))) {
      library =
          directories
              .map(each -> each.resolve("faketime/libfaketimeMT.so.1"))
              .filter(Files::exists)
              .findAny()
              .orElse(null);
    }
    assumeThat(library != null || System.getenv("CI") != null).as("libfaketime").isTrue();
    Path java = Files.createDirectories(home.resolve("bin")).resolve("java");
    Files.writeString(
        java,
        """
        #!/bin/sh
        export LD_PRELOAD='%s' FAKETIME='%s' FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0
        exec '%s' "$@"
        """
            .formatted(library, error, TestCluster.jvm().java()));
    assertThat(java.toFile().setExecutable(true)).isTrue();
    return TestCluster.jvm().withJavaHome(home);
  }

  private NodeSpec withWrongClock(String error, Path home) throws IOException {
    return new NodeSpec(
        jvmWithWrongClock(error, home).plusOptions(cluster.servers().nodeOption()),
        "io.oneheap.systemtests,io.oneheap.junit",
        cluster.servers().addresses());
  }

  @Test
  void tasksOutlastEveryProcess_andLeaveNothingBehind() {
    TestNode early = cluster.node();
    early.run(
        heap -> {
          ScheduledExecutorService executor = heap.executor(NAME);
          IntStream.range(0, 600)
              .forEach(i -> executor.schedule(new Mark(board(heap), i), 4, SECONDS));
        });
    early.process().stop();
    cluster.servers().killAll();
    cluster.servers().startAll();
    TestNode late = cluster.node();
    late.run(
        heap -> {
          ScheduledExecutorService executor = heap.executor(NAME);
          until(() -> board(heap).marks().size() >= 600);
          executor.shutdown();
          assertThat(executor.awaitTermination(1, MINUTES)).isTrue();
          assertThat(board(heap).marks()).hasSize(600).doesNotHaveDuplicates();
        });
    late.process().stop();
    until(() -> cluster.objects() < 60);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void aFutureIsNotTakenForDroppedWhileItsBodyIsOpen(int delaySeconds) {
    cluster
        .node()
        .run(
            heap -> {
              Map<Integer, Future<Integer>> unshared = Collections.synchronizedMap(new HashMap<>());
              FutureTask<Integer> waiter =
                  new FutureTask<>(
                      () -> {
                        until(() -> unshared.containsKey(0));
                        return unshared.get(0).get();
                      });
              new Thread(waiter).start();
              Board board = board(heap);
              heap.atomically(
                  List.of(board),
                  () -> {
                    unshared.put(
                        0, heap.executor(NAME).schedule(new Mark(board, 1), delaySeconds, SECONDS));
                    Await.sleep(Duration.ofSeconds(4));
                  });
              assertThat(waiter.get()).isEqualTo(1);
            });
  }
}

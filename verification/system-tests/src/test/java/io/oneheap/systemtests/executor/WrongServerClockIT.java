package io.oneheap.systemtests.executor;

import static io.oneheap.systemtests.executor.ExecutorFaultsIT.jvmWithWrongClock;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.oneheap.FrameworkHooks;
import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.executor.Board.Mark;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Tasks and caches go by the time that has passed, whatever date an active has. */
class WrongServerClockIT {
  private static final Duration LIFE = Duration.ofMinutes(30);

  @TempDir static Path home;

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          spec ->
              spec.withSize(1).withJvm(assertDoesNotThrow(() -> jvmWithWrongClock("+0", home))));

  @Test
  void anActiveThatIsAnHourAheadMakesNothingDue() throws IOException {
    TestNode running = cluster.node();
    running.run(
        heap -> {
          Board later = Board.of(heap, "later");
          later.keep(heap.executor("jobs").schedule(new Mark(later, 1), 30, MINUTES));
          heap.cache("fares", LIFE, 10).put("York", 1);
        });
    cluster.servers().killAll();
    jvmWithWrongClock("+1h", home);
    cluster.servers().startAll();
    cluster.servers().awaitServing();
    cluster.node().run(WrongServerClockIT::onlyWhatIsDueRuns);
    running.run(WrongServerClockIT::onlyWhatIsDueRuns);
  }

  private static void onlyWhatIsDueRuns(Heap heap) throws Exception {
    Board soon = Board.of(heap, "soon");
    Board later = Board.of(heap, "later");
    heap.executor("jobs").schedule(new Mark(soon, 1), 1, SECONDS).get();
    assertThat(((FrameworkHooks) heap).serverClock().wallMillis() - System.currentTimeMillis())
        .isGreaterThan(MINUTES.toMillis(50));
    assertThat(later.future.getDelay(MINUTES)).isBetween(20L, 30L);
    assertThat(later.marks()).isEmpty();
    assertThat(heap.cache("fares", LIFE, 10)).containsKey("York");
  }
}

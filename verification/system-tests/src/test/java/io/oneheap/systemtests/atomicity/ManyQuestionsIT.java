package io.oneheap.systemtests.atomicity;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.junit.TestNode;
import io.oneheap.protocol.Release;
import io.oneheap.systemtests.harness.OtherRelease;
import io.oneheap.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * A section fills an array that a rival has filled since the section read it. So its batch asks the
 * stripe, for each element, whether the rival held one of the section's many locks.
 */
class ManyQuestionsIT {
  private static final int CELLS = 40_000;
  private static final int LOCKS = 100;
  private static final int REFUSED = -1;
  private static final Semaphore HAS_READ = new Semaphore(0);
  private static final Semaphore RIVAL_IS_DONE = new Semaphore(0);

  @TempDir static Path installed;

  @RegisterExtension static final TestCluster cluster = new TestCluster();

  @RegisterExtension
  static final TestCluster atSecondLevel = new TestCluster(ManyQuestionsIT::withOlderServers);

  static final class Sheet {
    final long[] cells = new long[CELLS];
    final List<Object> locks = Stream.generate(Object::new).limit(LOCKS).toList();
    final Object tasksLock = new Object();
    final Object wrongLock = new Object();
  }

  private static ClusterSpec withOlderServers(ClusterSpec spec) {
    OtherRelease.install(installed, "0.2.0", Release.SECOND_LEVEL);
    return spec.withJvm(spec.jvm().plusOptions(OtherRelease.optionFor(installed)));
  }

  @Test
  void theLocksAreKeptAndSentOnce() {
    TestNode writer = cluster.node("-Xmx96m");
    TestNode rival = cluster.node();

    assertThat(bytesOfFill(writer, rival, true, false)).isBetween(1L, 40L * CELLS);
    assertThat(bytesOfFill(writer, rival, true, true)).isBetween(1L, 40L * CELLS);
    assertThat(bytesOfFill(writer, rival, false, false)).isEqualTo(REFUSED);
  }

  @Test
  void belowTheThirdLevelTheyAreSentWithEachQuestion() {
    TestNode writer = atSecondLevel.node("-Xmx160m");
    TestNode rival = atSecondLevel.node();

    assertThat(bytesOfFill(writer, rival, true, false)).isGreaterThan((long) LOCKS * CELLS);
    assertThat(bytesOfFill(writer, rival, false, false)).isEqualTo(REFUSED);
  }

  private static long bytesOfFill(
      TestNode writer, TestNode rival, boolean rivalHasRightLock, boolean inTask) {
    var fill = writer.submit(heap -> fillAfterRival(heap, inTask));
    writer.run(heap -> HAS_READ.acquire());
    rival.run(
        heap -> {
          Sheet sheet = heap.root("sheet", Sheet::new);
          synchronized (rivalHasRightLock ? sheet.locks.get(LOCKS / 2) : sheet.wrongLock) {
            advance(sheet);
          }
        });
    writer.run(heap -> RIVAL_IS_DONE.release());
    return fill.get();
  }

  private static long fillAfterRival(Heap heap, boolean inTask) {
    Sheet sheet = heap.root("sheet", Sheet::new);
    long before = heap.statistics().bytesSent();
    try {
      synchronized (sheet) {
        long first = sheet.cells[0];
        HAS_READ.release();
        RIVAL_IS_DONE.acquireUninterruptibly();
        Runnable fill = () -> assertThat(advance(sheet)).isEqualTo(first + 2);
        Runnable task = () -> holding(List.of(sheet.tasksLock), fill);
        holding(sheet.locks, inTask ? () -> CompletableFuture.runAsync(task).join() : fill);
      }
    } catch (BatchRefusedException e) {
      return REFUSED;
    }
    return heap.statistics().bytesSent() - before;
  }

  private static long advance(Sheet sheet) {
    long next = sheet.cells[0] + 1;
    Arrays.fill(sheet.cells, next);
    return next;
  }

  private static void holding(List<Object> locks, Runnable work) {
    if (locks.isEmpty()) {
      work.run();
      return;
    }
    synchronized (locks.get(0)) {
      holding(locks.subList(1, locks.size()), work);
    }
  }
}

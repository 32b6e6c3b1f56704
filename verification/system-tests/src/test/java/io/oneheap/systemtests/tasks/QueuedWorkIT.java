package io.oneheap.systemtests.tasks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.HeapException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A hand-written worker drains its queue after the atomic bodies that filled it have ended. */
class QueuedWorkIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static TestNode node;

  @BeforeAll
  static void startNode() {
    node = CLUSTER.node();
  }

  @Test
  void onlyAFailedBodysJobsAreRefused() {
    node.run(
        heap -> {
          AtomicLong sold = heap.root("mixed", AtomicLong::new);
          BlockingQueue<Callable<Long>> jobs = new LinkedBlockingQueue<>();
          decline(heap, () -> jobs.add(() -> sold.addAndGet(1)));
          heap.atomically(List.of(sold), () -> jobs.add(() -> sold.addAndGet(10)));
          decline(heap, () -> jobs.add(() -> Long.valueOf(sold + " sold")));
          jobs.add(() -> sold.addAndGet(100));

          assertThat(work(jobs)).containsExactly("refused", "10", "failed", "110");
        });
  }

  @Test
  @ExpectedToFail(
      value = "failed-body-work-saves: a job keeps only its latest hand-over",
      withExceptions = AssertionError.class)
  void aJobThatIsUsedAgainIsRefusedOnceForEachFailedBody() {
    node.run(
        heap -> {
          AtomicLong sold = heap.root("reused", AtomicLong::new);
          BlockingQueue<Callable<Long>> jobs = new LinkedBlockingQueue<>();
          Callable<Long> sell = sold::incrementAndGet;
          decline(heap, () -> jobs.add(sell));
          decline(heap, () -> jobs.add(sell));
          jobs.add(sell);

          assertThat(work(jobs)).containsExactlyInAnyOrder("refused", "refused", "1");
        });
  }

  @Test
  void oneThatWasTakenBackOutIsNotRefusedLater() {
    node.run(
        heap -> {
          AtomicLong sold = heap.root("withdrawn", AtomicLong::new);
          BlockingQueue<Callable<Long>> jobs = new LinkedBlockingQueue<>();
          Callable<Long> sell = sold::incrementAndGet;
          decline(heap, () -> jobs.add(sell));
          jobs.clear();
          jobs.add(sell);

          assertThat(work(jobs)).containsExactly("1");
        });
  }

  private static void decline(Heap heap, Runnable work) {
    Runnable body =
        () -> {
          work.run();
          throw new IllegalStateException("declined");
        };
    AtomicLong lock = heap.root("lock", AtomicLong::new);
    assertThatThrownBy(() -> heap.atomically(List.of(lock), body)).hasMessage("declined");
  }

  private static List<String> work(BlockingQueue<Callable<Long>> jobs) throws Exception {
    FutureTask<List<String>> worker =
        new FutureTask<>(
            () -> {
              List<Callable<Long>> taken = new ArrayList<>();
              jobs.drainTo(taken);
              return taken.stream().map(QueuedWorkIT::outcomeOf).toList();
            });
    new Thread(worker).start();
    return worker.get();
  }

  private static String outcomeOf(Callable<Long> job) {
    try {
      return job.call().toString();
    } catch (HeapException e) {
      return "refused";
    } catch (Exception e) {
      return "failed";
    }
  }
}

package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.oneheap.Heap;
import io.oneheap.LeaseExpiredException;
import io.oneheap.PartlySavedException;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A node loses its lease when {@code drainTo} has given an unshared target some elements. */
class FailedDrainsIT {
  private static final ThreadLocal<Runnable> BEFORE_COMPARING =
      ThreadLocal.withInitial(() -> () -> {});

  @RegisterExtension final TestCluster cluster = new TestCluster();

  record Job(int rank) implements Comparable<Job> {
    @Override
    public int compareTo(Job other) {
      BEFORE_COMPARING.get().run();
      return Integer.compare(rank, other.rank);
    }
  }

  @Test
  void aListGivesThemBack_andAnotherTargetsCallerIsToldToLook() {
    TestNode paused = cluster.node();
    TestNode other = cluster.node();
    Pending<Void> list =
        paused.start(
            heap -> {
              List<Job> taken = new ArrayList<>();
              assertThatThrownBy(() -> drain(heap, "list", taken))
                  .isInstanceOf(LeaseExpiredException.class);
              jobs(heap, "list").drainTo(taken);
              assertThat(taken).hasSize(10).doesNotHaveDuplicates();
            });
    Pending<Void> set =
        paused.start(
            heap ->
                assertThatThrownBy(() -> drain(heap, "set", new HashSet<>()))
                    .isInstanceOf(PartlySavedException.class));
    Cue.awaitFrom(paused, list, "list");
    Cue.awaitFrom(paused, set, "set");
    paused.process().freeze();
    try {
      other.run(
          heap ->
              List.of("list", "set")
                  .forEach(name -> jobs(heap, name).add(jobs(heap, name).remove())));
    } finally {
      paused.process().thaw();
    }
    paused.run(heap -> Cue.give("lost"));

    assertAll(list::get, set::get);
  }

  private static BlockingQueue<Job> jobs(Heap heap, String name) {
    return heap.root(
        name,
        () -> new PriorityBlockingQueue<>(IntStream.range(0, 10).mapToObj(Job::new).toList()));
  }

  private static void drain(Heap heap, String name, Collection<Job> target) {
    BlockingQueue<Job> jobs = jobs(heap, name);
    BEFORE_COMPARING.set(
        () -> {
          while (!target.isEmpty() && !Cue.isGiven("lost")) {
            Cue.give(name);
            Thread.yield();
          }
        });
    jobs.drainTo(target);
  }
}

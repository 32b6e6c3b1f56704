package io.oneheap.systemtests.coordination;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class FullStoreIT {
  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          spec -> spec.withStripes(1).withSize(1).withArguments(any -> List.of("--capacity=4m")));

  @Test
  void aFairQueuesTakersGoOnInAFullStore() {
    cluster
        .node()
        .run(
            heap -> {
              BlockingQueue<String> backlog =
                  heap.root(
                      "fair",
                      () -> new ArrayBlockingQueue<>(100, true, Collections.nCopies(100, "job")));
              Queue<byte[]> ballast = heap.root("ballast", () -> new LinkedBlockingQueue<>());
              ballast.add(new byte[6 << 20]);
              assertThatThrownBy(() -> ballast.add(new byte[100]))
                  .isInstanceOf(BatchRefusedException.class);
              Callable<Integer> taker =
                  () -> {
                    int taken = 0;
                    while (backlog.poll(1, TimeUnit.SECONDS) != null) {
                      taken++;
                    }
                    return taken;
                  };
              int total = 0;
              for (var each :
                  Executors.newCachedThreadPool().invokeAll(Collections.nCopies(4, taker))) {
                total += each.get();
              }
              assertThat(total).isEqualTo(100);
            });
  }

  @Test
  void aFullStoreLetsAQueueOrAMapBeEmptied() {
    cluster
        .node()
        .run(
            heap -> {
              BlockingQueue<String> backlog =
                  heap.root(
                      "backlog", () -> new LinkedBlockingQueue<>(Collections.nCopies(1500, "job")));
              Queue<byte[]> ballast = heap.root("ballast", () -> new LinkedBlockingQueue<>());
              Map<String, Integer> cache = heap.root("cache", () -> new ConcurrentHashMap<>());
              cache.computeIfAbsent("fare", key -> 10);
              ballast.add(new byte[6 << 20]);
              assertThatThrownBy(() -> ballast.add(new byte[100]))
                  .isInstanceOf(BatchRefusedException.class);

              cache.clear();
              assertThat(cache).isEmpty();
              assertThat(backlog.drainTo(new HashSet<>(), 10)).isEqualTo(10);
              backlog.clear();
              assertThat(backlog).isEmpty();
            });
  }
}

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
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A node loses its lease when a call on many entries has saved some of them. */
class BulkCallsIT {
  private static final Map<Integer, Integer> FIRST = Map.of(1, 100, 2, 100, 3, 100);

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void theExceptionSaysWhetherPartIsSaved() {
    TestNode paused = cluster.node();
    TestNode other = cluster.node();
    Map<String, Pending<Void>> calls = new LinkedHashMap<>();
    for (String kind : List.of("hash map", "skip list", "cache")) {
      for (String call : List.of("replaceAll", "keys", "values")) {
        for (int saved : List.of(0, 1)) {
          Pending<Void> pending = paused.start(heap -> check(heap, kind, call, saved));
          Cue.awaitFrom(paused, pending, kind + call + saved);
          calls.put(kind + call + saved, pending);
        }
      }
    }
    paused.process().freeze();
    try {
      calls
          .keySet()
          .forEach(name -> other.run(heap -> heap.atomically(List.of(heap.lock(name)), () -> {})));
    } finally {
      paused.process().thaw();
    }
    paused.run(heap -> Cue.give("lost"));

    assertAll(calls.values().stream().map(pending -> pending::get));
  }

  private static void check(Heap heap, String kind, String call, int saved) {
    String name = kind + call + saved;
    Map<Integer, Integer> prices =
        switch (kind) {
          case "hash map" -> heap.root(name, ConcurrentHashMap::new);
          case "skip list" -> heap.root(name, ConcurrentSkipListMap::new);
          default -> heap.cache(name, Duration.ofHours(1), 100);
        };
    prices.putAll(FIRST);
    int[] entries = {0};
    BooleanSupplier step =
        () -> {
          if (entries[0]++ == saved) {
            loseLock(heap, name);
          }
          return true;
        };
    assertThatThrownBy(
            () -> {
              switch (call) {
                case "keys" -> prices.keySet().removeIf(key -> step.getAsBoolean());
                case "values" -> prices.values().removeIf(price -> step.getAsBoolean());
                default -> prices.replaceAll((key, price) -> step.getAsBoolean() ? 110 : price);
              }
            })
        .as(name)
        .isInstanceOf(saved == 0 ? LeaseExpiredException.class : PartlySavedException.class);
    assertThat(prices.values()).as(name).filteredOn(price -> price == 100).hasSize(3 - saved);
  }

  private static void loseLock(Heap heap, String name) {
    heap.lock(name).lock();
    try {
      Cue.give(name);
      Cue.await("lost");
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    } finally {
      heap.lock(name).unlock();
    }
  }
}

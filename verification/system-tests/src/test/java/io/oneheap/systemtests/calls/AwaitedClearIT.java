package io.oneheap.systemtests.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A shared object's method waits for a task that clears a map, and then walks that map. */
class AwaitedClearIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static TestNode node;

  static final class Report {
    final Map<String, String> map = new ConcurrentHashMap<>(Map.of("key", "value"));

    String text() {
      int before = map.size();
      CompletableFuture.runAsync(map::clear).join();
      return before + ", then " + map.size() + " " + new ArrayList<>(map.keySet());
    }

    @Override
    public String toString() {
      return text();
    }
  }

  @BeforeAll
  static void startNode() {
    node = CLUSTER.node();
  }

  @Test
  void anOrdinaryMethodSeesTheClear() {
    String text = node.call(heap -> heap.root("called", Report::new).text());
    assertThat(text).isEqualTo("1, then 0 []");
  }

  @Test
  @ExpectedToFail(value = "rendering-misses-awaited-clear", withExceptions = AssertionError.class)
  void soDoesARendering() {
    String text = node.call(heap -> heap.root("rendered", Report::new).toString());
    assertThat(text).isEqualTo("1, then 0 []");
  }
}

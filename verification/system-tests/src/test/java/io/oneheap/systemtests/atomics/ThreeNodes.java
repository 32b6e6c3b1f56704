package io.oneheap.systemtests.atomics;

import io.oneheap.junit.Pending;
import io.oneheap.junit.Task;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One heap and three nodes for all the tests of a class. */
abstract class ThreeNodes {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  static List<TestNode> nodes;
  static TestNode alice;
  static TestNode bob;

  @BeforeAll
  static void startNodes() {
    nodes = CLUSTER.nodes(3);
    alice = nodes.get(0);
    bob = nodes.get(1);
  }

  /** Runs a task on every node at once. */
  static <T> List<T> onAll(Task<T> task) {
    List<Pending<T>> running = nodes.stream().map(node -> node.submit(task)).toList();
    return running.stream().map(Pending::get).toList();
  }
}

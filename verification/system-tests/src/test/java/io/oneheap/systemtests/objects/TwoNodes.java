package io.oneheap.systemtests.objects;

import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.Serializable;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One heap and two nodes for all the tests of a class. */
abstract class TwoNodes {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  static TestNode alice;
  static TestNode bob;

  /** Code for a node. */
  interface Maker<T> extends Supplier<T>, Serializable {}

  /** Code for a node. */
  interface Use<T> extends Serializable {
    void accept(T root) throws Exception;
  }

  /** A root with a name of its own. */
  record Root<T>(String name) implements Serializable {
    /** Runs code on a node, with no lock. */
    void on(TestNode node, Use<T> use) {
      Root<T> self = this;
      node.run(heap -> use.accept(heap.<T>root(self.name, () -> null)));
    }

    /** Runs code on a node, with the root locked. */
    void locked(TestNode node, Use<T> use) {
      on(
          node,
          root -> {
            synchronized (root) {
              use.accept(root);
            }
          });
    }
  }

  @BeforeAll
  static void startNodes() {
    alice = CLUSTER.node();
    bob = CLUSTER.node();
  }

  /** Makes a root on Alice. */
  static <T> Root<T> share(Maker<T> maker) {
    String name = UUID.randomUUID().toString();
    alice.run(heap -> heap.root(name, maker));
    return new Root<>(name);
  }
}

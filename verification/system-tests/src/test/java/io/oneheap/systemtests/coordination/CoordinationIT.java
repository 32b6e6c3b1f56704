package io.oneheap.systemtests.coordination;

import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs all the package's cases on one heap and two nodes, which saves most of their time. */
class CoordinationIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  static TestNode alice;
  static TestNode bob;

  @BeforeAll
  static void startNodes() {
    alice = CLUSTER.node();
    bob = CLUSTER.node();
  }

  @Nested
  class Waits extends WaitCases {}

  @Nested
  class Locks extends LockCases {}

  @Nested
  class Queues extends QueueCases {}

  @Nested
  class BulkQueueCalls extends BulkQueueCases {}

  @Nested
  class Faults extends FaultCases {}
}

package io.oneheap.systemtests.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.lang.management.ManagementFactory;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Bounds what a plain section allocates on its thread. A call on the engine allocates more than a
 * lane does, so a section that has left the lanes fails these.
 */
class SectionGarbageIT {
  private static final int SECTIONS = 100;
  private static final int MAX_READ_BYTES = 224;
  private static final int MAX_CHANGE_BYTES = 2000;

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static TestNode node;

  static final class Account {
    final Lock lock = new ReentrantLock();
    long paidIn;
    long paidOut;
    long balance;

    synchronized long balance() {
      return balance;
    }

    long balanceUnderLock() {
      lock.lock();
      try {
        return balance;
      } finally {
        lock.unlock();
      }
    }

    synchronized void pay() {
      paidIn += 1000;
      paidOut += 500;
      balance = paidIn - paidOut;
    }
  }

  @BeforeAll
  static void startNode() {
    node = CLUSTER.node("-XX:TieredStopAtLevel=1"); // The counts must not rest on escape analysis.
  }

  @Test
  void aSectionThatOnlyReads() {
    long bytes = node.call(heap -> leastBytes(heap.root("read", Account::new)::balance));

    assertThat(bytes).isLessThan(MAX_READ_BYTES);
  }

  @Test
  void oneUnderAnExplicitLock() {
    long bytes = node.call(heap -> leastBytes(heap.root("locked", Account::new)::balanceUnderLock));

    assertThat(bytes).isLessThan(MAX_READ_BYTES);
  }

  @Test
  void aChangeOfThreeFields() {
    long bytes = node.call(heap -> leastBytes(heap.root("paid", Account::new)::pay));

    assertThat(bytes).isLessThan(MAX_CHANGE_BYTES);
  }

  /** The first sections fetch, link and list. So this takes the cheapest of many. */
  private static long leastBytes(Runnable section) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long least = Long.MAX_VALUE;
    for (int i = 0; i < SECTIONS; i++) {
      long before = threads.getCurrentThreadAllocatedBytes();
      section.run();
      least = Math.min(least, threads.getCurrentThreadAllocatedBytes() - before);
    }
    return least;
  }
}

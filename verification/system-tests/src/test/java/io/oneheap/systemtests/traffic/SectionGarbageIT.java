package io.oneheap.systemtests.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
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
  private static final int MAX_CHANGE_BYTES = 2600;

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
    long bytes = node.call(heap -> usualBytes(heap.root("read", Account::new)::balance));

    assertThat(bytes).isLessThan(MAX_READ_BYTES);
  }

  @Test
  void oneUnderAnExplicitLock() {
    long bytes = node.call(heap -> usualBytes(heap.root("locked", Account::new)::balanceUnderLock));

    assertThat(bytes).isLessThan(MAX_READ_BYTES);
  }

  @Test
  void aChangeOfThreeFields() {
    long bytes = node.call(heap -> usualBytes(heap.root("paid", Account::new)::pay));

    assertThat(bytes).isLessThan(MAX_CHANGE_BYTES);
  }

  /**
   * The first sections fetch, link and list. And now and then another thread, which has the
   * engine's mutex, does a release for this one. So this takes the median.
   */
  private static long usualBytes(Runnable section) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long[] bytes = new long[SECTIONS];
    for (int i = 0; i < SECTIONS; i++) {
      long before = threads.getCurrentThreadAllocatedBytes();
      section.run();
      bytes[i] = threads.getCurrentThreadAllocatedBytes() - before;
    }
    Arrays.sort(bytes);
    return bytes[SECTIONS / 2];
  }
}

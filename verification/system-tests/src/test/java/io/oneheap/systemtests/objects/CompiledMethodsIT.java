package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;

/** The JIT silently leaves a method to the interpreter if it cannot pair its monitors. */
class CompiledMethodsIT extends TwoNodes {
  private static final List<String> METHODS =
      List.of("method", "earlyReturn", "block", "nestedBlocks", "inFinally");

  static final class Counter {
    private final ReentrantLock lock = new ReentrantLock();
    private long count;

    synchronized void method() {
      count++;
    }

    synchronized long earlyReturn(int round) {
      if (round % 2 == 0) {
        return count;
      }
      return count + Integer.toString(round).length();
    }

    long block(int round) {
      synchronized (this) {
        if (round % 2 == 0) {
          return count;
        }
        count++;
      }
      return 0;
    }

    synchronized void nestedBlocks(Counter other) {
      synchronized (other) {
        other.count += count;
      }
    }

    synchronized void inFinally() {
      lock.lock();
      try {
        count++;
      } finally {
        lock.unlock();
      }
    }
  }

  @Test
  void wovenMethodsThatLockAreCompiled() {
    alice.run(
        heap -> {
          Counter counter = new Counter();
          Counter other = new Counter();
          long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
          while (!uncompiled().isEmpty() && System.nanoTime() < end) {
            for (int round = 0; round < 10_000; round++) {
              counter.method();
              counter.earlyReturn(round);
              counter.block(round);
              counter.nestedBlocks(other);
              counter.inFinally();
            }
          }
          assertThat(uncompiled()).isEmpty();
        });
  }

  private static List<String> uncompiled() {
    try {
      String compiled =
          (String)
              ManagementFactory.getPlatformMBeanServer()
                  .invoke(
                      new ObjectName("com.sun.management:type=DiagnosticCommand"),
                      "compilerCodelist",
                      null,
                      null);
      return METHODS.stream()
          .filter(method -> !compiled.contains(Counter.class.getName() + "." + method + "("))
          .toList();
    } catch (JMException e) {
      throw new IllegalStateException(e);
    }
  }
}

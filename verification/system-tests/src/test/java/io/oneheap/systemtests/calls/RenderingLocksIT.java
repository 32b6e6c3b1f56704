package io.oneheap.systemtests.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.Serializable;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A rendering reads the free seats, and then waits for the lock under which one is sold. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RenderingLocksIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final String BEFORE_THE_SALE = "100 0";
  private static final String SOLD_IS_NEW = "100 1";

  private static TestNode node;

  abstract static class Show {
    final Stock.Count free = new Stock.Count(100);
    final Stock.Count sold = new Stock.Count(0);
    final List<Object> asList = new ArrayList<>(List.of(this));

    abstract int readSold();

    @JsonValue
    public String text() {
      return free.value + " " + readSold();
    }

    @Override
    public String toString() {
      return text();
    }
  }

  static final class Plain extends Show {
    @Override
    synchronized int readSold() {
      return sold.value;
    }
  }

  static final class Dated extends Show {
    final LocalDate day = LocalDate.of(2027, 1, 6);

    @Override
    synchronized int readSold() {
      return sold.value * day.format(DateTimeFormatter.ISO_DATE).length();
    }
  }

  /** Only {@link Labelled} uses it, so it is initialised in a rendering. */
  enum Status {
    OPEN("open");

    final String label;

    Status(String label) {
      this.label = label;
    }
  }

  static final class Labelled extends Show {
    @Override
    synchronized int readSold() {
      return sold.value * Status.OPEN.label.length();
    }
  }

  static final class ReadsAfterTheLock extends Show {
    @Override
    int readSold() {
      Stock.Count count;
      Thread.yield();
      synchronized (this) {
        count = sold;
      }
      return count.value;
    }
  }

  static final class Cached extends Show {
    static int cache;

    @Override
    synchronized int readSold() {
      return cache = sold.value;
    }
  }

  interface Renderer extends Serializable {
    String render(Show show) throws Exception;
  }

  @BeforeAll
  static void startNode() {
    node = CLUSTER.node();
  }

  @Test
  void aRenderingThatNothingCanTellKeepsItsMomentUnderTheLock() {
    assertThat(besideASale(Plain::new, Show::toString)).isEqualTo(BEFORE_THE_SALE);
    assertThat(besideASale(Plain::new, show -> show.asList.toString())).contains(BEFORE_THE_SALE);
    assertThat(besideASale(Plain::new, show -> new ObjectMapper().writeValueAsString(show)))
        .contains(BEFORE_THE_SALE);
  }

  @Test
  void aGetterMayFormatADateUnderItsLock() {
    assertThat(besideASale(Dated::new, Show::toString)).isIn(BEFORE_THE_SALE, "100 10");
  }

  @Test
  void aGetterMayBeTheFirstToUseAnEnum() {
    assertThat(besideASale(Labelled::new, Show::toString)).isIn(BEFORE_THE_SALE, "100 4");
  }

  @Test
  @ExpectedToFail(
      value = "rendering-misses-saved-change: only reads under the lock move the moment",
      withExceptions = AssertionError.class)
  void aRenderingThatHasPausedSeesTheSaleAfterTheLock() {
    assertThat(besideASale(ReadsAfterTheLock::new, Show::toString)).isEqualTo(SOLD_IS_NEW);
  }

  @Test
  @ExpectedToFail(
      value = "rendering-misses-saved-change: the lock counts as taken before the sale",
      withExceptions = AssertionError.class)
  void noOldValueReachesACacheThatTheLockGuards() {
    besideASale(Cached::new, Show::toString);
    assertThat(node.<Integer>call(heap -> Cached.cache)).isOne();
  }

  interface Maker extends Supplier<Show>, Serializable {}

  private static String besideASale(Maker maker, Renderer renderer) {
    return node.call(
        heap -> {
          Show show = heap.root(UUID.randomUUID().toString(), maker);
          CountDownLatch isLocked = new CountDownLatch(1);
          Callable<String> rendering =
              () -> {
                isLocked.await();
                return renderer.render(show);
              };
          FutureTask<String> text = new FutureTask<>(rendering);
          Thread reader = new Thread(text);
          reader.start();
          synchronized (show) {
            isLocked.countDown();
            while (!isAwaitingTheLock(reader)) {
              Thread.yield();
            }
            show.free.value--;
            show.sold.value++;
          }
          return text.get();
        });
  }

  private static boolean isAwaitingTheLock(Thread reader) {
    return Arrays.stream(reader.getStackTrace())
        .anyMatch(frame -> frame.getMethodName().equals("acquireMonitor"));
  }
}

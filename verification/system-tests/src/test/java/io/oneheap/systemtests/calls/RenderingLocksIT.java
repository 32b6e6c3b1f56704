package io.oneheap.systemtests.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.oneheap.HeapUnavailableException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.Vector;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A rendering reads the free seats, and then waits for the lock under which one is sold. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RenderingLocksIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final String BEFORE_THE_SALE = "100 0";
  private static final String SOLD_IS_NEW = "100 1";
  private static final List<Boolean> SIGNALS = new Vector<>();

  private static TestNode node;

  /** A node learns from the class of a lock, so each test has its own. */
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

  enum Look {
    VECTOR,
    CLOCK,
    NANOS,
    STATIC_FIELD,
    LIBRARY
  }

  static final class Told extends Show {
    static int unshared;

    final Look look;

    Told(Look look) {
      this.look = look;
    }

    @Override
    int readSold() {
      Object signal =
          switch (look) {
            case VECTOR -> SIGNALS.isEmpty();
            case CLOCK -> System.currentTimeMillis();
            case NANOS -> System.nanoTime();
            case STATIC_FIELD -> unshared;
            case LIBRARY -> new ObjectMapper();
          };
      Objects.requireNonNull(signal);
      synchronized (this) {
        return sold.value;
      }
    }
  }

  static final class ReadsAfterTheLock extends Show {
    @Override
    int readSold() {
      Stock.Count count;
      SIGNALS.clear();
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
      cache = 0;
      return cache = sold.value;
    }
  }

  static final class CachedLast extends Show {
    static int cache = -1;

    @Override
    synchronized int readSold() {
      return cache = sold.value;
    }
  }

  static final class Writing extends Show {
    @Override
    synchronized int readSold() {
      return sold.value += 10;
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

  @ParameterizedTest
  @EnumSource
  void oneThatHasLookedBeyondTheHeapSeesTheSale(Look look) {
    assertThat(besideASale(() -> new Told(look), Show::toString)).isEqualTo(SOLD_IS_NEW);
  }

  @Test
  void soDoesOneThatMayRenderASignal() {
    Renderer both = show -> new ObjectMapper().writeValueAsString(List.of(SIGNALS, show));
    assertThat(besideASale(Plain::new, both)).contains(SOLD_IS_NEW);
  }

  @Test
  void itStillSeesTheSaleAfterTheLock() {
    assertThat(besideASale(ReadsAfterTheLock::new, Show::toString)).isEqualTo(SOLD_IS_NEW);
  }

  @Test
  void aLockThatGuardsACacheShowsTheSale() {
    assertThat(besideASale(Cached::new, Show::toString)).isEqualTo(SOLD_IS_NEW);
  }

  @Test
  void anOldValueNeverReachesThatCache() {
    assertThat(besideASale(CachedLast::new, Show::toString)).contains("Repeat the rendering");
    assertThat(node.<Integer>call(heap -> CachedLast.cache)).isEqualTo(-1);
    assertThat(besideASale(CachedLast::new, Show::toString)).isEqualTo(SOLD_IS_NEW);
  }

  @Test
  void norIsItWrittenBack() {
    assertThat(besideASale(Writing::new, Show::toString)).contains("so the write is refused");
    assertThat(besideASale(Writing::new, Show::toString)).isEqualTo("100 11");
  }

  interface Maker extends Supplier<Show>, Serializable {}

  /** Returns the text, or the message of a refusal, which must have left the sale as it is. */
  private static String besideASale(Maker maker, Renderer renderer) {
    return node.call(
        heap -> {
          Show show = heap.root(UUID.randomUUID().toString(), maker);
          CountDownLatch isLocked = new CountDownLatch(1);
          Callable<String> rendering =
              () -> {
                isLocked.await();
                try {
                  return renderer.render(show);
                } catch (HeapUnavailableException e) {
                  assertThat(show.sold.value).isOne();
                  return e.getMessage();
                }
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

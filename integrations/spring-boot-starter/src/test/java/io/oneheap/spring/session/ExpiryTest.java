package io.oneheap.spring.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.spring.stored.SessionTable;
import io.oneheap.spring.stored.StoredClock;
import io.oneheap.spring.stored.StoredSession;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.beans.DirectFieldAccessor;

/** The clock and the sweeper, on a heap that is only pretended. */
@Timeout(120)
class ExpiryTest {
  private static final long HOUR = Duration.ofHours(1).toMillis();

  private final Chores chores = new Chores("test");
  private volatile boolean full;

  @AfterEach
  void stop() {
    chores.close();
  }

  @Test
  void theTimeWithNoNodeIsAdded_evenIfTheClocksLockIsOutOfReachAtFirst() {
    StoredClock stored = new StoredClock();
    long last = stored.millis();
    new DirectFieldAccessor(stored).setPropertyValue("wallMillis", last - HOUR);
    Lock inAnOutage =
        new ReentrantLock() {
          @Override
          public boolean tryLock() {
            return false;
          }
        };
    SessionClock clock = new SessionClock(stored, inAnOutage);
    clock.start(chores);
    assertThat(clock.millis() - last).isBetween(HOUR, 2 * HOUR);
  }

  /** The first of the clocks is the keeper's. All are in minutes ahead of the truth. */
  @ParameterizedTest
  @CsvSource({"-60 0, 5", "60 0, 5", "60 0 0, 300", "-60 0 0, 300", "0 60 0 0, 300"})
  void oneWrongWallClockDoesNotChangeTheTimeWithNoNode(String clocks, long minutesDown) {
    StoredClock stored = new StoredClock();
    long last = stored.millis();
    long minute = HOUR / 60;
    String[] errors = clocks.split(" ", -1);
    for (int node = 0; node < errors.length; node++) {
      stored.noteWallClock("node " + node, (Long.parseLong(errors[node]) - minutesDown) * minute);
    }
    new DirectFieldAccessor(stored)
        .setPropertyValue("wallMillis", last + (Long.parseLong(errors[0]) - minutesDown) * minute);
    stored.addDowntime();
    assertThat((stored.millis() - last) / minute).isEqualTo(minutesDown);
  }

  @Test
  @ExpectedToFail("Two wall clocks that disagree cannot tell which is right")
  void oneOfTwoWallClocksThatWasAheadDoesNotShortenALongTimeWithNoNode() {
    oneWrongWallClockDoesNotChangeTheTimeWithNoNode("60 0", 300);
  }

  @Test
  void aLiveSessionThatAFullStoreCannotFileHoldsUpNoIdleOne_andIsNotForgotten() {
    Store store = store();
    StoredSession live = file(store, Duration.ofMillis(1));
    StoredSession idle = file(store, Duration.ofMillis(1500));
    live.setAccess(store.clock().millis() + HOUR, 1);
    full = true;
    Sweeper sweeper = new Sweeper(store);
    chores.atClose(sweeper::stop);
    sweeper.start();
    assertThat(Await.within(Duration.ofSeconds(45), idle::hasEnded)).isTrue();

    assertThat(live.hasEnded()).isFalse();
    live.setAccess(0, 1);
    assertThat(Await.within(Duration.ofSeconds(45), live::hasEnded)).isTrue();
  }

  private static StoredSession file(Store store, Duration timeout) {
    StoredSession session = new StoredSession("id " + timeout, store.clock().millis(), timeout);
    store.table().timetable().file(session, () -> {});
    return session;
  }

  private Store store() {
    Heap heap =
        (Heap)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Heap.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("root")) {
                    return new Filling();
                  }
                  ((Runnable) arguments[1]).run(); // The body of atomically.
                  return null;
                });
    SessionClock clock = new SessionClock(new StoredClock(), new ReentrantLock());
    clock.start(chores);
    return new Store(
        new SessionTable(heap, "", clock::millis),
        new SessionLocks(heap, null, Duration.ofSeconds(30)),
        null,
        null,
        new SessionEvents(null, () -> null, List::of),
        clock,
        null,
        null,
        null,
        null,
        null,
        null,
        new ReentrantLock(),
        Duration.ZERO);
  }

  /** Takes no new page while the store is full. */
  private final class Filling extends ConcurrentHashMap<Object, Object> {
    @Override
    public Object compute(Object key, BiFunction<? super Object, ? super Object, ?> change) {
      if (full) {
        throw new BatchRefusedException("Expected by the test");
      }
      return super.compute(key, change);
    }
  }
}

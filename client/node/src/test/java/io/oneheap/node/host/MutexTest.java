package io.oneheap.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class MutexTest {
  private static final int THREADS = 8;
  private static final int ROUNDS = 20_000;

  /** No sleep ends by itself, so a lost wake-up hangs the test. */
  private final Mutex mutex = new Mutex(TimeUnit.HOURS.toMillis(1));

  private final List<String> events = new CopyOnWriteArrayList<>();
  private int count;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThreadHoldsItAtATime(boolean isBusy) throws InterruptedException {
    mutex.setNodeBusy(isBusy);
    List<Thread> threads =
        IntStream.range(0, THREADS)
            .mapToObj(i -> start(() -> countUnder(i == 0 ? mutex::lockFirst : mutex::lock)))
            .toList();
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(count).isEqualTo(THREADS * ROUNDS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNetworkThreadPassesThoseThatCameBeforeIt(boolean isBusy) throws InterruptedException {
    mutex.setNodeBusy(isBusy);
    mutex.lock();
    Thread caller = startWaiting(mutex::lock, () -> events.add("caller"));
    Thread network = startWaiting(mutex::lockFirst, () -> events.add("network"));
    letGo();
    caller.join();
    network.join();
    assertThat(events).containsExactly("network", "caller");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anInterruptOutlastsTheWait(boolean isBusy) throws InterruptedException {
    mutex.setNodeBusy(isBusy);
    mutex.lock();
    Thread caller = startWaiting(mutex::lock, () -> events.add("flag " + Thread.interrupted()));
    caller.interrupt();
    Thread.sleep(20);
    assertThat(events).isEmpty();
    letGo();
    caller.join();
    assertThat(events).containsExactly("flag true");
  }

  @Test
  void onABusyNodeAThreadSleepsUntilItIsWoken() throws InterruptedException {
    mutex.setNodeBusy(true);
    mutex.lock();
    Thread caller = startWaiting(mutex::lock, () -> events.add("caller"));
    mutex.unlock();
    caller.join(100);
    assertThat(events).isEmpty();
    mutex.wakeNext();
    caller.join();
    assertThat(events).containsExactly("caller");
  }

  private void letGo() {
    mutex.unlock();
    mutex.wakeNext();
  }

  private void countUnder(Runnable lock) {
    for (int i = 0; i < ROUNDS; i++) {
      lock.run();
      count++;
      letGo();
    }
  }

  private Thread startWaiting(Runnable lock, Runnable inside) throws InterruptedException {
    Thread thread =
        start(
            () -> {
              lock.run();
              inside.run();
              letGo();
            });
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    return thread;
  }

  private static Thread start(Runnable work) {
    Thread thread = new Thread(work);
    thread.start();
    return thread;
  }
}

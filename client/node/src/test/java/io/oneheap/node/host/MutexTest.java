package io.oneheap.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MutexTest {
  private static final int THREADS = 8;
  private static final int ROUNDS = 20_000;

  private final Mutex mutex = new Mutex();
  private final List<String> events = new CopyOnWriteArrayList<>();
  private int count;

  @Test
  void oneThreadHoldsItAtATime() throws InterruptedException {
    List<Thread> threads =
        IntStream.range(0, THREADS)
            .mapToObj(i -> start(() -> countUnder(i == 0 ? mutex::lockFirst : mutex::lock)))
            .toList();
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(count).isEqualTo(THREADS * ROUNDS);
  }

  @Test
  void theNetworkThreadPassesThoseThatCameBeforeIt() throws InterruptedException {
    mutex.lock();
    Thread caller = startWaiting(mutex::lock, () -> events.add("caller"));
    Thread network = startWaiting(mutex::lockFirst, () -> events.add("network"));
    mutex.unlock();
    caller.join();
    network.join();
    assertThat(events).containsExactly("network", "caller");
  }

  @Test
  void anInterruptOutlastsTheWait() throws InterruptedException {
    mutex.lock();
    Thread caller = startWaiting(mutex::lock, () -> events.add("flag " + Thread.interrupted()));
    caller.interrupt();
    Thread.sleep(20);
    assertThat(events).isEmpty();
    mutex.unlock();
    caller.join();
    assertThat(events).containsExactly("flag true");
  }

  private void countUnder(Runnable lock) {
    for (int i = 0; i < ROUNDS; i++) {
      lock.run();
      count++;
      mutex.unlock();
    }
  }

  private Thread startWaiting(Runnable lock, Runnable inside) throws InterruptedException {
    Thread thread =
        start(
            () -> {
              lock.run();
              inside.run();
              mutex.unlock();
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

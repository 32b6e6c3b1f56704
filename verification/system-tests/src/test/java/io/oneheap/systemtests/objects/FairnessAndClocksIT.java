package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Locks and queues keep the order that they promise. */
class FairnessAndClocksIT extends TwoNodes {
  @Test
  void aFairLocksHolderQueuesBehindThoseThatWait() {
    share(() -> new ReentrantLock(true))
        .on(
            alice,
            lock -> {
              List<Integer> served = new ArrayList<>();
              lock.lock();
              for (int place = 0; place < 4; place++) {
                queue(lock, served, place);
              }
              lock.unlock();
              serve(lock, served, 4);
              assertThat(served).containsExactly(0, 1, 2, 3, 4);
            });
  }

  @Test
  void aFairLocksReaderQueuesBehindAWaitingWriter() {
    share(() -> new ReentrantReadWriteLock(true))
        .on(
            alice,
            lock -> {
              List<Integer> served = new ArrayList<>();
              lock.writeLock().lock();
              Thread writer = queue(lock.writeLock(), served, 0);
              Thread reader = queue(lock.readLock(), served, 1);
              lock.writeLock().unlock();
              writer.join();
              reader.join();
              assertThat(served).containsExactly(0, 1);
            });
  }

  /** A fair lock and semaphore, and the places in the order in which they were served. */
  static final class Counter {
    final Lock lock = new ReentrantLock(true);
    final Semaphore permits = new Semaphore(1, true);
    final BlockingQueue<Integer> tokens = new ArrayBlockingQueue<>(18, true);
    final ReentrantReadWriteLock book = new ReentrantReadWriteLock(true);
    final List<Integer> served = new ArrayList<>();
  }

  private static final List<Thread> QUEUED = new ArrayList<>();
  private static final Map<Integer, CompletableFuture<Integer>> TAKEN = new ConcurrentHashMap<>();
  private static final Semaphore LEAVE = new Semaphore(0);

  /** Alice queues two threads before Bob's, while a third node has the lock. */
  @Test
  void aFairLockServesTheThreadsOfAllNodesInOneOrder() throws InterruptedException {
    Root<Counter> root = share(Counter::new);
    TestNode carol = CLUSTER.node();
    root.on(carol, FairnessAndClocksIT::holdUntilTold);
    for (int place = 0; place < 3; place++) {
      int own = place;
      root.on(
          place == 2 ? bob : alice,
          counter -> QUEUED.add(queue(counter.lock, counter.served, own)));
    }
    carol.run(heap -> LEAVE.release());
    joinQueued();
    root.on(
        alice,
        counter -> {
          counter.lock.lock();
          try {
            assertThat(counter.served).containsExactly(0, 1, 2);
          } finally {
            counter.lock.unlock();
          }
        });
  }

  /** No thread can save its place meanwhile, since Carol has the grant of the line's list. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void threadsThatAskWhileTheLocksNodeIsPausedKeepTheirOrder(boolean isHeld) {
    Root<Counter> root = share(Counter::new);
    askBehindPausedNode(
        root,
        isHeld ? FairnessAndClocksIT::holdUntilTold : it -> serve(it.lock, new ArrayList<>(), 0),
        place -> counter -> serve(counter.lock, counter.served, place));
  }

  @Test
  void soDoThoseThatAskWhileThePermitsNodeIsPaused() {
    askBehindPausedNode(
        share(Counter::new),
        counter -> {
          counter.permits.acquire();
          new Thread(
                  () -> {
                    LEAVE.acquireUninterruptibly();
                    counter.permits.release();
                  })
              .start();
        },
        place ->
            counter -> {
              counter.permits.acquire();
              serve(counter.lock, counter.served, place);
              counter.permits.release();
            });
  }

  @Test
  @ExpectedToFail(
      value = "fair-order-has-gaps: a thread that finds what it wants free joins no line",
      withExceptions = AssertionError.class)
  void soDoTakersThatFindElementsFree() {
    Root<Counter> root = share(Counter::new);
    List<Integer> places = IntStream.range(0, 18).boxed().toList();
    TestNode carol = CLUSTER.node();
    root.on(carol, counter -> counter.tokens.addAll(places));
    carol.process().freeze();
    for (int place : places) {
      Use<Counter> take =
          counter -> serve(counter.lock, counter.served, counter.tokens.take() - place);
      root.on(place % 3 == 2 ? bob : alice, counter -> askInBackground(counter, take));
    }
    carol.process().thaw();
    joinQueued();
    root.on(alice, counter -> serve(counter.lock, counter.served, 0));
    root.on(alice, counter -> assertThat(counter.served).containsOnly(0));
  }

  /** The paused node was the last to write, and the reader's node has read since. */
  @Test
  void aReaderWithAGrantPassesNoWriterThatAPausedNodeHoldsUp() {
    Root<Counter> root = share(Counter::new);
    TestNode carol = CLUSTER.node();
    for (TestNode node : List.of(alice, bob, carol)) {
      root.on(node, counter -> serve(counter.book.readLock(), new ArrayList<>(), 0));
    }
    root.on(carol, counter -> serve(counter.book.writeLock(), new ArrayList<>(), 0));
    root.on(bob, counter -> serve(counter.book.readLock(), new ArrayList<>(), 0));
    carol.process().freeze();
    root.on(
        alice, counter -> askInBackground(counter, it -> serveUnder(it.book.writeLock(), it, 0)));
    root.on(bob, counter -> askInBackground(counter, it -> serveUnder(it.book.readLock(), it, 1)));
    carol.process().thaw();
    joinQueued();
    root.on(alice, counter -> serve(counter.lock, counter.served, 2));
    root.on(alice, counter -> assertThat(counter.served).containsExactly(0, 1, 2));
  }

  private static void serveUnder(Lock outer, Counter counter, int place) {
    outer.lock();
    try {
      serve(counter.lock, counter.served, place);
    } finally {
      outer.unlock();
    }
  }

  private static void askBehindPausedNode(
      Root<Counter> root, Use<Counter> first, IntFunction<Use<Counter>> turns) {
    TestNode carol = CLUSTER.node();
    for (TestNode node : List.of(alice, bob)) {
      root.on(node, counter -> assertThat(counter.lock + " " + counter.permits).isNotEmpty());
    }
    root.on(carol, first);
    carol.process().freeze();
    for (int place = 0; place < 6; place++) {
      Use<Counter> turn = turns.apply(place);
      root.on(place % 3 == 2 ? bob : alice, counter -> askInBackground(counter, turn));
    }
    carol.process().thaw();
    carol.run(heap -> LEAVE.release());
    joinQueued();
    root.on(alice, counter -> serve(counter.lock, counter.served, 6));
    root.on(alice, counter -> assertThat(counter.served).containsExactly(0, 1, 2, 3, 4, 5, 6));
  }

  /** Returns once the thread has slept through ten round trips to the stripes. */
  private static void askInBackground(Counter counter, Use<Counter> turn) {
    Thread thread =
        new Thread(
            new FutureTask<>(
                () -> {
                  turn.accept(counter);
                  return true;
                }));
    QUEUED.add(thread);
    thread.start();
    for (int trips = 0; trips < 10; ) {
      Lock unused = Heap.connect().lock(UUID.randomUUID().toString());
      unused.lock();
      unused.unlock();
      trips = thread.getState() == Thread.State.RUNNABLE ? 0 : trips + 1;
    }
  }

  @Test
  void aFairLocksWaitersKeepTheirOrderAsItIsShared() {
    alice.run(
        heap -> {
          ReentrantLock lock = new ReentrantLock(true);
          List<Integer> served = new ArrayList<>();
          List<Integer> places = IntStream.range(0, 12).boxed().toList();
          lock.lock();
          for (int place : places) {
            QUEUED.add(queue(() -> serve(lock, served, place), lock::hasQueuedThread));
          }
          heap.root("shared with waiters", () -> lock);
          lock.unlock();
          for (Thread thread : QUEUED) {
            thread.join();
          }
          assertThat(served).isEqualTo(places);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anInterruptCostsAnUninterruptibleWaiterNoPlace(boolean isShared) {
    alice.run(
        heap -> {
          Semaphore permits = new Semaphore(0, true);
          if (isShared) {
            heap.root("interrupted", () -> permits);
          }
          Predicate<Thread> waits =
              thread -> isShared ? isQueued(thread) : thread.getState().name().endsWith("WAITING");
          BlockingQueue<Boolean> interrupted = new LinkedBlockingQueue<>();
          Runnable wait =
              () -> {
                permits.acquireUninterruptibly();
                interrupted.add(Thread.interrupted());
              };
          Thread first = queue(wait, waits);
          queue(wait, waits);
          first.interrupt();
          while (first.isInterrupted() || !waits.test(first)) {
            Thread.sleep(5);
          }
          for (boolean expected : List.of(true, false)) {
            permits.release();
            assertThat(interrupted.take()).isEqualTo(expected);
          }
        });
  }

  /** Alice's second thread is behind her first on her node, and Bob's has nobody before it. */
  @Test
  void aFairQueueServesThePuttersOfAllNodesInOneOrder() {
    Root<BlockingQueue<Integer>> root = share(() -> new ArrayBlockingQueue<>(1, true, List.of(-1)));
    for (int place = 0; place < 6; place++) {
      int own = place;
      root.on(
          place % 3 == 2 ? bob : alice,
          full -> queueAtAnEnd(() -> full.offer(own, 1, TimeUnit.HOURS)));
    }
    root.on(
        bob,
        full -> {
          for (int expected = -1; expected < 6; expected++) {
            assertThat(full.take()).isEqualTo(expected);
          }
        });
  }

  @Test
  void andItsTakers() {
    Root<BlockingQueue<Integer>> root = share(() -> new ArrayBlockingQueue<>(6, true));
    for (int place = 0; place < 6; place++) {
      int own = place;
      root.on(
          place % 3 == 2 ? bob : alice,
          empty -> {
            var taken = new CompletableFuture<Integer>();
            TAKEN.put(own, taken);
            queueAtAnEnd(() -> taken.complete(empty.take()));
          });
    }
    root.on(bob, empty -> empty.addAll(List.of(0, 1, 2, 3, 4, 5)));
    for (TestNode node : List.of(alice, bob)) {
      node.run(heap -> TAKEN.forEach((place, got) -> assertThat(got.join()).isEqualTo(place)));
    }
  }

  private static Thread queueAtAnEnd(Callable<?> wait) throws InterruptedException {
    return queue(
        new FutureTask<>(wait),
        thread -> {
          String stack = Arrays.toString(thread.getStackTrace());
          return stack.matches(
                  ".*(awaitChange|ReentrantLock.*WaitingLine.await\\(|sleepLong.*FairLine.pass.*awaitTurn).*")
              && !stack.contains("lastInTheWay");
        });
  }

  private static void joinQueued() {
    for (TestNode node : List.of(alice, bob)) {
      node.run(
          heap -> {
            for (Thread thread : QUEUED) {
              thread.join();
            }
          });
    }
  }

  @Test
  void aWaiterThatGivesUpLetsNobodyPassThoseBeforeIt() {
    share(() -> new Semaphore(1, true))
        .on(
            alice,
            permits -> {
              Thread large = queue(() -> permits.acquireUninterruptibly(2));
              Thread quitter = queue(new FutureTask<>(() -> permits.tryAcquire(1, TimeUnit.HOURS)));
              var last = new FutureTask<>(() -> permits.tryAcquire(1, TimeUnit.SECONDS));
              queue(last);
              quitter.interrupt();

              assertThat(last.get()).isFalse();
              permits.release();
              large.join();
            });
  }

  @Test
  void aFairSemaphoreKeepsItsPermitsForAnotherNodesWaiter_untilThatNodeDies() {
    Root<Semaphore> root = share(() -> new Semaphore(1, true));
    TestNode carol = CLUSTER.node();
    root.on(carol, permits -> queue(() -> permits.acquireUninterruptibly(2)));
    root.on(
        alice,
        permits -> {
          assertThat(permits.tryAcquire(0, TimeUnit.SECONDS)).isFalse();
          assertThat(permits.tryAcquire(50, TimeUnit.MILLISECONDS)).isFalse();
        });

    carol.process().kill();

    root.on(bob, permits -> assertThat(permits.tryAcquire(1, TimeUnit.MINUTES)).isTrue());
  }

  @Test
  void aFairLockThatNobodyWaitsForSavesNothing() {
    share(() -> new ReentrantLock(true))
        .on(
            alice,
            lock -> {
              List<Integer> served = new ArrayList<>();
              lock.lock();
              Thread waiter = queue(lock, served, 0);
              lock.unlock();
              waiter.join();
              serve(lock, served, 1); // It takes the waiter's place off the list.

              long batches = Heap.connect().statistics().batches();
              serve(lock, served, 2);
              assertThat(Heap.connect().statistics().batches()).isEqualTo(batches);
            });
  }

  private static void holdUntilTold(Counter counter) throws InterruptedException {
    Semaphore held = new Semaphore(0);
    new Thread(
            () -> {
              counter.lock.lock();
              held.release();
              LEAVE.acquireUninterruptibly();
              counter.lock.unlock();
            })
        .start();
    held.acquire();
  }

  private static Thread queue(Lock lock, List<Integer> served, int place)
      throws InterruptedException {
    return queue(() -> serve(lock, served, place));
  }

  private static Thread queue(Runnable wait) throws InterruptedException {
    return queue(wait, FairnessAndClocksIT::isQueued);
  }

  private static Thread queue(Runnable wait, Predicate<Thread> isQueued)
      throws InterruptedException {
    Thread thread = new Thread(wait);
    thread.start();
    while (thread.isAlive() && !isQueued.test(thread)) {
      Thread.sleep(5);
    }
    return thread;
  }

  /** A thread's state would not tell this from a wait for the node's mutex. */
  private static boolean isQueued(Thread thread) {
    String stack = Arrays.toString(thread.getStackTrace());
    return stack.contains(".sleepLong(") && !stack.contains(".Lobby.");
  }

  private static void serve(Lock lock, List<Integer> served, int place) {
    lock.lock();
    try {
      served.add(place);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20)); // Longer than a node's turn.
    } finally {
      lock.unlock();
    }
  }

  interface Timer extends Delayed {
    @Override
    default int compareTo(Delayed other) {
      return 0;
    }
  }

  static class Uptime {
    static long nanos() {
      return System.nanoTime();
    }
  }

  static class SteadyDate {
    static final long OFFSET = System.currentTimeMillis() * 1_000_000 - System.nanoTime();

    static long nanos() {
      return OFFSET + System.nanoTime();
    }
  }

  record ByUptime(long due) implements Timer {
    @Override
    public long getDelay(TimeUnit unit) {
      return unit.convert(due - Uptime.nanos(), TimeUnit.NANOSECONDS);
    }
  }

  record ByTicker(long due) implements Timer {
    static final LongSupplier TICKER = System::nanoTime;

    @Override
    public long getDelay(TimeUnit unit) {
      return unit.convert(due - TICKER.getAsLong(), TimeUnit.NANOSECONDS);
    }
  }

  @Test
  void aDelayQueueRefusesAClockBehindAnInterface() {
    share(() -> new DelayQueue<Timer>())
        .on(
            bob,
            timers ->
                assertThatThrownBy(() -> timers.add(new ByTicker(0)))
                    .hasMessageContaining("nanoTime"));
  }

  /** Guava is a library here. */
  record ByLibrary(long due) implements Timer {
    @Override
    public long getDelay(TimeUnit unit) {
      return unit.convert(due - Ticker.systemTicker().read(), TimeUnit.NANOSECONDS);
    }
  }

  record Timed(long due) implements Timer {
    static long lastAsked;

    private static void note() {
      lastAsked = ByTicker.TICKER.getAsLong();
    }

    @Override
    public long getDelay(TimeUnit unit) {
      note();
      return unit.convert(due - System.currentTimeMillis(), TimeUnit.MILLISECONDS);
    }
  }

  @Test
  void aDelayQueueRefusesALibrarysClockButNotAMeasurement() {
    share(() -> new DelayQueue<Timer>())
        .on(
            bob,
            timers -> {
              assertThatThrownBy(() -> timers.add(new ByLibrary(0)))
                  .hasMessageContaining("nanoTime");
              timers.add(new Timed(0));
              assertThat(timers).containsExactly(new Timed(0));
            });
  }

  record ByDate(long due) implements Timer {
    @Override
    public long getDelay(TimeUnit unit) {
      return unit.convert(due - SteadyDate.nanos(), TimeUnit.NANOSECONDS);
    }
  }

  @Test
  void aDelayQueueRefusesAHelpersClockOnlyIfNodesDisagreeOnIt() {
    share(() -> new DelayQueue<Timer>())
        .on(
            bob,
            timers -> {
              assertThatThrownBy(() -> timers.add(new ByUptime(0)))
                  .hasMessageContaining("nanoTime");
              timers.add(new ByDate(0));
              assertThat(timers.poll()).isEqualTo(new ByDate(0));
            });
  }
}

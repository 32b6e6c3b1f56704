package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The node gives up on a suspected deadlock after a few seconds. Here each wait is longer, and is
 * none. Within its lease of a minute, a frozen node looks to the others just as a dead one does.
 */
class PatienceIT {
  private static final Duration SILENCE = Duration.ofSeconds(8);

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(spec -> spec.withSize(1).withArguments(any -> List.of("--lease=60s")));

  private static TestNode one;
  private static TestNode other;
  private static TestNode silent;

  // Each node has its own.
  private static CountDownLatch isInside = new CountDownLatch(1);
  private static CountDownLatch mayGoOn = new CountDownLatch(1);
  private static double computed;

  static final class Shop {
    long cash;
    long audited;
    final List<String> ledger = new ArrayList<>();
    final List<String> shelf = new ArrayList<>();
    final AtomicLong sales = new AtomicLong();
    final AtomicLong total = new AtomicLong();
    final AtomicBoolean isOpen = new AtomicBoolean();
    final Map<String, Integer> receipts = new ConcurrentHashMap<>();
    final ReentrantReadWriteLock prices = new ReentrantReadWriteLock();

    List<Long> entriesAndCash() {
      return List.of((long) ledger.size(), cash);
    }
  }

  interface Work extends Serializable {
    void doIn(Shop shop) throws Exception;
  }

  @BeforeAll
  static void startNodes() {
    one = CLUSTER.node();
    other = CLUSTER.node();
    silent = CLUSTER.node();
  }

  @Test
  void aPauseSplitsNoBlock() throws InterruptedException {
    one.run(heap -> sell(shop(heap, "paused"), shop -> shop.sales.incrementAndGet()));
    var block = one.submit(heap -> batchesOf(heap, "paused", PatienceIT::countUntilPaused));
    while (!block.isDone()) {
      one.process().freeze();
      Thread.sleep(2000);
      one.process().thaw();
      Thread.sleep(500);
    }
    assertThat(block.get()).isOne();
  }

  /** Looks at a clock after each addition, as a block that dates its receipts does. */
  private static void countUntilPaused(Shop shop) {
    long last = System.nanoTime();
    for (long round = 0; round < Duration.ofMillis(1500).toNanos(); last += round) {
      shop.sales.incrementAndGet();
      for (int i = 0; i < 200_000; i++) {
        computed = Math.sqrt(computed + i);
      }
      round = System.nanoTime() - last;
    }
    shop.sales.incrementAndGet();
  }

  @Test
  void norDoesASilentNodeThatHasOneOfItsCounters() throws InterruptedException {
    one.run(heap -> sell(shop(heap, "counter"), PatienceIT::countTwice));
    silent.run(heap -> shop(heap, "counter").total.set(7));
    silent.process().freeze();
    var block = one.submit(heap -> batchesOf(heap, "counter", PatienceIT::countTwice));
    endSilence();
    assertThat(block.get()).isOne();
  }

  private static void countTwice(Shop shop) {
    shop.sales.incrementAndGet();
    shop.total.incrementAndGet();
  }

  @Test
  void norABodyThatKeepsOneWhileItWaitsForASilentNode() throws InterruptedException {
    one.run(heap -> sell(shop(heap, "body"), PatienceIT::countTwice));
    silent.run(heap -> write(shop(heap, "body").shelf));
    silent.process().freeze();
    var body =
        startUntilInside(
            other,
            "body",
            shop ->
                Heap.connect()
                    .atomically(
                        List.of(shop.ledger),
                        () -> {
                          shop.total.incrementAndGet();
                          isInside.countDown();
                          write(shop.shelf);
                        }));
    var block = one.submit(heap -> batchesOf(heap, "body", PatienceIT::countTwice));
    endSilence();
    body.get();
    assertThat(block.get()).isOne();
  }

  @Test
  void norAChainOfWaitsThatEndsAtOne() throws InterruptedException {
    TestNode third = CLUSTER.node();
    one.run(heap -> sell(shop(heap, "chain"), PatienceIT::openAndFile));
    silent.run(heap -> write(shop(heap, "chain").shelf));
    Work holdLedger =
        shop -> {
          synchronized (shop.ledger) {
            isInside.countDown();
            mayGoOn.await();
            write(shop.shelf);
          }
        };
    var holder = startUntilInside(third, "chain", holdLedger);
    Work holdKey =
        shop ->
            shop.receipts.compute(
                "first",
                (key, old) -> {
                  isInside.countDown();
                  write(shop.ledger);
                  return 1;
                });
    var function = startUntilInside(other, "chain", holdKey);
    silent.process().freeze();
    third.run(heap -> mayGoOn.countDown());
    var block = one.submit(heap -> batchesOf(heap, "chain", PatienceIT::openAndFile));
    endSilence();
    holder.get();
    function.get();
    assertThat(block.get()).isOne();
  }

  @Test
  void norALineOfThreadsThatEachKeepAKeyForAWhile() throws InterruptedException {
    one.run(heap -> sell(shop(heap, "line"), PatienceIT::openAndFile));
    List<Pending<Void>> line = new ArrayList<>();
    line.add(startUntilInside(other, "line", shop -> fileSlowly(shop, true)));
    for (TestNode node : List.of(silent, CLUSTER.node(), CLUSTER.node(), CLUSTER.node())) {
      node.run(heap -> shop(heap, "line").sales.get());
      line.add(node.start(heap -> fileSlowly(shop(heap, "line"), false)));
    }
    Thread.sleep(1000); // The line is the longer for each that is ahead of the block.
    var block = one.submit(heap -> batchesOf(heap, "line", PatienceIT::openAndFile));
    other.run(heap -> mayGoOn.countDown());
    line.forEach(Pending::get);
    assertThat(block.get()).isOne();
  }

  private static void fileSlowly(Shop shop, boolean isFirst) {
    shop.receipts.compute(
        "first",
        (key, old) -> {
          try {
            isInside.countDown();
            if (isFirst) {
              mayGoOn.await();
            } else {
              Thread.sleep(2000);
            }
          } catch (InterruptedException e) {
            throw new IllegalStateException(e);
          }
          return 1;
        });
  }

  private static void openAndFile(Shop shop) {
    shop.isOpen.set(true);
    shop.receipts.put("first", 10);
  }

  @Test
  void aFunctionOnAnotherNodeThatWaitsForTheBlockIsStillServed() {
    var function =
        startUntilInside(
            other,
            "deadlock",
            shop ->
                shop.receipts.compute(
                    "first",
                    (key, old) -> {
                      isInside.countDown();
                      while (!shop.isOpen.get()) {
                        Thread.yield();
                      }
                      return 1;
                    }));
    one.run(heap -> sell(shop(heap, "deadlock"), PatienceIT::openAndFile));
    function.get();
    assertThat(other.<Integer>call(heap -> shop(heap, "deadlock").receipts.get("first")))
        .isEqualTo(10);
  }

  @Test
  void aSignalledReaderOutwaitsTheSilentNodeThatHoldsUpItsBlock() throws InterruptedException {
    one.run(heap -> shop(heap, "signal"));
    silent.run(heap -> write(shop(heap, "signal").shelf));
    silent.process().freeze();
    var seen =
        one.submit(
            heap -> {
              Shop shop = shop(heap, "signal");
              CountDownLatch isPaid = new CountDownLatch(1);
              var reader =
                  new FutureTask<>(
                      () -> {
                        isPaid.await();
                        return shop.cash;
                      });
              new Thread(reader).start();
              synchronized (shop) {
                shop.cash += 10;
                isPaid.countDown();
                write(shop.shelf);
              }
              return reader.get();
            });
    endSilence();
    assertThat(seen.get()).isEqualTo(10);
  }

  @Test
  void soDoAWokenCall_andATryWhoseTurnIsOnThatNode() throws InterruptedException {
    one.run(heap -> shop(heap, "woken"));
    silent.run(heap -> write(shop(heap, "woken").shelf));
    silent.run(heap -> tryToWrite(shop(heap, "woken")));
    other.run(
        heap -> {
          shop(heap, "woken").prices.writeLock().lock();
          shop(heap, "woken").prices.writeLock().unlock();
        });
    silent.process().freeze();
    var tried = other.start(heap -> tryToWrite(shop(heap, "woken")));
    var seen =
        one.submit(
            heap -> {
              Shop shop = shop(heap, "woken");
              CountDownLatch isPaid = new CountDownLatch(1);
              var reader =
                  new FutureTask<>(
                      () -> {
                        isPaid.await();
                        return shop.entriesAndCash();
                      });
              new Thread(reader).start();
              synchronized (shop) {
                shop.cash += 10;
                isPaid.countDown();
                synchronized (shop.shelf) {
                  shop.ledger.add("sold");
                }
              }
              return List.copyOf(reader.get());
            });
    boolean wentWithoutTurn = Await.within(SILENCE, tried::isDone);
    silent.process().thaw();
    tried.get();
    assertThat(seen.get()).containsExactly(1L, 10L);
    assertThat(wentWithoutTurn).isFalse();
  }

  private static void tryToWrite(Shop shop) {
    assertThat(shop.prices.writeLock().tryLock()).isTrue();
    shop.prices.writeLock().unlock();
  }

  @Test
  void soDoesATaskThatMustSaveBehindIt() throws InterruptedException {
    one.run(heap -> shop(heap, "task"));
    silent.run(heap -> write(shop(heap, "task").shelf));
    silent.process().freeze();
    var audited =
        one.submit(
            heap -> {
              Shop shop = shop(heap, "task");
              FutureTask<Long> audit;
              synchronized (shop) {
                shop.cash += 10;
                audit = new FutureTask<>(() -> audit(shop));
                new Thread(audit).start();
                write(shop.shelf);
              }
              return audit.get();
            });
    endSilence();
    assertThat(audited.get()).isEqualTo(10);
  }

  private static long audit(Shop shop) {
    synchronized (shop.ledger) {
      shop.audited = shop.cash;
      return shop.audited;
    }
  }

  private static void endSilence() throws InterruptedException {
    try {
      Thread.sleep(SILENCE.toMillis());
    } finally {
      silent.process().thaw();
    }
  }

  private static Pending<Void> startUntilInside(TestNode node, String name, Work work) {
    node.run(
        heap -> {
          isInside = new CountDownLatch(1);
          mayGoOn = new CountDownLatch(1);
        });
    Pending<Void> started = node.start(heap -> work.doIn(shop(heap, name)));
    node.run(heap -> isInside.await());
    return started;
  }

  private static long batchesOf(Heap heap, String name, Work work) throws Exception {
    Shop shop = shop(heap, name);
    long before = heap.statistics().batches();
    sell(shop, work);
    return heap.statistics().batches() - before;
  }

  private static void sell(Shop shop, Work work) throws Exception {
    synchronized (shop) {
      shop.cash += 10;
      work.doIn(shop);
    }
  }

  private static void write(List<String> list) {
    synchronized (list) {
      list.add("entry");
    }
  }

  private static Shop shop(Heap heap, String name) {
    return heap.root(name, Shop::new);
  }
}

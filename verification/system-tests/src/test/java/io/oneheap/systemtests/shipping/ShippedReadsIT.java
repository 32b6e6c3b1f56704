package io.oneheap.systemtests.shipping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.Delegated;
import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that rests on what another node has read for its thread is checked as any other is. */
class ShippedReadsIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  private static final Semaphore HAS_READ = new Semaphore(0);
  private static final Semaphore GO_ON = new Semaphore(0);

  private static TestNode holder;
  private static TestNode caller;

  static final class Cart {
    int seats;
  }

  record Ticket(int number) {}

  static final class Show {
    static int localCount;

    final Cart cart = new Cart();
    final ReentrantReadWriteLock prices = new ReentrantReadWriteLock();
    final List<Cart> others = Stream.generate(Cart::new).limit(300).toList();
    final Map<Ticket, Integer> tickets = new ConcurrentHashMap<>();
    int sold;
    int visits;

    synchronized void sellInPlace(int seats) {
      sold += seats + 0 * localCount;
    }

    synchronized void fetchLock() {
      localCount++;
    }

    synchronized int sold() {
      return sold;
    }

    synchronized int visit() {
      visits++;
      return sold;
    }

    @Delegated
    synchronized int soldMarked() {
      return sold;
    }

    synchronized void setSold(int count) {
      sold = count;
    }

    @Delegated
    synchronized void setSoldMarked(int count) {
      sold = count;
    }

    synchronized void issue() {
      tickets.put(new Ticket(0), ++sold);
      tickets.remove(new Ticket(0));
    }

    synchronized void reserve() {
      cart.seats++;
    }
  }

  @BeforeAll
  static void startNodes() {
    holder = cluster.node();
    caller = cluster.node();
  }

  private static Show show(Heap heap, String name) {
    return heap.root(name, Show::new);
  }

  private static long served() {
    return holder.call(heap -> heap.statistics().callsServed());
  }

  private static void moveLockToHolder(String name) {
    for (int use = 0; use < 3; use++) {
      holder.run(heap -> show(heap, name).fetchLock());
    }
  }

  private static void addOne(Show show, String getter) throws InterruptedException {
    if (getter.endsWith("under a read lock")) {
      show.prices.readLock().lock();
      try {
        int sold = getter.startsWith("plain") ? show.sold() : show.soldMarked();
        HAS_READ.release();
        GO_ON.acquire();
        synchronized (show.cart) {
          show.cart.seats++;
          show.sold = sold + 1;
        }
      } finally {
        show.prices.readLock().unlock();
      }
      return;
    }
    synchronized (show.cart) {
      int sold =
          switch (getter) {
            case "plain", "plain for a task" -> show.sold();
            case "writing" -> show.visit();
            default -> show.soldMarked();
          };
      HAS_READ.release();
      GO_ON.acquire();
      show.cart.seats++;
      if (getter.endsWith("for a task")) {
        sellInTask(show, sold + 1);
      } else {
        show.sold = sold + 1;
      }
    }
  }

  private static void sellInTask(Show show, int sold) {
    Runnable sale =
        () -> {
          synchronized (show.others.get(0)) {
            show.sold = sold;
          }
        };
    try {
      CompletableFuture.runAsync(sale).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof BatchRefusedException refusal ? refusal : e;
    }
  }

  /** Returns an increment that has had its read served by the holder, and has yet to write. */
  private static Pending<Void> startOnHolder(String name, String getter) {
    while (true) {
      moveLockToHolder(name);
      long before = served();
      Pending<Void> increment = caller.start(heap -> addOne(show(heap, name), getter));
      caller.run(heap -> HAS_READ.acquire());
      if (served() > before) {
        return increment;
      }
      caller.run(heap -> GO_ON.release());
      increment.get();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "plain",
        "writing",
        "marked",
        "plain for a task",
        "marked for a task",
        "plain under a read lock",
        "marked under a read lock"
      })
  void anUpdateIsRefusedOnlyIfItsCallMissedAChange(String getter) {
    Pending<Void> alone = startOnHolder(getter, getter);
    caller.run(heap -> GO_ON.release());
    alone.get();

    Pending<Void> overtaken = startOnHolder(getter, getter);
    holder.run(heap -> show(heap, getter).sellInPlace(100));
    // The thread's node knows of that change before the thread first uses the object.
    caller.run(heap -> assertThat(heap.snapshot(() -> show(heap, getter).sold)).isGreaterThan(100));
    caller.run(heap -> GO_ON.release());
    assertThatThrownBy(overtaken::get).isInstanceOf(BatchRefusedException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"shipped", "delegated", "in place", "many reads"})
  void underAReadLockASectionsOwnWriteRefusesNothing_andAnothersDoes(String way) {
    String name = "own " + way;
    for (boolean isOvertaken : new boolean[] {false, true}) {
      for (boolean wasServed = false; !wasServed; ) {
        moveLockToHolder(name);
        long before = served();
        Pending<Void> sales = caller.start(heap -> sellTwice(show(heap, name), way));
        caller.run(heap -> HAS_READ.acquire());
        wasServed = served() > before;
        boolean isRefused = isOvertaken && wasServed;
        if (isRefused) {
          holder.run(heap -> sellUnder(show(heap, name).others.get(2), show(heap, name)));
        }
        caller.run(heap -> GO_ON.release());
        if (isRefused) {
          assertThatThrownBy(sales::get).isInstanceOf(BatchRefusedException.class);
        } else {
          sales.get();
        }
      }
    }
  }

  private static void sellTwice(Show show, String way) throws InterruptedException {
    show.prices.readLock().lock();
    try {
      int sold = show.sold();
      for (int i = 0; way.equals("many reads") && i < show.others.size(); i++) {
        sold += show.others.get(i).seats;
      }
      sellUnder(show.cart, show);
      HAS_READ.release();
      GO_ON.acquire();
      switch (way) {
        case "delegated" -> show.setSoldMarked(sold + 2);
        case "in place" -> sellUnder(show.others.get(1), show);
        default -> show.setSold(sold + 2);
      }
    } finally {
      show.prices.readLock().unlock();
    }
  }

  private static void sellUnder(Cart lock, Show show) {
    synchronized (lock) {
      show.sold += 1 + 0 * Show.localCount;
    }
  }

  @Test
  void writesBetweenSectionsDoNotKeepThemInPlace() {
    assertThat(
            Await.within(
                Duration.ofMinutes(1),
                () -> {
                  moveLockToHolder("several");
                  return caller.call(heap -> reserveThrice(heap, show(heap, "several")) == 3);
                }))
        .isTrue();
  }

  @Test
  void aSectionThatAddsAKeyOfTheProgramsClassIsShipped() {
    assertThat(
            Await.within(
                Duration.ofMinutes(1),
                () -> {
                  holder.run(heap -> show(heap, "keys").issue());
                  moveLockToHolder("keys");
                  return caller.call(
                      heap -> {
                        long before = heap.statistics().sectionsShipped();
                        show(heap, "keys").issue();
                        return heap.statistics().sectionsShipped() > before;
                      });
                }))
        .isTrue();
    caller.run(heap -> assertThat(show(heap, "keys").tickets).isEmpty());
  }

  /** Returns how many sections were shipped. */
  private static long reserveThrice(Heap heap, Show show) {
    synchronized (show.cart) {
      long before = heap.statistics().sectionsShipped();
      for (int seat = 0; seat < 3; seat++) {
        show.cart.seats++;
        show.reserve();
      }
      return heap.statistics().sectionsShipped() - before;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"field", "getter", "delegated", "many reads"})
  void aShippedWriteThatRestsOnItsCallersReadIsChecked(String way) {
    for (int round = 0; round < 100; round++) { // The first offers find the lock cold.
      moveLockToHolder("reverse");
      Pending<Boolean> saved =
          caller.submit(heap -> readHereAndWriteThere(show(heap, "reverse"), way));
      caller.run(heap -> HAS_READ.acquire());
      holder.run(
          heap -> {
            synchronized (heap.root("other cart", Cart::new)) {
              show(heap, "reverse").sold += 100;
            }
          });
      caller.run(heap -> GO_ON.release());
      assertThat(saved.get()).isFalse();
    }
  }

  private static boolean readHereAndWriteThere(Show show, String way) throws InterruptedException {
    try {
      synchronized (show.cart) {
        int sold = way.equals("getter") ? show.sold() : show.sold;
        for (int i = 0; way.equals("many reads") && i < show.others.size(); i++) {
          sold += show.others.get(i).seats;
        }
        HAS_READ.release();
        GO_ON.acquire();
        if (way.equals("delegated")) {
          show.setSoldMarked(sold + 1);
        } else {
          show.setSold(sold + 1);
        }
      }
      return true;
    } catch (BatchRefusedException e) {
      return false;
    }
  }
}

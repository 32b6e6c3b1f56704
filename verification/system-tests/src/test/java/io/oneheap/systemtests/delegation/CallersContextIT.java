package io.oneheap.systemtests.delegation;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Delegated;
import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A delegated call gives what it gives in one JVM, whatever its caller is in the middle of. */
class CallersContextIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  private static TestNode holder;
  private static TestNode caller;

  static final class Cart {
    final List<Integer> prices = new ArrayList<>(List.of(1, 2, 30));
    int total;
  }

  static final class Desk {
    static final BigDecimal NO_PRICE = new BigDecimal("-1");
    static final Long PID = ProcessHandle.current().pid();
    static int localCount;

    final Cart cart = new Cart();
    final ReentrantReadWriteLock prices = new ReentrantReadWriteLock();

    synchronized void fetchLock() {
      localCount++;
    }

    @Delegated
    synchronized long where() {
      return ProcessHandle.current().pid();
    }

    @Delegated
    synchronized int quote() {
      return cart.total * 10;
    }

    @Delegated
    synchronized void addFee() {
      cart.total += 5;
    }

    @Delegated
    synchronized void discountLast() {
      cart.prices.set(2, 0);
    }

    @Delegated
    synchronized boolean wakeCart() {
      cart.notifyAll();
      return true;
    }

    @Delegated
    synchronized boolean isCartLocked() {
      return Thread.holdsLock(cart);
    }

    @Delegated
    synchronized List<Object> constants() {
      return List.of(NO_PRICE, PID);
    }

    @Override
    public String toString() {
      return String.valueOf(where() == ProcessHandle.current().pid());
    }
  }

  /** Each runs under the cart's lock. */
  @SuppressWarnings("ImmutableEnumChecker")
  enum Use {
    FROM_A_TASK(
        desk -> {
          desk.cart.total = 3;
          return CompletableFuture.supplyAsync(desk::quote).join();
        }),
    IN_A_LOOP(
        desk -> {
          int sum = 0;
          for (int price : desk.cart.prices) {
            if (price == 1) {
              desk.discountLast();
            }
            sum += price;
          }
          return sum;
        }),
    BETWEEN_A_READ_AND_A_WRITE(
        desk -> {
          int before = desk.cart.total;
          desk.addFee();
          return ++desk.cart.total - before;
        }),
    TO_NOTIFY(Desk::wakeCart),
    TO_ASK_ABOUT_THE_LOCK(Desk::isCartLocked);

    private final Function<Desk, Object> call;

    Use(Function<Desk, Object> call) {
      this.call = call;
    }

    Object on(Desk desk) {
      synchronized (desk.cart) {
        return call.apply(desk);
      }
    }
  }

  @BeforeAll
  static void startNodes() {
    holder = cluster.node();
    caller = cluster.node();
  }

  private static Desk desk(Heap heap, String name) {
    return heap.root(name, Desk::new);
  }

  /** Returns once the caller's calls on that desk go to the holder. */
  private static void delegate(String name) {
    long pid = holder.process().pid();
    assertThat(
            Await.within(
                Duration.ofMinutes(1),
                () -> {
                  for (int use = 0; use < 3; use++) {
                    holder.run(heap -> desk(heap, name).fetchLock());
                  }
                  return caller.call(heap -> desk(heap, name).where() == pid);
                }))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void underAReadLockOrAnUnsharedOneItsChangeIsTheCallersOwn(boolean isShared) {
    String name = "reading " + isShared;
    delegate(name);
    caller.run(
        heap -> {
          Desk desk = desk(heap, name);
          Lock outer = isShared ? desk.prices.readLock() : new ReentrantLock();
          outer.lock();
          try {
            int before = desk.cart.total;
            desk.addFee();
            synchronized (desk.cart) {
              desk.cart.total = before + 6;
            }
          } finally {
            outer.unlock();
          }
          assertThat(desk.cart.total).isEqualTo(6);
        });
  }

  @ParameterizedTest
  @EnumSource
  void underAnotherLock(Use use) {
    delegate(use.name());
    caller.run(heap -> assertThat(use.on(desk(heap, use.name()))).isEqualTo(use.on(new Desk())));
  }

  @Test
  void aCallInARenderingStaysInItsMoment() {
    delegate("rendered");
    assertThat(caller.<String>call(heap -> desk(heap, "rendered").toString())).isEqualTo("true");
  }

  @Test
  void aConstantComesBackAsTheCallersOwnIfThatIsTheSame() {
    long pid = holder.process().pid();
    assertThat(
            Await.within(
                Duration.ofMinutes(1),
                () -> {
                  delegate("constants");
                  return caller.call(
                      heap -> {
                        List<Object> constants = desk(heap, "constants").constants();
                        assertThat(constants.get(0)).isSameAs(Desk.NO_PRICE);
                        return constants.get(1).equals(pid);
                      });
                }))
        .isTrue();
  }
}

package io.oneheap.systemtests.collections;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.oneheap.Heap;
import io.oneheap.LaterBatchRefusedException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Vector;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two sales compute one absent key, while an atomic body clears the map and is then undone. */
class UndoneClearIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  /** Each node's own. */
  private static final List<String> STEPS = new Vector<>();

  private static int stockLeft;
  private static List<Boolean> returned;

  static final class Shop {
    final Map<String, Integer> sold = new ConcurrentHashMap<>();
    final AtomicInteger stock = new AtomicInteger(100);
  }

  @BeforeAll
  static void sellBesideTheClear() {
    TestNode seller = CLUSTER.node();
    TestNode clearer = CLUSTER.node();
    // A map's first clear that meets a load also makes the count of clears.
    Pending<Void> load =
        seller.start(heap -> shop(heap).sold.computeIfAbsent("old", key -> pause("load")));
    seller.run(heap -> until(() -> STEPS.contains("load")));
    clearer.run(heap -> shop(heap).sold.clear());
    seller.run(heap -> STEPS.add("end load"));
    load.get();

    Pending<Boolean> first = seller.submit(UndoneClearIT::sell);
    seller.run(heap -> until(() -> STEPS.contains("sale")));
    Pending<Boolean> second = seller.submit(UndoneClearIT::sell);
    Pending<Void> body = clearer.start(UndoneClearIT::clearAndThrow);
    clearer.run(heap -> until(() -> STEPS.contains("body")));
    seller.run(heap -> STEPS.add("end sale"));
    Await.within(
        Duration.ofSeconds(20),
        () -> seller.call(heap -> Collections.frequency(STEPS, "sale") > 1));
    clearer.run(heap -> STEPS.add("end body"));
    body.get();
    returned = List.of(first.get(), second.get());
    stockLeft = seller.call(UndoneClearIT::stock);
  }

  @Test
  void noFunctionsWritesAreSavedTwice() {
    assertThat(stockLeft).isEqualTo(98);
  }

  @Test
  @ExpectedToFail(
      value = "compute-runs-twice-after-clear: the first sale's writes are saved without its entry",
      withExceptions = AssertionError.class)
  void bothSalesReturn() {
    assertThat(returned).containsOnly(true);
  }

  private static boolean sell(Heap heap) {
    Shop shop = shop(heap);
    try {
      shop.sold.compute(
          "seat",
          (key, count) -> {
            CompletableFuture.runAsync(shop.stock::decrementAndGet).join();
            return pause("sale") + (count == null ? 0 : count);
          });
      return true;
    } catch (LaterBatchRefusedException e) {
      return false;
    }
  }

  private static void clearAndThrow(Heap heap) {
    Shop shop = shop(heap);
    Runnable body =
        () -> {
          shop.sold.clear();
          pause("body");
          throw new IllegalStateException();
        };
    assertThatIllegalStateException()
        .isThrownBy(() -> heap.atomically(List.of(heap.lock("reload")), body));
  }

  private static int pause(String step) {
    STEPS.add(step);
    until(() -> STEPS.contains("end " + step));
    return 1;
  }

  private static void until(BooleanSupplier condition) {
    assertThat(Await.within(Duration.ofMinutes(2), condition)).isTrue();
  }

  private static int stock(Heap heap) {
    Shop shop = shop(heap);
    return heap.snapshot(() -> shop.stock.get());
  }

  private static Shop shop(Heap heap) {
    return heap.root("shop", Shop::new);
  }
}

package io.oneheap.systemtests.collections;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.Serializable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.Vector;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A sale computes an absent key, while an atomic body clears the map. The body runs on for so long
 * that the sale lets its key go, and another call then comes for that.
 */
class UndoneClearIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  /** Each node's own. */
  private static final List<String> STEPS = new Vector<>();

  private static TestNode seller;
  private static TestNode clearer;

  private final String name = UUID.randomUUID().toString();

  static final class Shop {
    final Map<String, Integer> sold = new ConcurrentHashMap<>();
    final AtomicInteger stock = new AtomicInteger(100);
    int begun;

    /** The stock goes down in the batch that lets the key go. */
    void sell() {
      sold.compute(
          "seat",
          (key, count) -> {
            CompletableFuture.runAsync(stock::decrementAndGet).join();
            int one = pause("sale");
            begun++;
            return one + (count == null ? 0 : count);
          });
    }
  }

  private interface Call extends Consumer<Shop>, Serializable {}

  @BeforeAll
  static void startNodes() {
    seller = CLUSTER.node();
    clearer = CLUSTER.node();
  }

  @Test
  void ifTheBodyIsUndoneBothSalesCount_andEachFunctionRunsOnce() {
    assertThat(soldAfter(Shop::sell, UndoneClearIT::fail)).isEqualTo(Map.of("seat", 2));
    String root = name;
    seller.run(heap -> assertThat(shop(heap, root).stock).hasValue(98));
  }

  @Test
  void aWriteWithNoFunctionFindsTheSaleToo() {
    Call merge = shop -> shop.sold.merge("seat", 10, Integer::sum);

    assertThat(soldAfter(merge, UndoneClearIT::fail)).isEqualTo(Map.of("seat", 11));
  }

  @Test
  void soDoesARemoval() {
    Call remove = shop -> assertThat(shop.sold.remove("seat")).isOne();

    assertThat(soldAfter(remove, UndoneClearIT::fail)).isEmpty();
  }

  @Test
  void aPutAllReplacesIt() {
    Call putAll = shop -> shop.sold.putAll(Map.of("seat", 10));

    assertThat(soldAfter(putAll, UndoneClearIT::fail)).isEqualTo(Map.of("seat", 10));
  }

  @Test
  void ifTheBodyIsSavedOnlyTheLaterSaleCounts() {
    assertThat(soldAfter(Shop::sell, shop -> {})).isEqualTo(Map.of("seat", 1));
  }

  @Test
  void theBodyItselfFindsTheKeyAbsent_andMayStillBeUndone() {
    Call refill =
        shop -> {
          assertThat(shop.sold.putIfAbsent("seat", 50)).isNull();
          fail(shop);
        };

    assertThat(soldAfter(Shop::sell, refill)).isEqualTo(Map.of("seat", 2));
  }

  @Test
  void aLaterClearRemovesTheEntryOfASaleWhoseNodeHasDied() {
    TestNode doomed = CLUSTER.node();
    Pending<Void> body = overtake(doomed, UndoneClearIT::fail).body;
    doomed.process().kill();
    clearer.run(heap -> STEPS.add("end body"));
    body.get();
    String root = name;

    clearer.run(
        heap -> {
          Map<String, Integer> sold = shop(heap, root).sold;
          Await.within(Duration.ofSeconds(5), () -> false); // The dead node's lease ends.
          sold.clear();
          assertThat(sold.putIfAbsent("seat", 7)).isNull();
        });
  }

  private record Race(Pending<Void> sale, Pending<Void> body) {}

  /** Returns once the sale has let its key go. The body goes on at the step "end body". */
  private Race overtake(TestNode node, Call restOfBody) {
    String root = name;
    List.of(node, clearer).forEach(each -> each.run(heap -> STEPS.clear()));
    Pending<Void> sale = node.start(heap -> shop(heap, root).sell());
    node.run(heap -> until(() -> STEPS.contains("sale")));
    Pending<Void> body = clearer.start(heap -> clear(heap, shop(heap, root), restOfBody));
    until(() -> body.isDone() || clearer.call(heap -> STEPS.contains("body")));
    if (body.isDone()) {
      body.get();
    }
    node.run(
        heap -> {
          Shop shop = shop(heap, root);
          STEPS.add("end sale");
          until(() -> heap.snapshot(() -> shop.begun) == 1);
        });
    return new Race(sale, body);
  }

  private Map<String, Integer> soldAfter(Call second, Call restOfBody) {
    String root = name;
    Race race = overtake(seller, restOfBody);
    Pending<Void> later =
        seller.start(
            heap -> {
              second.accept(shop(heap, root));
              STEPS.add("second");
            });
    // A call that rightly waits for the body gives no sign.
    seller.run(heap -> Await.within(Duration.ofSeconds(1), () -> STEPS.contains("second")));
    clearer.run(heap -> STEPS.add("end body"));
    List.of(race.body, race.sale, later).forEach(Pending::get);
    return seller.call(heap -> Map.copyOf(shop(heap, root).sold));
  }

  private static void clear(Heap heap, Shop shop, Call rest) {
    Runnable body =
        () -> {
          shop.sold.clear();
          pause("body");
          rest.accept(shop);
        };
    Throwable thrown = catchThrowable(() -> heap.atomically(List.of(heap.lock("reload")), body));
    if (thrown != null) {
      assertThat(thrown).hasMessage("undone");
    }
  }

  private static void fail(Shop shop) {
    throw new IllegalStateException("undone");
  }

  private static int pause(String step) {
    STEPS.add(step);
    until(() -> STEPS.contains("end " + step));
    return 1;
  }

  private static void until(BooleanSupplier condition) {
    assertThat(Await.within(Duration.ofSeconds(60), condition)).isTrue();
  }

  private static Shop shop(Heap heap, String name) {
    return heap.root(name, Shop::new);
  }
}

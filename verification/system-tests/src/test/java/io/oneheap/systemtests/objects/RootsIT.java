package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A root's supplier needs a class whose static initializer names that root. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RootsIT extends TwoNodes {
  private static final CompletableFuture<Boolean> SUPPLYING = new CompletableFuture<>();
  private static final CountDownLatch INITIALISING = new CountDownLatch(1);

  static class Shop {
    static final Shop INSTANCE = Heap.connect().root("shop", Shop::new);
    int visits;
  }

  static class Depot {
    static final Object INSTANCE = name();

    private static Object name() {
      INITIALISING.countDown();
      SUPPLYING.join();
      return Heap.connect().root("depot", Depot::new);
    }
  }

  @Test
  void onItsOwnThread() {
    alice.run(
        heap -> {
          Shop shop = heap.root("shop", () -> new Shop());
          assertThat(shop).isSameAs(Shop.INSTANCE);
          synchronized (shop) {
            shop.visits++;
          }
        });
    bob.run(heap -> assertThat(Shop.INSTANCE.visits).isOne());
  }

  @Test
  void onAnotherThread() {
    alice.run(
        heap -> {
          CompletableFuture<Object> other = CompletableFuture.supplyAsync(() -> Depot.INSTANCE);
          INITIALISING.await();
          Object depot =
              heap.root(
                  "depot",
                  () -> {
                    SUPPLYING.complete(true);
                    return new Depot();
                  });
          assertThat(depot).isSameAs(other.join());
        });
  }

  private static Object endless() {
    return Heap.connect().root("endless", RootsIT::endless);
  }

  @Test
  void aSupplierThatOnlyNamesItsRootThrowsAndLeavesItFree() {
    assertThatThrownBy(() -> alice.run(heap -> endless())).hasMessageContaining("names that root");
    bob.run(heap -> assertThat(heap.<String>root("endless", () -> "made")).isEqualTo("made"));
  }
}

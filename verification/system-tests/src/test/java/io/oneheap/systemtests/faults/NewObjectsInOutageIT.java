package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.HeapUnavailableException;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Many threads need their node's first block of ids while no server is there. */
class NewObjectsInOutageIT {
  @RegisterExtension final TestCluster cluster = new TestCluster(spec -> spec.withSize(1));

  private static final int THREADS = 20;
  private static final Duration LIMIT = Duration.ofSeconds(3);

  static final class Cart {
    Object item = "";
  }

  @Test
  void theyShareOneTimeLimit() {
    cluster
        .node()
        .run(
            heap -> {
              for (int i = 0; i < THREADS; i++) {
                heap.root("cart " + i, Cart::new);
              }
            });
    TestNode node = cluster.node("-Doneheap.timeout=" + LIMIT.toSeconds() + "s");
    List<Pending<Void>> stores = new ArrayList<>();
    for (int i = 0; i < THREADS; i++) {
      String name = "cart " + i;
      stores.add(node.start(heap -> storeOnCue(heap.root(name, Cart::new), name)));
      Cue.awaitFrom(node, stores.get(i), name);
    }
    cluster.servers().killAll();
    long startNanos = System.nanoTime();
    node.run(heap -> Cue.give("store"));

    for (Pending<Void> store : stores) {
      assertThatThrownBy(store::get).isInstanceOf(HeapUnavailableException.class);
    }
    assertThat(System.nanoTime() - startNanos).isLessThan(LIMIT.toNanos() * THREADS / 2);
  }

  private static void storeOnCue(Cart cart, String name) throws InterruptedException {
    synchronized (cart) {
      Cue.give(name);
      Cue.await("store");
      cart.item = new Cart();
    }
  }
}

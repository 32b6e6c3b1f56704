package io.oneheap.systemtests.upgrade;

import static io.oneheap.systemtests.upgrade.StoredShop.ORDERS_PER_RUN;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts a server on a directory that an earlier release's server and agent wrote. */
class DataFormatsIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(spec -> spec.withSize(1));

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void anEarlierDirectoryOpensWholeAndTakesMore(int format, @TempDir Path directory)
      throws IOException {
    ClusterSpec spec = ClusterSpec.defaults().withJvm(TestCluster.jvm()).withSize(1);
    try (LocalCluster servers = LocalCluster.start(directory, spec)) {
      servers.stopAll();
      replaceFiles(servers.server(0).directory(), "src/test/resources/data-formats/" + format);
      servers.startAll();
      servers.awaitServing();
      node(servers)
          .run(
              heap -> {
                assertOrders(heap, 2 * ORDERS_PER_RUN);
                StoredShop.main(new String[0]);
              });

      servers.killAll(); // The log now has records of both formats.
      servers.startAll();
      servers.awaitServing();
      node(servers).run(heap -> assertOrders(heap, 3 * ORDERS_PER_RUN));
    }
  }

  private static void assertOrders(Heap heap, int count) {
    StoredShop shop = heap.root("shop", () -> null);
    Map<String, StoredShop.Order> odd = new HashMap<>();
    int[] squares = new int[shop.squares.length];
    assertThat(shop.orders).hasSize(count);
    for (int number = 0; number < count; number++) {
      StoredShop.Order order = shop.orders.get(number);
      assertThat(order.shop).isSameAs(shop);
      assertThat(order.number).isEqualTo(number);
      assertThat(order.state).isEqualTo(number == count - 1 ? "open" : "closed");
      squares[number] = number * number;
      if (number % 2 == 1) {
        odd.put("order " + number, order);
      }
    }
    assertThat(shop.byName).containsExactlyInAnyOrderEntriesOf(odd);
    assertThat(shop.squares).isEqualTo(squares);
    assertThat(shop.cents).hasValue(100L * count);
  }

  private static TestNode node(LocalCluster servers) {
    String packages = "io.oneheap.systemtests,io.oneheap.junit";
    return CLUSTER.node(new NodeSpec(TestCluster.jvm(), packages, servers.addresses()));
  }

  private static void replaceFiles(Path directory, String source) throws IOException {
    try (DirectoryStream<Path> present = Files.newDirectoryStream(directory);
        DirectoryStream<Path> stored = Files.newDirectoryStream(Path.of(source))) {
      for (Path file : present) {
        Files.delete(file);
      }
      for (Path file : stored) {
        Files.copy(file, directory.resolve(file.getFileName()));
      }
    }
  }
}

package io.oneheap.systemtests.garbage;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class PurgeIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String ERASED = "erased@example.com";
  private static final String HELD = "held@example.com";
  private static final String LIVE = "live@example.com";
  private static final int CUSTOMERS = 100;

  @RegisterExtension final TestCluster cluster = TestCluster.ofStripes(2);
  @TempDir Path folder;

  private static volatile @Nullable Customer kept;
  private static volatile boolean stops;

  static final class Customer {
    private String mail;
    private @Nullable Customer friend;
    private long visits;

    Customer(String mail) {
      this.mail = mail;
    }

    synchronized String change(String next) {
      String last = mail;
      mail = next;
      return last;
    }

    /** Drops a reference that leads back here. */
    synchronized long visit() {
      friend = new Customer("friend");
      friend.friend = this;
      return ++visits;
    }
  }

  @Test
  void underLoadAndThroughAFailover_itErasesAllButWhatANodeHolds() throws IOException {
    TestNode busy = cluster.node();
    TestNode keeper = cluster.node("-Doneheap.node.name=keeper");
    busy.run(PurgeIT::makeAndErase);
    keeper.run(heap -> kept = customers(heap).remove(HELD));
    Pending<Void> load = busy.start(PurgeIT::replaceCustomers);
    Pending<Void> use = keeper.start(heap -> visitWhileKept());
    assertThat(serversThatHave(ERASED)).hasSize(6);

    Program purge = purge();
    Await.within(PATIENCE, () -> purge.printed().contains("held by") || !purge.handle().isAlive());
    assertThat(purge.printed()).contains("still held by node keeper");
    Program.Outcome refused = purge("--timeout", "1s").finish();
    assertThat(refused.exitCode()).isOne();
    assertThat(refused.err()).contains("Not purged after 1s", "longer --timeout");
    keeper.run(heap -> assertThat(kept.change(HELD)).isEqualTo(HELD));

    LocalServer active = cluster.servers().active(1);
    active.kill();
    active.start();
    keeper.run(heap -> kept = null);
    use.get();

    assertThat(purge.finish().succeeded().out()).contains("6 servers", "every backup", "archive");
    busy.run(heap -> stops = true);
    load.get();
    cluster.servers().killAll();
    assertThat(serversThatHave(ERASED)).isEmpty();
    assertThat(serversThatHave(HELD)).isEmpty();
    cluster.servers().startAll();
    cluster.node().run(heap -> assertThat(customers(heap).get(LIVE).change("")).isEqualTo(LIVE));
    cluster.node().run(heap -> assertThat(customers(heap)).hasSize(CUSTOMERS + 1));
  }

  @Test
  void itNamesAServerThatIsAbsent_andRefusesABadTime() {
    LocalServer mirror = cluster.servers().mirrors(1).get(0);
    mirror.kill();

    Program.Outcome absent = purge().finish();
    assertThat(absent.exitCode()).isOne();
    assertThat(absent.err()).contains("Server " + mirror.address() + " is absent");
    Program.Outcome wrong = purge("--timeout", "soon").finish();
    assertThat(wrong.exitCode()).isEqualTo(2);
    assertThat(wrong.err()).contains("--timeout", "such as");
  }

  private static Map<String, Customer> customers(Heap heap) {
    return heap.root("customers", ConcurrentHashMap::new);
  }

  /** It writes enough for snapshots to be taken, and for log files to be used again. */
  private static void makeAndErase(Heap heap) {
    Map<String, Customer> customers = customers(heap);
    customers.put(HELD, new Customer(HELD));
    customers.put(LIVE, new Customer(ERASED));
    for (int i = 0; i < 3 * CUSTOMERS; i++) {
      customers.put(ERASED + i, new Customer(ERASED.repeat(40_000)));
      customers.remove(ERASED + i);
      customers.put("customer" + i % CUSTOMERS, new Customer("new"));
    }
    customers.get(LIVE).change(LIVE);
  }

  private static void replaceCustomers(Heap heap) {
    for (int i = 0; !stops; i++) {
      customers(heap).put("customer" + i % CUSTOMERS, new Customer("new"));
      Await.sleep(Duration.ofMillis(1));
    }
  }

  private static void visitWhileKept() {
    for (Customer customer = kept; customer != null; customer = kept) {
      assertThat(customer.visit()).isPositive();
    }
  }

  private List<LocalServer> serversThatHave(String text) throws IOException {
    return ServerFiles.serversThatHave(cluster.servers(), text);
  }

  private Program purge(String... options) {
    Stream<String> command = Stream.of("purge", "--config", cluster.servers().file().toString());
    return Program.oneheap(
        folder, Stream.concat(command, Stream.of(options)).toArray(String[]::new));
  }
}

package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.CollectedException;
import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.Task;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One stripe's survivor is behind, and the other's has lost nothing. */
class UnevenRecoveryIT {
  private static final int CUSTOMERS = 40;

  @RegisterExtension final TestCluster cluster = TestCluster.ofStripes(2);

  static final class Customer {
    Card own = new Card("nobody");
    Card friends;
    Object last;
  }

  static final class Card {
    final String owner;

    Card(String owner) {
      this.owner = owner;
    }
  }

  static final class Refund {}

  static final class Charge {}

  @Test
  void whatTheOtherStripeKeptDoesNotTurnIntoNewObjectsOrClasses() {
    LocalCluster servers = cluster.servers();
    runAndLeave(UnevenRecoveryIT::fill);
    servers.servers(0).get(2).kill();
    runAndLeave(UnevenRecoveryIT::work);
    servers.killAll();
    servers.restartFrom(2);
    servers.startAll();
    servers.awaitServing();

    List<String> seen = cluster.node().call(UnevenRecoveryIT::audit);

    assertThat(seen)
        .contains("gone", "unknown")
        .isSubsetOf("gone", "unknown", "customer", "Refund", "nothing");
  }

  @Test
  void aSurvivorThatMissedEveryNodeServes() {
    LocalCluster servers = cluster.servers();
    servers.servers(1).get(2).kill();
    runAndLeave(UnevenRecoveryIT::fill);
    servers.killAll();
    servers.restartFrom(2);
    servers.startAll();
    servers.awaitServing();

    cluster.node().run(UnevenRecoveryIT::fill);

    assertThat(cluster.node().<Integer>call(heap -> all(heap).size())).isEqualTo(CUSTOMERS);
  }

  private static void fill(Heap heap) {
    IntStream.range(0, CUSTOMERS).forEach(i -> all(heap).put(i, new Customer()));
  }

  private void runAndLeave(Task.Action work) {
    TestNode node = cluster.node();
    node.run(work);
    node.process().kill();
    for (LocalServer active : cluster.actives()) {
      long end = active.awaitStatus().log().lastPosition();
      LocalServer survivor = cluster.servers().servers(active.stripe()).get(2);
      BooleanSupplier hasAll =
          () -> survivor.status().filter(now -> now.log().savedPosition() >= end).isPresent();
      assertThat(!survivor.isRunning() || Await.within(Duration.ofMinutes(1), hasAll)).isTrue();
    }
  }

  private static Map<Integer, Customer> all(Heap heap) {
    return heap.root("customers", ConcurrentHashMap::new);
  }

  private static void work(Heap heap) {
    newCards(heap, "customer");
    for (int i = 0; i < CUSTOMERS; i++) {
      Customer one = all(heap).get(i);
      Customer friend = all(heap).get((i + 1) % CUSTOMERS);
      synchronized (one) {
        one.friends = friend.own;
        one.last = new Refund();
      }
    }
  }

  private static void newCards(Heap heap, String owner) {
    for (int i = 0; i < CUSTOMERS; i++) {
      Customer one = all(heap).get(i);
      synchronized (one) {
        one.own = new Card(owner);
      }
    }
  }

  private static List<String> audit(Heap heap) {
    newCards(heap, "stranger");
    heap.root("charge", Charge::new);
    List<String> seen = new ArrayList<>();
    for (Customer one : all(heap).values()) {
      seen.add(attempt(() -> one.friends == null ? "nothing" : one.friends.owner));
      seen.add(attempt(() -> one.last == null ? "nothing" : one.last.getClass().getSimpleName()));
    }
    return seen;
  }

  private static String attempt(Supplier<String> read) {
    try {
      return read.get();
    } catch (CollectedException e) {
      return "gone";
    } catch (IllegalStateException e) {
      return e.getMessage().contains("unknown type") ? "unknown" : e.toString();
    }
  }
}

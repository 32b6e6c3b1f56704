package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonArray;
import io.oneheap.Heap;
import io.oneheap.LeaseExpiredException;
import io.oneheap.admin.client.OperatorLink;
import io.oneheap.admin.client.StripeServers;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.protocol.operator.Request;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The procedures in docs/operations.md, on a heap of two stripes. */
class StripeOperationsIT {
  private static final int ACCOUNTS = 32;
  private static final int TELLERS = 4;

  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofStripes(2);
  @TempDir Path folder;

  /** Each lies on the stripe of its map entry, so they are spread over all. */
  static final class Account {
    long balance;
    long visits;
  }

  @Test
  void aBackupUnderTransfersIsOneInstantAndRestoresIntoAnyNumberOfStripes() throws IOException {
    TestNode node = CLUSTER.node();
    node.run(StripeOperationsIT::openAccounts);
    List<Pending<Void>> work = new ArrayList<>();
    for (int teller = 0; teller < TELLERS; teller++) {
      work.add(node.start(StripeOperationsIT::transfer));
    }
    Pending<Void> visitor = node.start(StripeOperationsIT::visitInOrder);
    work.add(visitor);
    Cue.awaitFrom(node, work.get(0), "transferring");
    Cue.awaitFrom(node, visitor, "visited all");
    long before = node.call(heap -> visits(heap)[ACCOUNTS - 1]);
    order("backup", "first.backup").succeeded();
    order("switchover", "--stripe", "1").succeeded();
    assertThat(order("backup", "second.backup", "--json").json().get("stripes").getAsInt())
        .isEqualTo(2);
    node.run(heap -> Cue.give("stop"));
    work.forEach(Pending::get);
    LocalCluster servers = CLUSTER.servers();
    var vitals =
        StripeServers.ask(servers.active(0).address(), servers.security(), Duration.ofMinutes(1));
    assertThat(vitals.parts().prepared()).isPositive();
    node.process().kill();

    audit("first.backup", 3, before);
    audit("second.backup", 1, before);
  }

  @Test
  void aNodeIsListedOnceAndIsEvictedFromEveryStripe() {
    TestNode stuck = CLUSTER.node("-Doneheap.node.name=stuck");
    TestNode other = CLUSTER.node();
    List<String> names = IntStream.range(6, 10).mapToObj(i -> "held" + i).toList();
    List<Holder> holders = names.stream().map(name -> Holder.enter(stuck, name)).toList();
    assertThat(order("roots").succeeded().out()).contains(names);
    List<String> rows = order("nodes").out().lines().filter(row -> row.endsWith("stuck")).toList();
    assertThat(rows).singleElement().asString().contains(" live ");
    String id = rows.get(0).substring(0, rows.get(0).indexOf(' '));
    JsonArray locks = order("locks", "--json").json().getAsJsonArray("locks");
    assertThat(locks)
        .hasSize(names.size())
        .allMatch(lock -> lock.getAsJsonObject().get("grants").toString().contains(id));
    assertThat(
            locks.asList().stream()
                .map(lock -> lock.getAsJsonObject().getAsJsonObject("lock").get("id").getAsString())
                .map(lock -> Long.parseLong(lock.substring(1)) % 2))
        .as("the locks' stripes")
        .contains(0L, 1L);

    order("evict", id).succeeded();

    for (Holder holder : holders) {
      String name = holder.name();
      assertThat(other.<Long>call(heap -> Tally.of(heap, name).add(1))).isOne();
      assertThatThrownBy(holder::leave).isInstanceOf(LeaseExpiredException.class);
    }
  }

  @Test
  void anEvictionThatReachedOnlyTheFirstStripeCanBeFinished() {
    TestNode stuck = CLUSTER.node("-Doneheap.node.name=half");
    List<Holder> holders =
        IntStream.range(0, 8).mapToObj(i -> Holder.enter(stuck, "kept" + i)).toList();
    String row = order("nodes").out().lines().filter(one -> one.endsWith("half")).findAny().get();
    String id = row.substring(0, row.indexOf(' '));
    assertThat(Await.within(Duration.ofMinutes(1), () -> isEvictedFromFirstStripe(id))).isTrue();

    order("evict", id).succeeded();

    for (Holder holder : holders) {
      assertThatThrownBy(holder::leave).isInstanceOf(LeaseExpiredException.class);
    }
  }

  private static boolean isEvictedFromFirstStripe(String id) {
    LocalCluster servers = CLUSTER.servers();
    try (OperatorLink first =
        OperatorLink.open(servers.active(0).address(), servers.security(), Duration.ofMinutes(1))) {
      return first.order(Request.evict(id)).expired();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void audit(String backup, int stripes, long leastVisits) {
    Path directory = folder.resolve("restored-" + stripes);
    ClusterSpec spec =
        ClusterSpec.defaults().withJvm(TestCluster.jvm()).withStripes(stripes).withSize(1);
    LocalCluster.restore(directory, spec, folder.resolve(backup), (done, total) -> {});
    try (LocalCluster restored = LocalCluster.start(directory, spec)) {
      LocalServer seed = restored.server(stripes - 1);
      TestNode auditor =
          CLUSTER.node(
              new NodeSpec(TestCluster.jvm(), "io.oneheap.systemtests", seed.address().toString()));
      long[] visits = auditor.call(StripeOperationsIT::visits);
      assertThat(LongStream.of(visits).map(count -> -count).toArray()).isSorted();
      assertThat(visits[ACCOUNTS - 1]).isGreaterThanOrEqualTo(Math.max(leastVisits, visits[0] - 1));
      auditor.run(
          heap -> {
            move(accounts(heap).get(0), accounts(heap).get(1));
            assertThat(accounts(heap).size()).isEqualTo(ACCOUNTS);
            assertThat(accounts(heap).values().stream().mapToLong(one -> one.balance).sum())
                .isZero();
          });
      auditor.process().kill();
    }
  }

  private static Map<Integer, Account> accounts(Heap heap) {
    return heap.root("accounts", ConcurrentHashMap::new);
  }

  private static void openAccounts(Heap heap) {
    IntStream.range(0, ACCOUNTS).forEach(i -> accounts(heap).put(i, new Account()));
  }

  private static void transfer(Heap heap) {
    Map<Integer, Account> accounts = accounts(heap);
    for (Random random = new Random(); !Cue.isGiven("stop"); Cue.give("transferring")) {
      int second = random.nextInt(1, ACCOUNTS);
      move(accounts.get(random.nextInt(second)), accounts.get(second));
    }
  }

  private static void move(Account from, Account to) {
    synchronized (from) {
      synchronized (to) {
        from.balance--;
        to.balance++;
      }
    }
  }

  /** At any instant, the first accounts have one visit more than the rest. */
  private static void visitInOrder(Heap heap) {
    for (Map<Integer, Account> accounts = accounts(heap);
        !Cue.isGiven("stop");
        Cue.give("visited all")) {
      for (int i = 0; i < ACCOUNTS; i++) {
        Account account = accounts.get(i);
        synchronized (account) {
          account.visits++;
        }
      }
    }
  }

  private static long[] visits(Heap heap) {
    long[] visits = new long[ACCOUNTS];
    for (int i = 0; i < ACCOUNTS; i++) {
      Account account = accounts(heap).get(i);
      synchronized (account) {
        visits[i] = account.visits;
      }
    }
    return visits;
  }

  private Program.Outcome order(String... arguments) {
    Stream<String> where = Stream.of("--config", CLUSTER.servers().file().toString());
    return Program.oneheap(
            folder, Stream.concat(Stream.of(arguments), where).toArray(String[]::new))
        .finish();
  }
}

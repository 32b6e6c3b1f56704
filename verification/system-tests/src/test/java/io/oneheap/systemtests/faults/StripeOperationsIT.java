package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonArray;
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
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The procedures in docs/operating/operations.md, on a heap of two stripes. */
class StripeOperationsIT {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofStripes(2);
  @TempDir Path folder;

  @Test
  void aBackupUnderTransfersIsOneInstantAndRestoresIntoAnyNumberOfStripes() throws IOException {
    TestNode node = CLUSTER.node();
    List<Pending<Void>> work = Bank.open(node);
    long before = node.call(Bank::rounds);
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
      assertThat(Bank.audit(auditor)).isGreaterThanOrEqualTo(leastVisits);
      auditor.process().kill();
    }
  }

  private Program.Outcome order(String... arguments) {
    Stream<String> where = Stream.of("--config", CLUSTER.servers().file().toString());
    return Program.oneheap(
            folder, Stream.concat(Stream.of(arguments), where).toArray(String[]::new))
        .finish();
  }
}

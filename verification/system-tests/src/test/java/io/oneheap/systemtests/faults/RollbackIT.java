package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.FrameworkHooks;
import io.oneheap.Heap;
import io.oneheap.HeapException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Every server is put back to a copy of its directory, while a node runs on. */
class RollbackIT {
  @RegisterExtension final TestCluster cluster = TestCluster.ofStripes(1);

  @TempDir Path copies;

  @Test
  void aNodeThatHasSeenLostChangesStaysOutUntilTheyArePutBack() throws IOException {
    LocalCluster servers = cluster.servers();
    TestNode old = cluster.node();
    TestNode hasty = cluster.node("-Doneheap.timeout=5s");
    old.run(heap -> Tally.of(heap, "kept").add(1));
    servers.servers().forEach(LocalServer::freeze);
    keepAs("early");
    servers.servers().forEach(LocalServer::thaw);
    hasty.run(heap -> Tally.of(heap, "kept").add(1));
    old.run(heap -> Tally.of(heap, "kept").add(1));
    servers.killAll();
    keepAs("latest");

    hasty.process().freeze();
    startFrom("early");
    servers.switchOver();
    servers.switchOver();
    TestNode young = cluster.node();
    young.run(
        heap -> {
          for (int i = 0; i < 100; i++) {
            Tally.of(heap, "new").add(1);
          }
        });
    hasty.process().thaw();
    assertThatThrownBy(() -> hasty.run(heap -> Tally.of(heap, "kept").add(1)))
        .isInstanceOf(HeapUnavailableException.class);
    assertThat(servers.active().log())
        .content()
        .contains("has lost saved changes", "Stop all its servers");
    assertThat(young.<Long>call(heap -> Tally.of(heap, "kept").read())).isEqualTo(1);

    old.process().freeze();
    startFrom("latest");
    old.process().thaw();
    assertThat(Await.within(Duration.ofMinutes(1), () -> old.call(RollbackIT::seesAll))).isTrue();
  }

  @Test
  void aNodeLearnsThatItNeedsARestartThoughTheDataIsOfAnEarlierView() throws IOException {
    LocalCluster servers = cluster.servers();
    TestNode node = cluster.node();
    node.run(heap -> Tally.of(heap, "kept").add(1));
    servers.servers().forEach(LocalServer::freeze);
    keepAs("early");
    servers.servers().forEach(LocalServer::thaw);
    long lateView = view() + 15;
    for (long view = view(); view < lateView; view = view()) {
      long before = view;
      servers.awaitServing();
      servers.switchOver();
      assertThat(Await.within(Duration.ofMinutes(1), () -> view() > before)).isTrue();
    }
    node.run(heap -> Tally.of(heap, "kept").add(1));

    startFrom("early");

    Await.within(Duration.ofMinutes(1), () -> node.call(RollbackIT::whyRestart) != null);
    assertThat(node.call(RollbackIT::whyRestart)).contains("must be restarted");
    assertThat(view()).isLessThan(lateView);
  }

  private long view() {
    return cluster.servers().active().awaitStatus().view();
  }

  private static String whyRestart(Heap heap) {
    return ((FrameworkHooks) heap).whyRestartIsNeeded();
  }

  private static boolean seesAll(Heap heap) {
    try {
      return Tally.of(heap, "kept").read() == 3;
    } catch (HeapException notYet) {
      return false;
    }
  }

  private void keepAs(String name) throws IOException {
    for (LocalServer server : cluster.servers().servers()) {
      copy(server.directory(), copies.resolve(name + server.index()));
    }
  }

  private void startFrom(String name) throws IOException {
    cluster.servers().killAll();
    for (LocalServer server : cluster.servers().servers()) {
      server.wipe();
      copy(copies.resolve(name + server.index()), server.directory());
    }
    cluster.servers().startAll();
    cluster.servers().awaitServing();
  }

  static void copy(Path from, Path to) throws IOException {
    Files.createDirectories(to);
    try (Stream<Path> files = Files.list(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(file.getFileName()));
      }
    }
  }
}

package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.TestNode;
import io.oneheap.protocol.ThisRelease;
import io.oneheap.systemtests.harness.OtherRelease;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * A rolling upgrade to a stand-in for a later release: this code, saying that it has the next
 * level.
 */
class LevelsIT {
  private static final String OLD = ThisRelease.RELEASE.version();
  private static final int NEXT = ThisRelease.RELEASE.highestLevel() + 1;

  /** Each process looks here first for its classes. */
  @TempDir static Path installed;

  @RegisterExtension final TestCluster cluster = new TestCluster(LevelsIT::upgradable);

  @Test
  void theCommandShowsThePomsVersion() throws IOException {
    assertThat(Program.oneheap(installed, "--version").finish().succeeded().out())
        .isEqualToIgnoringNewLines("OneHeap " + ThisRelease.RELEASE);
    assertThat(Files.readString(Program.ROOT.resolve("pom.xml")))
        .contains("<version>" + OLD + "</version>");
  }

  @Test
  void releasesMixUntilTheUpgradeIsFinishedAndThenTheOldOneIsRefused() throws IOException {
    TestNode old = cluster.node("-Doneheap.node.name=laggard");
    Traffic traffic = Traffic.start(old);
    assertThat(order("upgrade", "--finish").succeeded().out()).contains("nothing is left");

    LocalServer first = cluster.servers().server(0);
    installLaterRelease();
    restart(first);
    assertThat(order("status").out())
        .contains("version 9.0.0, level " + (NEXT - 1), "version " + OLD);
    assertThat(order("upgrade", "--finish").err())
        .contains("Nothing was changed", "server " + cluster.servers().server(1).address());
    installThisRelease();
    restart(first);

    installLaterRelease();
    cluster.servers().servers().forEach(this::restart);
    TestNode later = cluster.node(installedFirst());
    long count = traffic.stop();
    assertThat(later.<Long>call(heap -> Tally.of(heap, Traffic.TALLY).read())).isEqualTo(count);
    assertThat(order("nodes").out()).containsPattern(OLD + " +laggard").contains("9.0.0");
    assertThat(order("upgrade", "--finish").err()).contains("node laggard: " + OLD);

    old.process().kill();
    assertThat(
            Await.within(Duration.ofMinutes(1), () -> order("upgrade", "--finish").exitCode() == 0))
        .isTrue();
    assertThat(order("upgrade", "--json").json().get("level").getAsInt()).isEqualTo(NEXT);
    assertThatThrownBy(() -> cluster.node("-Doneheap.connect.timeout=3s").run(heap -> {}))
        .hasMessageContaining(
            "The heap is at level " + NEXT + ", and this node runs OneHeap " + OLD);

    installThisRelease();
    first.stop();
    first.start();
    assertThat(Await.within(Duration.ofMinutes(1), () -> !first.isRunning())).isTrue();
    assertThat(first.log())
        .content()
        .contains("The heap is at level " + NEXT + ", and this is OneHeap " + OLD);
    assertThat(later.<Long>call(heap -> Tally.of(heap, Traffic.TALLY).add(1))).isEqualTo(count + 1);
  }

  private static ClusterSpec upgradable(ClusterSpec spec) {
    return spec.withStripes(2).withJvm(spec.jvm().plusOptions(installedFirst()));
  }

  private static String installedFirst() {
    return OtherRelease.optionFor(installed);
  }

  private static void installLaterRelease() {
    OtherRelease.install(installed, "9.0.0", NEXT);
  }

  private static void installThisRelease() throws IOException {
    Files.delete(installed.resolve("io/oneheap/protocol/ThisRelease.class"));
  }

  private void restart(LocalServer server) {
    server.stop();
    server.start();
    cluster.servers().awaitServing();
  }

  private Program.Outcome order(String... arguments) {
    Stream<String> where = Stream.of("--config", cluster.servers().file().toString());
    return Program.oneheap(
            installed, Stream.concat(Stream.of(arguments), where).toArray(String[]::new))
        .finish();
  }
}

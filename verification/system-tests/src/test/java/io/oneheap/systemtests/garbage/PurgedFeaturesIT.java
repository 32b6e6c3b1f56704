package io.oneheap.systemtests.garbage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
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
import java.util.EventObject;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * A marked text goes through each feature that keeps a structure of its own, and no file may have
 * it after a purge. The starter's {@code LoginIndexIT} does the same for web sessions.
 */
class PurgedFeaturesIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String MARK = "marked.example.com";

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path folder;

  private static volatile boolean stops;

  @Test
  void noFeatureKeepsWhatWasRemovedFromIt_andAFollowerHoldsNothingUp() throws IOException {
    try (Program follower = oneheap("backup", "archive", "--follow")) {
      follower.awaitOutput("is up to date");
      TestNode node = cluster.node();
      TestNode leaver = cluster.node();
      List.of(node, leaver).forEach(each -> each.run(PurgedFeaturesIT::registerKeys));
      node.run(PurgedFeaturesIT::storeEverywhere);
      leaver.run(heap -> assertThat(members(heap, "local").get(new Local("absent"))).isNull());
      oneheap("remove", "names", "--yes", "--key", "CN=command-" + MARK).finish().succeeded();
      oneheap("remove", "local", "--yes", "--key", "command-" + MARK).finish().succeeded();
      pruneLogOfChanges();
      for (LocalServer mirror : cluster.servers().mirrors(0)) { // One is the follower's source.
        cluster.servers().awaitServing();
        oneheap("switchover", "--to", mirror.address().toString()).finish().succeeded();
      }
      node.run(PurgedFeaturesIT::removeEverywhere);
      leaver.start(
          heap -> {
            members(heap, "names").remove(new X500Principal("CN=exit-" + MARK));
            System.exit(0);
          });
      assertThat(Await.within(PATIENCE, () -> !leaver.process().isRunning())).isTrue();
      assertThat(serversThatHave(MARK)).isNotEmpty();

      Pending<Void> collecting = node.start(heap -> collectUntilStopped());
      oneheap("purge", "--timeout", "2m").finish().succeeded();
      node.run(heap -> stops = true);
      collecting.get();

      for (String feature : List.of("key", "command", "exit", "body", "cache", "task", "result")) {
        assertThat(serversThatHave(feature + "-" + MARK)).as(feature).isEmpty();
      }
      assertThat(serversThatHave(MARK)).isEmpty();
      node.run(heap -> assertThat(members(heap, "local")).containsOnlyKeys(new Local("stays")));
    }
  }

  /** Its hash code differs between JVMs, which gives its map another kind of index. */
  @SuppressWarnings("serial")
  static final class Local extends EventObject {
    Local(String name) {
      super(name);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Local that && source.equals(that.source);
    }

    @Override
    public int hashCode() {
      return Objects.hash(source, ProcessHandle.current().pid());
    }
  }

  record Mail(String to) implements Callable<String> {
    @Override
    public String call() {
      return "sent";
    }
  }

  private static void registerKeys(Heap heap) {
    heap.registerValue(X500Principal.class, X500Principal::getName, X500Principal::new);
    heap.registerValue(Local.class, key -> (String) key.getSource(), Local::new);
  }

  private static Map<Object, String> members(Heap heap, String name) {
    return heap.root(name, ConcurrentHashMap::new);
  }

  private static void storeEverywhere(Heap heap) throws Exception {
    for (String way : List.of("key-", "command-")) {
      members(heap, "names").put(new X500Principal("CN=" + way + MARK), "gold");
      members(heap, "local").put(new Local(way + MARK), "gold");
    }
    members(heap, "names").put(new X500Principal("CN=exit-" + MARK), "gold");
    members(heap, "local").put(new Local("stays"), "gold");
    heap.cache("mails", Duration.ofHours(1), 10).put("cache-" + MARK, "cache-" + MARK);
    heap.executor("mails").submit(new Mail("result-" + MARK)).get();
    heap.executor("mails").schedule(new Mail("task-" + MARK), 1, TimeUnit.HOURS).cancel(false);
  }

  private static void removeEverywhere(Heap heap) {
    Map<Object, String> names = members(heap, "names");
    Runnable failing =
        () -> {
          names.put(new X500Principal("CN=body-" + MARK), "gold");
          throw new IllegalStateException();
        };
    assertThatIllegalStateException().isThrownBy(() -> heap.atomically(List.of(names), failing));
    names.remove(new X500Principal("CN=key-" + MARK));
    members(heap, "local").remove(new Local("key-" + MARK));
    heap.cache("mails", Duration.ofHours(1), 10).remove("cache-" + MARK);
  }

  private void pruneLogOfChanges() {
    JsonArray lines =
        oneheap("object", "oneheap/changes", "--json").finish().json().getAsJsonArray("entries");
    assertThat(lines).hasSize(2);
    for (JsonElement line : lines) {
      String key = line.getAsJsonObject().get("key").getAsString();
      oneheap("remove", "oneheap/changes", "--yes", "--key", key).finish().succeeded();
    }
  }

  /** A node would rest for a hundred times as long as its JVM's collector has paused it. */
  private static void collectUntilStopped() {
    while (!stops) {
      System.gc();
      Await.sleep(Duration.ofSeconds(1));
    }
  }

  private List<LocalServer> serversThatHave(String text) throws IOException {
    return ServerFiles.serversThatHave(cluster.servers(), text);
  }

  private Program oneheap(String name, String... options) {
    Stream<String> command = Stream.of(name, "--config", cluster.servers().file().toString());
    return Program.oneheap(
        folder, Stream.concat(command, Stream.of(options)).toArray(String[]::new));
  }
}

package promises.run;

import static promises.run.Shell.dir;
import static promises.run.Shell.record;
import static promises.run.Shell.setting;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * A slot in which nodes run, one after another. Slot 4 has only bystanders, 5 the short-lived, and
 * the rest are {@link WebNode}s.
 */
class Node extends Party {
  static final int WRITERS = 4, LOADED = 5;
  static final List<Node> all = new ArrayList<>();
  private static final String[] CACHES = {
    "100m", "100m", "1m", "300k", "100m", "100m", "100m", "1m"
  };
  private static int generation;

  final int slot;
  int number;

  Node(int slot) {
    super(30000 + slot);
    this.slot = slot;
  }

  static List<Node> writers() {
    return all.subList(0, WRITERS);
  }

  @Override
  String role() {
    return "application";
  }

  void renumber() {
    number = ++generation * 10 + slot;
  }

  void start() throws Exception {
    renumber();
    launchLoad("" + number, "node" + number, Cluster.layout(), "");
  }

  private void launchLoad(String role, String file, String servers, String argument)
      throws IOException {
    launch(
        file,
        servers,
        List.of(
            "-javaagent:lib/oneheap-agent.jar=packages=promises.load",
            "-cp",
            "classes:lib/oneheap-agent.jar",
            "promises.load.Load",
            role,
            "record/" + file,
            Run.seed,
            Cluster.stripes,
            setting("PACE", "100"),
            argument));
  }

  void launch(String name, String servers, List<Object> program) throws IOException {
    String java = System.getProperty("java.home");
    if (slot % 2 == 1) {
      java = setting("NODE_JAVA_HOME", java);
    }
    boolean tls = Credentials.USED && servers.equals(Cluster.layout()); // A restored heap has none.
    log = dir.resolve(name + ".log");
    process =
        Shell.start(
            log,
            Map.of("XDG_CACHE_HOME", dir + "/cache"),
            underGroup(),
            java + "/bin/java",
            "-Xmx500m",
            "-XX:+UseSerialGC",
            "-XX:-UsePerfData",
            "-XX:ActiveProcessorCount=3",
            "-XX:TieredStopAtLevel=" + (slot == 0 ? 4 : 1),
            "-Doneheap.servers=" + servers,
            "-Doneheap.node.name=" + name,
            "-Doneheap.timeout=8s",
            "-Doneheap.connect.timeout=60s",
            "-Doneheap.cache.size=" + CACHES[slot],
            tls ? List.of("-Doneheap.credentials=" + Credentials.handTo(this)) : List.of(),
            program);
  }

  /** Whether its threads have ended, since the run told them to. */
  boolean hasFinished() {
    return Files.exists(record.resolve("finished" + number));
  }

  /** Waits for it to exit, once the run is over. */
  void end() throws Exception {
    if (!process.waitFor(15, TimeUnit.SECONDS)) {
      kill();
    }
  }

  /** Starts a short-lived node. */
  static Node begin(String role, String file, String servers, String argument) throws IOException {
    Node node = new Node(LOADED);
    node.launchLoad(role, file, servers, argument);
    return node;
  }

  boolean succeeds() throws InterruptedException {
    if (!process.waitFor(120, TimeUnit.SECONDS)) {
      kill();
    }
    return process.exitValue() == 0;
  }

  /**
   * The threads that have finished no step which began after this time. Slow ones count at the end.
   */
  List<String> unserved(long since) throws IOException {
    Path progress = record.resolve("progress" + number);
    if (!isAlive() || !Files.exists(progress)) {
      return List.of(isAlive() ? "starting" : "dead");
    }
    return Files.readAllLines(progress).stream()
        .map(line -> line.split(" "))
        .filter(line -> !line[0].matches("slow.*|large") && Long.parseLong(line[1]) < since)
        .map(line -> line[0])
        .toList();
  }

  static List<String> allUnserved(long since) throws IOException {
    List<String> names = new ArrayList<>();
    for (Node node : all) {
      for (String name : node.unserved(since)) {
        names.add("node" + node.number + "/" + name);
      }
    }
    return names;
  }
}

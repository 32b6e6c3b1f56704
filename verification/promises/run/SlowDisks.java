package promises.run;

import static promises.run.Shell.dir;
import static promises.run.Shell.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Has strace delay each write to some servers' logs. A kill then loses what a power cut would: the
 * records that a server holds only in memory.
 */
final class SlowDisks {
  /** Linux keeps 15 characters of a thread's name. */
  private static final String LOG_THREAD = "oneheap-disk-lo";

  private final Process tracer;

  /** Returns once all the disks are slow. */
  SlowDisks(List<Server> servers, int delayMillis) throws Exception {
    List<Path> threads = new ArrayList<>();
    for (Server server : servers) {
      threads.add(logThreadOf(server));
    }
    tracer =
        Shell.start(
            dir.resolve("strace.log"),
            Map.of(),
            "strace",
            "-qq",
            "--output=/dev/null",
            "--trace=pwrite64",
            "--inject=pwrite64:delay_enter=" + delayMillis + "ms",
            threads.stream().map(thread -> "--attach=" + thread.getFileName()).toList());
    for (Path thread : threads) {
      if (!within(10, () -> !read(thread, "status").contains("TracerPid:\t0\n"))) {
        throw new IOException("strace did not attach to " + thread);
      }
    }
  }

  private static Path logThreadOf(Server server) throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + server.process.pid() + "/task"))) {
      return threads
          .filter(thread -> read(thread, "comm").startsWith(LOG_THREAD))
          .findFirst()
          .orElseThrow(() -> new IOException(server + " has no thread for its log"));
    }
  }

  private static String read(Path thread, String file) {
    try {
      return Files.readString(thread.resolve(file));
    } catch (IOException ended) {
      return "";
    }
  }

  /** From now on, no delay ends. */
  void stick() throws Exception {
    Shell.signal("STOP", List.of(tracer));
  }

  /** Kills these servers before their delayed writes, and lets the others' go on. */
  void endWith(List<Server> victims) throws Exception {
    for (Server victim : victims) {
      victim.ended = true;
      victim.process.destroyForcibly();
    }
    tracer.destroyForcibly().waitFor();
    Scene.kill(victims.toArray(Party[]::new));
  }
}

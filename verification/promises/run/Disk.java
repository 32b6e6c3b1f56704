package promises.run;

import static promises.run.Shell.must;
import static promises.run.Shell.within;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Damages one server's files, as replication.md lays them out. */
final class Disk {
  private final Server server;
  private final Random random;

  /** A position up to which its log was saved a moment ago. */
  private long saved;

  /** The server must still be running. */
  Disk(Server server, Random random) throws Exception {
    this.server = server;
    this.random = random;
    if (!within(20, this::askPosition)) {
      throw new IOException(server + " does not tell its position");
    }
  }

  private boolean askPosition() throws Exception {
    Matcher position =
        Pattern.compile(
                "\"" + server.address() + "\"(?:(?!\"address\").)*?\"savedPosition\":(\\d+)")
            .matcher(Cluster.command("status", "--json").output());
    saved = position.find() ? Long.parseLong(position.group(1)) : 0;
    return saved > 0;
  }

  /** In the order of their positions. */
  static List<Path> files(Server server, String kind) throws IOException {
    try (Stream<Path> all = Files.list(server.disk())) {
      return all.filter(file -> file.getFileName().toString().matches(kind + "-[0-9a-f-]+"))
          .sorted()
          .toList();
    }
  }

  private static long start(Path file) {
    return Long.parseLong(file.getFileName().toString().split("-")[1], 16);
  }

  private Path logAt(long position) throws IOException {
    List<Path> logs = files(server, "log");
    return logs.stream().filter(log -> start(log) <= position).reduce(logs.get(0), (a, b) -> b);
  }

  private Path snapshot() throws IOException {
    return files(server, "snapshot").stream().reduce((a, b) -> b).orElseThrow();
  }

  private long recent() {
    return saved - 1 - random.nextInt(20_000);
  }

  private void flip(Path file, long offset) throws IOException {
    Shell.note("flipped", file, offset);
    try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
      bytes.seek(offset);
      int old = bytes.read();
      bytes.seek(offset);
      bytes.write(old ^ (1 << random.nextInt(8)));
    }
  }

  private void flipLog(long position) throws IOException {
    Path log = logAt(position);
    flip(log, Math.max(0, position - start(log)));
  }

  void flipRecentLog() throws IOException {
    flipLog(recent());
  }

  void flipAllOverLog() throws IOException {
    long first = Math.min(start(logAt(0)), saved - 1);
    for (int i = 0; i < 5; i++) {
      flipLog(random.nextLong(first, saved));
    }
  }

  void flipSnapshot() throws IOException {
    flip(snapshot(), random.nextLong(Files.size(snapshot())));
  }

  /** It has two slots, of which one or both are hit. */
  void flipIdentity() throws IOException {
    for (int slot : List.of(List.of(0), List.of(1), List.of(0, 1)).get(random.nextInt(3))) {
      flip(server.disk().resolve("identity"), 4096L * slot + random.nextInt(46));
    }
  }

  void truncateLog() throws Exception {
    long position = recent();
    Path log = logAt(position);
    must("truncate", "--size", Math.max(0, position - start(log)), log);
  }

  void loseLog() throws Exception {
    must("rm", logAt(saved - 1));
  }

  void loseAllLogs() throws Exception {
    must("rm", "-f", files(server, "log"));
  }

  void loseSnapshots() throws Exception {
    must("rm", files(server, "snapshot"));
  }

  void empty() throws Exception {
    must("find", server.disk(), "-mindepth", 1, "-delete");
  }
}

package promises.run;

import static promises.run.Shell.dir;
import static promises.run.Shell.holds;
import static promises.run.Shell.now;

import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URL;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

final class Server extends Party {
  private static final String JVM =
      "-Xmx512m -XX:MaxDirectMemorySize=1g "
          + "-XX:+UseSerialGC -XX:TieredStopAtLevel=1"
          + " -Dorg.slf4j.simpleLogger.log.io.oneheap.stripe=debug"
          + " -Dorg.slf4j.simpleLogger.log.io.oneheap.server.BackThread=debug";

  /**
   * By index, how busy an active's back must be to get its own thread. This load is too light for
   * the default. At the higher shares, the back often changes its thread.
   */
  private static final double[] BUSY_SHARES = {0.005, 0.02, 0.04};

  static final String LOST_BATCH = "has used a batch that no disk had";

  private static final Pattern GRANTED_AHEAD =
      Pattern.compile("(\\d+) free locks were granted before that");

  final int stripe, index, port;

  /** Whether the run has ended this process. Any other end is a crash. */
  boolean ended = true;

  Server(int stripe, int index) {
    super(31000 + 3 * stripe + index);
    this.stripe = stripe;
    this.index = index;
    port = 20000 + 3 * stripe + index;
  }

  @Override
  String role() {
    return "server";
  }

  String address() {
    return "127.0.0.1:" + port;
  }

  Path home() {
    return dir.resolve("server-" + index);
  }

  Path disk() {
    return Cluster.stripes == 1 && stripe == 0 ? home() : home().resolve("stripe-" + stripe);
  }

  void start() throws IOException {
    if (isAlive()) {
      return;
    }
    if (!ended) {
      holds("recovering", false, now(), this + " ended by itself, with " + process.exitValue());
    }
    ended = false;
    log = dir.resolve("server-" + stripe + "-" + index + ".log");
    // With four, a busy active leaves its sockets to helpers that stay awake, and its back has a
    // thread. The cores do not suffice for that on every stripe.
    int processors = stripe % 2 == 0 ? 4 : 2;
    String options =
        JVM
            + " -XX:ActiveProcessorCount="
            + processors
            + " -Dio.oneheap.back.busy="
            + BUSY_SHARES[index];
    process =
        Shell.start(
            log,
            Map.of("JDK_JAVA_OPTIONS", options),
            underGroup(),
            "./oneheap",
            "server",
            "--servers",
            Cluster.layout(),
            "--stripe",
            stripe,
            "--index",
            index,
            "--dir",
            home(),
            "--capacity",
            Cluster.capacityMegabytes() + "m",
            "--http",
            "127.0.0.1:" + (port + 300),
            Credentials.USED ? List.of("--credentials", Credentials.handTo(this)) : List.of());
  }

  @Override
  void kill() throws InterruptedException {
    ended |= isAlive();
    super.kill();
  }

  /** The page's text, or null if it is not served with status 200. */
  String page(String path) {
    return page(path, Credentials.operator);
  }

  /** The same for this caller, or in plain text if that is null. */
  String page(String path, SSLSocketFactory caller) {
    try {
      URLConnection connection =
          new URL(caller == null ? "http" : "https", "127.0.0.1", port + 300, path)
              .openConnection(Proxy.NO_PROXY);
      if (connection instanceof HttpsURLConnection secure) {
        secure.setSSLSocketFactory(caller);
      }
      connection.setConnectTimeout(1500);
      connection.setReadTimeout(1500);
      try (InputStream in = connection.getInputStream()) {
        return new String(in.readAllBytes());
      }
    } catch (IOException e) {
      return null;
    }
  }

  /** The metric's value, or -1. */
  long metric(String name) {
    String page = isAlive() ? page("/metrics") : null, prefix = "oneheap_" + name + " ";
    return page == null
        ? -1
        : page.lines()
            .filter(line -> line.startsWith(prefix))
            .mapToLong(line -> (long) Double.parseDouble(line.substring(prefix.length())))
            .findFirst()
            .orElse(-1);
  }

  /** Notes how often it has logged each event that no metric counts. */
  void noteEvents() throws IOException {
    Map<String, Long> counts = new TreeMap<>();
    for (String line : Files.readAllLines(log)) {
      Matcher granted = GRANTED_AHEAD.matcher(line);
      if (line.contains("] DEBUG ")) {
        counts.merge(line.substring(line.indexOf(" - ") + 3), 1L, Long::sum);
      } else if (line.contains(LOST_BATCH)) {
        counts.merge("A node expires, since it has used a lost batch", 1L, Long::sum);
      } else if (granted.find()) {
        long grants = Long.parseLong(granted.group(1));
        counts.merge("A lock is granted before all nodes have checked in", grants, Long::sum);
      }
    }
    counts.forEach((event, count) -> Shell.note("logged", count, event));
  }

  boolean is(String role) {
    return metric("server_role{role=\"" + role + "\"}") == 1;
  }

  @Override
  public String toString() {
    return "server " + index + " of stripe " + stripe;
  }
}

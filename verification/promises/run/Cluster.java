package promises.run;

import static promises.run.Shell.Result;
import static promises.run.Shell.must;
import static promises.run.Shell.run;
import static promises.run.Shell.within;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** All the servers, started one by one as an operator would. */
final class Cluster {
  /** How many the heap began with. During a resize, the servers are those of one more. */
  static int stripes;

  static final List<Server> servers = new ArrayList<>();

  static void create(int count) throws Exception {
    stripes = count;
    for (int i = 0; i < stripes; i++) {
      addServers();
    }
    List<Object> layout =
        Credentials.USED ? List.of("--servers", layout()) : List.of("--stripes", stripes);
    must("./oneheap", "init", layout, "--dir", servers.get(0).home());
    if (Credentials.USED) {
      Credentials.adopt();
    }
  }

  /** Returns the servers of a further stripe, which are not started yet. */
  static List<Server> addServers() {
    int stripe = servers.size() / 3;
    List<Server> added = IntStream.range(0, 3).mapToObj(i -> new Server(stripe, i)).toList();
    servers.addAll(added);
    return added;
  }

  /**
   * A store has 64 MB for garbage, and its share of room for the ledgers. Those only grow, since
   * the final audit reads them all.
   */
  static long capacityMegabytes() {
    return 64 + 192 / stripes;
  }

  /** Notes what each stripe's fullest server holds, and returns the most. */
  static long noteStores() {
    long most = 0;
    for (int stripe = 0; stripe < stripes; stripe++) {
      long bytes = stripe(stripe).stream().mapToLong(s -> s.metric("store_bytes")).max().orElse(-1);
      if (bytes >= 0) {
        Shell.note("store", stripe, bytes, Shell.now());
      }
      most = Math.max(most, bytes);
    }
    return most;
  }

  static List<Server> stripe(int stripe) {
    return servers.subList(3 * stripe, 3 * stripe + 3);
  }

  static List<Server> outside(int stripe) {
    return servers.stream().filter(each -> each.stripe != stripe).toList();
  }

  static String layout() {
    return IntStream.range(0, servers.size() / 3)
        .mapToObj(s -> addresses(stripe(s)))
        .collect(Collectors.joining("/"));
  }

  static String addresses(List<Server> some) {
    return some.stream().map(Server::address).collect(Collectors.joining(","));
  }

  /** Starts those that are not running. */
  static void startAll() throws IOException {
    for (Server server : servers) {
      server.start();
    }
  }

  static Result command(Object... words) throws Exception {
    return run(commandLine(words));
  }

  /** Runs a command whose failure breaks this check. */
  static boolean expect(String check, Object... words) throws Exception {
    long start = Shell.now();
    Result result = command(words);
    Shell.holds(check, result.ok(), start, words[0] + " failed: " + result.lastLine());
    return result.ok();
  }

  static List<String> commandLine(Object... words) {
    List<Object> tls =
        Credentials.USED ? List.of("--credentials", Credentials.master()) : List.of();
    return Shell.strings("./oneheap", List.of(words), "--servers", layout(), tls);
  }

  static Optional<Server> activeOf(int stripe) {
    return stripe(stripe).stream().filter(s -> s.is("active")).findFirst();
  }

  /** The stripe's servers: the active, and then the others. */
  static List<Server> byRole(int stripe) throws Exception {
    Server[] found = {null};
    within(20, () -> (found[0] = activeOf(stripe).orElse(null)) != null);
    Server active = found[0] == null ? stripe(stripe).get(0) : found[0];
    return Stream.concat(Stream.of(active), stripe(stripe).stream().filter(s -> s != active))
        .toList();
  }

  private static boolean isInStep(int stripe) {
    return stripe(stripe).stream().filter(s -> s.is("mirror")).count() == 2
        && activeOf(stripe).filter(active -> active.metric("mirrors_in_step") == 2).isPresent();
  }

  /** Waits until each stripe has had an active and two mirrors in step. */
  static boolean settle() throws Exception {
    for (int stripe = 0; stripe < servers.size() / 3; stripe++) {
      int which = stripe;
      if (!within(60, () -> isInStep(which))) {
        return false;
      }
    }
    return true;
  }

  static long most(String metric) {
    return servers.stream().mapToLong(s -> s.metric(metric)).max().orElse(-1);
  }
}

package promises.run;

import static promises.run.Shell.dir;
import static promises.run.Shell.must;
import static promises.run.Shell.sleep;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The firewall of the run's own network namespace. Each connection is marked with the group of the
 * process that opened it, and packets are dropped as they arrive. Commands and metrics always pass.
 */
final class Network {
  private final List<String> rules = new ArrayList<>();

  static void create() throws Exception {
    Network network = new Network();
    network.rules.add("add table ip promises");
    network.rules.add("add chain ip promises marks { type filter hook output priority 0; }");
    network.rules.add("add chain ip promises cuts { type filter hook input priority 0; }");
    Stream.concat(Cluster.servers.stream(), Node.all.stream())
        .forEach(
            party ->
                network.rules.add(
                    "add rule ip promises marks ct state new meta skgid "
                        + party.group
                        + " ct mark set "
                        + party.group));
    network.apply();
    Files.writeString(Path.of("/proc/sys/net/netfilter/nf_conntrack_tcp_be_liberal"), "1");
  }

  static void heal() throws Exception {
    must("nft", "flush chain ip promises cuts");
  }

  /** Adds an action for the packets that some parties send to others. */
  Network on(List<? extends Party> senders, List<? extends Party> receivers, String action) {
    rule(senders, "dport", receivers, action);
    rule(receivers, "sport", senders, action);
    return this;
  }

  Network cutOneWay(List<? extends Party> senders, List<? extends Party> receivers) {
    return on(senders, receivers, "drop");
  }

  Network cut(List<? extends Party> some, List<? extends Party> others) {
    return cutOneWay(some, others).cutOneWay(others, some);
  }

  Network lose(int percent, List<? extends Party> some, List<? extends Party> others) {
    String action = "numgen random mod 100 lt " + percent + " drop";
    return on(some, others, action).on(others, some, action);
  }

  private void rule(
      List<? extends Party> diallers, String end, List<? extends Party> listeners, String action) {
    String groups =
        diallers.stream().map(party -> "" + party.group).collect(Collectors.joining(","));
    String ports =
        listeners.stream()
            .filter(Server.class::isInstance)
            .map(party -> "" + ((Server) party).port)
            .collect(Collectors.joining(","));
    if (groups.isEmpty() || ports.isEmpty()) {
      return;
    }
    rules.add(
        "add rule ip promises cuts ct mark { "
            + groups
            + " } tcp "
            + end
            + " { "
            + ports
            + " } "
            + action);
  }

  void apply() throws Exception {
    must("nft", "-f", Files.write(dir.resolve("rules"), rules));
  }

  /** Applies the rules for this long. */
  void hold(long millis) throws Exception {
    apply();
    sleep(millis);
    heal();
  }
}

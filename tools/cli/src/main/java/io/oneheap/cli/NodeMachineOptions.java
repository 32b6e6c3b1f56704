package io.oneheap.cli;

import io.oneheap.bench.node.ClientThreads;
import io.oneheap.bench.node.Survivors;
import io.oneheap.bench.rig.Machine;
import io.oneheap.bench.rig.NodeOptions;
import io.oneheap.cluster.Jvm;
import io.oneheap.protocol.Units;
import io.oneheap.protocol.net.Address;
import io.oneheap.settings.Configuration;
import io.oneheap.transport.Security;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that runs benchmark nodes on this machine. */
final class NodeMachineOptions {
  @Option(
      names = "--node-cpus",
      paramLabel = "LIST",
      description = "Divides these CPUs, such as 8-19, among the nodes.")
  @Nullable String cpus;

  @Option(
      names = "--node-heap",
      paramLabel = "SIZE",
      description = "Each node's Java heap. Default: 2g, or less if they would not fit.")
  @Nullable String heap;

  @Option(
      names = "--node-jdk",
      paramLabel = "DIR",
      description = "The home of the JDK that runs the nodes. Default: this command's.")
  Path jdk = Jvm.current().javaHome();

  // Avoids the 1.3 parks of a thread that a request costs; the gain in speed was not measured. Off,
  // since JDK 17 has no virtual threads. Turn it on to model an application that uses them. See
  // journal/decisions/node-speed.md.
  @Option(
      names = "--virtual-threads",
      description = "Makes requests on virtual threads, which need JDK 21 or later.")
  boolean virtualThreads;

  // Names the classes that lengthen a node's young pauses. Off, since counting lengthens them
  // further, by an amount that was not measured. Turn it on to explain long pauses, and take no
  // latencies from that run. See journal/decisions/node-pauses.md.
  @Option(
      names = "--survivors",
      description = "Counts the objects that survive a young collection. It lengthens the pauses.")
  boolean survivors;

  @Option(
      names = "--node-option",
      paramLabel = "OPTION",
      description = "A JVM option for the nodes. May be repeated.")
  List<String> options = new ArrayList<>();

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "Where to make the run's directory; choose a real disk. Default: ${DEFAULT-VALUE}.")
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  // Leaves the logs and data to look at. Off, since each run would leave its heap on the disk. Turn
  // it on to study a run. It has no measured gain and no journal entry.
  @Option(names = "--keep", description = "Keeps the run's directory, with its logs.")
  boolean keep;

  Machine machine(Subcommand command, Jvm servers, int nodes) {
    long heapBytes =
        heap == null
            ? NodeOptions.heapBytes(nodes)
            : command.parse("--node-heap", heap, Units::parseBytes);
    Jvm jvm =
        pinned(command, "--node-cpus", cpus)
            .withJavaHome(jdk)
            .plusOptions(NodeOptions.of(nodes, heapBytes))
            .plusOptions(virtualThreads ? List.of(ClientThreads.VIRTUAL) : List.of())
            .plusOptions(survivors ? Survivors.JVM_OPTIONS : List.of());
    command.require(Files.isExecutable(jvm.java()), "--node-jdk: there is no " + jvm.java());
    return new Machine(servers, jvm.plusOptions(options), parent, keep);
  }

  /** The link between a benchmark's driver and its workers is always plain text. */
  static Address driver(Subcommand command, String option, String text) {
    Address address = command.parse(option, text, Address::parse);
    Security.plain(Configuration.load()).requireAllowed(address);
    return address;
  }

  static Jvm pinned(Subcommand command, String option, @Nullable String cpus) {
    command.require(
        cpus == null || cpus.matches("\\d+(-\\d+)?(,\\d+(-\\d+)?)*"),
        option + " takes a list of CPUs, such as 0-3,8");
    return Jvm.current().withCpus(cpus);
  }
}

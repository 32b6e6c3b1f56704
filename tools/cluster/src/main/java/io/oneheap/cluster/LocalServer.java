package io.oneheap.cluster;

import io.oneheap.admin.client.StatusClient;
import io.oneheap.protocol.Units;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Topology;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.replication.storage.StripeDirectories;
import io.oneheap.settings.ServerJvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One server of a {@link LocalCluster}: its files, and its process if it has one. Thread-safe. */
public final class LocalServer {
  /** The system property that names the servers' jar. Without it, they get this class path. */
  public static final String JAR_PROPERTY = "oneheap.server.jar";

  private static final Duration STATUS_LIMIT = Duration.ofSeconds(1);
  private static final Duration ANSWER_LIMIT = Duration.ofMinutes(2);
  private static final Duration STOP_LIMIT = Duration.ofSeconds(15);

  private final int index;
  private final int stripe;
  private final int place;
  private final Address address;
  private final Topology advertised;
  private final Path data;
  private final ClusterSpec spec;
  private final LocalSecurity security;
  private final Path log;
  private final PidFile pidFile;

  LocalServer(
      Path clusterDirectory,
      int index,
      ClusterProperties layout,
      Topology advertised,
      ClusterSpec spec,
      LocalSecurity security) {
    this.security = security;
    this.index = index;
    this.stripe = index / layout.size();
    this.place = index % layout.size();
    this.address = layout.topology().servers(stripe).get(place);
    this.advertised = advertised;
    this.spec = spec;
    this.data = clusterDirectory.resolve("server-" + place);
    String name =
        (layout.beganAlone() && stripe == 0 ? "" : "stripe-" + stripe + "-") + "server-" + place;
    this.log = clusterDirectory.resolve(name + ".log");
    this.pidFile = new PidFile(clusterDirectory.resolve(name + ".pid"));
  }

  /** Its place among all the cluster's servers, which go stripe by stripe. */
  public int index() {
    return index;
  }

  public int stripe() {
    return stripe;
  }

  /** Where the server listens. */
  public Address address() {
    return address;
  }

  /** The server's disk. */
  public Path directory() {
    return StripeDirectories.find(data, stripe, advertised.count());
  }

  public Path log() {
    return log;
  }

  public boolean isRunning() {
    return pidFile.process().isPresent();
  }

  /** What the server says of itself, or nothing if it is down or does not answer in a second. */
  public Optional<ServerStatus> status() {
    return pidFile.process().flatMap(this::askProcess);
  }

  /** Like {@link #status}, but waits for a server that is starting or busy. */
  public ServerStatus awaitStatus() {
    return Await.value(ANSWER_LIMIT, this::status)
        .orElseThrow(
            () -> new ClusterException(this + " does not answer. " + Processes.logTail(log)));
  }

  /** Starts the process unless it runs, without waiting for it to serve. */
  public synchronized void start() {
    if (isRunning()) {
      return;
    }
    requireFreePort();
    String main = spec.detached() ? TetheredServer.SERVER_MAIN : TetheredServer.class.getName();
    ProcessBuilder launcher =
        spec.jvm()
            .withDefaults(
                ServerJvm.options(advertised.count(), capacityBytes(), spec.jvm().options()))
            .launcher(System.getProperty(JAR_PROPERTY, Jvm.ownClassPath()), main, arguments())
            .redirectErrorStream(true)
            .redirectOutput(Processes.appendTo(log));
    // The user's variables may describe another cluster.
    launcher.environment().keySet().removeIf(name -> name.startsWith("ONEHEAP_"));
    // Lets the store's direct memory lie on huge pages too.
    launcher.environment().putIfAbsent("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
    pidFile.write(
        (spec.detached() ? Processes.start(launcher) : Processes.startTethered(launcher)).pid());
  }

  /** Asks the server to end, kills it if it does not, and waits until it is gone. */
  public synchronized void stop() {
    pidFile.process().ifPresent(ProcessHandle::destroy);
    thaw();
    Await.within(STOP_LIMIT, () -> !isRunning());
    kill();
  }

  /** Ends the server as a crash does, and waits until it is gone. */
  public synchronized void kill() {
    pidFile.process().ifPresent(ProcessHandle::destroyForcibly);
    if (!Await.within(STOP_LIMIT, () -> !isRunning())) {
      throw new ClusterException(this + " was killed but has not ended. Its disk may be stuck.");
    }
  }

  /** Halts every thread, with the sockets left open, until {@link #thaw}. */
  public void freeze() {
    pidFile.process().ifPresent(process -> Processes.freeze(process.pid()));
  }

  public void thaw() {
    pidFile.process().ifPresent(process -> Processes.thaw(process.pid()));
  }

  /** Kills the server and erases its disk. When started again, it recovers from the others. */
  public synchronized void wipe() {
    kill();
    Path directory = directory();
    if (StripeDirectories.within(directory).size() <= 1) {
      Directories.delete(directory);
      return;
    }
    // The stripes that were added lie among its files.
    try (Stream<Path> entries = Files.list(directory)) {
      entries.filter(Files::isRegularFile).forEach(Directories::delete);
    } catch (IOException e) {
      throw new ClusterException("Could not empty " + directory, e);
    }
  }

  @Override
  public String toString() {
    String ofStripe = advertised.count() == 1 ? "" : " of stripe " + stripe;
    return "server " + place + ofStripe + " (" + address + ")";
  }

  /** What {@code --dir} is for this server, and for those in its place in the other stripes. */
  Path data() {
    return data;
  }

  void requireFreePort() {
    if (!Ports.isFree(address().port())) {
      throw new ClusterException(
          "Cannot listen on " + address() + ". Stop what uses that port, or choose another.");
    }
  }

  private Optional<ServerStatus> askProcess(ProcessHandle process) {
    try {
      return Optional.of(StatusClient.ask(address(), security.operator(), STATUS_LIMIT))
          .filter(status -> status.pid() == process.pid());
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private Optional<Long> capacityBytes() {
    String option = "--capacity=";
    return arguments().stream()
        .filter(argument -> argument.startsWith(option))
        .map(argument -> Units.parseBytes(argument.substring(option.length())))
        .findFirst();
  }

  private List<String> arguments() {
    List<String> arguments = new ArrayList<>();
    arguments.add("--dir=" + data);
    arguments.add("--stripe=" + stripe);
    arguments.add("--index=" + place);
    arguments.add("--servers=" + advertised);
    arguments.add("--listen=" + address());
    arguments.add("--credentials=" + security.credentials());
    arguments.addAll(spec.arguments().apply(index));
    return arguments;
  }

  static String join(List<Address> addresses) {
    return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
  }
}

package io.oneheap.chaos.faults;

import io.oneheap.chaos.history.Clock;
import io.oneheap.chaos.load.AuditMain;
import io.oneheap.chaos.load.LoadMain;
import io.oneheap.chaos.load.Placement;
import io.oneheap.chaos.load.RemovalMain;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterException;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.cluster.NodeProcess;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.cluster.Ports;
import io.oneheap.protocol.net.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The servers and the nodes that load them, with a proxy on every link. One thread uses it. Any may
 * close it, after which it starts nothing.
 */
public final class Stage implements AutoCloseable {
  /** The nodes' time limit: short, so that a run can afford outages that outlast it. */
  public static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** In each stripe. */
  static final int SERVERS = 3;

  /**
   * The host that servers advertise. A node dials what they advertise, so each seat has a hosts
   * file that leads this name to its own proxies.
   */
  private static final String ADVERTISED_HOST = "localhost";

  /** Longer than the timeout, yet too short for a node's objects to be collected meanwhile. */
  private static final Duration PATIENCE_IN_BLACKOUT = Duration.ofSeconds(12);

  /** More than a heap keeps for itself, which is mostly the table of types. */
  private static final int OWN_OBJECTS = 64;

  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String WOVEN = LoadMain.class.getPackageName();

  final Clock clock = new Clock(System.nanoTime());
  final Links links = new Links();
  private final Path directory;
  private final long seed;
  private final Jvm jvm;
  private final boolean tls;
  private final Placement placement;
  private final int firstPort;
  private final PartCounts partCounts = new PartCounts();
  private final List<Seat> seats = new ArrayList<>();
  private final List<NodeProcess> everyNode = new ArrayList<>();
  private @Nullable LocalCluster cluster;
  private boolean closed;

  /** One node's place: its links, and the process that sits there now. */
  record Seat(int index, int node, NodeProcess process) {
    /** Its end of the links. */
    String end() {
      return seatEnd(index);
    }
  }

  public Stage(Path directory, long seed, Placement placement, Jvm jvm, boolean tls) {
    this.placement = placement;
    this.firstPort = Ports.free(SERVERS * placement.stripes());
    this.tls = tls;
    this.directory = directory;
    this.seed = seed;
    this.jvm = jvm;
  }

  /** Starts everything, and returns once every thread of the load has been served. */
  public void start() {
    launchServers();
    cluster().awaitServing();
    for (int index = 0; index < LoadMain.SEATS; index++) {
      linksFrom(seatEnd(index));
      seats.add(seat(index));
    }
    awaitService();
  }

  /** Kills the load in mid-flight, and has a new node write the final heap to the directory. */
  public void audit() {
    seats.forEach(seat -> seat.process.kill());
    links.heal(); // A fault may have been left unmended.
    cluster().servers().forEach(LocalServer::thaw);
    whileOpen(cluster()::startAll);
    startNode(jvm, AuditMain.class, directory.toString()).receive(PATIENCE);
  }

  /** Says what the servers did with batches over several stripes. */
  public String describeParts() {
    partCounts.ask(cluster());
    return partCounts.toString();
  }

  /** Removes the bank after the audit. Returns whether every server then frees its objects. */
  public boolean freesTheBank() {
    startNode(jvm, RemovalMain.class).receive(PATIENCE);
    everyNode.forEach(NodeProcess::stop);
    return Await.within(PATIENCE, () -> cluster().servers().stream().allMatch(Stage::isEmptied));
  }

  private static boolean isEmptied(LocalServer server) {
    return server.status().filter(status -> status.contents().objects() < OWN_OBJECTS).isPresent();
  }

  @Override
  public synchronized void close() {
    closed = true;
    everyNode.forEach(NodeProcess::kill);
    if (cluster != null) {
      cluster.killAll();
    }
    links.close();
  }

  LocalCluster cluster() {
    return Objects.requireNonNull(cluster);
  }

  List<Seat> seats() {
    return List.copyOf(seats);
  }

  static String end(LocalServer server) {
    return serverEnd(server.index());
  }

  /** Does what leaves a process or a file behind, unless the stage is closed. */
  synchronized void whileOpen(Runnable action) {
    requireOpen();
    action.run();
  }

  /** Gives the seat of a node that has ended to a new one. */
  void refill(Seat seat) {
    seats.set(seat.index, seat(seat.index));
  }

  /**
   * Returns once no call can still fail of an earlier fault. The first answers show that each node
   * has saved a change, and the second that the calls which were then under way have ended.
   */
  void awaitService() {
    for (int round = 0; round < 2; round++) {
      seats.forEach(seat -> seat.process.send(LoadMain.EVERY_THREAD));
      for (Seat seat : seats) {
        while (!seat.process.receive(PATIENCE).equals(LoadMain.EVERY_THREAD)) {
          // It is a late answer to awaitCashiers.
        }
      }
    }
    partCounts.ask(cluster());
  }

  /** Gives the cashiers of these stripes time to be served. The checker says whether they were. */
  void awaitCashiers(List<Seat> asked, Set<Integer> stripes) {
    String question = stripes.stream().map(Object::toString).collect(Collectors.joining(","));
    asked.forEach(seat -> seat.process.send(question));
    List<Seat> silent = new ArrayList<>(asked);
    Await.within(
        PATIENCE_IN_BLACKOUT,
        () -> {
          silent.removeIf(seat -> seat.process.poll(Duration.ZERO).isPresent());
          return silent.isEmpty();
        });
  }

  private synchronized void launchServers() {
    requireOpen();
    List<String> dials = everyServer().mapToObj(i -> "--dial=" + linksFrom(serverEnd(i))).toList();
    ClusterSpec spec =
        ClusterSpec.defaults()
            .withJvm(jvm)
            .withStripes(placement.stripes())
            .withPort(firstPort)
            .withTls(tls)
            .withAdvertised(
                everyServer().mapToObj(i -> new Address(ADVERTISED_HOST, firstPort + i)).toList())
            .withArguments(i -> List.of(dials.get(i)));
    cluster = LocalCluster.launch(directory, spec);
  }

  private synchronized Seat seat(int index) {
    int node = everyNode.size();
    Jvm nodeJvm =
        jvm.plusOptions(
            "-Doneheap.timeout=" + TIMEOUT.toSeconds() + "s",
            "-Djdk.net.hosts.file=" + writeHosts(index));
    if (index % 2 == 1) {
      nodeJvm = nodeJvm.plusOptions("-Doneheap.cache.size=1m"); // Less than the bank.
    }
    String[] arguments = LoadMain.arguments(directory, clock, node, index, seed * 1000 + node);
    return new Seat(index, node, startNode(nodeJvm, LoadMain.class, arguments));
  }

  private Path writeHosts(int seat) {
    requireOpen();
    try {
      String line = links.hostOf(seatEnd(seat)) + " " + ADVERTISED_HOST + "\n";
      return Files.writeString(directory.resolve("seat-" + seat + ".hosts"), line);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized NodeProcess startNode(Jvm nodeJvm, Class<?> main, String... arguments) {
    requireOpen();
    Path log = directory.resolve("node-" + everyNode.size() + ".log");
    Jvm withOptions = nodeJvm.plusOptions(cluster().nodeOption(), placement.nodeOption());
    NodeSpec spec = new NodeSpec(withOptions, WOVEN, cluster().addresses());
    NodeProcess node = NodeProcess.start(spec, log, main, arguments);
    everyNode.add(node);
    return node;
  }

  /** Opens a proxy from one end to each server, and returns their addresses. */
  private String linksFrom(String end) {
    return everyServer()
        .mapToObj(server -> links.open(end, serverEnd(server), firstPort + server).toString())
        .collect(Collectors.joining(","));
  }

  private IntStream everyServer() {
    return IntStream.range(0, SERVERS * placement.stripes());
  }

  private void requireOpen() {
    if (closed) {
      throw new ClusterException("The run was stopped.");
    }
  }

  private static String serverEnd(int index) {
    return "server " + index;
  }

  private static String seatEnd(int index) {
    return "seat " + index;
  }
}

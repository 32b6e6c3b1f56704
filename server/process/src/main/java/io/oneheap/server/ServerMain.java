package io.oneheap.server;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Party;
import io.oneheap.protocol.net.Topology;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.storage.StripeDirectories;
import io.oneheap.settings.Configuration;
import io.oneheap.settings.Machines;
import io.oneheap.settings.ServerJvm;
import io.oneheap.settings.Setting;
import io.oneheap.settings.SettingsException;
import io.oneheap.stripe.settings.GarbageSettings;
import io.oneheap.stripe.settings.ServerSettings;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The command line of one server process. */
@Command(
    name = "server",
    description = "Runs one server of a stripe, in the foreground.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli sets the spec
public final class ServerMain implements Callable<Integer> {
  private static final long STOP_SECONDS = 5;
  private static final int LOG_QUEUE_BYTES = 1 << 20;
  private static final Duration LOG_PATIENCE = Duration.ofSeconds(1);

  @Spec CommandSpec command;

  @Mixin final ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--dir", paramLabel = "DIR", description = "This server's data directory.")
  @Nullable String directory;

  @Option(names = "--stripe", description = "This server's stripe, from 0, if there are several.")
  @Nullable String stripe;

  @Option(names = "--index", description = "This server's place in its stripe, from 0.")
  @Nullable String index;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where to listen, if not at this server's own address.")
  @Nullable String listen;

  @Option(
      names = "--dial",
      paramLabel = "HOST:PORT",
      description = "Where this server reaches each of --servers, if not at their own addresses.")
  List<String> dial = new ArrayList<>();

  @Option(
      names = "--capacity",
      paramLabel = "SIZE",
      description = {
        "The most memory that objects may take, such as 512m or 30g.",
        "It sizes the JVM too. Default: an eighth of the machine's memory, shared among stripes."
      })
  @Nullable String capacity;

  @Option(
      names = "--lease",
      paramLabel = "DURATION",
      description = "How long a silent node keeps its locks, from 1s to 60s. Default: 3s.")
  @Nullable String lease;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description = "Where to serve metrics, probes and the console. By default, nowhere.")
  @Nullable String http;

  @Option(
      names = "--probes",
      paramLabel = "HOST:PORT",
      description = "Where anyone may ask the probes, with no certificate. By default, nowhere.")
  @Nullable String probes;

  // Lets the JVM be sized for the capacity; the gain was not measured. Off, since it starts no
  // server. Only the oneheap script turns it on, before the real start. See
  // journal/decisions/server-memory.md.
  @Option(names = "--print-jvm-options", hidden = true)
  boolean printJvmOptions;

  /** Exits with 1 if the server cannot run, and with 2 if the command is wrong. */
  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }

  private static LogQueue takeOverProcess() {
    // Both SLF4J and the JDK log to this stream.
    LogQueue log = new LogQueue(System.err, LOG_QUEUE_BYTES);
    System.setErr(new PrintStream(log, false, Charset.defaultCharset()));
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.showDateTime", "true");
    System.getProperties()
        .putIfAbsent("org.slf4j.simpleLogger.dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
    // The transport logs through the JDK, since it also runs in applications.
    System.getProperties()
        .putIfAbsent(
            "java.util.logging.SimpleFormatter.format",
            "%1$tFT%1$tT.%1$tL%1$tz %4$s %3$s - %5$s%6$s%n");
    // Its first line loads files, and would fail for good if no descriptor were free just then.
    for (Handler handler : Logger.getLogger("").getHandlers()) {
      handler.getFormatter().format(new LogRecord(Level.INFO, ""));
    }
    // A thread that dies has lost events, or left the state broken. The mirrors take over.
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          try {
            LoggerFactory.getLogger(ServerMain.class).error("The server must stop", failure);
            log.awaitWritten(LOG_PATIENCE);
          } finally {
            Runtime.getRuntime().halt(1);
          }
        });
    return log;
  }

  static CommandLine commandLine() {
    return new CommandLine(
            CommandSpec.forAnnotatedObject(new ServerMain()).mixinStandardHelpOptions(true))
        .setExpandAtFiles(false);
  }

  @Override
  public Integer call() {
    Configuration given;
    ServerSettings settings;
    Path data;
    Security security;
    try {
      given = given();
      if (printJvmOptions) {
        ServerJvm.options(stripesHere(given), given.find(Setting.CAPACITY), List.of())
            .forEach(command.commandLine().getOut()::println);
        return 0;
      }
      settings = settings(given);
      data =
          StripeDirectories.find(
              given.require(Setting.DATA_DIR, "--dir"),
              settings.stripe(),
              settings.topology().count());
      security = security(given, settings);
      OwnAddress.requireNoOthers(
          listen(given, settings), dial(given).get(place(given, settings)), dial(given));
    } catch (IllegalArgumentException e) {
      throw new ParameterException(command.commandLine(), e.getMessage(), e);
    }
    LogQueue log = takeOverProcess();
    Optional<String> zoneRisk = given.zones().risk(settings.topology(), settings.stripe());
    zoneRisk.ifPresent(LoggerFactory.getLogger(ServerMain.class)::warn);
    Server server =
        new Server(
            given.find(Setting.HTTP).orElse(null),
            given.find(Setting.PROBES).orElse(null),
            security,
            () -> Stream.concat(log.warnings().stream(), zoneRisk.stream()).toList());
    CountDownLatch stopped = new CountDownLatch(1);
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> stop(server, stopped, log), "oneheap-stop"));
    try {
      server.run(settings, data, listen(given, settings), dial(given));
      return 0;
    } catch (IOException | UncheckedIOException e) {
      System.err.println(e.getMessage());
      return 1;
    } finally {
      stopped.countDown();
    }
  }

  private Configuration given() {
    return cluster
        .with("--dir", Setting.DATA_DIR, directory)
        .with("--stripe", Setting.STRIPE, stripe)
        .with("--index", Setting.INDEX, index)
        .with("--listen", Setting.LISTEN, listen)
        .with("--dial", Setting.DIAL, dial.isEmpty() ? null : String.join(",", dial))
        .with("--capacity", Setting.CAPACITY, capacity)
        .with("--lease", Setting.LEASE, lease)
        .with("--http", Setting.HTTP, http)
        .with("--probes", Setting.PROBES, probes)
        .settings();
  }

  /** Returns 1 for settings that are wrong, which the server then reports. */
  private static int stripesHere(Configuration given) {
    try {
      Topology topology = given.require(Setting.SERVERS, "--servers");
      List<Address> servers = topology.servers(given.require(Setting.STRIPE, "--stripe"));
      return Machines.stripesBeside(servers.get(given.require(Setting.INDEX, "--index")), topology);
    } catch (SettingsException | IndexOutOfBoundsException e) {
      return 1;
    }
  }

  private static Address listen(Configuration given, ServerSettings settings) {
    return given.find(Setting.LISTEN).orElse(settings.servers().get(settings.self()));
  }

  /** Returns this server's place among those of all stripes. */
  private static int place(Configuration given, ServerSettings settings) {
    return given.servers().indexOf(settings.servers().get(settings.self()));
  }

  private static List<Address> dial(Configuration given) {
    return given.find(Setting.DIAL).orElse(given.servers());
  }

  private static Security security(Configuration given, ServerSettings settings) {
    Security security = Security.of(given, Party.SERVER);
    List<Address> used = new ArrayList<>(dial(given));
    used.set(place(given, settings), listen(given, settings));
    given.find(Setting.HTTP).ifPresent(used::add);
    used.forEach(security::requireAllowed);
    return security;
  }

  private static ServerSettings settings(Configuration given) {
    Topology topology = given.require(Setting.SERVERS, "--servers");
    Machines.requireWellFormed(topology);
    boolean several = topology.count() > 1;
    // One stripe only warns of this, so that a heap that an earlier release served still starts.
    Optional<String> crowding = Machines.crowding(topology);
    if (several && crowding.isPresent()) {
      throw new IllegalArgumentException(crowding.get());
    }
    int stripe =
        several ? given.require(Setting.STRIPE, "--stripe") : given.find(Setting.STRIPE).orElse(0);
    int index = given.require(Setting.INDEX, "--index");
    if (dial(given).size() != topology.all().size()) {
      throw new IllegalArgumentException("--dial needs one address for each of --servers.");
    }
    long mostBytes = ServerJvm.largestCapacityBytes();
    long capacityBytes = given.find(Setting.CAPACITY).orElse(mostBytes);
    if (capacityBytes > mostBytes) {
      throw new IllegalArgumentException(
          "This JVM's direct memory allows a capacity of %dm. Start it with -XX:MaxDirectMemorySize=%dm."
              .formatted(mostBytes >> 20, (capacityBytes >> 19) + 1));
    }
    return new ServerSettings(
        topology,
        stripe,
        index,
        capacityBytes,
        ServerJvm.mostObjects(),
        given
            .find(Setting.LEASE)
            .map(TimeUnit.NANOSECONDS::convert)
            .orElse(ServerSettings.LEASE_NANOS),
        ReplicaSettings.DEFAULTS.withCacheOfAtMost(ServerJvm.logCacheBytes()),
        GarbageSettings.DEFAULTS);
  }

  /** Nothing acknowledged depends on a clean stop, so one that takes too long is abandoned. */
  private static void stop(Server server, CountDownLatch stopped, LogQueue log) {
    server.stop();
    try {
      if (!stopped.await(STOP_SECONDS, TimeUnit.SECONDS)) {
        LoggerFactory.getLogger(ServerMain.class).warn("Exiting with the server still stopping");
      }
      log.awaitWritten(LOG_PATIENCE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}

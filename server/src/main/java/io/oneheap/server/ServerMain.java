package io.oneheap.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.oneheap.protocol.Units;
import io.oneheap.protocol.net.Address;
import io.oneheap.replication.ReplicaSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The command line of one server process. */
@Command(
    name = "server",
    description = "Runs one server of a stripe, in the foreground.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli sets the required options
public final class ServerMain implements Callable<Integer> {
  private static final long STOP_SECONDS = 5;

  @Spec CommandSpec command;

  @Option(names = "--dir", required = true, description = "This server's data directory.")
  Path directory;

  @Option(
      names = "--servers",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The stripe's servers as nodes reach them, in the same order on each.")
  List<Address> servers;

  @Option(
      names = "--index",
      required = true,
      description = "This server's place in --servers, from 0.")
  int index;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where to listen, if not at this server's own address.")
  @Nullable Address listen;

  @Option(
      names = "--dial",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Where this server reaches each of --servers, if not at their own addresses.")
  @Nullable List<Address> dial;

  @Option(
      names = "--capacity",
      paramLabel = "SIZE",
      description = {
        "The most memory that objects may take, such as 512m or 30g.",
        "By default, and at most, half of the JVM's -XX:MaxDirectMemorySize."
      })
  @Nullable String capacity;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description = "Where to serve metrics, probes and the console. By default, nowhere.")
  @Nullable Address http;

  /** Exits with 1 if the server cannot run, and with 2 if the command is wrong. */
  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }

  private static void takeOverProcess() {
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.showDateTime", "true");
    System.getProperties()
        .putIfAbsent("org.slf4j.simpleLogger.dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
    // A thread that dies has lost events, or left the state broken. The mirrors take over.
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          try {
            LoggerFactory.getLogger(ServerMain.class).error("The server must stop", failure);
          } finally {
            Runtime.getRuntime().halt(1);
          }
        });
  }

  static CommandLine commandLine() {
    return new CommandLine(
            CommandSpec.forAnnotatedObject(new ServerMain()).mixinStandardHelpOptions(true))
        .setExpandAtFiles(false)
        .registerConverter(Address.class, Address::parse);
  }

  @Override
  public Integer call() {
    ServerSettings settings;
    try {
      settings = settings();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(command.commandLine(), e.getMessage(), e);
    }
    takeOverProcess();
    Server server = new Server(http);
    CountDownLatch stopped = new CountDownLatch(1);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(server, stopped), "oneheap-stop"));
    try {
      Address own = servers.get(index);
      server.run(settings, directory, listen == null ? own : listen, dial == null ? servers : dial);
      return 0;
    } catch (IOException | UncheckedIOException e) {
      command.commandLine().getErr().println(e.getMessage());
      return 1;
    } finally {
      stopped.countDown();
    }
  }

  private ServerSettings settings() {
    if (dial != null && dial.size() != servers.size()) {
      throw new IllegalArgumentException("--dial needs one address for each of --servers.");
    }
    // The other half is for the old versions that a snapshot keeps, and for the network's buffers.
    long mostBytes = directMemoryBytes() / 2;
    long capacityBytes = capacity == null ? mostBytes : Units.parseBytes(capacity);
    if (capacityBytes > mostBytes) {
      throw new IllegalArgumentException(
          "This JVM's direct memory allows a capacity of %dm. Start it with -XX:MaxDirectMemorySize=%dm."
              .formatted(mostBytes >> 20, (capacityBytes >> 19) + 1));
    }
    return new ServerSettings(
        servers, index, capacityBytes, ReplicaSettings.DEFAULTS, GarbageSettings.DEFAULTS);
  }

  private static long directMemoryBytes() {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long bytes = Long.parseLong(jvm.getVMOption("MaxDirectMemorySize").getValue());
    return bytes == 0 ? Runtime.getRuntime().maxMemory() : bytes;
  }

  /** Nothing acknowledged depends on a clean stop, so one that takes too long is abandoned. */
  private static void stop(Server server, CountDownLatch stopped) {
    server.stop();
    try {
      if (!stopped.await(STOP_SECONDS, TimeUnit.SECONDS)) {
        LoggerFactory.getLogger(ServerMain.class).warn("Exiting with the server still stopping");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}

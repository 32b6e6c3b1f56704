package io.oneheap.cli;

import io.oneheap.cluster.CredentialFiles;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.NewClusterFile;
import io.oneheap.cluster.ServerDisks;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Topology;
import io.oneheap.settings.Configuration;
import io.oneheap.settings.Configuration.Flag;
import io.oneheap.settings.Layout;
import io.oneheap.settings.Machines;
import io.oneheap.settings.Setting;
import io.oneheap.settings.SettingsException;
import io.oneheap.settings.Zones;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    sortOptions = false,
    description = {
      "Sets up a cluster for `oneheap server`. Run it once, on the first server's machine.",
      "With --servers, --machines or --config it makes the cluster's file and its credentials.",
      "With --dir it creates an empty heap, which each stripe's other two servers copy."
    })
final class InitCommand extends Subcommand {
  @Option(
      names = "--servers",
      paramLabel = "HOST:PORT",
      description =
          "A stripe's three servers as nodes reach them, separated by commas. Put / between stripes.")
  @Nullable String servers;

  @Option(
      names = "--machines",
      paramLabel = "HOST:PORT[@ZONE]",
      description =
          "Lays --stripes over these machines, each with its first port, separated by commas."
              + " With zones, each stripe gets three.")
  @Nullable String machines;

  @Option(
      names = "--stripes",
      paramLabel = "N",
      description = "How many stripes share the heap. Default: those listed, or 1.")
  @Nullable Integer stripes;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "The cluster's file, which is written unless it exists. Default: "
              + NewClusterFile.NAME
              + ".")
  @Nullable Path file;

  @Option(names = "--dir", paramLabel = "DIR", description = "This server's data directory.")
  @Nullable Path directory;

  @Mixin final LifeOption life = new LifeOption();

  @Override
  boolean run() {
    requireStripes(stripes);
    require(servers == null || machines == null, "Give --servers or --machines, not both");
    if (machines != null) {
      servers =
          parse(
                  "--machines",
                  machines,
                  all ->
                      Layout.over(
                          stripes == null ? 1 : stripes,
                          Address.parseAll(Zones.without(all)),
                          Zones.in(all)))
              .toString();
    }
    require(
        directory != null || servers != null || file != null,
        "Give --servers for a cluster's file and credentials, --dir for an empty heap, or both");
    require(
        directory == null || !LocalCluster.existsIn(directory),
        directory + " holds a cluster of `oneheap up`");
    if (servers != null || file != null) {
      secure(file == null ? Path.of(NewClusterFile.NAME) : file);
    } else {
      createHeap(stripes == null ? 1 : stripes);
    }
    return true;
  }

  private void secure(Path cluster) {
    boolean isNew = !Files.exists(cluster);
    require(!isNew || servers != null, cluster + " does not exist. Give --servers to make it");
    require(isNew || servers == null, cluster + " exists. Leave out --servers to use it");
    // The environment may describe another cluster.
    Flag source =
        servers == null
            ? new Flag("--config", Setting.CONFIG, cluster.toString())
            : new Flag("--servers", Setting.SERVERS, servers);
    Configuration given = Configuration.load(new Properties(), Map.of(), source);
    Topology topology = given.require(Setting.SERVERS, "--servers");
    Machines.requireWellFormed(topology);
    Machines.crowding(topology).ifPresent(problem -> require(false, problem));
    given.zones().risks(topology).forEach(problem -> require(false, problem));
    require(
        stripes == null || stripes == topology.count(),
        "--stripes must be %d, as listed. --machines lays out any number"
            .formatted(topology.count()));
    Path keys =
        isNew
            ? cluster.resolveSibling(NewClusterFile.CREDENTIALS)
            : given.credentials().orElseThrow(() -> namesNoCredentials(cluster));
    CredentialFiles credentials = new CredentialFiles(keys);
    require(!credentials.exist(), keys + " holds credentials. `oneheap rotate` renews them");
    Duration validFor = life.get(this);

    createHeap(topology.count());
    credentials.create(topology.all(), validFor);
    if (isNew) {
      NewClusterFile.write(cluster, topology, given.zones(), NewClusterFile.CREDENTIALS, directory);
      print("Wrote " + cluster + ". Copy it to every machine.");
    }
    print("Made credentials in " + keys + ". Copy each file only to where it is needed:");
    print("  server.pem       the servers");
    print("  application.pem  the nodes");
    print("  operator.pem     whoever runs `oneheap status` and the like");
    print("  monitor.pem      whatever reads metrics, probes or the console");
    print("  authority.pem    a safe place; only `oneheap rotate` needs it");
    if (topology.count() == 1) {
      print("Start server N with `oneheap server --config " + cluster + " --index N`.");
      return;
    }
    print("Start each server with `oneheap server --config " + cluster + "` and:");
    for (int stripe = 0; stripe < topology.count(); stripe++) {
      List<Address> addresses = topology.servers(stripe);
      for (int index = 0; index < addresses.size(); index++) {
        print("  %-21s --stripe %d --index %d".formatted(addresses.get(index), stripe, index));
      }
    }
  }

  private static SettingsException namesNoCredentials(Path cluster) {
    return new SettingsException(
        cluster + " does not say where credentials go. Add the line: credentials = credentials");
  }

  private void createHeap(int count) {
    if (directory != null) {
      long heap = ServerDisks.init(directory, count);
      print("Created the empty heap %016x in %s".formatted(heap, directory));
      print(howToStart(count));
    }
  }

  /** Says what to do with the directory of a heap that is new. */
  static String howToStart(int stripes) {
    return stripes == 1
        ? "Start `oneheap server` on it, and the other two servers on empty directories."
        : "It has a directory stripe-N for each stripe. If stripe N has no server on this machine,"
            + " move that into the data directory of one of its servers. The others start empty.";
  }
}

package io.oneheap.cli;

import io.oneheap.cluster.CredentialFiles;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.NewClusterFile;
import io.oneheap.cluster.ServerDisks;
import io.oneheap.protocol.net.Address;
import io.oneheap.settings.Configuration;
import io.oneheap.settings.Configuration.Flag;
import io.oneheap.settings.Setting;
import io.oneheap.settings.SettingsException;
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
      "With --servers or --config it makes the cluster's file and its credentials.",
      "With --dir it creates an empty heap, which the other two servers copy."
    })
final class InitCommand extends Subcommand {
  @Option(
      names = "--servers",
      paramLabel = "HOST:PORT",
      description = "The three servers as nodes reach them, separated by commas.")
  @Nullable String servers;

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
    require(
        directory != null || servers != null || file != null,
        "Give --servers for a cluster's file and credentials, --dir for an empty heap, or both");
    require(
        directory == null || !LocalCluster.existsIn(directory),
        directory + " holds a cluster of `oneheap up`");
    if (servers != null || file != null) {
      secure(file == null ? Path.of(NewClusterFile.NAME) : file);
    } else {
      createHeap();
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
    List<Address> stripe = given.require(Setting.SERVERS, "--servers");
    require(
        stripe.size() == 3 || stripe.size() == 1,
        "A stripe has three servers, or one for development, not " + stripe.size());
    Path keys =
        isNew
            ? cluster.resolveSibling(NewClusterFile.CREDENTIALS)
            : given.credentials().orElseThrow(() -> namesNoCredentials(cluster));
    CredentialFiles credentials = new CredentialFiles(keys);
    require(!credentials.exist(), keys + " holds credentials. `oneheap rotate` renews them");
    Duration validFor = life.get(this);

    createHeap();
    credentials.create(stripe, validFor);
    if (isNew) {
      NewClusterFile.write(cluster, stripe, NewClusterFile.CREDENTIALS, directory);
      print("Wrote " + cluster + ". Copy it to every machine.");
    }
    print("Made credentials in " + keys + ". Copy each file only to where it is needed:");
    print("  server.pem       the three servers");
    print("  application.pem  the nodes");
    print("  operator.pem     whoever runs `oneheap status` and the like, or reads metrics");
    print("  authority.pem    a safe place; only `oneheap rotate` needs it");
    print("Start server N with `oneheap server --config " + cluster + " --index N`.");
  }

  private static SettingsException namesNoCredentials(Path cluster) {
    return new SettingsException(
        cluster + " does not say where credentials go. Add the line: credentials = credentials");
  }

  private void createHeap() {
    if (directory != null) {
      print("Created the empty heap %016x in %s".formatted(ServerDisks.init(directory), directory));
      print("Start `oneheap server` on it, and the other two servers on empty directories.");
    }
  }
}

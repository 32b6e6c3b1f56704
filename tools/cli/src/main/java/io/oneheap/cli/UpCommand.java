package io.oneheap.cli;

import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    sortOptions = false,
    description = {
      "Starts a local cluster, or its stopped servers, and returns once it serves.",
      "A new directory gets an empty heap. The servers run until `oneheap down`."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the required option
final class UpCommand extends Subcommand {
  static final int DEFAULT_PORT = 7800;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "Where the cluster keeps its data and logs.")
  Path directory;

  @Option(
      names = "--port",
      paramLabel = "P",
      description =
          "The servers listen on 127.0.0.1 at P, P+1 and so on. Default: as before, or "
              + DEFAULT_PORT
              + ".")
  @Nullable Integer port;

  @Option(
      names = "--servers",
      paramLabel = "N",
      description =
          "In each stripe: 3, or 1 for development, with no mirror. Default: as before, or 3.")
  @Nullable Integer servers;

  @Option(
      names = "--stripes",
      paramLabel = "N",
      description = "How many stripes share the heap. Default: as before, or 1.")
  @Nullable Integer stripes;

  @Mixin final LocalServerOptions options = new LocalServerOptions();

  // Keeps the machine's other users out of the heap. Off, since every node then needs credentials,
  // and TLS costs speed (Setting.ALLOW_PLAINTEXT has the figures). Turn it on for a shared machine,
  // or to try a secured setup. See journal/decisions/security.md.
  @Option(names = "--tls", description = "Makes credentials, and uses mutual TLS from now on.")
  boolean tls;

  @Override
  boolean run() {
    requireStripes(stripes);
    boolean isNew = !LocalCluster.existsIn(directory);
    ClusterSpec spec =
        options
            .spec(this, null)
            .withTls(tls)
            .withStripes(stripes)
            .withSize(servers)
            .withPort(isNew && port == null ? Integer.valueOf(DEFAULT_PORT) : port);
    LocalCluster cluster = LocalCluster.start(directory, spec);

    cluster.requireOneHeap();
    print((isNew ? "A new heap" : "The heap") + " is serving from " + cluster.directory());
    for (LocalServer server : cluster.servers()) {
      server
          .status()
          .ifPresent(is -> print("  " + server + ": " + is.role() + ", pid " + is.pid()));
    }
    if (cluster.servers(0).size() == 1) {
      print("This stripe is for development: it has no mirror, so it holds the only copy.");
    }
    print(
        cluster.security().isTls()
            ? "Start nodes with -Doneheap.config=" + cluster.file()
            : "Start nodes with -Doneheap.servers=" + cluster.addresses());
    return true;
  }
}

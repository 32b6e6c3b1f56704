package io.oneheap.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.oneheap.cluster.ClusterException;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.StripeList;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "resize",
    sortOptions = false,
    description = {
      "Grows or shrinks a local cluster while it serves, and returns once its data is even.",
      "It is safe to kill and repeat."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the required options
final class ResizeCommand extends Subcommand {
  private static final Duration START_LIMIT = Duration.ofMinutes(2);

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory that `up` was given.")
  Path directory;

  @Option(
      names = "--stripes",
      required = true,
      paramLabel = "N",
      description = "How many stripes are to share the heap.")
  int stripes;

  @Mixin final LocalServerOptions options = new LocalServerOptions();

  @Override
  boolean run() {
    requireStripes(stripes);
    LocalCluster cluster = LocalCluster.open(directory, options.spec(this, null));
    try (FileChannel turn = FileChannel.open(directory.resolve("resize.lock"), CREATE, WRITE)) {
      if (turn.tryLock() == null) {
        throw new ClusterException("Another `oneheap resize` is at work in " + directory + ".");
      } else if (cluster.servers().stream().noneMatch(LocalServer::isRunning)) {
        throw new ClusterException("The cluster is not running. Start it with `oneheap up`.");
      }
      resize(new StripeChanges(addresses(cluster, 0), cluster.security(), this::print));
    } catch (IOException e) {
      throw new ClusterException("Could not write in " + directory, e);
    }
    return true;
  }

  private void resize(StripeChanges changes) {
    long capacityBytes = changes.awaitEditor().contents().capacityBytes();
    LocalCluster cluster = LocalCluster.open(directory, options.spec(this, capacityBytes));
    cluster = withoutLeftovers(cluster, changes);
    int before = cluster.stripes();
    if (stripes > before) {
      cluster = cluster.withMoreStripes(stripes);
    }
    for (int stripe = before; stripe < stripes; stripe++) {
      changes.add(stripe, addresses(cluster, stripe), START_LIMIT);
    }
    changes.spreadOver(stripes);
    while (cluster.stripes() > stripes) {
      changes.remove(cluster.stripes() - 1);
      cluster = cluster.withoutLastStripe();
    }
    print("The heap is serving from " + stripes + (stripes == 1 ? " stripe." : " stripes."));
  }

  /** An earlier call may have been cut short, with servers for stripes that the heap lacks. */
  private static LocalCluster withoutLeftovers(LocalCluster found, StripeChanges changes) {
    found.finishRemoval();
    StripeList list = changes.awaitEditor().stripes();
    for (int stripe = list.count(); stripe < found.stripes(); stripe++) {
      found.servers(stripe).forEach(LocalServer::start);
      changes.awaitInOrOut(stripe, addresses(found, stripe));
    }
    changes.requireServing();
    if (list.isShrinking() || list.count() < found.stripes()) {
      list = changes.settle();
    }
    if (list.count() > found.stripes()) {
      throw new ClusterException(
          "The heap has %d stripes, and only %d are in %s. Remove the others with `oneheap stripes remove`."
              .formatted(list.count(), found.stripes(), found.directory()));
    }
    LocalCluster cluster = found;
    while (cluster.stripes() > list.count()) {
      cluster = cluster.withoutLastStripe();
    }
    return cluster;
  }

  private static List<Address> addresses(LocalCluster cluster, int stripe) {
    return cluster.servers(stripe).stream().map(LocalServer::address).toList();
  }
}

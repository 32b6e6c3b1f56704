package io.oneheap.cli;

import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.NewClusterFile;
import io.oneheap.cluster.ServerDisks;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Party;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.net.Topology;
import io.oneheap.server.ClusterOptions;
import io.oneheap.settings.Machines;
import io.oneheap.settings.Zones;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "stripes",
    description =
        "Adds or removes a stripe, or gives a server a new address, while the heap serves.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      StripesCommand.Add.class,
      StripesCommand.Remove.class,
      StripesCommand.Readdress.class
    })
final class StripesCommand {
  /** What the three have in common. */
  abstract static class Change extends Subcommand {
    @Mixin final ClusterOptions cluster = new ClusterOptions();

    final StripeChanges changes() {
      return new StripeChanges(cluster.servers(), cluster.security(Party.OPERATOR), this::print);
    }

    final void requireSound(Topology wanted) {
      Machines.requireWellFormed(wanted);
      Machines.crowding(wanted).ifPresent(problem -> require(false, problem));
      wanted.all().forEach(cluster.security(Party.OPERATOR)::requireAllowed);
    }

    /** Returns the zones that an argument names, and those in the cluster's file. */
    final Zones zonesWith(String option, String servers) {
      return parse(option, servers, Zones::in).plus(cluster.settings().zones());
    }

    final void printFile(Topology wanted, Zones zones) {
      print("The cluster's file should now list these servers. Nothing that runs needs a restart.");
      NewClusterFile.serverLines(wanted, zones).forEach(line -> print("  " + line));
    }
  }

  @Command(
      name = "add",
      sortOptions = false,
      description = {
        "Adds an empty stripe, which `oneheap rebalance` then fills.",
        "With --dir it first creates the stripe, and waits for you to start its servers."
      })
  @SuppressWarnings("NullAway.Init") // picocli sets the required option
  static final class Add extends Change {
    private static final Duration START_LIMIT = Duration.ofMinutes(30);
    private static final Duration RUNNING_LIMIT = Duration.ofSeconds(5);

    @Option(
        names = "--machines",
        required = true,
        paramLabel = "HOST:PORT[@ZONE]",
        description = "The new stripe's three servers as nodes reach them, separated by commas.")
    String machines;

    @Option(
        names = "--dir",
        paramLabel = "DIR",
        description = "The data directory of the one of them that is on this machine.")
    @Nullable Path directory;

    @Override
    boolean run() {
      List<Address> servers = parse("--machines", Zones.without(machines), Address::parseAll);
      Zones zones = zonesWith("--machines", machines);
      require(
          directory == null || !LocalCluster.existsIn(directory),
          directory + " holds a cluster of `oneheap up`. Use `oneheap resize`");
      StripeChanges changes = changes();
      StripeList list = changes.list();
      int stripe = list.topology().stripes().indexOf(servers);
      if (stripe >= 0) {
        print("Stripe " + stripe + " is part of the heap already.");
        return true;
      }
      stripe = list.count();
      int size = list.topology().servers(0).size();
      require(
          servers.size() == size,
          "--machines needs %d addresses, as the other stripes have, not %d"
              .formatted(size, servers.size()));
      require(
          stripe < Topology.MAX_STRIPES, "A heap has " + Topology.MAX_STRIPES + " stripes at most");
      require(
          !list.isShrinking(), "Stripe " + (stripe - 1) + " is being removed. Finish that first");
      Topology wanted = list.topology().with(servers);
      requireSound(wanted);
      zones.risk(wanted, stripe).ifPresent(problem -> require(false, problem));
      changes.requireServing();
      if (directory != null) {
        print(
            "The empty stripe "
                + stripe
                + " is in "
                + ServerDisks.initAdded(directory, stripe)
                + ".");
        printFile(wanted, zones);
        print(
            "Waiting for its servers. Start each with that file, the others on empty directories:");
        for (Address server : servers) {
          print(
              "  %-21s oneheap server --stripe %d --index %d"
                  .formatted(server, stripe, servers.indexOf(server)));
        }
      }
      changes.add(stripe, servers, directory == null ? RUNNING_LIMIT : START_LIMIT);
      print("It holds nothing until you run `oneheap rebalance`.");
      return true;
    }
  }

  @Command(
      name = "remove",
      sortOptions = false,
      description = "Moves everything off the last stripe, and takes it out of the heap.")
  static final class Remove extends Change {
    @Option(
        names = "--stripe",
        required = true,
        paramLabel = "N",
        description = "The last stripe's number, so that repeating the command removes no other.")
    int stripe;

    @Override
    boolean run() {
      require(stripe > 0, "--stripe must be 1 or more. Stripe 0 stays for as long as the heap");
      StripeChanges changes = changes();
      StripeList list = changes.list();
      int last = list.count() - 1;
      require(
          stripe >= last && stripe < list.places(),
          "Only the last stripe can be removed, and that is stripe " + last);
      if (stripe > last) {
        print("Stripe " + stripe + " is removed already.");
        return true;
      }
      changes.requireServing();
      changes.spreadOver(stripe);
      changes.remove(stripe);
      print(
          "Stop its servers, "
              + list.topology().servers(stripe)
              + ", and delete their directories stripe-"
              + stripe
              + ".");
      printFile(list.topology().first(stripe), cluster.settings().zones());
      return true;
    }
  }

  @Command(
      name = "readdress",
      sortOptions = false,
      description =
          "Tells every server and node that a stopped server will start at a new address.")
  @SuppressWarnings("NullAway.Init") // picocli sets the parameters
  static final class Readdress extends Change {
    @Parameters(index = "0", paramLabel = "OLD", description = "Its address, as `status` shows it.")
    String oldAddress;

    @Parameters(
        index = "1",
        paramLabel = "NEW",
        description = "Its new HOST:PORT, with @ZONE if servers have zones.")
    String newAddress;

    @Override
    boolean run() {
      Address from = parse("OLD", Zones.without(oldAddress), Address::parse);
      Address to = parse("NEW", Zones.without(newAddress), Address::parse);
      Zones zones = zonesWith("NEW", newAddress);
      require(!from.equals(to), "The new address is the same as the old");
      StripeChanges changes = changes();
      StripeList list = changes.list();
      List<Address> all = list.topology().all();
      require(
          all.contains(from) || all.contains(to), "OLD must be one of " + all + ", not " + from);
      Topology wanted = list.moving(from, to).topology();
      requireSound(wanted);
      // Only this server is judged, so that a bad layout can be mended one move at a time.
      zones.risk(wanted, to).ifPresent(problem -> require(false, problem));
      require(
          zones.of(to).isEmpty()
              || wanted.all().stream().allMatch(one -> zones.of(one).isPresent()),
          "NEW has a zone, but not every other server has. Give --config, with a file that lists their zones");
      Topology moved = changes.readdress(from, to).topology();
      print("The heap expects a server at " + to + ", and none at " + from + ".");
      printFile(moved, zones);
      return true;
    }
  }
}

package io.oneheap.cli;

import io.oneheap.admin.moves.Plan;
import io.oneheap.admin.moves.Rebalance;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.Units;
import io.oneheap.protocol.net.Party;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.operator.Holdings;
import io.oneheap.server.ClusterOptions;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code move} and {@code rebalance} have in common. */
abstract class MoveCommand extends Subcommand {
  @Option(
      names = "--rate",
      paramLabel = "SIZE",
      description = "The most to copy in a second, such as 200m. Default: 50m.")
  @Nullable String rate;

  // Off, since the command's job is to move. Turn it on to review a plan. See
  // journal/decisions/moves.md.
  @Option(names = "--dry-run", description = "Prints the moves, and makes none.")
  boolean dryRun;

  @Mixin final ClusterOptions cluster = new ClusterOptions();

  /** Checks the arguments against the heap's stripes, and returns what makes the plan. */
  abstract Function<List<Holdings>, Plan> planner(StripeList stripes);

  @Override
  final boolean run() {
    long bytesPerSecond =
        rate == null
            ? Rebalance.DEFAULT_BYTES_PER_SECOND
            : parse("--rate", rate, Units::parseBytes);
    StripeList stripes = new RunningHeap(cluster).survey().actives().get(0).status().stripes();
    Function<List<Holdings>, Plan> planner = planner(stripes);
    Rebalance rebalance =
        new Rebalance(
            stripes.topology(), cluster.security(Party.OPERATOR), bytesPerSecond, this::print);
    try {
      Plan plan = planner.apply(rebalance.awaitRest());
      List<Plan.Step> steps = dryRun ? rebalance.preview(plan) : rebalance.follow(plan);
      if (steps.isEmpty()) {
        print("Nothing needs to move.");
      } else if (dryRun) {
        steps.forEach(step -> print("Would move " + step + "."));
      } else {
        print("The partitions have moved.");
      }
    } catch (IOException e) {
      throw new ClusterException(String.valueOf(e.getMessage()));
    }
    return true;
  }

  final void requireStripe(String option, int stripe, StripeList stripes) {
    require(
        stripe >= 0 && stripe < stripes.count(),
        "%s must be from 0 to %d, not %d. `oneheap stripes add` adds a stripe."
            .formatted(option, stripes.count() - 1, stripe));
  }

  @Command(
      name = "move",
      sortOptions = false,
      description = {
        "Moves partitions to a stripe, while the heap serves.",
        "It is safe to kill and repeat."
      })
  @SuppressWarnings("NullAway.Init") // picocli sets the required options
  static final class Chosen extends MoveCommand {
    @Option(
        names = "--partitions",
        required = true,
        paramLabel = "LIST",
        description = "Numbers and ranges from 0 to 1023, such as 7,100-131.")
    String partitions;

    @Option(
        names = "--to",
        required = true,
        paramLabel = "K",
        description = "The stripe that takes them.")
    int target;

    @Override
    Function<List<Holdings>, Plan> planner(StripeList stripes) {
      Partitions chosen = parse("--partitions", partitions, Partitions::parse);
      requireStripe("--to", target, stripes);
      return holdings -> Plan.moving(holdings, chosen, target);
    }
  }

  @Command(
      name = "rebalance",
      sortOptions = false,
      description = {
        "Evens out the stripes' bytes, while the heap serves.",
        "It is safe to kill and repeat."
      })
  static final class Evenly extends MoveCommand {
    @Option(
        names = "--drain",
        paramLabel = "K",
        description = "Gives the others all of this stripe's partitions but number K.")
    @Nullable Integer drained;

    @Override
    Function<List<Holdings>, Plan> planner(StripeList stripes) {
      if (drained == null) {
        return holdings -> Plan.even(holdings, stripes.count() - (stripes.isShrinking() ? 1 : 0));
      }
      int stripe = drained;
      requireStripe("--drain", stripe, stripes);
      require(stripes.count() > 1, "--drain needs another stripe. `oneheap stripes add` adds one.");
      return holdings -> Plan.draining(holdings, stripe);
    }
  }
}

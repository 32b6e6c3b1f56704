package io.oneheap.cli;

import picocli.CommandLine.Option;

/** How {@code bench} and {@code demo} change seat maps. */
final class SeatStepOptions {
  @Option(
      names = "--plain",
      description = "Changes seat maps under plain `synchronized`. This is the default.")
  boolean plain;

  @Option(names = "--delegated", description = "Changes seat maps with @Delegated methods.")
  boolean delegated;

  boolean isPlain(Subcommand command) {
    command.require(!(plain && delegated), "Choose one of --plain and --delegated");
    return !delegated;
  }
}

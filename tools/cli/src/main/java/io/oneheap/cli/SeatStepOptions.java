package io.oneheap.cli;

import picocli.CommandLine.Option;

/** How {@code bench} and {@code demo} change seat maps. */
final class SeatStepOptions {
  @Option(
      names = "--plain",
      description = "Changes seat maps under plain `synchronized`. This is the default.")
  boolean plain;

  // On one hot lock this sent 223 bytes a request against 335, and served a median of 176,000 a
  // second against 150,000, in runs that overlap. Off, since plain Java is what the product
  // promises, and a crash between its two steps strands a seat until a sweep. Turn it on to compare
  // the two ways. See journal/decisions/shipping.md and journal/decisions/delegation.md.
  @Option(names = "--delegated", description = "Changes seat maps with @Delegated methods.")
  boolean delegated;

  boolean isPlain(Subcommand command) {
    command.require(!(plain && delegated), "Choose one of --plain and --delegated");
    return !delegated;
  }
}

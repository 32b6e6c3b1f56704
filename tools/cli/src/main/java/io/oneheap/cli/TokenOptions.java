package io.oneheap.cli;

import io.oneheap.stripe.backup.LostTokens;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code restore} and {@code recover} must be told of a heap that has given out tokens. */
final class TokenOptions {
  @Option(
      names = "--highest-token",
      paramLabel = "T",
      description = "The highest fencing token that has been seen. New ones will be higher.")
  @Nullable Long highest;

  // Spares looking up that token. Off, since tokens can fall if it is untrue. Turn it on if the
  // heap was never restored or recovered on a wrong clock.
  // See journal/bugs/tokens-fall-after-restore.md.
  @Option(
      names = "--no-clock-ran-ahead",
      description =
          "Says instead that no earlier backup, restore or recover had its clock ahead of this one.")
  boolean trustsClocks;

  LostTokens read(Subcommand command) {
    if (highest == null) {
      return trustsClocks ? LostTokens.NO_CLOCK_RAN_AHEAD : LostTokens.UNKNOWN;
    }
    command.require(
        highest > 0 && highest <= LostTokens.MAX_TOKEN, "--highest-token is not a fencing token");
    return new LostTokens(true, highest);
  }
}

package io.oneheap.cli;

import io.oneheap.cluster.CredentialFiles;
import io.oneheap.protocol.Units;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The option of every command that signs certificates. */
final class LifeOption {
  @Option(
      names = "--valid-for",
      paramLabel = "DURATION",
      description = "How long new certificates last. Default: ${DEFAULT-VALUE}.")
  String text = CredentialFiles.DEFAULT_LIFE.toDays() + "d";

  Duration get(Subcommand command) {
    Duration life = command.parse("--valid-for", text, Units::parseDuration);
    command.require(
        life.compareTo(CredentialFiles.AUTHORITY_LIFE) < 0,
        "--valid-for must be under " + CredentialFiles.AUTHORITY_LIFE.toDays() + "d");
    return life;
  }
}

package io.oneheap.cli;

import io.oneheap.admin.client.Probe;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Party;
import io.oneheap.server.ClusterOptions;
import java.util.Arrays;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "probe",
    sortOptions = false,
    description = "Asks whether one server is live, ready or safe to stop. Fails if it is not.")
@SuppressWarnings("NullAway.Init") // picocli sets the parameters
final class ProbeCommand extends Subcommand {
  @Parameters(
      index = "0",
      paramLabel = "PROBE",
      description = {
        "live: it answers.",
        "ready: it is the active or a mirror.",
        "safe-to-stop: the other two are in step, and would serve without it."
      })
  String probe;

  @Parameters(index = "1", paramLabel = "HOST:PORT", description = "The server.")
  Address server;

  @Mixin final ClusterOptions cluster = new ClusterOptions();

  // Turn it on for scripts, which can parse it. Off, since people read the text. It has no measured
  // gain; journal/decisions/monitoring.md covers the command.
  @Option(names = "--json", description = "Prints one line of JSON.")
  boolean json;

  @Override
  boolean run() {
    var named = Arrays.stream(Probe.values()).filter(one -> one.toString().equals(probe)).findAny();
    require(named.isPresent(), "The probe must be one of " + Arrays.toString(Probe.values()));
    Probe.Verdict verdict = named.orElseThrow().check(server, cluster.security(Party.OPERATOR));
    if (json) {
      printJson(verdict);
    } else {
      print((verdict.ok() ? "Yes. " : "No. ") + verdict.reason());
    }
    return verdict.ok();
  }
}

package io.oneheap.cli;

import io.oneheap.bench.Demo;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = "Books seats on a local cluster, kills a node and the active, and audits.")
final class DemoCommand extends Subcommand {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Where to make the temporary directory. Default: ${DEFAULT-VALUE}.")
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--stripes",
      paramLabel = "N",
      description = "How many stripes share the heap. Default: 1.")
  int stripes = 1;

  @Mixin final SeatStepOptions seatStep = new SeatStepOptions();

  @Override
  boolean run() {
    requireStripes(stripes);
    return Demo.run(parent, stripes, seatStep.isPlain(this), this::print);
  }
}

package io.oneheap.cli;

import io.oneheap.bench.rig.Worker;
import io.oneheap.cluster.Jvm;
import io.oneheap.protocol.net.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "bench-worker",
    sortOptions = false,
    description =
        "Runs benchmark nodes on this machine for one `oneheap bench --listen` elsewhere.")
@SuppressWarnings("NullAway.Init") // picocli sets the required option
final class BenchWorkerCommand extends Subcommand {
  @Option(
      names = "--driver",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Where that command listens. It may start up to 10 minutes later.")
  String driver;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Node processes on this machine. Default: ${DEFAULT-VALUE}.")
  int nodes = 1;

  @Mixin final NodeMachineOptions here = new NodeMachineOptions();

  @Override
  boolean run() {
    require(
        nodes >= 1 && nodes <= BenchCommand.MAX_NODES,
        "--nodes must be from 1 to " + BenchCommand.MAX_NODES);
    Address address = NodeMachineOptions.driver(this, "--driver", driver);
    remark("Offering " + nodes + " nodes to the driver at " + address);
    Worker.serve(address, nodes, here.machine(this, Jvm.current(), nodes));
    remark("The driver has left.");
    return true;
  }
}

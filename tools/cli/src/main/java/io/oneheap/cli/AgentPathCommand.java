package io.oneheap.cli;

import io.oneheap.cluster.NodeSpec;
import picocli.CommandLine.Command;

@Command(
    name = "agent-path",
    description = "Prints the agent jar, which is also enough to compile against.")
final class AgentPathCommand extends Subcommand {
  @Override
  boolean run() {
    print(NodeSpec.agentJar().toString());
    return true;
  }
}

package io.oneheap.systemtests.basics;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.HeapSetupException;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.cluster.Ports;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.Program.Outcome;
import org.junit.jupiter.api.Test;

/** The first two mistakes of a user who runs the README's program. */
class SetupErrorsIT {
  private static final String AGENT = NodeSpec.agentJar().toString();
  private static final String PROGRAM = "examples/tickets/Tickets.java";

  private final String nobody = Ports.HOST + ":" + Ports.free(1);

  @Test
  void missingAgentIsNamedWithItsRemedy() {
    Outcome outcome =
        Program.java(Program.ROOT, "-Doneheap.servers=" + nobody, "-cp", AGENT, PROGRAM).finish();

    assertThat(outcome.exitCode()).isEqualTo(1);
    assertThat(outcome.err())
        .contains(HeapSetupException.class.getName(), "agent is not loaded", "-javaagent:");
  }

  @Test
  void noServerIsNamedWithItsAddressAndRemedy() {
    Outcome outcome =
        Program.java(
                Program.ROOT,
                "-javaagent:" + AGENT + "=packages=tickets",
                "-Doneheap.servers=" + nobody,
                "-cp",
                AGENT,
                PROGRAM)
            .finish();

    assertThat(outcome.exitCode()).isEqualTo(1);
    assertThat(outcome.err()).contains(HeapSetupException.class.getName(), nobody, "oneheap up");
  }
}

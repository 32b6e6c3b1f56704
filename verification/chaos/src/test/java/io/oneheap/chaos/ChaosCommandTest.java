package io.oneheap.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class ChaosCommandTest {
  @ParameterizedTest
  @CsvSource({
    "--stripes=9, --stripes must be from 1 to 8",
    "--stripes=0, --stripes must be from 1 to 8",
    "--faults=STRIPE_DOWN, STRIPE_DOWN needs --stripes 2 or more",
    "--seconds=0, --seconds must be at least 1",
    "--faults=METEOR, ACTIVE_KILLED"
  })
  void aBadOptionIsRefusedBeforeAnythingStarts(String option, String explanation) {
    StringWriter errors = new StringWriter();
    int exit = new CommandLine(new ChaosCommand()).setErr(new PrintWriter(errors)).execute(option);
    assertThat(exit).isEqualTo(CommandLine.ExitCode.USAGE);
    assertThat(errors.toString().lines().findFirst().orElseThrow()).contains(explanation);
  }
}

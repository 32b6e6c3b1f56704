package io.oneheap.stresstests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.openjdk.jcstress.Main;
import org.openjdk.jcstress.infra.runners.TestList;

/** Runs the races under jcstress. */
class MemoryOrderingTest {
  /** Naming the options also keeps jcstress from trying every compiler in turn. */
  private static final String FORK_OPTIONS =
      String.join(
          " ",
          "-XX:-TieredCompilation",
          "--add-opens=java.base/java.lang=ALL-UNNAMED",
          "--add-exports=java.base/jdk.internal.access=ALL-UNNAMED",
          "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED");

  private static final String STOPS_A_THREAD = "WriteByTheMaker";

  @Test
  @Timeout(3600)
  void noRaceHasAForbiddenOutcome() throws Exception {
    // Stopping a thread takes milliseconds on busy cores, and jcstress allows 30 s for a round. So
    // that race has twenty rounds of 512 samples at a time, where the others have one of 10,240.
    String report =
        race("-t", STOPS_A_THREAD, "-iters", "20", "-strideCount", "2")
            + race("-t", "^(?!.*" + STOPS_A_THREAD + ")", "-iters", "1");

    // It also exits with 0 if it runs nothing, as on a machine with one core.
    assertThat(TestList.tests())
        .isNotEmpty()
        .allSatisfy(test -> assertThat(report).contains("[OK] " + test));
  }

  /** Returns the report of a run that passed. */
  private static String race(String... options) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(List.of("-v -c 2 -f 1 -fsm 1 -sc false -af NONE".split(" ")));
    String millisPerRace = System.getProperty("stress.millis", "1000");
    command.addAll(List.of("-time", millisPerRace, "-jvmArgs", FORK_OPTIONS));
    command.addAll(List.of(options));
    Path log = Path.of("target/jcstress.log");
    Process jcstress =
        new ProcessBuilder(command)
            .directory(log.getParent().toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      int status = jcstress.waitFor();
      String report = Files.readString(log);
      assertThat(status).as(report).isZero();
      return report;
    } finally {
      jcstress.destroy();
    }
  }
}

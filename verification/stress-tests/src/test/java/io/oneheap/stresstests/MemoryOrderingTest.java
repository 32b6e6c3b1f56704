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

/** One race stops a thread for each sample. Where that thread has no core, jcstress times out. */
class MemoryOrderingTest {
  /** Naming the options also keeps jcstress from trying every compiler in turn. */
  private static final String FORK_OPTIONS =
      String.join(
          " ",
          "-XX:-TieredCompilation",
          "--add-opens=java.base/java.lang=ALL-UNNAMED",
          "--add-exports=java.base/jdk.internal.access=ALL-UNNAMED",
          "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED");

  @Test
  @Timeout(3600)
  void noRaceHasAForbiddenOutcome() throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(List.of("-v -c 2 -f 1 -fsm 1 -iters 1 -sc false -af NONE".split(" ")));
    String millisPerRace = System.getProperty("stress.millis", "1000");
    command.addAll(List.of("-time", millisPerRace, "-jvmArgs", FORK_OPTIONS));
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
      // It also exits with 0 if it runs nothing, as on a machine with one core.
      assertThat(TestList.tests())
          .isNotEmpty()
          .allSatisfy(test -> assertThat(report).contains("[OK] " + test));
    } finally {
      jcstress.destroy();
    }
  }
}

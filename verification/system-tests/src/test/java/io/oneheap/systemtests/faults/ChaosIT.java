package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.Await;
import io.oneheap.systemtests.harness.Program;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("busy")
class ChaosIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int SERVERS = 3;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShortRunKeepsEveryPromiseAndLeavesNothing(boolean optimized) {
    String out =
        Program.oneheap(
                Program.ROOT, "chaos", "--seconds=20", "--seed=1", "--optimized=" + optimized)
            .finish()
            .succeeded()
            .out();

    for (String promise :
        List.of(
            "saved",
            "once",
            "whole",
            "moment",
            "counted",
            "sound",
            "fresh",
            "exclusive",
            "queued",
            "scheduled",
            "cached",
            "watched",
            "clean",
            "recent",
            "entries",
            "fenced",
            "truthful",
            "intact",
            "woken",
            "quiet",
            "recovering")) {
      assertThat(out).containsPattern("kept +[\\d,]+ cases +" + promise);
    }
    assertThat(directoryNamedIn(out)).doesNotExist();
  }

  @Test
  void aStripeThatIsDownBreaksNoPromiseAndSparesTheOther() {
    String out =
        Program.oneheap(
                Program.ROOT,
                "chaos",
                "--stripes=2",
                "--faults=STRIPE_DOWN",
                "--seconds=1",
                "--seed=1")
            .finish()
            .succeeded()
            .out();

    for (String promise :
        List.of("saved", "whole", "moment", "fresh", "watched", "refusing", "spared")) {
      assertThat(out).containsPattern("kept +[\\d,]+ cases +" + promise);
    }
    assertThat(out)
        .containsPattern("(?m)^[1-9][\\d,]* saved transfers and [1-9][\\d,]* unlocked readers")
        .containsPattern("(?m)^[1-9][\\d,]* parts were prepared");
  }

  @Test
  void anInterruptedRunLeavesNothing() {
    try (Program chaos = Program.oneheap(Program.ROOT, "chaos")) {
      chaos.awaitOutput("a new heap in");
      Await.within(PATIENCE, () -> chaos.handle().descendants().count() > SERVERS);
      List<ProcessHandle> children = chaos.handle().descendants().toList();
      chaos.handle().destroy();
      Program.Outcome outcome = chaos.finish();

      assertThat(outcome.exitCode()).isNotZero();
      assertThat(outcome.out()).doesNotContain("BROKEN");
      assertThat(directoryNamedIn(outcome.out())).doesNotExist();
      Await.within(PATIENCE, () -> children.stream().noneMatch(ProcessHandle::isAlive));
      assertThat(children).isNotEmpty().noneMatch(ProcessHandle::isAlive);
    }
  }

  private static Path directoryNamedIn(String out) {
    Matcher named = Pattern.compile("a new heap in (.+)").matcher(out);
    assertThat(named.find()).as(out).isTrue();
    return Path.of(named.group(1));
  }
}

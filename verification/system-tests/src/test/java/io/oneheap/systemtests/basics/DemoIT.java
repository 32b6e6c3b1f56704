package io.oneheap.systemtests.basics;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.Await;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.Program.Outcome;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  private static final String FIRST_SECOND = "  1 s ";
  private static final int SERVERS_AND_NODES = 6;

  @TempDir Path scratch;

  @Test
  void demoSurvivesBothKillsAuditsAndCleansUp() {
    try (Program demo = demo()) {
      List<ProcessHandle> children = childrenInMidRun(demo);

      assertThat(demo.finish().succeeded().out())
          .containsSubsequence(">>> kill-node", ">>> kill-active", "Audit: ok", "No cart was lost")
          .containsPattern(
              "After kill-active: the longest stall was [\\d,]+ ms, with 0 exceptions");
      assertThat(children).noneMatch(DemoIT::isRunning);
      assertThat(scratch).isEmptyDirectory();
    }
  }

  /** A JVM treats TERM as it does Ctrl-C's INT, which a build in the background would ignore. */
  @Test
  void interruptedDemoCleansUpQuietly() {
    try (Program demo = demo()) {
      List<ProcessHandle> children = childrenInMidRun(demo);
      demo.handle().destroy();

      Outcome outcome = demo.finish();
      assertThat(outcome.exitCode()).isNotZero();
      assertThat(outcome.err()).doesNotContain("Exception", "oneheap:");
      assertThat(children).noneMatch(DemoIT::isRunning);
      assertThat(scratch).isEmptyDirectory();
    }
  }

  @Test
  void serversAndNodesEndByThemselvesWhenTheDemoIsKilled() {
    try (Program demo = demo()) {
      List<ProcessHandle> children = childrenInMidRun(demo);
      demo.handle().destroyForcibly();

      Await.within(Duration.ofMinutes(1), () -> children.stream().noneMatch(DemoIT::isRunning));
      assertThat(children).noneMatch(DemoIT::isRunning);
    }
  }

  private Program demo() {
    return Program.oneheap(Program.ROOT, "demo", "--dir", scratch.toString());
  }

  private static List<ProcessHandle> childrenInMidRun(Program demo) {
    demo.awaitOutput("Running booking");
    List<ProcessHandle> children = demo.handle().children().toList();
    assertThat(children).hasSize(SERVERS_AND_NODES);
    demo.awaitOutput(FIRST_SECOND);
    return children;
  }

  /** An orphan that nothing reaps still counts as alive, but has no command. */
  private static boolean isRunning(ProcessHandle process) {
    return process.info().command().isPresent();
  }
}

package io.oneheap.systemtests.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.HeapSetupException;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Starts a program as a user does: the agent's jar, and the program's own classes. */
class SetupIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  @TempDir Path directory;

  static class Program {
    public static void main(String[] servers) {
      System.setProperty("oneheap.servers", "not an address");
      try {
        Heap.connect();
      } catch (HeapSetupException e) {
        System.out.println("first try: " + e.getMessage());
      }
      System.setProperty("oneheap.servers", servers[0]);
      Box box = Heap.connect().root("farewell", Box::new);
      Thread hook =
          new Thread(
              () -> {
                long start = System.nanoTime();
                while (System.nanoTime() - start < 300_000_000) {
                  box.set("leaving");
                }
                box.set("left");
              });
      Runtime.getRuntime().addShutdownHook(hook);
    }
  }

  private record Outcome(int status, String output) {}

  private Outcome run(String classPathPrefix, String... options) throws Exception {
    Path classes =
        Path.of(Program.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    List<String> command = new ArrayList<>(List.of(TestCluster.jvm().java().toString()));
    command.addAll(List.of(options));
    command.addAll(List.of("-cp", classPathPrefix + classes, Program.class.getName()));
    command.add(CLUSTER.servers().addresses());
    Path log = directory.resolve("output");
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
    } finally {
      process.destroyForcibly();
    }
    return new Outcome(process.exitValue(), Files.readString(log, UTF_8));
  }

  private static String agent(String options) {
    return "-javaagent:" + NodeSpec.agentJar() + options;
  }

  @Test
  void aFailedConnectCanBeRetriedAndShutdownHooksCanUseTheHeap() throws Exception {
    Outcome outcome = run("", agent("=packages=io.oneheap.systemtests"));
    assertThat(outcome.output()).startsWith("first try: -Doneheap.servers").hasLineCount(1);
    assertThat(outcome.status()).isZero();
    String farewell = CLUSTER.node().call(heap -> heap.root("farewell", Box::new).<String>get());
    assertThat(farewell).isEqualTo("left");
  }

  @Test
  void theJarOnTheClassPathAloneSaysToLoadTheAgent() throws Exception {
    Outcome outcome = run(NodeSpec.agentJar() + File.pathSeparator);
    assertThat(outcome.output()).contains(HeapSetupException.missingAgent().getMessage());
    assertThat(outcome.status()).isNotZero();
  }

  @Test
  void badOptionsStopTheJvmWithOneLine() throws Exception {
    Outcome outcome = run("", agent("=package=io.oneheap.systemtests"));
    assertThat(outcome.output()).hasLineCount(1).contains("does not start with \"packages=\"");
    assertThat(outcome.status()).isNotZero();
  }
}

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
import javax.tools.ToolProvider;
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
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(List.of("-cp", classPathPrefix + classes, Program.class.getName()));
    arguments.add(CLUSTER.servers().addresses());
    return java(arguments);
  }

  private Outcome java(List<String> arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(TestCluster.jvm().java().toString()));
    command.addAll(arguments);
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
  void aProgramInANamedModuleNeedsNoOpens() throws Exception {
    String program =
        """
        package tally;
        public class Tally {
          private int runs;
          public static void main(String[] args) {
            Tally tally = io.oneheap.Heap.connect().root("tally", Tally::new);
            synchronized (tally) {
              System.out.println("run " + ++tally.runs);
            }
          }
        }
        """;
    String module = directory.resolve("tally").toString();
    String[] javac = {
      "-proc:none",
      "--release=17",
      "--add-reads=tally=ALL-UNNAMED",
      "--class-path=" + NodeSpec.agentJar(),
      "-d",
      module,
      Files.writeString(directory.resolve("module-info.java"), "module tally {}").toString(),
      Files.writeString(directory.resolve("Tally.java"), program).toString()
    };
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, javac)).isZero();
    String servers = "-Doneheap.servers=" + CLUSTER.servers().addresses();
    List<String> arguments =
        List.of(agent("=packages=tally"), servers, "-p", module, "-m", "tally/tally.Tally");
    assertThat(java(arguments).output()).contains("run 1");
    assertThat(java(arguments).output()).contains("run 2");
  }

  @Test
  void badOptionsStopTheJvmWithOneLine() throws Exception {
    Outcome outcome = run("", agent("=package=io.oneheap.systemtests"));
    assertThat(outcome.output()).hasLineCount(1).contains("does not start with \"packages=\"");
    assertThat(outcome.status()).isNotZero();
  }
}

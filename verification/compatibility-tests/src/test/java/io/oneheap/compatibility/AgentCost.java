package io.oneheap.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.work.Work;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.NodeSpec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints what the agent adds to a Spring Boot start, and to programs on unshared objects. It runs
 * only when named: see docs/reference/agent.md. Variants take turns, each in a new JVM.
 */
class AgentCost {
  private static final int RUNS = Integer.getInteger("runs", 5);
  private static final Jvm JVM =
      Jvm.current()
          .withJavaHome(Path.of(System.getProperty("child.java.home")))
          .plusOptions("-Xms1g", "-Xmx1g");

  /** Returns one run's time in milliseconds. */
  private interface Run {
    double with(List<String> options) throws Exception;
  }

  @Test
  void start() throws Exception {
    Map<String, List<String>> variants = variants("com.shop");
    variants.put("agent, no cache", List.of(variants.get("agent").get(0), "-Duser.home=none"));
    compare(
        "Spring Boot start",
        variants,
        options -> {
          long start = System.nanoTime();
          assertThat(java(options, "-jar", System.getProperty("boot.jar"))).contains("closed");
          return (System.nanoTime() - start) / 1e6;
        });
  }

  @Test
  void unshared(@TempDir Path directory) throws Exception {
    LocalCluster servers = LocalCluster.start(directory, ClusterSpec.defaults());
    try {
      Map<String, List<String>> variants = variants("com.work");
      for (String name : List.copyOf(variants.keySet()).subList(1, variants.size())) {
        String agent = variants.get(name).get(0);
        variants.put(
            name + ", sharing", List.of(agent, "-Doneheap.servers=" + servers.addresses()));
      }
      for (String program : System.getProperty("programs", "json,report,bits,compile").split(",")) {
        Set<String> answers = new HashSet<>();
        compare(program, variants, options -> work(program, options, answers));
        assertThat(answers).hasSize(1);
      }
    } finally {
      servers.killAll();
    }
  }

  private static double work(String program, List<String> options, Set<String> answers)
      throws Exception {
    String[] result =
        java(
                options,
                "-XX:+AlwaysPreTouch", // Or the first rounds pay for the heap's pages.
                "-cp",
                System.getProperty("java.class.path"),
                Work.class.getName(),
                program,
                System.getProperty("seconds", "20"),
                "../../common/protocol/src/main/java")
            .lines()
            .reduce((first, second) -> second)
            .orElseThrow()
            .split(" ");
    answers.add(result[0]);
    return Double.parseDouble(result[1]);
  }

  private static Map<String, List<String>> variants(String named) {
    Map<String, List<String>> variants = new LinkedHashMap<>();
    variants.put("no agent", List.of());
    String baseline = System.getProperty("baseline.jar");
    if (baseline != null) {
      variants.put("baseline", List.of("-javaagent:" + baseline + "=packages=" + named));
    }
    variants.put("agent", List.of("-javaagent:" + NodeSpec.agentJar() + "=packages=" + named));
    return variants;
  }

  private static void compare(String title, Map<String, List<String>> variants, Run run)
      throws Exception {
    Map<String, List<Long>> micros = new LinkedHashMap<>();
    for (int i = 0; i < RUNS; i++) {
      for (Map.Entry<String, List<String>> variant : variants.entrySet()) {
        long time = Math.round(1000 * run.with(variant.getValue()));
        micros.computeIfAbsent(variant.getKey(), any -> new ArrayList<>()).add(time);
      }
    }
    micros.values().forEach(times -> times.sort(null));
    double plain = micros.get("no agent").get(RUNS / 2);
    micros.forEach(
        (name, times) ->
            System.out.printf(
                "%-18s %-18s %9.2f ms %+6.1f%%  (%.2f to %.2f)%n",
                title,
                name,
                times.get(RUNS / 2) / 1e3,
                100 * (times.get(RUNS / 2) / plain - 1),
                times.get(0) / 1e3,
                times.get(RUNS - 1) / 1e3));
  }

  /** Runs a program to its end, and returns all that it printed. */
  private static String java(List<String> options, String... program) throws Exception {
    List<String> command = new ArrayList<>(List.of(JVM.java().toString()));
    command.addAll(JVM.plusOptions(options).options());
    command.addAll(List.of(program));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().remove("XDG_CACHE_HOME");
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output.strip();
  }
}

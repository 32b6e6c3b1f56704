package io.oneheap.chaos;

import io.oneheap.chaos.check.Verdicts;
import io.oneheap.chaos.faults.Nemesis;
import io.oneheap.chaos.faults.Scenario;
import io.oneheap.chaos.load.Placement;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.NodeSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code oneheap chaos}. */
@Command(
    name = "chaos",
    description = {
      "Runs load with random faults on real processes, and checks every promise.",
      "Exits with 0 only if none is broken. Otherwise it keeps the record and the logs."
    })
public final class ChaosCommand implements Callable<Integer> {
  /** A longer run starts afresh this often, which bounds the record and the checker's memory. */
  private static final int ROUND_SECONDS = 60;

  /** Each takes three server processes, on one machine. */
  private static final int MOST_STRIPES = 8;

  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  CommandSpec spec;

  @Option(
      names = "--seconds",
      description = "For how long faults begin. Default: ${DEFAULT-VALUE}.")
  int seconds = ROUND_SECONDS;

  @Option(names = "--seed", description = "Chooses the faults and the calls. Default: random.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--stripes", description = "How many stripes share the heap. Default: 1.")
  int stripes = 1;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "Play only these: ${COMPLETION-CANDIDATES}.")
  List<Scenario> scenarios = List.of();

  // Puts handshakes and encrypted links under the faults too; what more that finds was not
  // measured. Off, as for any cluster on loopback. Turn it on after a change to the transport or to
  // credentials. See journal/decisions/security.md.
  @Option(names = "--tls", description = "Puts mutual TLS on every link.")
  boolean tls;

  // Shows races that only optimized code has. Off, since a dozen JVMs that compile at once starve a
  // small machine. Turn it on after a change to code that threads share. See
  // journal/decisions/one-test-queue.md.
  @Option(
      names = "--optimized",
      description = "Runs the JVMs as in production: with the optimizing compiler, and G1.")
  boolean optimized;

  @Override
  public Integer call() throws IOException {
    if (stripes < 1 || stripes > MOST_STRIPES) {
      throw new ParameterException(
          spec.commandLine(), "--stripes must be from 1 to " + MOST_STRIPES + ".");
    }
    for (Scenario scenario : scenarios) {
      if (!scenario.suits(stripes)) {
        throw new ParameterException(spec.commandLine(), scenario + " needs --stripes 2 or more.");
      }
    }
    if (seconds < 1) {
      throw new ParameterException(spec.commandLine(), "--seconds must be at least 1.");
    }
    NodeSpec.agentJar(); // A missing agent is the user's to fix, and no broken promise.
    PrintWriter out = spec.commandLine().getOut();
    List<Scenario> all = Stream.of(Scenario.values()).filter(one -> one.suits(stripes)).toList();
    Nemesis nemesis = new Nemesis(scenarios.isEmpty() ? all : scenarios, seed);
    Verdicts verdicts = new Verdicts();
    out.println("Seed " + seed);
    for (int left = seconds; left > 0 && verdicts.broken().isEmpty(); left -= ROUND_SECONDS) {
      int length = Math.min(left, ROUND_SECONDS);
      // The killed nodes hold up collection for half a minute, so that is awaited once at most.
      boolean awaitsFreeing = left == length && seconds >= ROUND_SECONDS;
      new Round(seed + left, new Placement(stripes), jvm(), tls, verdicts, out)
          .run(nemesis, Duration.ofSeconds(length), awaitsFreeing);
    }
    verdicts.lines().forEach(out::println);
    boolean kept = verdicts.broken().isEmpty();
    out.println(
        kept ? "No promise was broken." : "Broken with seed " + seed + ": " + verdicts.broken());
    return kept ? 0 : 1;
  }

  private Jvm jvm() {
    Jvm small = Jvm.current().plusOptions("-Xmx512m");
    return optimized
        ? small.plusOptions("-XX:+UseG1GC")
        : small.plusOptions("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");
  }
}

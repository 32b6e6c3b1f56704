package io.oneheap.simulator;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs many seeds side by side, or replays one with its trace. */
@Command(name = "simulate", description = "Runs the real cores under random faults.")
public final class SimulatorMain implements Callable<Integer> {
  private static final int TRACE_LINES = 150;
  private static final int KINDS_LISTED = 40;
  private static final int SEEDS_LISTED = 5;

  @Option(names = "--seeds", description = "How many seeds to run (default: ${DEFAULT-VALUE}).")
  long seeds = 1000;

  @Option(names = "--from", description = "The first seed (default: ${DEFAULT-VALUE}).")
  long from;

  @Option(
      names = "--stripes",
      split = ",",
      description = "How many stripes. Seeds take turns through a list such as 2,3,4 (default: 1).")
  List<Integer> stripes = List.of(1);

  @Option(names = "--threads", description = "How many to run at once (default: one a core).")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--replay", description = "Run only this seed, and print its whole trace.")
  @Nullable Long replay;

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean help;

  @Spec @Nullable CommandSpec spec;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulatorMain()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    PrintWriter out = Objects.requireNonNull(spec).commandLine().getOut();
    if (replay != null) {
      RandomRun.run(replay, stripesFor(replay), out::println);
      out.println("Seed " + replay + " kept every promise.");
      return 0;
    }
    long startNanos = System.nanoTime();
    Map<String, Long> counts = new ConcurrentSkipListMap<>();
    ConcurrentSkipListMap<Long, Throwable> failures = new ConcurrentSkipListMap<>();
    AtomicLong next = new AtomicLong(from);
    Callable<Object> worker =
        Executors.callable(
            () -> {
              for (long seed; (seed = next.getAndIncrement()) < from + seeds; ) {
                try {
                  RandomRun.run(seed, stripesFor(seed), null)
                      .forEach((what, n) -> counts.merge(what, n, Long::sum));
                } catch (RuntimeException e) {
                  failures.put(seed, e);
                }
              }
            });
    ExecutorService pool = Executors.newFixedThreadPool(threads);
    try {
      for (Future<Object> done : pool.invokeAll(Collections.nCopies(threads, worker))) {
        done.get();
      }
    } finally {
      pool.shutdownNow();
    }
    counts.forEach((what, count) -> out.printf(Locale.ROOT, "%,15d  %s%n", count, what));
    if (!failures.isEmpty()) {
      out.println(explain(failures.firstKey(), stripesFor(failures.firstKey())));
      listByKind(failures, out);
    }
    long seconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
    out.printf(Locale.ROOT, "%,d of %,d seeds failed, in %d s.%n", failures.size(), seeds, seconds);
    return failures.isEmpty() ? 0 : 1;
  }

  /** Failures are of one kind if their messages differ only in numbers. */
  private static void listByKind(SortedMap<Long, Throwable> failures, PrintWriter out) {
    Map<String, List<Long>> kinds = new LinkedHashMap<>();
    failures.forEach(
        (seed, failure) -> {
          String kind = failure.toString().replaceAll("[-0-9, ]+", "#");
          kinds.computeIfAbsent(kind, first -> new ArrayList<>()).add(seed);
        });
    for (List<Long> alike : kinds.values().stream().limit(KINDS_LISTED).toList()) {
      List<Long> others = alike.subList(1, Math.min(alike.size(), SEEDS_LISTED));
      out.printf(
          Locale.ROOT,
          "Seed %d (%d in all, also %s): %s%n",
          alike.get(0),
          alike.size(),
          others,
          failures.get(alike.get(0)));
    }
  }

  private int stripesFor(long seed) {
    return stripes.get(Math.floorMod(seed, stripes.size()));
  }

  /** Runs a failing seed again, and returns the end of its trace and how to get the rest. */
  static String explain(long seed, int stripes) {
    List<String> lines = new ArrayList<>();
    try {
      RandomRun.run(seed, stripes, lines::add);
      lines.add("It passed this time, so something in the run does not depend on the seed alone.");
    } catch (RuntimeException e) {
      lines.add(e.toString());
    }
    lines.add(
        "Replay: java -jar verification/simulator/target/oneheap-simulator.jar --stripes %d --replay %d"
            .formatted(stripes, seed));
    return String.join("\n", lines.subList(Math.max(0, lines.size() - TRACE_LINES), lines.size()));
  }
}

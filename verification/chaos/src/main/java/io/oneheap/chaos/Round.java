package io.oneheap.chaos;

import io.oneheap.chaos.check.Checker;
import io.oneheap.chaos.check.Promise;
import io.oneheap.chaos.check.Verdicts;
import io.oneheap.chaos.faults.Nemesis;
import io.oneheap.chaos.faults.Stage;
import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.CallFile;
import io.oneheap.chaos.history.Fault;
import io.oneheap.chaos.history.FinalHeap;
import io.oneheap.chaos.history.History;
import io.oneheap.chaos.history.Kind;
import io.oneheap.chaos.history.Layout;
import io.oneheap.chaos.load.Placement;
import io.oneheap.chaos.load.ShippedCounts;
import io.oneheap.cluster.ClusterException;
import io.oneheap.cluster.Directories;
import io.oneheap.cluster.Jvm;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** One heap's life: load, faults, audit and check. It leaves files only if a promise is broken. */
final class Round {
  private final Path directory;
  private final Stage stage;
  private final Placement placement;
  private final Verdicts verdicts;
  private final PrintWriter out;
  private final List<Fault> faults = new ArrayList<>();

  Round(long seed, Placement placement, Jvm jvm, boolean tls, Verdicts verdicts, PrintWriter out)
      throws IOException {
    this.directory = Files.createTempDirectory("oneheap-chaos-");
    this.stage = new Stage(directory, seed, placement, jvm, tls);
    this.placement = placement;
    this.verdicts = verdicts;
    this.out = out;
  }

  void run(Nemesis nemesis, Duration length, boolean awaitsFreeing) throws IOException {
    Thread onInterrupt = new Thread(this::discard);
    Runtime.getRuntime().addShutdownHook(onInterrupt);
    out.println(length.toSeconds() + " s of faults on a new heap in " + directory);
    try (stage) {
      if (endure(nemesis, length)) {
        check();
      }
      if (awaitsFreeing && verdicts.broken().isEmpty()) {
        out.println("Removing the root, and waiting for the garbage to go");
        succeeds(
            () -> verdicts.expect(Promise.FREED, stage.freesTheBank(), () -> "objects remain"));
      }
    } finally {
      removeHookOrAwaitExit(onInterrupt);
      if (verdicts.broken().isEmpty()) {
        discard();
      }
    }
    if (!verdicts.broken().isEmpty()) {
      Files.write(directory.resolve("faults.txt"), faults.stream().map(Fault::toString).toList());
      out.println("The record, logs and disks are in " + directory);
    }
  }

  /** Returns whether there is a final heap to check. It may outlast a crash, and explain it. */
  private boolean endure(Nemesis nemesis, Duration length) {
    if (!succeeds(stage::start)) {
      return false;
    }
    long startNanos = System.nanoTime();
    boolean recovered;
    do {
      recovered = succeeds(() -> nemesis.strike(stage, this::report));
      if (recovered) {
        verdicts.expect(Promise.RECOVERING, true, String::new);
      }
    } while (recovered && System.nanoTime() - startNanos < length.toNanos());
    return succeeds(stage::audit);
  }

  private boolean succeeds(Runnable step) {
    try {
      step.run();
      return true;
    } catch (ClusterException e) {
      verdicts.expect(Promise.RECOVERING, false, e::toString);
      return false;
    }
  }

  private void report(Fault fault) {
    faults.add(fault);
    out.printf(
        "%5.1f s to %5.1f s  %s%n",
        fault.span().fromMicros() / 1e6, fault.span().untilMicros() / 1e6, fault.description());
  }

  private void check() throws IOException {
    List<Call> calls = CallFile.readAll(directory);
    out.printf(
        "Checking %,d calls: %s%n",
        calls.size(),
        calls.stream()
            .collect(Collectors.groupingBy(Call::outcome, TreeMap::new, Collectors.counting())));
    out.printf(
        "%,d sections were shipped to their lock's holder%n", ShippedCounts.total(directory));
    Layout layout = placement.layout();
    if (placement.stripes() > 1) {
      reportSpanning(calls, layout);
    }
    FinalHeap heap = FinalHeap.read(directory);
    Checker.check(new History(calls, faults, heap, layout, Stage.TIMEOUT), verdicts);
  }

  private void reportSpanning(List<Call> calls, Layout layout) {
    out.printf(
        "%,d saved transfers and %,d unlocked readers spanned stripes%n%s%n",
        calls.stream()
            .filter(call -> call.isAcknowledged() && layout.stripesWrittenBy(call).count() > 1)
            .count(),
        calls.stream()
            .filter(call -> call.kind() != Kind.WRITE && layout.stripesReadBy(call).count() > 1)
            .count(),
        stage.describeParts());
  }

  /** After Ctrl-C this thread must not blame OneHeap for the killed processes, so it waits. */
  private static void removeHookOrAwaitExit(Thread onInterrupt) {
    try {
      Runtime.getRuntime().removeShutdownHook(onInterrupt);
    } catch (IllegalStateException shuttingDown) {
      System.exit(1); // Blocks until the shutdown under way has finished.
    }
  }

  private void discard() {
    stage.close();
    Directories.delete(directory);
  }
}

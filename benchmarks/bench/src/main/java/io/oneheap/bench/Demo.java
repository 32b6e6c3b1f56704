package io.oneheap.bench;

import io.oneheap.bench.rig.Machine;
import io.oneheap.bench.rig.Subject;
import io.oneheap.bench.workload.Scale;
import io.oneheap.bench.workload.WorkloadKind;
import io.oneheap.cluster.Jvm;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** The booking job with two crashes in it, small enough for a two-core laptop. */
public final class Demo {
  private static final int NODES = 3;

  /** Enough that callers who wait for a dead node's locks leave threads for the others. */
  private static final int THREADS = 128;

  private static final int SESSIONS = 1500;
  private static final double REQUESTS_PER_SECOND = 450;
  private static final int SECONDS = 15;
  private static final Map<Integer, Fault> FAULTS =
      Map.of(3, Fault.KILL_NODE, 10, Fault.KILL_ACTIVE);

  private Demo() {}

  /** Runs in a new directory under {@code parent}, and returns whether the audit passed. */
  public static boolean run(Path parent, int stripes, boolean plain, Consumer<String> out) {
    out.accept(
        """
        Larkspur Rail books seats on %d nodes, which share %d sessions of 10 KB as plain Java \
        objects.
        In mid-run a node is killed, and then the active server. Ctrl-C stops and cleans up.
        """
            .formatted(NODES, SESSIONS));
    Result result = new Benchmark(settings(parent, stripes, plain), out).run();
    out.accept("");
    Report report = new Report(result, out);
    report.printFaults(result.headline());
    report.printAudit();
    if (result.passed()) {
      out.accept(
          "No cart was lost: all %d seats in carts match their seat maps, the dead node's too."
              .formatted(result.seatsInCarts()));
    }
    return result.passed();
  }

  private static Settings settings(Path parent, int stripes, boolean plain) {
    // Six JVMs that each ran the optimising compiler would keep two cores busy for the whole demo.
    Jvm small = Jvm.quick().plusOptions("-Xmx384m");
    long seed = ThreadLocalRandom.current().nextInt();
    Scale scale = new Scale(NODES, THREADS, SESSIONS, seed, plain);
    return new Settings(
        WorkloadKind.BOOKING,
        scale,
        new Settings.WarmUp(0, 0),
        Plan.of(
                WorkloadKind.BOOKING,
                scale,
                SECONDS,
                List.of(THREADS),
                List.of(REQUESTS_PER_SECOND))
            .withFaults(FAULTS),
        Subject.local(stripes),
        new Machine(small, small, parent, /* keep= */ false));
  }
}

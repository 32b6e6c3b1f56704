package io.oneheap.simulator.replication;

import io.oneheap.simulator.replication.ReplicationRun.Outcome;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs many seeds on all cores: {@code ReplicationSweep FIRST_SEED COUNT}. */
public final class ReplicationSweep {
  private static final int FAILURES_SHOWN = 5;

  private final AtomicLong failures = new AtomicLong();
  private final LongAdder records = new LongAdder();
  private final LongAdder faults = new LongAdder();
  private final LongAdder badDisks = new LongAdder();

  private ReplicationSweep() {}

  public static void main(String[] args) {
    if (args.length != 2 || !Stream.of(args).allMatch(arg -> arg.matches("\\d{1,18}"))) {
      System.err.println("Usage: ReplicationSweep FIRST_SEED COUNT");
      System.exit(2);
    }
    long first = Long.parseLong(args[0]);
    long count = Long.parseLong(args[1]);
    ReplicationSweep sweep = new ReplicationSweep();
    LongStream.range(first, first + count).parallel().forEach(sweep::run);
    System.out.printf(
        "%s of %d seeds failed; %s saved records, %s faults, %s bad disks%n",
        sweep.failures, count, sweep.records, sweep.faults, sweep.badDisks);
    System.exit(sweep.failures.get() == 0 ? 0 : 1);
  }

  private void run(long seed) {
    try {
      Outcome outcome = ReplicationRun.run(seed);
      records.add(outcome.records());
      faults.add(outcome.faults());
      badDisks.add(outcome.badDisks());
    } catch (RuntimeException | AssertionError e) {
      if (failures.incrementAndGet() <= FAILURES_SHOWN) {
        System.out.println("Seed " + seed + ": " + e + " at " + List.of(e.getStackTrace()));
      }
    }
  }
}

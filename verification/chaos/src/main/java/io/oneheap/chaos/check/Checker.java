package io.oneheap.chaos.check;

import io.oneheap.chaos.history.History;

/** Runs every check on a history. */
public final class Checker {
  /** The documented length of a lease. */
  static final long LEASE_MICROS = 3_000_000;

  private Checker() {}

  /** Adds the history's cases to {@code verdicts}. */
  public static void check(History history, Verdicts verdicts) {
    Evidence evidence = new Evidence(history);
    new WriteCheck(evidence, verdicts).run();
    new ReadCheck(evidence, verdicts).run();
    new CountCheck(evidence, verdicts).run();
    new EntryCheck(evidence, verdicts).run();
    new QueueCheck(evidence, verdicts).run();
    new ChoreCheck(history, verdicts).run();
    new CacheCheck(history, verdicts).run();
    new WatchCheck(history, verdicts).run();
    new SparedCheck(evidence, verdicts).run();
    new FaultCheck(history, verdicts).run();
  }
}

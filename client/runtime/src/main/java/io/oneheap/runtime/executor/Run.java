package io.oneheap.runtime.executor;

import io.oneheap.node.section.BusyValues;
import io.oneheap.runtime.stored.Job;

/**
 * One run of a job that this node means to make. {@link Workers} hands it from thread to thread.
 */
final class Run {
  final Sheet sheet;
  final Job<?> job;
  final long dueNanos;

  /** When it is due by this node's clock, which may be behind that of the node that filed it. */
  final long dueHereNanos;

  /** When to try it next. */
  long atNanos;

  /** Orders the runs of one time as they came. */
  long number;

  final BusyValues busyValues = new BusyValues();
  int faults;
  int mishaps;
  boolean hasWaitedForOthers;

  /** Whether this node lacks a class of its task. */
  boolean isUnreadable;

  /** Whether its job counts a start by this node, which {@link LostStarts} has yet to take back. */
  volatile boolean isCounted;

  Run(Sheet sheet, Job<?> job, long dueNanos) {
    this(sheet, job, dueNanos, dueNanos);
  }

  Run(Sheet sheet, Job<?> job, long dueNanos, long dueHereNanos) {
    this.sheet = sheet;
    this.job = job;
    this.dueNanos = dueNanos;
    this.dueHereNanos = dueHereNanos;
    atNanos = dueHereNanos;
  }

  Leftovers.Key key() {
    return new Leftovers.Key(job.handle().id(), dueNanos);
  }
}

package io.oneheap.runtime.executor;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.oneheap.BacklogHooks.Due;
import io.oneheap.runtime.coordination.HeapClock;
import io.oneheap.runtime.stored.Job;
import io.oneheap.runtime.stored.Page;
import io.oneheap.runtime.stored.Ticket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What this node knows of a page in its claim. An <i>own</i> sheet is of a page that the node is
 * filling with runs that are due soon, so it learns each as it is filed. Any other page is closed
 * and then read. Thread-safe.
 *
 * <p>Invariant: once it is read, each run of the page that is not over is in {@link #lines}, in
 * {@link #runs}, or due no earlier than {@link #leftNanos}.
 */
final class Sheet {
  /** A page that this node has left work on waits this long, so that another may take it. */
  private static final long REST_NANOS = SECONDS.toNanos(3);

  final Ticket ticket;
  final Page page;
  final boolean isOwn;
  final long madeNanos = HeapClock.nanos();

  /** Whether the agenda is known to have had it in this node's claim. */
  volatile boolean isListed;

  private final Deque<Line> lines = new ArrayDeque<>();
  private final Set<Run> runs = new HashSet<>();
  private long leftNanos = Long.MAX_VALUE;

  /** The first run that was left though this node can read it. */
  private long leftReadableNanos = Long.MAX_VALUE;

  private boolean hasMetUnreadable;
  private boolean isRead;
  private boolean isFilling;
  private boolean isGivenUp;

  /** A run that has not been handed to the workers. */
  record Line(int number, long dueNanos) {}

  Sheet(Ticket ticket, boolean isOwn) {
    this.ticket = ticket;
    this.isOwn = isOwn;
    page = ticket.page();
    isRead = isOwn;
    isFilling = isOwn;
    isListed = !isOwn;
  }

  synchronized boolean isRead() {
    return isRead;
  }

  /** It leaves the runs up to {@code unreadableNanos} to other nodes, without a look. */
  synchronized void read(long[] times, long unreadableNanos) {
    IntStream.range(0, times.length)
        .mapToObj(number -> new Line(number, times[number]))
        .filter(line -> line.dueNanos >= ticket.fromNanos())
        .sorted(Comparator.comparingLong(Line::dueNanos))
        .forEach(lines::add);
    while (!lines.isEmpty() && lines.getFirst().dueNanos <= unreadableNanos) {
      leftNanos = Math.min(leftNanos, lines.remove().dueNanos);
    }
    isRead = true;
  }

  synchronized List<Line> linesDueBy(long horizonNanos) {
    List<Line> due = new ArrayList<>();
    for (Line line : lines) {
      if (line.dueNanos > horizonNanos) {
        break;
      }
      due.add(line);
    }
    return due;
  }

  /** Takes the first line, whose run is over. */
  synchronized void skipLine() {
    lines.remove();
  }

  /** Takes the first line, whose run is to come. */
  synchronized Run runOfLine(Job<?> job) {
    return track(job, lines.remove().dueNanos);
  }

  /** Precedes filing a run on an own page. Returns null if it is too late for that. */
  synchronized @Nullable Run reserve(Job<?> job, long dueNanos) {
    return isFilling ? track(job, dueNanos) : null;
  }

  private Run track(Job<?> job, long dueNanos) {
    Run run = new Run(this, job, dueNanos);
    runs.add(run);
    return run;
  }

  synchronized void stopFilling() {
    isFilling = false;
  }

  /** The run has taken effect, or never will. */
  synchronized void end(Run run) {
    runs.remove(run);
  }

  /** The run is for another node to make. */
  synchronized void leave(Run run) {
    runs.remove(run);
    leftNanos = Math.min(leftNanos, run.dueNanos);
    hasMetUnreadable |= run.isUnreadable;
    if (!run.isUnreadable) {
      leftReadableNanos = Math.min(leftReadableNanos, run.dueNanos);
    }
  }

  /** If it has met an unreadable task, returns up to when every run is over or unreadable. */
  synchronized OptionalLong unreadableThrough() {
    return hasMetUnreadable && !isOwn
        ? OptionalLong.of(Math.min(nextNanos(), leftReadableNanos) - 1)
        : OptionalLong.empty();
  }

  private long nextNanos() {
    long next = lines.isEmpty() ? Long.MAX_VALUE : lines.getFirst().dueNanos;
    for (Run run : runs) {
      next = Math.min(next, run.dueNanos);
    }
    return next;
  }

  synchronized Due dueBy(long nowNanos) {
    return ExecutorBacklog.among(
        LongStream.concat(
            runs.stream().mapToLong(run -> run.dueNanos), lines.stream().mapToLong(Line::dueNanos)),
        nowNanos);
  }

  synchronized int runCount() {
    return runs.size();
  }

  synchronized boolean hasNothingBefore(long horizonNanos) {
    return isRead
        && !isFilling
        && runs.isEmpty()
        && (lines.isEmpty() || lines.getFirst().dueNanos > horizonNanos);
  }

  synchronized boolean isGivenUp() {
    return isGivenUp;
  }

  /** Returns the page's next ticket, or null if all its runs are over. */
  synchronized @Nullable Ticket giveUp(long nowNanos) {
    isGivenUp = true;
    isFilling = false;
    if (!isRead) {
      return ticket;
    } else if (lines.isEmpty() && runs.isEmpty() && leftNanos == Long.MAX_VALUE) {
      return null;
    }
    long next = nextNanos();
    long again = Math.max(leftNanos, nowNanos + REST_NANOS);
    return new Ticket(page, Math.min(next, leftNanos), Math.min(next, again));
  }
}

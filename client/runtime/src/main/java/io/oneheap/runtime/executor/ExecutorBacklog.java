package io.oneheap.runtime.executor;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.oneheap.BacklogHooks;
import io.oneheap.BacklogHooks.Due;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.coordination.HeapClock;
import io.oneheap.runtime.sharing.Hold;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.stored.Agenda;
import io.oneheap.runtime.stored.FailedTasks;
import io.oneheap.runtime.stored.Ticket;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What operators see of one executor on this node. It outlasts a shutdown. No run waits for it:
 * failures are saved a second's worth at a time, on a thread of their own. Thread-safe.
 */
final class ExecutorBacklog implements BacklogHooks.Backlog {
  private static final System.Logger LOG = System.getLogger(ExecutorBacklog.class.getName());

  /** A page that waits for less than this is only between two nodes. */
  private static final long LATE_NANOS = SECONDS.toNanos(2);

  /** Every node may be asked at once, and just when all are too busy. */
  private static final int SAMPLED_PAGES = 16;

  private static final int MOST_CHARS = 300;

  private final String executor;
  private final Supplier<FailedTasks> stored;
  private volatile List<Dispatcher> dispatchers = List.of();

  // Guarded by this.
  private final List<String> unsavedLines = new ArrayList<>();
  private long failed;
  private long handedOver;
  private boolean isSaving;

  ExecutorBacklog(String executor, Supplier<FailedTasks> stored) {
    this.executor = executor;
    this.stored = stored;
  }

  /** Takes the live list of the executor's latest start. */
  void follow(List<Dispatcher> latest) {
    dispatchers = latest;
  }

  @Override
  public String executor() {
    return executor;
  }

  @Override
  public Due claimed() {
    long now = HeapClock.nanos();
    return dispatchers.stream().map(each -> each.dueBy(now)).reduce(Due.NONE, Due::plus);
  }

  @Override
  public Due unclaimed() {
    long now = HeapClock.nanos();
    return dispatchers.stream().map(each -> late(each.agenda, now)).reduce(Due.NONE, Due::plus);
  }

  /** It reads no job, so it also counts those that were cancelled. */
  @SuppressWarnings("try")
  private static Due late(Agenda agenda, long nowNanos) {
    if (agenda.nextNanos() > nowNanos - LATE_NANOS) {
      return Due.NONE;
    }
    List<Ticket> tickets;
    try (Hold hold = new Hold(agenda.handle(), Mode.READ)) {
      tickets = agenda.waitingBy(nowNanos);
    }
    int sampled = Math.min(tickets.size(), SAMPLED_PAGES);
    Due due = Due.NONE;
    for (int i = 0; i < sampled; i++) {
      Ticket ticket = tickets.get((int) ((long) i * tickets.size() / sampled));
      long[] times = ticket.page().times();
      due = due.plus(among(Arrays.stream(times).filter(at -> at >= ticket.fromNanos()), nowNanos));
    }
    return new Due(due.count() * tickets.size() / Math.max(1, sampled), due.oldestNanos());
  }

  static Due among(LongStream times, long nowNanos) {
    var due = times.filter(time -> time <= nowNanos).summaryStatistics();
    return due.getCount() == 0 ? Due.NONE : new Due(due.getCount(), nowNanos - due.getMin());
  }

  @Override
  public synchronized long failed() {
    return failed;
  }

  void noteFailure(@Nullable Object task, Throwable failure) {
    String line =
        "%s %s threw %s"
            .formatted(
                Instant.now().truncatedTo(ChronoUnit.SECONDS),
                task == null ? "A task" : task.getClass().getName(),
                textOf(failure));
    synchronized (this) {
      failed++;
      if (unsavedLines.size() == FailedTasks.MOST_LINES) {
        unsavedLines.remove(0);
      }
      unsavedLines.add(line.substring(0, Math.min(line.length(), MOST_CHARS)));
      saveFailures();
    }
  }

  /** Call it now and then too, in case it could start no thread. */
  synchronized void saveFailures() {
    if (!isSaving && !unsavedLines.isEmpty()) {
      isSaving =
          Shared.node().health().lastingThread("oneheap-failed-" + executor, this::save).tryStart();
    }
  }

  private static String textOf(Throwable failure) {
    try {
      return failure.toString();
    } catch (RuntimeException | StackOverflowError e) {
      return failure.getClass().getName();
    }
  }

  private void save() {
    while (true) {
      List<String> lines;
      long count;
      synchronized (this) {
        if (unsavedLines.isEmpty()) {
          isSaving = false;
          return;
        }
        lines = List.copyOf(unsavedLines);
        unsavedLines.clear();
        count = failed - handedOver;
        handedOver = failed;
      }
      try {
        stored.get().add(count, lines);
      } catch (RuntimeException e) { // It may have been saved, so it is not tried again.
        LOG.log(WARNING, "`oneheap tasks` may miss " + count + " failures of " + executor, e);
      }
      LockSupport.parkNanos(SECONDS.toNanos(1));
    }
  }
}

package io.oneheap.runtime.executor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.NodeThread;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.coordination.HeapClock;
import io.oneheap.runtime.sharing.Hold;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.stored.Agenda;
import io.oneheap.runtime.stored.Page;
import io.oneheap.runtime.stored.Ticket;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Frees the jobs that have ended on an agenda's later pages, which no {@link Dispatcher} would look
 * at before they are due. A {@code cancel} then needs no page's lock.
 *
 * <p>It goes round those pages, on one node at a time. It rests for each job that it finds waiting,
 * so it works hard only where there is something to free. One thread at a time has its fields.
 */
@SuppressWarnings("try")
final class Tidying {
  /** An earlier page will soon be run, and dropped. */
  private static final long LATER_NANOS = MINUTES.toNanos(1);

  private static final long BETWEEN_ROUNDS_NANOS = SECONDS.toNanos(10);
  private static final long REST_FOR_WAITING_JOB_NANOS = MILLISECONDS.toNanos(2);

  private final Node node = Shared.node();
  private final String name;
  private final Agenda agenda;
  private final Workers workers;
  private final Failures failures;

  /** What is left of the group of tickets that it has come to. */
  private final Queue<Ticket> group = new ArrayDeque<>();

  private long groupNanos;
  private volatile long lastRoundNanos = System.nanoTime();
  private @Nullable NodeThread thread;

  Tidying(String name, Agenda agenda, Workers workers, Failures failures) {
    this.name = name;
    this.agenda = agenda;
    this.workers = workers;
    this.failures = failures;
  }

  /** For the dispatcher's thread. A round has its own, so that it makes no run late. */
  void startRoundIfDue() {
    if ((thread == null || !thread.isAlive())
        && System.nanoTime() - lastRoundNanos > BETWEEN_ROUNDS_NANOS
        && agenda.nextNanos() != Long.MAX_VALUE) {
      lastRoundNanos = System.nanoTime(); // In case no thread can be started.
      thread = node.health().lastingThread("oneheap-tidying-" + name, this::goRound);
      thread.tryStart();
    }
  }

  private void goRound() {
    try {
      Handle turn = node.guardOf(agenda.handle());
      Strand holder = node.newStrand();
      boolean goesOn = true;
      while (goesOn && !workers.isStopping() && node.acquireUnlessUsed(holder, turn, Mode.WRITE)) {
        try {
          goesOn = tidyNextPage();
        } finally {
          node.releaseSpent(holder, turn);
        }
      }
    } catch (RuntimeException e) {
      group.clear();
      failures.whileDispatching(e);
    } finally {
      lastRoundNanos = System.nanoTime();
    }
  }

  /** Returns false at the end of the round. */
  private boolean tidyNextPage() {
    if (group.isEmpty()) {
      long afterNanos = Math.max(groupNanos, HeapClock.nanos() + LATER_NANOS);
      try (Hold hold = new Hold(agenda.handle(), Mode.READ)) {
        group.addAll(agenda.groupAfter(afterNanos));
      }
    }
    Ticket ticket = group.poll();
    groupNanos = ticket == null ? 0 : ticket.atNanos();
    if (ticket != null) {
      LockSupport.parkNanos(tidy(ticket) * REST_FOR_WAITING_JOB_NANOS);
    }
    return ticket != null;
  }

  /** Returns how many of the page's runs are still to come. */
  private int tidy(Ticket ticket) {
    Page page = ticket.page();
    Page.Count seen = page.count();
    // A page that is in use waits for the next round.
    if ((seen.waiting() > 0 && seen.endedJobs() <= 1)
        || !node.acquireUnlessUsed(node.strand(), page.handle(), Mode.WRITE)) {
      return seen.waiting();
    }
    int waiting;
    try {
      waiting = page.dropEndedJobs();
    } finally {
      node.release(node.strand(), page.handle());
    }
    if (waiting == 0) {
      try (Hold hold = new Hold(agenda.handle(), Mode.WRITE)) {
        agenda.drop(ticket);
      }
    }
    return waiting;
  }
}

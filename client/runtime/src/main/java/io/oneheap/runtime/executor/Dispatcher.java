package io.oneheap.runtime.executor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.oneheap.BacklogHooks.Due;
import io.oneheap.CollectedException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.coordination.HeapClock;
import io.oneheap.runtime.sharing.Hold;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.stored.Agenda;
import io.oneheap.runtime.stored.Job;
import io.oneheap.runtime.stored.Page;
import io.oneheap.runtime.stored.Ticket;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps this node's claim on one agenda: it claims pages as their time comes, hands their runs to
 * the workers, and gives the pages back. It has its own thread and workers, so that a stripe which
 * is away holds up no other. Any thread may list a new page.
 */
@SuppressWarnings("try")
final class Dispatcher {
  /** Pages are claimed, and jobs fetched, this long before they are due. */
  static final long AHEAD_NANOS = SECONDS.toNanos(1);

  private static final long CLAIM_NANOS = SECONDS.toNanos(4);
  private static final long RENEWAL_NANOS = SECONDS.toNanos(1);
  private static final long TICK_NANOS = MILLISECONDS.toNanos(50);

  /** An own page is filled for this long, and a page is kept if it has a run within this time. */
  private static final long KEEP_NANOS = SECONDS.toNanos(10);

  /** Few, so that other nodes get their share. */
  private static final int PAGES_IN_A_VISIT = 4;

  /** With this many runs from claimed pages at its workers, a node claims no more. */
  private static final int MOST_RUNS = 4000;

  final Thread thread;
  final Agenda agenda;
  final Filing filing;
  final Workers workers;

  private final Node node = Shared.node();
  private final String claimant = UUID.randomUUID().toString();
  private final Failures failures;
  private final Tidying tidying;
  private final AdoptedRuns adopted = new AdoptedRuns();
  private final UnreadablePages unreadable = new UnreadablePages(System::nanoTime);
  private final Runnable afterStep;
  private final Map<Page, Sheet> sheets = new ConcurrentHashMap<>();

  /** Set while the claim may have a page that {@link #sheets} lacks. */
  private volatile boolean isUnsure;

  private long visitedNanos;

  Dispatcher(String name, Agenda agenda, Workers workers, Failures failures, Runnable afterStep) {
    this.agenda = agenda;
    this.workers = workers;
    this.afterStep = afterStep;
    this.failures = failures;
    filing = new Filing(this, workers);
    tidying = new Tidying(name, agenda, workers, failures);
    thread = node.health().lastingThread("oneheap-agenda-" + name, this::dispatch);
  }

  /** Has new pages wait for their time. */
  void list(List<Ticket> tickets) {
    try (Hold hold = lockAgenda()) {
      tickets.forEach(agenda::file);
    }
  }

  void adopt(Handle job, long dueNanos, long delayNanos) {
    adopted.add(job, dueNanos, delayNanos);
    LockSupport.unpark(thread);
  }

  /** Puts a new page in this node's claim. */
  Sheet listOwn(Ticket ticket) {
    Sheet sheet = new Sheet(ticket, true);
    sheets.put(sheet.page, sheet);
    try (Hold hold = lockAgenda()) {
      agenda.give(claimant, ticket);
      agenda.renew(claimant, HeapClock.nanos() + CLAIM_NANOS);
    } catch (RuntimeException | Error e) {
      sheets.remove(sheet.page);
      isUnsure = true;
      throw e;
    }
    sheet.isListed = true;
    return sheet;
  }

  /** Returns the runs in this node's claim that are due. Any thread may ask. */
  Due dueBy(long nowNanos) {
    return sheets.values().stream().map(sheet -> sheet.dueBy(nowNanos)).reduce(Due.NONE, Due::plus);
  }

  private Hold lockAgenda() {
    Hold hold = new Hold(agenda.handle(), Mode.WRITE);
    hold.written(true); // Its release must publish, also if the thread holds a new page's lock.
    return hold;
  }

  private void dispatch() {
    boolean isLast = false;
    while (!isLast) {
      isLast = workers.hasStopped() && adopted.isEmpty();
      try {
        if (step(isLast)) {
          continue;
        }
      } catch (RuntimeException e) {
        failures.whileDispatching(e);
      }
      if (!isLast) {
        afterStep.run();
        // At random, so that the nodes take turns at the agenda.
        LockSupport.parkNanos(TICK_NANOS / 2 + ThreadLocalRandom.current().nextLong(TICK_NANOS));
      }
    }
  }

  /** Returns whether it has claimed pages. */
  private boolean step(boolean isLast) {
    workers.makeUpThreads();
    failures.saveForOperator();
    adopted.handTo(workers, failures);
    long now = HeapClock.nanos();
    boolean isBehind = workers.isBehind(now);
    boolean isStuck = workers.isStuck(now);
    boolean isUrgent = isUnsure || (isLast && !sheets.isEmpty());
    int claimedRuns = 0;
    Set<Sheet> unwanted = new HashSet<>();
    for (Sheet sheet : sheets.values()) {
      if (!sheet.isListed) {
        continue;
      } else if (!sheet.isOwn && !workers.isStopping()) {
        feed(sheet, now + AHEAD_NANOS);
        claimedRuns += sheet.runCount();
      } else if (now - sheet.madeNanos > KEEP_NANOS || workers.isStopping()) {
        sheet.stopFilling();
      }
      boolean isForOthers =
          (sheet.isOwn ? isBehind : isStuck) && now - sheet.madeNanos > RENEWAL_NANOS;
      boolean isIdle =
          workers.isStopping() ? sheet.runCount() == 0 : sheet.hasNothingBefore(now + KEEP_NANOS);
      if (isForOthers || isIdle || isLast || sheet.isGivenUp()) {
        unwanted.add(sheet);
      }
    }
    workers.interruptCancelled();
    tidying.startRoundIfDue();
    filing.forgetUnreachable();
    boolean claims = claimedRuns < MOST_RUNS && workers.hasTimeFor(agenda.nextNanos(), now);
    boolean renews = !sheets.isEmpty() && Math.abs(now - visitedNanos) > RENEWAL_NANOS;
    boolean reaps = !workers.isStopping() && agenda.nextLapseNanos() <= now;
    return (isUrgent || claims || renews || reaps) && visit(unwanted, claims);
  }

  /** Hands the workers those runs of a claimed page that are due by the horizon. */
  private void feed(Sheet sheet, long horizonNanos) {
    try {
      if (!sheet.isRead() && close(sheet.page)) {
        sheet.read(sheet.page.times(), unreadable.through(sheet.page.handle().id()));
      }
      List<Sheet.Line> lines = sheet.linesDueBy(horizonNanos);
      if (!lines.isEmpty()) {
        sheet.page.prefetch(lines.stream().map(Sheet.Line::number).toList());
      }
      for (Sheet.Line line : lines) {
        Job<?> job = sheet.page.job(line.number());
        if (job.awaitsRun(line.dueNanos())) {
          if (!workers.areShipping && !sheet.ticket.hasLeft(line.dueNanos())) {
            node.request(job.handle(), Mode.WRITE);
            Attempt.requestRunLock(job);
          }
          workers.add(sheet.runOfLine(job));
        } else {
          sheet.skipLine();
        }
      }
    } catch (CollectedException e) {
      sheets.remove(sheet.page); // Other nodes finished it while this one was away.
    }
  }

  /** Returns false if a thread is still filing there. */
  private boolean close(Page page) {
    if (!node.acquireUnlessUsed(node.strand(), page.handle(), Mode.WRITE)) {
      return false;
    }
    try {
      page.close();
    } finally {
      node.release(node.strand(), page.handle());
    }
    return true;
  }

  /** Returns whether the claim has gained a page. */
  private boolean visit(Set<Sheet> unwanted, boolean claims) {
    List<Sheet> listed = sheets.values().stream().filter(sheet -> sheet.isListed).toList();
    Set<Page> returned = new HashSet<>();
    Map<Page, Ticket> nextTickets = new HashMap<>();
    for (Sheet sheet : unwanted) {
      returned.add(sheet.page);
      nextTickets.put(sheet.page, sheet.giveUp(HeapClock.nanos()));
      sheet.unreadableThrough().ifPresent(time -> unreadable.note(sheet.page.handle().id(), time));
    }
    List<Ticket> claim;
    isUnsure = false;
    try (Hold hold = lockAgenda()) {
      visitedNanos = HeapClock.nanos();
      agenda.endLapsedClaims(claimant, visitedNanos);
      agenda.giveBack(claimant, returned, nextTickets);
      agenda.claim(claimant, visitedNanos + AHEAD_NANOS, claims ? PAGES_IN_A_VISIT : 0);
      claim = agenda.renew(claimant, visitedNanos + CLAIM_NANOS);
    } catch (RuntimeException e) {
      isUnsure = true;
      throw e;
    }
    Map<Page, Ticket> claimed = new HashMap<>();
    claim.forEach(ticket -> claimed.put(ticket.page(), ticket));
    for (Sheet sheet : listed) {
      if (sheet.isGivenUp() || !claimed.containsKey(sheet.page)) {
        sheet.giveUp(visitedNanos);
        sheets.remove(sheet.page);
      }
    }
    claimed.keySet().removeAll(sheets.keySet());
    for (Ticket ticket : claimed.values()) {
      sheets.put(ticket.page(), new Sheet(ticket, false));
      node.request(ticket.page().handle(), Mode.WRITE);
    }
    return !claimed.isEmpty();
  }
}

package io.oneheap.runtime.executor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.oneheap.HeapException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.coordination.HeapClock;
import io.oneheap.runtime.jvm.Apart;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.stored.Agenda;
import io.oneheap.runtime.stored.Job;
import io.oneheap.runtime.stored.Page;
import io.oneheap.runtime.stored.Ticket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Files runs on the pages that this node is filling for one agenda, in the caller's batch. A caller
 * never waits for a page that another thread is using, but takes another or a new one. So filing
 * cannot deadlock, and only a new page needs the agenda. Thread-safe.
 */
final class Filing {
  /**
   * A run that is due sooner goes straight to its caller's workers. It is filed on an own page, or
   * by a shipped section on one that waits this long, in case that caller is gone.
   */
  static final long SOON_NANOS = SECONDS.toNanos(3);

  /** A later page's runs lie within an eighth of their delay, so few pages are open at once. */
  private static final int PAGES_IN_A_DELAY = 8;

  /** The time from which an own page takes runs. */
  private static final long ANY_TIME = 0;

  /** A hot lock's holder has pages for as long as this, or it would wait for the agenda. */
  private static final long STOCK_NANOS = MILLISECONDS.toNanos(200);

  private static final int MOST_IN_STOCK = 16;

  private final Node node = Shared.node();
  private final Dispatcher dispatcher;
  private final Workers workers;

  /** The pages that may have room, by the time from which they take runs. */
  private final TreeMap<Long, List<OpenPage>> open = new TreeMap<>();

  /** The pages that are being made, by that time. */
  private final Map<Long, Apart<List<OpenPage>>> making = new HashMap<>();

  private long expiries;
  private long turns;

  /** When shipped sections have lately used up half a page, oldest first. */
  private final ArrayDeque<Long> halvedNanos = new ArrayDeque<>();

  private static final class OpenPage {
    final long fromNanos;
    final Page page;
    final Handle lock;
    final @Nullable Sheet own;
    long lastTurn;

    OpenPage(long fromNanos, Page page, @Nullable Sheet own) {
      this.fromNanos = fromNanos;
      this.page = page;
      this.own = own;
      lock = page.handle();
    }
  }

  Filing(Dispatcher dispatcher, Workers workers) {
    this.dispatcher = dispatcher;
    this.workers = workers;
  }

  /** Files a shared job's next run. Outside {@code atomically}, that is a release. */
  void file(Job<?> job) {
    Strand strand = node.strand();
    long due = job.dueNanos();
    while (true) {
      long now = HeapClock.nanos();
      long at = strand.shippedBody() == null ? due : Math.max(due, now + SOON_NANOS);
      boolean isSoon = at - now < SOON_NANOS;
      long latest = isSoon ? ANY_TIME : Agenda.roundDown(at);
      long earliest = isSoon ? ANY_TIME : latest - (at - now) / PAGES_IN_A_DELAY;
      List<OpenPage> untried = pagesFrom(earliest, latest, now);
      while (!untried.isEmpty()) {
        if (tryToAdd(strand, takeBest(untried, strand), job, due)) {
          return;
        }
      }
      int partition = Ids.partition(job.handle().id());
      try {
        nextPages(latest, partition, 1).await();
      } catch (HeapException e) {
        throw strand.work().explain(e); // It may have saved a part.
      }
    }
  }

  private synchronized List<OpenPage> pagesFrom(long earliest, long latest, long now) {
    if (expiries != node.expiries()) {
      expiries = node.expiries();
      open.clear(); // They may have been run and collected meanwhile.
    }
    open.subMap(ANY_TIME, false, now + Dispatcher.AHEAD_NANOS, true).clear();
    List<OpenPage> pages = new ArrayList<>();
    open.subMap(earliest, true, latest, true).values().forEach(pages::addAll);
    return pages;
  }

  /** Prefers a page that the caller's body has already, and then the likeliest to be idle. */
  private synchronized OpenPage takeBest(List<OpenPage> pages, Strand strand) {
    int best = 0;
    for (int i = 0; i < pages.size(); i++) {
      if ((strand.isAtomic() || strand.shippedBody() != null)
          && strand.locks().include(pages.get(i).lock)) {
        return pages.remove(i);
      } else if (pages.get(i).lastTurn < pages.get(best).lastTurn) {
        best = i;
      }
    }
    pages.get(best).lastTurn = ++turns;
    return pages.remove(best);
  }

  /**
   * Threads that lack a page wait for the same one. If each made its own, a slow agenda would get
   * still more to do, for pages that stay nearly empty.
   */
  private synchronized Apart<List<OpenPage>> nextPages(long fromNanos, int partition, int count) {
    return making.computeIfAbsent(
        fromNanos, time -> Apart.start(() -> make(time, partition, count)));
  }

  /** Has as many pages made as shipped sections have lately filled, unless that many are open. */
  private synchronized void stockUp(OpenPage halfFull) {
    long now = System.nanoTime();
    halvedNanos.add(now);
    while (halvedNanos.size() > MOST_IN_STOCK || now - halvedNanos.element() > STOCK_NANOS) {
      halvedNanos.remove();
    }
    if (open.getOrDefault(halfFull.fromNanos, List.of()).size() <= halvedNanos.size()) {
      nextPages(halfFull.fromNanos, Ids.partition(halfFull.lock.id()), halvedNanos.size());
    }
  }

  private List<OpenPage> make(long fromNanos, int partition, int count) {
    List<OpenPage> pages = List.of();
    try {
      pages = newPages(fromNanos, partition, count);
      return pages;
    } finally {
      synchronized (this) {
        making.remove(fromNanos);
        if (!pages.isEmpty()) {
          open.computeIfAbsent(fromNanos, time -> new ArrayList<>()).addAll(pages);
        }
      }
    }
  }

  /** Lets go of the pages that the agenda has dropped, or the heap could never free their jobs. */
  synchronized void forgetUnreachable() {
    open.values().forEach(pages -> pages.removeIf(page -> page.lock.unreachableIn != 0));
    open.values().removeIf(List::isEmpty);
  }

  private synchronized void forget(OpenPage page) {
    List<OpenPage> others = open.get(page.fromNanos);
    if (others != null && others.remove(page) && others.isEmpty()) {
      open.remove(page.fromNanos);
    }
  }

  /** The agenda has a page before any run is filed on it, and this node has its lock. */
  private List<OpenPage> newPages(long fromNanos, int partition, int count) {
    List<Ticket> tickets = new ArrayList<>();
    List<Handle> claimed = new ArrayList<>();
    try {
      while (tickets.size() < count) {
        Page page = new Page();
        Shared.encode(page, partition, "a page");
        tickets.add(new Ticket(page, ANY_TIME, fromNanos));
        node.acquire(node.strand(), page.handle(), Mode.WRITE);
        claimed.add(page.handle());
      }
      if (fromNanos == ANY_TIME) {
        return tickets.stream()
            .map(ticket -> new OpenPage(fromNanos, ticket.page(), dispatcher.listOwn(ticket)))
            .toList();
      }
      dispatcher.list(tickets);
      return tickets.stream().map(ticket -> new OpenPage(fromNanos, ticket.page(), null)).toList();
    } finally {
      node.releaseAll(node.strand(), claimed);
    }
  }

  /**
   * All the sections that are shipped here would be set aside for a page that has to be fetched.
   */
  private boolean takeUnlessUsed(Strand strand, Handle page) {
    if (strand.shippedBody() == null) {
      return node.acquireUnlessUsed(strand, page, Mode.WRITE);
    } else if (!page.isIdleHere()) {
      node.request(page, Mode.WRITE);
    }
    return node.tryAcquire(strand, page, Mode.WRITE);
  }

  private void add(Strand strand, OpenPage target, Job<?> job) {
    target.page.add(job);
    if (strand.shippedBody() != null && target.page.isHalfFull()) {
      stockUp(target);
    }
  }

  private boolean tryToAdd(Strand strand, OpenPage target, Job<?> job, long due) {
    if (strand.locks().areKeptForRun(target.lock) && target.page.hasRoom()) {
      add(strand, target, job); // Taking the lock again would need the node's mutex twice.
      return true;
    } else if (!takeUnlessUsed(strand, target.lock)) {
      return false;
    }
    List<Handle> locks = new ArrayList<>(List.of(target.lock));
    Run run = null;
    boolean adds = false;
    try {
      adds = target.page.hasRoom();
      if (adds && target.own != null) {
        run = target.own.reserve(job, due);
        adds = run != null;
      }
      if (run != null || (adds && strand.isAtomic())) {
        // A worker, or a thread with the future, learns at the job's lock whether this is saved.
        node.acquire(strand, job.handle(), Mode.WRITE);
        locks.add(job.handle());
      }
      if (run != null) {
        Attempt.requestRunLock(job);
      }
      if (adds) {
        add(strand, target, job);
      }
      return adds;
    } finally {
      try {
        if (adds) {
          node.releaseAll(strand, locks);
        } else {
          forget(target);
          node.releaseUnchanged(strand, target.lock);
        }
      } finally {
        if (run != null) {
          workers.add(run);
        }
      }
    }
  }
}

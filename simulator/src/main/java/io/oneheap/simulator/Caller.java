package io.oneheap.simulator;

import io.oneheap.HeapException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.node.Handle;
import io.oneheap.node.Page;
import io.oneheap.node.Slots;
import io.oneheap.node.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Ref;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes one thread's calls on the core, and shows the checker each result. As on the core, a call
 * that returns false or null must be repeated after the strand's next wake-up.
 */
final class Caller {
  /** A lock that the thread holds, perhaps several times over. */
  private static final class Held {
    final Claims.Hold hold;
    int depth = 1;

    Held(Claims.Hold hold) {
      this.hold = hold;
    }
  }

  final Viewpoint viewpoint;
  final Strand strand;

  private final Simulation simulation;
  private final SimulatedNode node;
  private final String name;
  private final List<Held> held = new ArrayList<>();
  private final Map<Cell, Cell.Version> lastSeen = new HashMap<>();
  private int incarnation;
  private boolean sectionFailed;
  private boolean repeatingRead;

  /** The lock that the release under way has already let go of. */
  private Claims.@Nullable Hold leaving;

  Caller(Simulation simulation, SimulatedNode node, String name, Runnable wake) {
    this.simulation = simulation;
    this.node = node;
    this.name = name;
    this.viewpoint = new Viewpoint(simulation.history, name);
    this.strand = node.core.newStrand(wake);
  }

  boolean holds(long lock) {
    return find(lock) != null;
  }

  /** Returns the lock that was taken last, or 0. */
  long innermostLock() {
    return held.isEmpty() ? 0 : held.get(held.size() - 1).hold.lock();
  }

  Cell.Version lastSeen(Cell cell) {
    return Objects.requireNonNull(lastSeen.get(cell), "the thread has not read this cell");
  }

  boolean acquire(long lock, Mode mode, boolean mayWait) {
    Handle handle = node.handle(lock);
    if (!(mayWait
        ? node.core.acquire(strand, handle, mode)
        : node.core.tryAcquire(strand, handle, mode))) {
      return false;
    }
    Held again = find(lock);
    if (again != null) {
      again.depth++;
      return true;
    }
    simulation.trace.note(name, mayWait ? "thread takes" : "thread takes at once", lock, mode);
    simulation.checkServersWereThere(name);
    if (held.isEmpty()) {
      incarnation = node.incarnation();
    }
    Claims.Hold hold = new Claims.Hold(name, node, incarnation, lock, mode);
    held.add(new Held(hold));
    simulation.claims.enter(hold);
    viewpoint.acquired(lock, node.behindLocks.getOrDefault(lock, List.of()));
    if (mode == Mode.WRITE) {
      simulation.claims.token(hold, node.core.fencingToken(strand, handle));
    }
    return true;
  }

  boolean release(long lock) {
    Handle handle = node.handle(lock);
    Held mine = find(lock);
    if (mine != null && mine.depth > 1) {
      mine.depth--;
      return node.core.release(strand, handle);
    }
    try {
      if (!node.core.release(strand, handle)) {
        return false;
      }
    } finally {
      if (mine != null && !strand.holds(handle)) {
        letGo(mine);
      }
    }
    if (Objects.requireNonNull(leaving).mode() == Mode.WRITE || held.isEmpty()) {
      Promise.HONEST_FAILURES.check(!sectionFailed, "%s failed, yet its release returned", name);
      simulation.trace.note(name, "thread's release returns");
      viewpoint.vouched();
      endSectionIfLast();
    }
    return true;
  }

  /** Reads a cell, by the lock-free path if that is wanted and open. */
  boolean read(Cell cell, boolean lockFree) {
    Handle handle = node.handle(cell.object);
    Slots clean = lockFree && !repeatingRead ? handle.clean() : null;
    repeatingRead = false;
    Slots slots = clean != null ? clean : node.core.read(strand, handle);
    if (slots == null) {
      repeatingRead = true;
      return false;
    }
    List<@Nullable Object> content = cell.contentIn(slots);
    boolean locked = holds(cell.lock) && node.incarnation() == incarnation;
    Cell.Version version;
    if (cell.tally == null || !content.isEmpty()) {
      version = viewpoint.identify(cell, content);
    } else if (locked) {
      version = Objects.requireNonNull(viewpoint.versionBy(lastSeen(cell.tally).batch, cell));
    } else {
      viewpoint.sawEmpty(cell);
      lastSeen.putIfAbsent(cell, cell.first());
      return true;
    }
    simulation.trace.note(name, clean == null ? "thread reads" : "thread reads lock-free", version);
    viewpoint.saw(version, content, locked);
    lastSeen.put(cell, version);
    if (clean == null || !node.hasJustResumed()) {
      simulation.checkFresh(version, name);
    }
    if (cell.kind == Cell.Kind.LINK || simulation.layout.isNew(cell)) {
      discover(slots.get(cell.slot + 1));
    }
    return true;
  }

  void wrote(Cell.Version base, List<@Nullable Object> content) {
    viewpoint.wrote(base, content);
    simulation.trace.note(name, "thread writes", viewpoint.draft().versionOf(base.cell));
  }

  boolean scan(long afterBucket, int limit) {
    Page page = node.core.scan(strand, node.handle(Layout.ROOT), afterBucket, limit);
    if (page == null) {
      return false;
    }
    simulation.trace.note(name, "thread scans", page);
    int listed = 0;
    for (Cell bucket : simulation.layout.buckets) {
      if (bucket.object > afterBucket && (listed < page.buckets().size() || !page.more())) {
        boolean next =
            listed < page.buckets().size() && page.buckets().get(listed).id() == bucket.object;
        viewpoint.scanned(bucket, next);
        listed += next ? 1 : 0;
      }
    }
    boolean whole = afterBucket == 0 && !page.more();
    Promise.APPLIED_ONCE.check(
        listed == page.buckets().size() && (!whole || page.entries() == listed),
        "%s scanned %s",
        name,
        page);
    return true;
  }

  /** A call that began at {@code sinceNanos} threw. Returns whether that is news to the thread. */
  boolean failed(HeapException failure, long sinceNanos) {
    boolean news = !sectionFailed;
    if (news) {
      simulation.trace.note(name, "thread gets " + failure.getClass().getSimpleName());
      simulation.excuses.checkFailure(failure, node, incarnation, sinceNanos);
    }
    viewpoint.failed(failure instanceof OutcomeUnknownException);
    sectionFailed = true;
    endSectionIfLast();
    return news;
  }

  private void letGo(Held mine) {
    leaving = mine.hold;
    simulation.trace.note(name, "thread lets go", mine.hold.lock());
    if (mine.hold.mode() == Mode.WRITE) {
      List<Long> writeLocks = new ArrayList<>(held.size());
      for (Held each : held) {
        if (each.hold.mode() == Mode.WRITE) {
          writeLocks.add(each.hold.lock());
        }
      }
      node.behindLocks.put(mine.hold.lock(), viewpoint.published(writeLocks));
    }
    held.remove(mine);
    simulation.claims.exit(mine.hold);
  }

  private void endSectionIfLast() {
    if (held.isEmpty()) {
      sectionFailed = false;
      viewpoint.sectionEnded();
    }
  }

  private void discover(@Nullable Object value) {
    if (value instanceof Ref ref) {
      Cell cell = simulation.layout.newObject(ref.id());
      if (!node.newObjects.contains(cell)) {
        node.newObjects.add(cell);
      }
    }
  }

  private @Nullable Held find(long lock) {
    for (Held each : held) {
      if (each.hold.lock() == lock) {
        return each;
      }
    }
    return null;
  }
}

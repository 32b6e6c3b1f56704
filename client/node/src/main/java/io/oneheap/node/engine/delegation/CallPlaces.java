package io.oneheap.node.engine.delegation;

import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Invariants;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A node has {@link Answers#OPEN_CALLS} places for open calls at each stripe. A thread that finds
 * none waits here, behind the earlier callers of its lock.
 *
 * <p>A lock gets another place only while it has fewer than are free. So one crowd takes half of
 * them, two take a third each, and the callers of other locks do not wait for a crowd.
 */
final class CallPlaces {
  /** The places at one stripe. */
  private static final class Pool {
    final Membership stripe;
    final Long2ObjectMap<Line> lines = new Long2ObjectOpenHashMap<>();

    /** The lines in which threads wait, in the order in which they are served. */
    final Set<Line> waiting = new LinkedHashSet<>();

    int free = Answers.OPEN_CALLS;

    Pool(Membership stripe) {
      this.stripe = stripe;
    }
  }

  /** One lock's callers on this node. */
  static final class Line {
    private final Pool pool;
    private final long lock;

    // Those that have had a place before go first.
    private final Set<Caller> again = new LinkedHashSet<>();
    private final Set<Caller> fresh = new LinkedHashSet<>();

    private int places;

    private Line(Pool pool, long lock) {
      this.pool = pool;
      this.lock = lock;
    }

    private boolean isAwaited() {
      return !again.isEmpty() || !fresh.isEmpty();
    }
  }

  /** A thread, from its first try at a call to its last. */
  private static final class Caller {
    final Strand strand;

    /** Where it waits, or has a place that it has yet to use. */
    @Nullable Line line;

    boolean hasPlace;
    boolean hasHadPlace;

    Caller(Strand strand) {
      this.strand = strand;
    }
  }

  private final Memberships memberships;
  private final Map<Membership, Pool> pools = new HashMap<>();
  private final Map<Strand, Caller> callers = new HashMap<>();

  CallPlaces(Memberships memberships) {
    this.memberships = memberships;
  }

  /** Returns whether the strand has a place. If not, it is woken when it has. */
  boolean take(Strand strand, Handle lock) {
    Pool pool = pools.computeIfAbsent(memberships.of(lock.id()), Pool::new);
    Caller caller = callers.computeIfAbsent(strand, Caller::new);
    if (caller.line != null && caller.line.pool != pool) {
      leaveLine(caller); // The lock has moved.
    }
    if (caller.line == null) {
      Line line = pool.lines.computeIfAbsent(lock.id(), (long id) -> new Line(pool, id));
      caller.line = line;
      if (!line.isAwaited() && hasRoom(line)) {
        give(line, caller);
      } else {
        (caller.hasHadPlace ? line.again : line.fresh).add(caller);
        pool.waiting.add(line);
      }
    }
    if (!caller.hasPlace) {
      serve(pool); // A move may have kept free places from being given.
    }
    return caller.hasPlace;
  }

  /** Passes the strand's place on to its call. {@link #free} takes the result. */
  Line use(Strand strand) {
    Caller caller = callers.get(strand);
    Line line = caller == null || !caller.hasPlace ? null : caller.line;
    if (caller == null || line == null) {
      throw new IllegalStateException("A call leaves with no place");
    }
    caller.hasPlace = false;
    caller.line = null;
    return line;
  }

  void free(Line line) {
    Invariants.check(line.places > 0, "only a place that was taken is freed");
    line.places--;
    line.pool.free++;
    serve(line.pool);
    dropIfUnused(line);
  }

  /** The strand waits for something else, so it keeps no place from others. */
  void giveBackUnused(Strand strand) {
    Caller caller = callers.get(strand);
    if (caller != null && caller.hasPlace) {
      leaveLine(caller);
    }
  }

  /** The strand will not try its call again. */
  void leave(Strand strand) {
    Caller caller = callers.remove(strand);
    if (caller != null) {
      leaveLine(caller);
    }
  }

  private void leaveLine(Caller caller) {
    Line line = caller.line;
    caller.line = null;
    if (line != null && caller.hasPlace) {
      caller.hasPlace = false;
      free(line);
    } else if (line != null) {
      (caller.hasHadPlace ? line.again : line.fresh).remove(caller);
      if (!line.isAwaited()) {
        line.pool.waiting.remove(line);
      }
      dropIfUnused(line);
    }
  }

  private void dropIfUnused(Line line) {
    if (line.places == 0 && !line.isAwaited()) {
      line.pool.lines.remove(line.lock);
      if (line.pool.lines.isEmpty()) {
        pools.remove(line.pool.stripe);
      }
    }
  }

  private boolean hasRoom(Line line) {
    return line.places < line.pool.free && !memberships.holdsCalls;
  }

  /** Gives places to the waiting lines in turn. */
  private void serve(Pool pool) {
    for (Line line; (line = firstWithRoom(pool)) != null; ) {
      Set<Caller> first = line.again.isEmpty() ? line.fresh : line.again;
      Caller caller = first.iterator().next();
      first.remove(caller);
      pool.waiting.remove(line);
      if (line.isAwaited()) {
        pool.waiting.add(line);
      }
      give(line, caller);
      caller.strand.wake();
    }
  }

  private @Nullable Line firstWithRoom(Pool pool) {
    if (!pool.waiting.isEmpty() && pool.free > 0 && !memberships.holdsCalls) {
      for (Line line : pool.waiting) {
        if (hasRoom(line)) {
          return line;
        }
      }
    }
    return null;
  }

  private static void give(Line line, Caller caller) {
    line.places++;
    line.pool.free--;
    caller.hasPlace = true;
    caller.hasHadPlace = true;
  }
}

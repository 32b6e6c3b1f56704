package io.oneheap.runtime.stored;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * One executor's pages on one stripe. The caller holds the agenda's lock, unless a method says
 * otherwise.
 *
 * <p>Invariant: a page that has a run to come, or may still get one, has exactly one ticket here.
 * That either waits for its time, or is in the claim of one node.
 */
public final class Agenda {
  /** Tickets wait in groups of about a second. */
  private static final long GRAIN_NANOS = 1L << 30;

  private final TreeMap<Long, ArrayDeque<Ticket>> waiting = new TreeMap<>();
  private final Map<String, List<Ticket>> claims = new HashMap<>();

  /** When each claim lapses. Apart from the claims, so that a node fetches only its own. */
  private final Map<String, Long> lapses = new HashMap<>();

  private long nextNanos = Long.MAX_VALUE;
  private long nextLapseNanos = Long.MAX_VALUE;

  /** Returns an empty list that can be shared, for an executor's agendas. */
  public static List<Agenda> newList() {
    return new ArrayList<>();
  }

  /** Returns the start of the group that a time is in. */
  public static long roundDown(long nanos) {
    return nanos & -GRAIN_NANOS;
  }

  public Handle handle() {
    return requireNonNull(Shared.handleOf(this));
  }

  /** Returns the time of the first ticket that waits. Needs no lock. */
  public long nextNanos() {
    return nextNanos;
  }

  /** Needs no lock. */
  public long nextLapseNanos() {
    return nextLapseNanos;
  }

  public void file(Ticket ticket) {
    waiting.computeIfAbsent(roundDown(ticket.atNanos()), time -> new ArrayDeque<>()).add(ticket);
    noteNext();
  }

  /** Returns the first group of waiting tickets that begins after this time, or none. */
  public List<Ticket> groupAfter(long nanos) {
    Long start = waiting.higherKey(nanos);
    return start == null ? List.of() : List.copyOf(requireNonNull(waiting.get(start)));
  }

  /** Returns the waiting tickets of the groups that have begun by this time, earliest first. */
  public List<Ticket> waitingBy(long nanos) {
    List<Ticket> tickets = new ArrayList<>();
    waiting.headMap(nanos, true).values().forEach(tickets::addAll);
    return tickets;
  }

  /** Drops the ticket of a closed page whose runs are all over, if it still waits. */
  public void drop(Ticket ticket) {
    long start = roundDown(ticket.atNanos());
    ArrayDeque<Ticket> group = waiting.get(start);
    if (group != null && group.remove(ticket) && group.isEmpty()) {
      waiting.remove(start);
      noteNext();
    }
  }

  /** Puts a ticket in a node's claim, which the caller must then {@link #renew}. */
  public void give(String node, Ticket ticket) {
    claims.computeIfAbsent(node, first -> new ArrayList<>()).add(ticket);
  }

  /** Does {@link #give} for the first few tickets that wait for a time up to the horizon. */
  public void claim(String node, long horizonNanos, int most) {
    for (int taken = 0; taken < most && nextNanos <= horizonNanos; taken++) {
      ArrayDeque<Ticket> first = requireNonNull(waiting.get(nextNanos));
      give(node, first.remove());
      if (first.isEmpty()) {
        waiting.remove(nextNanos);
        noteNext();
      }
    }
  }

  /**
   * Takes pages out of a node's claim, and files those that have a next ticket. It skips any that
   * the node has lost.
   */
  public void giveBack(String node, Set<Page> pages, Map<Page, Ticket> nextTickets) {
    List<Ticket> claim = claims.getOrDefault(node, List.of());
    for (int i = claim.size() - 1; i >= 0 && !pages.isEmpty(); i--) {
      Page page = claim.get(i).page();
      if (pages.contains(page)) {
        claim.remove(i);
        Ticket next = nextTickets.get(page);
        if (next != null) {
          file(next);
        }
      }
    }
  }

  /** Makes a node's claim last until then, and returns it. An empty one ends. */
  public List<Ticket> renew(String node, long untilNanos) {
    List<Ticket> claim = List.copyOf(claims.getOrDefault(node, List.of()));
    if (!claim.isEmpty()) {
      lapses.put(node, untilNanos);
    } else if (claims.containsKey(node)) {
      claims.remove(node);
      lapses.remove(node);
    }
    noteNextLapse();
    return claim;
  }

  /** Has the tickets of other nodes' lapsed claims wait again. */
  public void endLapsedClaims(String caller, long nowNanos) {
    if (nextLapseNanos <= nowNanos) {
      for (String node : List.copyOf(lapses.keySet())) {
        if (!node.equals(caller) && requireNonNull(lapses.get(node)) <= nowNanos) {
          lapses.remove(node);
          requireNonNull(claims.remove(node)).forEach(ticket -> file(ticket.lapsed()));
        }
      }
      noteNextLapse();
    }
  }

  // These two write only a change, since every node's copy is fetched again after one.

  private void noteNext() {
    long next = waiting.isEmpty() ? Long.MAX_VALUE : waiting.firstKey();
    if (next != nextNanos) {
      nextNanos = next;
    }
  }

  private void noteNextLapse() {
    long next = lapses.values().stream().mapToLong(time -> time).min().orElse(Long.MAX_VALUE);
    if (next != nextLapseNanos) {
      nextLapseNanos = next;
    }
  }
}

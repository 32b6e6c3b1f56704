package io.oneheap.admin.inspect;

import io.oneheap.protocol.Mode;
import io.oneheap.protocol.NodeReport.Occupant;
import io.oneheap.protocol.NodeReport.Use;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Finds cycles of threads that wait for one another.
 *
 * <p>Nodes report at different instants, which could show a cycle that never existed. So only waits
 * that are older than the spread of the reports count. Those threads were all waiting when the
 * first report was made, and a waiting thread takes and releases nothing.
 */
final class Deadlocks {
  /** One thread's hold or wait. */
  record Claim(Nodes.Node node, Occupant thread, Use use) {}

  /** A step of the search: a wait, and the waits of those in its way that are yet to be tried. */
  private record Step(Claim waiter, Iterator<Claim> untried) {}

  private final long spreadNanos;
  private final IdentityHashMap<Occupant, Claim> waits = new IdentityHashMap<>();

  /** For each lock, the claims of waiting threads that can be in another's way. */
  private final Map<Long, List<Claim>> obstacles = new HashMap<>();

  /** For each wait that the search has reached, whether it is on the present path. */
  private final IdentityHashMap<Claim, Boolean> onPath = new IdentityHashMap<>();

  private final List<List<Claim>> cycles = new ArrayList<>();

  private Deadlocks(long spreadNanos) {
    this.spreadNanos = spreadNanos;
  }

  /** Returns cycles of waits. Each waits for the next one's thread, and the last for the first. */
  static List<List<Claim>> among(List<Claim> claims, long spreadNanos) {
    Deadlocks search = new Deadlocks(spreadNanos);
    List<Claim> waiting =
        claims.stream().filter(c -> !c.use().held() && c.use().ageNanos() > spreadNanos).toList();
    waiting.forEach(wait -> search.waits.put(wait.thread(), wait));
    for (Claim claim : claims) {
      if (search.waits.containsKey(claim.thread())) {
        search.obstacles.computeIfAbsent(claim.use().lock(), lock -> new ArrayList<>()).add(claim);
      }
    }
    waiting.forEach(search::searchFrom);
    return search.cycles;
  }

  private void searchFrom(Claim start) {
    ArrayDeque<Step> path = new ArrayDeque<>();
    if (!onPath.containsKey(start)) {
      path.add(enter(start));
    }
    while (!path.isEmpty()) {
      Iterator<Claim> untried = path.getLast().untried();
      if (!untried.hasNext()) {
        onPath.put(path.removeLast().waiter(), false);
        continue;
      }
      Claim next = untried.next();
      Boolean open = onPath.get(next);
      if (open == null) {
        path.add(enter(next));
      } else if (open) {
        List<Claim> waiters = path.stream().map(Step::waiter).toList();
        cycles.add(waiters.subList(waiters.indexOf(next), waiters.size()));
        // One cycle is enough to show what these threads are stuck in.
        path.forEach(step -> onPath.put(step.waiter(), false));
        path.clear();
      }
    }
  }

  private Step enter(Claim wait) {
    onPath.put(wait, true);
    return new Step(
        wait,
        obstacles.getOrDefault(wait.use().lock(), List.of()).stream()
            .filter(other -> isInTheWay(other.use(), wait.use()))
            .map(other -> waits.get(other.thread()))
            .iterator());
  }

  /** Queues are fair, so a reader also waits for a writer that queued before it. */
  private boolean isInTheWay(Use other, Use wait) {
    return other.held()
        ? other.mode() == Mode.WRITE || wait.mode() == Mode.WRITE
        : other.mode() == Mode.WRITE
            && wait.mode() == Mode.READ
            && other.ageNanos() > wait.ageNanos() + spreadNanos;
  }
}

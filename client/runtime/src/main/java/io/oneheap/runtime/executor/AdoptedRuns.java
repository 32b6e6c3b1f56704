package io.oneheap.runtime.executor;

import static java.util.Objects.requireNonNull;

import io.oneheap.CollectedException;
import io.oneheap.node.object.Handle;
import io.oneheap.runtime.coordination.HeapClock;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.stored.Job;
import io.oneheap.runtime.stored.Page;
import io.oneheap.runtime.stored.Ticket;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The runs that this node's shipped sections have filed on other nodes, and that are due soon. This
 * node makes them, as if it had filed them. Any that it drops are found on their pages.
 */
final class AdoptedRuns {
  private record Filed(Handle job, long dueNanos, long dueHereNanos) {}

  private final Queue<Filed> unfetched = new ConcurrentLinkedQueue<>();

  /** Stands for those pages, which are in no claim of this node's. */
  private final Sheet elsewhere = new Sheet(new Ticket(new Page(), 0, 0), false);

  /** Any thread may call this. It never waits. */
  void add(Handle job, long dueNanos, long delayNanos) {
    unfetched.add(new Filed(job, dueNanos, Math.min(dueNanos, HeapClock.nanos() + delayNanos)));
  }

  boolean isEmpty() {
    return unfetched.isEmpty();
  }

  /** Fetches their jobs, on the dispatcher's thread. */
  @SuppressWarnings("EmptyCatch")
  void handTo(Workers workers, Failures failures) {
    List<Filed> taken = new ArrayList<>();
    for (Filed filed; (filed = unfetched.poll()) != null; ) {
      taken.add(filed);
    }
    if (!taken.isEmpty()) {
      Shared.node().prefetch(taken.stream().map(Filed::job).toList());
    }
    for (Filed filed : taken) {
      try {
        Job<?> job = (Job<?>) requireNonNull(Shared.load(filed.job));
        failures.scheduledHere(job);
        workers.add(new Run(elsewhere, job, filed.dueNanos, filed.dueHereNanos));
      } catch (CollectedException e) {
        // Another node has made the run.
      }
    }
  }
}

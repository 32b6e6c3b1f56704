package io.oneheap.node.engine.locks;

import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Stall;
import io.oneheap.node.section.Stalls;
import io.oneheap.node.section.Strand;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the waits that have grown long, each once, and asks who has their locks. It looks only when
 * the oldest wait could have become one, so a node with none looks once in each limit.
 */
public final class SlowWaits {
  /** A wait that is still going on. Only one for a lock has a lock. */
  public record Wait(Thread thread, Stall.Cause cause, @Nullable Handle lock, long nanos) {}

  /** Two looks are this far apart for each waiting thread, or a crowd would fill every tick. */
  private static final long NANOS_PER_WAIT = 10_000;

  private final Stalls stalls;
  private final Memberships memberships;
  private final Occupants occupants;

  /** For each lock that has been asked about, what each node that has it said. */
  private final Map<Long, Map<String, String>> answers = new HashMap<>();

  private @Nullable Strand reporter;
  private long limitNanos;
  private long nextLookNanos;

  /** The waits that began by this time have been reported, or have ended. */
  private long reportedNanos;

  public SlowWaits(Stalls stalls, Memberships memberships, Occupants occupants) {
    this.stalls = stalls;
    this.memberships = memberships;
    this.occupants = occupants;
  }

  /** From now on, wakes the strand whenever there is something to {@link #take}. */
  public void reportTo(Strand strand, long slowNanos) {
    reporter = strand;
    limitNanos = slowNanos;
    nextLookNanos = occupants.tickedAtNanos;
    reportedNanos = nextLookNanos - slowNanos;
  }

  public void tick() {
    long nowNanos = occupants.tickedAtNanos;
    if (reporter == null || nowNanos - nextLookNanos < 0) {
      return;
    }
    long longestNanos = 0;
    long restNanos = 0;
    for (Strand strand : stalls.strands()) {
      restNanos += NANOS_PER_WAIT;
      if (isUnreported(strand.stall)) {
        longestNanos = Math.max(longestNanos, nowNanos - strand.stall.sinceNanos());
      }
    }
    nextLookNanos = nowNanos + Math.max(restNanos, limitNanos - longestNanos);
    if (longestNanos >= limitNanos) {
      reporter.wake();
    }
  }

  /** Returns the waits that have passed the limit since the last call, or null for none. */
  public @Nullable List<Wait> take() {
    long nowNanos = occupants.tickedAtNanos;
    List<Wait> slow = new ArrayList<>();
    for (Strand strand : stalls.strands()) {
      Stall stall = strand.stall;
      long nanos = nowNanos - stall.sinceNanos();
      if (nanos >= limitNanos && isUnreported(stall) && strand.thread != null) {
        Handle lock = stall.cause == Stall.Cause.LOCK ? strand.waiter.awaited : null;
        slow.add(new Wait(strand.thread, stall.cause, lock, nanos));
      }
    }
    reportedNanos = nowNanos - limitNanos;
    return slow.isEmpty() ? null : slow;
  }

  private boolean isUnreported(Stall stall) {
    return stall.isPrograms() && stall.sinceNanos() - reportedNanos > 0;
  }

  public void askWhoHolds(Handle lock) {
    answers.put(lock.id(), new TreeMap<>());
    memberships.of(lock.id()).link.sendUpkeep(stripe -> stripe.whoHolds(lock.id()));
  }

  public void onHeldBy(long lock, String node, String description) {
    Map<String, String> byNode = answers.get(lock);
    if (byNode != null) {
      byNode.put(node, description);
    }
  }

  public boolean hasAllAnswers() {
    return answers.values().stream()
        .noneMatch(byNode -> byNode.isEmpty() || byNode.containsValue(""));
  }

  /** Returns what has been answered so far, by lock and then by node, and listens no longer. */
  public Map<Long, Map<String, String>> takeAnswers() {
    Map<Long, Map<String, String>> taken = Map.copyOf(answers);
    answers.clear();
    return taken;
  }
}

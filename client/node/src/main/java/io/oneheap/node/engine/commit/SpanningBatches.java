package io.oneheap.node.engine.commit;

import io.oneheap.node.engine.cache.Copies;
import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Failures;
import io.oneheap.node.section.SectionChecks;
import io.oneheap.node.section.Stalls;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Participant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The batches over several stripes that are under way, and the threads that they hold up. */
public final class SpanningBatches {
  /** However short the time limit is, a batch outlasts a part that a dead node left in its way. */
  private static final long LEAST_RETRY_NANOS = 30_000_000_000L;

  final Windows windows;
  final RandomGenerator random;

  private final Memberships memberships;
  private final SectionChecks checks;
  private final Stalls stalls;
  private final Copies copies;
  private final Results results;
  private final Set<SpanningBatch> open = new LinkedHashSet<>();
  private final Set<Strand> waiting = new LinkedHashSet<>();
  private long nextTicket = Participant.FIRST_TICKET;

  public SpanningBatches(
      Memberships memberships,
      SectionChecks checks,
      Stalls stalls,
      Copies copies,
      Windows windows,
      Results results,
      RandomGenerator random) {
    this.memberships = memberships;
    this.checks = checks;
    this.stalls = stalls;
    this.copies = copies;
    this.windows = windows;
    this.results = results;
    this.random = random;
  }

  /**
   * Returns whether the strand may read an object now; if not, it is woken when it may be. Once a
   * stripe has voted, the node cannot tell whether its copy there lacks a saved change.
   */
  public boolean mayRead(Strand strand, Handle handle) {
    Batch batch = open.isEmpty() ? null : editing(handle);
    boolean inDoubt =
        batch != null
            && (batch.isSettled()
                || ((batch.votedStripes & memberships.of(handle.id()).bit()) != 0
                    && !strand.shownBatches().contains(batch)));
    if (inDoubt) {
      waiting.add(strand);
    }
    return !inDoubt;
  }

  /** Returns whether no part is on any of a batch's objects; if one is, its strand is woken. */
  boolean areClearOf(EncodedBatch next) {
    boolean clear = true;
    for (int i = 0; i < next.shares.size() && !open.isEmpty(); i++) {
      clear &= !meetsPart(next.shares.get(i));
    }
    if (!clear) {
      waiting.add(next.strand);
    }
    return clear;
  }

  private boolean meetsPart(Share share) {
    for (int i = 0; i < share.edited.size(); i++) {
      if (editing(share.edited.get(i)) != null) {
        return true;
      }
    }
    for (int i = 0; i < share.created.size(); i++) {
      Batch carrier = share.created.get(i).carrier;
      if (carrier != null && carrier.stripe == Batch.SEVERAL) {
        return true;
      }
    }
    return false;
  }

  /** Nothing is published over a part, so it is always the newest overlay. */
  private @Nullable Batch editing(Handle handle) {
    Batch newest = handle.hasOverlays ? copies.overlays(handle).newest() : null;
    return newest != null && newest.stripe == Batch.SEVERAL ? newest : null;
  }

  void send(Batch batch, EncodedBatch encoded) {
    long nowNanos = memberships.get(0).lease.nowNanos();
    SpanningBatch spanning = new SpanningBatch(batch, encoded, this, results, nowNanos);
    open.add(spanning);
    spanning.send();
  }

  long nextTicket() {
    return nextTicket++;
  }

  boolean maySend(long stripes) {
    return windows.haveRoom(stripes) && hasLeases(stripes);
  }

  boolean hasLeases(long stripes) {
    return memberships.hasLeases(stripes);
  }

  boolean hasRetriedTooLong(long sinceNanos) {
    return stalls.hasLasted(sinceNanos) && memberships.nowNanos() - sinceNanos >= LEAST_RETRY_NANOS;
  }

  boolean involve(Membership stripe) {
    return open.stream().anyMatch(each -> (each.stripes & stripe.bit()) != 0);
  }

  void remove(SpanningBatch spanning) {
    open.remove(spanning);
  }

  void wakeWaiting() {
    waiting.forEach(Strand::wake);
    waiting.clear();
  }

  /** Call this before the stripe's window hears of it. No later attempt has the same locks. */
  public void onExpired(Membership owner) {
    for (SpanningBatch spanning : List.copyOf(open)) {
      if ((spanning.stripes & owner.bit()) != 0) {
        spanning.giveUp(Failures.EXPIRED);
      }
    }
  }

  public void tick() {
    for (SpanningBatch spanning : open.isEmpty() ? List.<SpanningBatch>of() : List.copyOf(open)) {
      if (stalls.isOverdue(spanning.sinceNanos)) {
        spanning.giveUp(Failures.unavailable(checks.why()));
      }
      spanning.tick();
    }
  }
}

package io.oneheap.stripe.moves;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Invariants;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Release;
import io.oneheap.protocol.operator.Holdings;
import io.oneheap.protocol.operator.Holdings.State;
import io.oneheap.stripe.locks.MovedGrants;
import io.oneheap.stripe.locks.Tokens;
import io.oneheap.stripe.member.MemberNode;
import io.oneheap.stripe.settings.Capacity;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One move, as its source drives it. It lives in the active's memory alone: until the record that
 * gives the partitions away, any failure just ends it.
 */
final class Departure {
  /**
   * Batches are held for this long at first, and for twice as long after each try that runs out.
   */
  private static final long FIRST_HOLD_NANOS = 250_000_000;

  private static final long LONGEST_HOLD_NANOS = 4_000_000_000L;

  /** Calls have this long to end in the first try, and this much longer in each further one. */
  private static final long CALLS_NANOS = 2_000_000_000;

  /** A node that has missed a renewal may be paused, and the others must not wait for it. */
  private static final long SILENT_NANOS = 500_000_000;

  /** After a failed try they have this long undisturbed, for each try so far. */
  private static final long REST_NANOS = 250_000_000;

  private static final long LONGEST_REST_NANOS = 2_000_000_000;

  /** A move ends if it could have been decided for this long, and was not. */
  private static final long PATIENCE_NANOS = 30_000_000_000L;

  /** A try begins only when the target has at most this much left to save. */
  private static final long CLOSE_BYTES = 1 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Departure.class);

  final Order order;

  private final Features active;
  private final TenureExchange tenures;
  private final long totalBytes;

  private State state = State.RUNNING;
  private String step = "waiting for garbage collection to pause";
  private boolean isGiving;

  /** Null until the target has accepted, and once the move is over. */
  private @Nullable Outflow outflow;

  private @Nullable OldMoments oldMoments;
  private @Nullable Lull lull;

  /** The stream's length when the target was told that it is whole, or -1. */
  private long finishedAtBytes = -1;

  private boolean isTargetSet;
  private long targetsNodes;
  private int tries;

  private long nowNanos;
  private long heardAtNanos;
  private long proposeAtNanos;
  private long patienceNanos = PATIENCE_NANOS;
  private long holdNanos = FIRST_HOLD_NANOS;
  private long callsEndAtNanos;

  /** When the present try ends, or else when the next may begin. */
  private long turnAtNanos;

  Departure(Features active, TenureExchange tenures, Order order) {
    this.active = active;
    this.tenures = tenures;
    this.order = order;
    this.totalBytes = active.saved().store().transit().bytesOf(order.partitions());
  }

  boolean isRunning() {
    return state == State.RUNNING;
  }

  Holdings.Move report() {
    long copied = isGiving ? totalBytes : outflow == null ? 0 : outflow.copiedBytes();
    return new Holdings.Move(
        order.move(),
        order.partitions(),
        order.target(),
        state,
        Math.min(copied, totalBytes),
        totalBytes,
        step);
  }

  void tick(long elapsedNanos) {
    nowNanos += elapsedNanos;
    if (isGiving) {
      return;
    } else if (outflow == null && !active.cycles().isPaused()) {
      heardAtNanos = nowNanos;
      losePatience(elapsedNanos);
      return;
    } else if (nowNanos - heardAtNanos > Moves.SILENCE_NANOS) {
      end(State.CALLED_OFF, "stripe " + order.target() + " does not answer");
      return;
    }
    if (nowNanos >= proposeAtNanos) {
      proposeAtNanos = nowNanos + Moves.REPEAT_NANOS;
      long sentBytes = outflow == null ? 0 : outflow.sentBytes();
      long pastFrom = oldMoments == null ? 0 : oldMoments.stamp();
      active.send(
          order.target(),
          to -> to.propose(order.move(), order.partitions(), totalBytes, sentBytes, pastFrom));
    }
    if (outflow != null) {
      outflow.tick(elapsedNanos);
      advance(outflow, elapsedNanos);
    }
  }

  private void advance(Outflow stream, long elapsedNanos) {
    if (stream.lagBytes() > Capacity.workingBytes(active.settings()) / 4 + Limits.OBJECT_BYTES) {
      end(State.CALLED_OFF, "they change faster than stripe " + order.target() + " saves them");
    } else if (!stream.isWhole()) {
      step = "copying";
    } else if (oldMoments == null) {
      // A stamp of 0 would say that the stream is not whole.
      oldMoments = new OldMoments(active, Math.max(1, active.saved().lastStamp()));
      proposeAtNanos = nowNanos;
    } else if (!oldMoments.haveEnded()) {
      step = "waiting for older calls and snapshots to end";
      oldMoments.tick(elapsedNanos);
    } else if (lull == null) {
      beginLullIfDue(stream);
      losePatience(elapsedNanos);
    } else {
      watch(lull, elapsedNanos);
    }
  }

  /** No wait helps while a stripe is away that a call or a batch may need. */
  private void watch(Lull present, long elapsedNanos) {
    boolean waitingHelps = active.others().allOthers(active.others()::reaches);
    if (present.isDisturbed()
        || silentMember().isPresent()
        || (!present.holdsBatches() && nowNanos >= callsEndAtNanos)) {
      endLull(present);
    } else if (waitingHelps && !present.holdsBatches()) {
      turnAtNanos = nowNanos + holdNanos;
      step = "waiting for " + present.awaited();
      losePatience(elapsedNanos);
    } else if (nowNanos >= turnAtNanos) {
      holdNanos = waitingHelps ? Math.min(2 * holdNanos, LONGEST_HOLD_NANOS) : FIRST_HOLD_NANOS;
      endLull(present);
    }
  }

  /**
   * Among many nodes, some may always be in a short pause. So the limit grows as the move waits,
   * though too slowly for one long pause to stay within it.
   */
  private Optional<MemberNode> silentMember() {
    long limitNanos = SILENT_NANOS + (PATIENCE_NANOS - patienceNanos) / 4;
    return active.members().stream().filter(each -> each.silentNanos >= limitNanos).findFirst();
  }

  private void losePatience(long elapsedNanos) {
    patienceNanos -= elapsedNanos;
    if (patienceNanos < 0) {
      end(State.CALLED_OFF, "it gave up " + step);
    }
  }

  /** A node that only the target counts would hold up the moved locks there, for a whole lease. */
  private void beginLullIfDue(Outflow stream) {
    Optional<MemberNode> absent = active.absentMember().or(this::silentMember);
    if (absent.isPresent()) {
      step = "waiting for node " + absent.get() + " to answer or expire";
    } else if (!isTargetSet || targetsNodes != active.digestOfNodes()) {
      step = "waiting for stripe " + order.target() + " to have the same nodes, and no older calls";
    } else if (stream.lagBytes() > CLOSE_BYTES) {
      step = "waiting for stripe " + order.target() + " to catch up";
    } else if (nowNanos >= turnAtNanos) {
      step = "handing over";
      lull = new Lull(active, order.target());
      callsEndAtNanos = nowNanos + (tries + 1) * CALLS_NANOS;
      turnAtNanos = nowNanos + holdNanos;
    }
  }

  private void endLull(Lull failed) {
    step = "waiting for " + failed.callOff();
    LOG.info(
        "A try to give {} to stripe {} ended while {}", order.partitions(), order.target(), step);
    lull = null;
    finishedAtBytes = -1;
    turnAtNanos = nowNanos + Math.min(++tries * REST_NANOS, LONGEST_REST_NANOS);
  }

  /** Ends the stream as soon as the nodes are at rest. */
  void afterPass() {
    if (lull != null && outflow != null && finishedAtBytes < 0 && lull.isComplete()) {
      outflow.flush();
      if (outflow.isAllSent()) {
        finishedAtBytes = outflow.sentBytes();
        long tenure = lull.tenure;
        active.send(order.target(), to -> to.finish(order.move(), finishedAtBytes, tenure));
      }
    }
  }

  void changed(long stamp, Premises premises, Input changes, LongList ids) {
    Invariants.check(!isGiving, "nothing changes while partitions are given away");
    if (outflow != null) {
      outflow.changed(stamp, premises, changes, ids);
    }
  }

  /** Returns the present try, if it is for this tenure. */
  Optional<Lull> lullFor(long tenure) {
    return Optional.ofNullable(lull).filter(present -> present.tenure == tenure);
  }

  void copied(long savedBytes, boolean isSet, long nodes) {
    heardAtNanos = nowNanos;
    isTargetSet = isSet;
    targetsNodes = nodes;
    if (outflow == null) {
      outflow = new Outflow(active, order);
    }
    outflow.saved(savedBytes);
  }

  /** Decides the move, if nothing has happened since the target was told that it has everything. */
  void ready(long tenure, long targetsStamp) {
    if (outflow != null
        && outflow.isAllSent()
        && outflow.sentBytes() == finishedAtBytes
        && lullFor(tenure).filter(Lull::isComplete).isPresent()
        && Tokens.eraOf(tenure)
            == active.saved().tokenEra()) { // The target's tokens go above that era.
      isGiving = true;
      lull = null;
      active.clock().seen(targetsStamp);
      tenures.give(order.partitions(), order.target(), tenure, this::given);
      tellGrants(tenure);
    }
  }

  /** The nodes are detached by now, so this stripe has made its last grant of those locks. */
  private void tellGrants(long tenure) {
    if (active.saved().level() >= Release.THIRD_LEVEL) {
      MovedGrants.tell(
          active.locks().holders,
          order.partitions(),
          (node, grants) ->
              active.send(
                  order.target(), to -> to.movedGrants(order.move(), tenure, node, grants)));
    }
  }

  private void given() {
    state = State.DONE;
    step = "done";
    LOG.info("Gave {} to stripe {}", order.partitions(), order.target());
    outflow = null;
    active.send(order.target(), to -> to.ended(order.move(), active.partitions().tenures()));
  }

  /** Does nothing once the move is decided. */
  void end(State how, String why) {
    if (!isGiving) {
      if (lull != null) {
        endLull(lull);
      }
      LOG.info(
          "Called off the move of {} to stripe {}: {}", order.partitions(), order.target(), why);
      state = how;
      step = why;
      outflow = null;
      tenures.tellEnded(order.target(), order.move());
    }
  }
}

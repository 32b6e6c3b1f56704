package io.oneheap.node.engine.delegation;

import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Ticks;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Answers;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Decides whether a declined call is made again, or its thread takes the lock. If a crowd did that,
 * the lock would have to visit each of its nodes. So only the declines count that may have been the
 * call's own fault, and the first does not suffice: one call's fault declines its whole run.
 */
final class Retries {
  private static final int MAX_DECLINES = 2;

  /** Across stripes a run is large, and a lock slow to move. */
  private static final int STRIPED_MAX_DECLINES = 4;

  private static final int FIRST_PAUSE_TICKS = 4;

  private final Memberships memberships;
  private final LockWatches watches;

  /** The locks on which delegated calls have lately been answered, and at which tick. */
  private final Long2LongLinkedOpenHashMap servedLately = new Long2LongLinkedOpenHashMap();

  /** The tick at which each strand goes on. */
  private final Map<Strand, Long> paused = new LinkedHashMap<>();

  private long ticks;
  private long pausesBegun;

  Retries(Memberships memberships, LockWatches watches) {
    this.memberships = memberships;
    this.watches = watches;
  }

  void delegatedCallAnswered(Handle lock) {
    servedLately.putAndMoveToLast(lock.id(), ticks);
  }

  boolean makesAgain(Strand strand, Call call) {
    if (call.isQueued) {
      return false;
    } else if (hasOnlyWaited(strand, call)) {
      return watches.handedBack(strand, call.lock);
    }
    int declines = ++strand.section.declines;
    if (!call.isOffer) {
      return declines < MAX_DECLINES && servedLately.containsKey(call.lock.id());
    } else if (!memberships.isStriped()) {
      return declines < MAX_DECLINES;
    } else if (declines < STRIPED_MAX_DECLINES) {
      // Offers that were declined together spread out, or they would meet the culprit again.
      long random = HashCommon.mix(call.owner.id() + ++pausesBegun);
      pause(strand, Math.floorMod(random, FIRST_PAUSE_TICKS * declines * declines));
    }
    return declines < STRIPED_MAX_DECLINES;
  }

  private boolean hasOnlyWaited(Strand strand, Call call) {
    boolean isBlameless =
        call.outlivedConnection
            || call.fate.stamp == Answers.ONLY_WAITED
            || !memberships.areServing(stripesOf(strand, call.lock));
    return isBlameless && (call.creations == null || call.creations.failure() == null);
  }

  /** Returns the set of the stripes that a strand's call is known to need. */
  long stripesOf(Strand strand, Handle lock) {
    long stripes = memberships.of(lock.id()).bit() | strand.holds.stripes();
    for (Handle drafted : strand.drafts.handles()) {
      stripes |= memberships.of(drafted.id()).bit();
    }
    return stripes;
  }

  void pause(Strand strand, int length) {
    if (length > 0) {
      paused.put(strand, ticks + length);
    }
  }

  boolean isPaused(Strand strand) {
    return !paused.isEmpty() && paused.containsKey(strand);
  }

  void tick() {
    ticks++;
    while (!servedLately.isEmpty()
        && (ticks - servedLately.get(servedLately.firstLongKey())) * Ticks.NANOS
            > CallExecutors.WARM_NANOS) {
      servedLately.removeFirstLong();
    }
    paused.forEach(
        (strand, end) -> {
          if (end <= ticks) {
            strand.wake();
          }
        });
    paused.values().removeIf(end -> end <= ticks);
  }
}

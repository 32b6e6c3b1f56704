package io.oneheap.node.engine.locks;

import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.object.Waiter;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Learns which concurrent maps have values that this node locks soon after it has had to ask for
 * them. A look-up in such a map also asks for the value's lock, which saves a round trip.
 */
public final class Guesses {
  /** A right guess saves one round trip. A wrong one costs the lock's last holder two. */
  private static final int LOCKED = 1;

  private static final int UNUSED = -2;

  private static final int SCORE_TO_GUESS = 4;
  private static final int MAX_SCORE = 8;
  private static final int MAX_MAPS = 4096;

  /** A value is unused once this many ticks, or later look-ups, have passed with no lock on it. */
  private static final int MAX_AGE_TICKS = 10;

  private static final int MAX_OPEN = 1024;

  /** A guess may be dropped with no answer, so a thread waits for one no longer than this. */
  private static final long MAX_WAIT_NANOS = 5_000_000;

  private static final class LookUp {
    final long map;
    long tick;

    /** Whether the value's grant may be on its way. */
    boolean isExpected;

    /** The strand that is held back for that grant, and until when. */
    @Nullable Waiter waiter;

    long dueNanos;

    LookUp(long map, long tick) {
      this.map = map;
      this.tick = tick;
    }

    void endWait() {
      isExpected = false;
      if (waiter != null) {
        waiter.wake();
        waiter = null;
      }
    }
  }

  /** The look-ups that have held a strand back, in the order in which they are due. */
  private final ArrayDeque<LookUp> waits = new ArrayDeque<>();

  /** Oldest first: by bucket until its grant comes, and then by the value in it. */
  private final Long2ObjectLinkedOpenHashMap<LookUp> open = new Long2ObjectLinkedOpenHashMap<>();

  /** By map. Those that score nothing are left out. */
  private final Long2IntOpenHashMap scores = new Long2IntOpenHashMap();

  private final Memberships memberships;
  private final LongSupplier clock;
  private long ticks;

  Guesses(Memberships memberships, LongSupplier clock) {
    this.clock = clock;
    this.memberships = memberships;
  }

  /** Comes just before the request for a bucket's read grant. */
  void missed(long map, long bucket) {
    LookUp lookUp = new LookUp(map, ticks);
    if (open.putIfAbsent(bucket, lookUp) == null) {
      if (scores.get(map) >= SCORE_TO_GUESS) {
        lookUp.isExpected = true;
        memberships.linkOf(bucket).sendWithNext(stripe -> stripe.guess(bucket));
      }
      if (open.size() > MAX_OPEN) {
        closeOldest();
      }
    }
  }

  /** Hears of a bucket's grant, which comes after its copy. */
  void granted(Handle bucket) {
    LookUp lookUp = open.remove(bucket.id());
    Handle value = lookUp == null ? null : valueIn(bucket.shape());
    if (lookUp != null && value != null) {
      lookUp.tick = ticks;
      lookUp.isExpected &=
          memberships.stripeOf(value.id()) == memberships.stripeOf(bucket.id())
              && (value.lock == null || value.lock.granted() == Mode.NONE);
      open.put(value.id(), lookUp);
    }
  }

  private static @Nullable Handle valueIn(@Nullable Slots entries) {
    return entries != null
            && entries.length() == BucketLayout.ENTRY_SLOTS
            && entries.get(BucketLayout.VALUE) instanceof Handle value
        ? value
        : null;
  }

  /** Hears of the grant of a lock that is no bucket. */
  void valueGranted(long lock) {
    LookUp lookUp = open.get(lock);
    if (lookUp != null) {
      lookUp.endWait();
    }
  }

  /**
   * Returns whether a strand that has read a bucket had better sleep on, since it would wake only
   * to wait for the value's grant. If so, it is woken. That spares a busy node a thread switch.
   */
  public boolean holdsBack(Strand strand, Slots entries) {
    Handle value = valueIn(entries);
    LookUp lookUp = value == null ? null : open.get(value.id());
    if (lookUp == null || !lookUp.isExpected) {
      return false;
    } else if (lookUp.waiter == null
        && strand.holds.count() == 0
        && strand.stall.patience == null
        && memberships.isAnswerDue()) {
      lookUp.waiter = strand.waiter;
      lookUp.dueNanos = clock.getAsLong() + MAX_WAIT_NANOS;
      waits.add(lookUp);
    }
    return lookUp.waiter == strand.waiter && clock.getAsLong() - lookUp.dueNanos < 0;
  }

  /** Call it after each frame and each tick. */
  public void endOverdueWaits() {
    while (!waits.isEmpty()
        && (waits.element().waiter == null || clock.getAsLong() - waits.element().dueNanos >= 0)) {
      waits.remove().endWait();
    }
  }

  /** Hears that a thread wants a write lock. Returns whether a look-up has just led to it. */
  boolean locking(long lock) {
    LookUp lookUp = open.isEmpty() || Ids.isBucket(lock) ? null : open.remove(lock);
    if (lookUp != null) {
      lookUp.endWait();
      score(lookUp.map, LOCKED);
    }
    return lookUp != null;
  }

  void tick() {
    ticks++;
    while (!open.isEmpty() && ticks - open.get(open.firstLongKey()).tick > MAX_AGE_TICKS) {
      closeOldest();
    }
  }

  private void closeOldest() {
    boolean found = !Ids.isBucket(open.firstLongKey());
    long map = open.removeFirst().map;
    if (found) {
      score(map, UNUSED);
    }
  }

  private void score(long map, int points) {
    int score = Math.min(MAX_SCORE, scores.get(map) + points);
    if (score <= 0) {
      scores.remove(map);
    } else if (scores.put(map, score) == 0 && scores.size() > MAX_MAPS) {
      scores.clear(); // Most of them belong to maps that are gone.
    }
  }
}

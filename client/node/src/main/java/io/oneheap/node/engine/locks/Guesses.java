package io.oneheap.node.engine.locks;

import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Ref;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/**
 * Learns which concurrent maps have values that this node locks soon after it has had to ask for
 * them. A look-up in such a map also asks for the value's lock, which saves a round trip.
 */
final class Guesses {
  /** A right guess saves one round trip. A wrong one costs the lock's last holder two. */
  private static final int LOCKED = 1;

  private static final int UNUSED = -2;

  private static final int SCORE_TO_GUESS = 4;
  private static final int MAX_SCORE = 8;
  private static final int MAX_MAPS = 4096;

  /** A value is unused once this many ticks, or later look-ups, have passed with no lock on it. */
  private static final int MAX_AGE_TICKS = 10;

  private static final int MAX_OPEN = 1024;

  private record LookUp(long map, long tick) {}

  /** Oldest first: by bucket until its grant comes, and then by the value in it. */
  private final Long2ObjectLinkedOpenHashMap<LookUp> open = new Long2ObjectLinkedOpenHashMap<>();

  /** By map. Those that score nothing are left out. */
  private final Long2IntOpenHashMap scores = new Long2IntOpenHashMap();

  private final Memberships memberships;
  private long ticks;

  Guesses(Memberships memberships) {
    this.memberships = memberships;
  }

  /** Comes just before the request for a bucket's read grant. */
  void missed(long map, long bucket) {
    if (open.putIfAbsent(bucket, new LookUp(map, ticks)) == null) {
      if (scores.get(map) >= SCORE_TO_GUESS) {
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
    Slots entries = lookUp == null ? null : bucket.shape();
    if (entries != null
        && entries.length() == BucketLayout.ENTRY_SLOTS
        && entries.get(BucketLayout.VALUE) instanceof Ref value) {
      open.put(value.id(), new LookUp(lookUp.map, ticks));
    }
  }

  /** Hears that a thread wants a write lock. Returns whether a look-up has just led to it. */
  boolean locking(long lock) {
    LookUp lookUp = open.isEmpty() || Ids.isBucket(lock) ? null : open.remove(lock);
    if (lookUp != null) {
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

package io.oneheap.stripe.locks;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.stripe.listing.Blanket;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;

/** What {@link Reservations} keeps about one node, beside its saved listing. */
final class NodeReservations {
  /** A node that takes so many free locks of a kind in one period gets a blanket for that kind. */
  private static final int STREAK = 128;

  enum Stage {
    /** It may have grants that this view has not heard of. */
    UNDECLARED,
    /** It has checked in, and its entries have yet to be compared with its grants. */
    DECLARED,
    /** Each of its grants has an entry, or is {@link #due} for one. */
    LISTED
  }

  /** An entry in the record with this number. */
  record Unsaved(Mode mode, long record) {}

  Stage stage = Stage.UNDECLARED;

  /** As it was last logged. */
  Blanket blanket;

  /** The latest entry of each lock, until that is saved. */
  final Long2ObjectOpenHashMap<Unsaved> unsaved = new Long2ObjectOpenHashMap<>(0);

  /** The locks whose entries are to be brought into line with the node's grants and requests. */
  final LongArrayList due = new LongArrayList();

  long periodLeftNanos;

  // The locks that it has given up, or stopped waiting for, in this period and in the last.
  private LongSet leftNow = new LongOpenHashSet(0);
  private LongSet leftBefore = new LongOpenHashSet(0);

  /** The free locks that it has been given new entries for in this period, by {@link #kind}. */
  private final int[] taken = new int[4];

  NodeReservations(Blanket blanket, long periodLeftNanos) {
    this.blanket = blanket;
    this.periodLeftNanos = periodLeftNanos;
  }

  void left(long lock) {
    leftNow.add(lock);
  }

  /** Counts a free lock, and returns whether the node has lately taken many like it. */
  boolean isOnStreak(long lock, Mode mode) {
    return ++taken[kind(Ids.isBucket(lock), mode)] >= STREAK;
  }

  /** Makes due what the node has not used for a whole period. Returns the blanket that it needs. */
  Blanket endPeriod() {
    leftBefore.forEach(
        (long lock) -> {
          if (!leftNow.contains(lock)) {
            due.add(lock);
          }
        });
    leftBefore = leftNow;
    leftNow = new LongOpenHashSet(leftBefore.size());
    Blanket needed = new Blanket(stillOnStreak(false), stillOnStreak(true));
    Arrays.fill(taken, 0);
    return needed.within(blanket);
  }

  private Mode stillOnStreak(boolean ofBuckets) {
    if (taken[kind(ofBuckets, Mode.WRITE)] >= STREAK / 2) {
      return Mode.WRITE;
    }
    return taken[kind(ofBuckets, Mode.READ)] >= STREAK / 2 ? Mode.READ : Mode.NONE;
  }

  private static int kind(boolean isBucket, Mode mode) {
    return (isBucket ? 2 : 0) + (mode == Mode.WRITE ? 1 : 0);
  }
}

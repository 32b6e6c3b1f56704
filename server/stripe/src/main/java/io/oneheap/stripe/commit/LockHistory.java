package io.oneheap.stripe.commit;

import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Premises.Base;
import io.oneheap.protocol.Premises.Unseen;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Under which locks the latest batches changed which objects. Servers keep different amounts of it,
 * so only the active consults it, before it logs a batch.
 */
final class LockHistory {
  /** The size of each half. A small batch takes about ten numbers. */
  private static final int MAX_NUMBERS = 1 << 19;

  /**
   * For each batch: its locks, an id and slots for each object, both counts, its stamp and the
   * highest stamp so far. So it can be read from the end, though stamps may fall.
   */
  private LongArrayList newer = new LongArrayList();

  private LongArrayList older = new LongArrayList();

  /** Null until a batch has left those. */
  private @Nullable OldLocks oldest;

  /** How much of {@link #older} is in there too. That is done bit by bit, so nothing pauses. */
  private int summarised;

  /** Batches up to this stamp came before the history began. */
  private long unknownThrough;

  /** Those up to this one may have left it. */
  private long forgottenThrough;

  private long highest;

  /** Forgets everything. No batch so far is above {@code stamp}. */
  void startAfter(long stamp) {
    newer.clear();
    older.clear();
    oldest = null;
    summarised = 0;
    unknownThrough = stamp;
    forgottenThrough = stamp;
    highest = stamp;
  }

  void add(long stamp, Premises premises) {
    if (premises.bases().isEmpty()) {
      return;
    }
    if (newer.size() >= MAX_NUMBERS) {
      summarise(older.size());
      LongArrayList spare = older;
      forgottenThrough = spare.isEmpty() ? forgottenThrough : spare.topLong();
      spare.clear();
      older = newer;
      newer = spare;
      summarised = 0;
    }
    summarise(Math.min(newer.size(), older.size()));
    newer.addAll(premises.locks());
    for (Base base : premises.bases()) {
      newer.add(base.id());
      newer.add(base.slots());
    }
    newer.add((long) premises.locks().size() << Integer.SIZE | premises.bases().size());
    newer.add(stamp);
    highest = Math.max(highest, stamp);
    newer.add(highest);
  }

  private void summarise(int numbers) {
    while (summarised < numbers) {
      if (oldest == null) {
        oldest = new OldLocks();
      }
      int end = older.size() - summarised;
      int locksAt = locksAt(older, end);
      oldest.add(older.elements(), locksAt, objectsAt(older, end), end - 3, older.getLong(end - 2));
      summarised += end - locksAt;
    }
  }

  private static int objectsAt(LongArrayList log, int end) {
    return end - 3 - 2 * (int) log.getLong(end - 3);
  }

  private static int locksAt(LongArrayList log, int end) {
    return objectsAt(log, end) - (int) (log.getLong(end - 3) >>> Integer.SIZE);
  }

  /**
   * Returns those of the changes that were not made under any of the locks that they name. One that
   * may have been passes, since a slot with one lock must never be refused.
   */
  List<Unseen> underOtherLocks(List<Unseen> changes) {
    Long2ObjectMap<List<Unseen>> open = new Long2ObjectOpenHashMap<>();
    long after = Long.MAX_VALUE;
    for (Unseen change : changes) {
      if (change.afterStamp() >= forgottenThrough || !mayBeForgotten(change)) {
        open.computeIfAbsent(change.id(), first -> new ArrayList<>()).add(change);
        after = Math.min(after, change.afterStamp());
      }
    }
    excuse(open, newer, after);
    excuse(open, older, after);
    return open.values().stream().flatMap(List::stream).toList();
  }

  /** Returns whether a batch that would excuse the change may have left the history. */
  private boolean mayBeForgotten(Unseen change) {
    OldLocks old = oldest;
    return old == null
        || change.afterStamp() < unknownThrough
        || change.locks().stream()
            .anyMatch(lock -> old.mayHaveChanged(change.id(), lock, change.afterStamp()));
  }

  private static void excuse(Long2ObjectMap<List<Unseen>> open, LongArrayList log, long after) {
    for (int end = log.size(); end > 0 && !open.isEmpty() && log.getLong(end - 1) > after; ) {
      long stamp = log.getLong(end - 2);
      int objectsAt = objectsAt(log, end);
      int locksAt = locksAt(log, end);
      for (int at = objectsAt; at < end - 3; at += 2) {
        List<Unseen> changes = open.get(log.getLong(at));
        if (changes != null) {
          long slots = log.getLong(at + 1);
          List<Long> locks = log.subList(locksAt, objectsAt);
          changes.removeIf(
              change ->
                  stamp > change.afterStamp()
                      && (slots & change.slots()) != 0
                      && Premises.shareALock(locks, change.locks()));
          if (changes.isEmpty()) {
            open.remove(log.getLong(at));
          }
        }
      }
      end = locksAt;
    }
  }
}

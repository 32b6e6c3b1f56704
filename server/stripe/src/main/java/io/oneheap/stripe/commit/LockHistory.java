package io.oneheap.stripe.commit;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Premises.Unseen;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Under which locks the latest batches changed which objects. Servers keep different amounts of it,
 * so only the active consults it, before it logs a batch.
 */
final class LockHistory {
  private static final int MAX_NUMBERS = 1 << 19;

  /** The size of each half, and of the summary. A small batch takes about ten numbers. */
  private final int numbers;

  /**
   * For each batch: its locks, its {@link ChangedSlots}, both counts, its stamp and the highest
   * stamp so far. So it can be read from the end, though stamps may fall.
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

  /** Takes about a quarter of {@code javaBytes} at most. */
  LockHistory(long javaBytes) {
    numbers = (int) Math.min(MAX_NUMBERS, Long.highestOneBit(javaBytes / 16 / Long.BYTES));
  }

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

  void add(long stamp, Premises premises, Input changes) {
    if (premises.bases().isEmpty()) {
      return;
    }
    if (newer.size() >= numbers) {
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
    int pairs = ChangedSlots.addTo(newer, premises.bases(), changes);
    newer.add((long) premises.locks().size() << Integer.SIZE | pairs);
    newer.add(stamp);
    highest = Math.max(highest, stamp);
    newer.add(highest);
  }

  private void summarise(int count) {
    while (summarised < count) {
      if (oldest == null) {
        oldest = new OldLocks(numbers);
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
   * Returns those of the changes that were not made under any of the locks that they name.
   *
   * @param stampOf gives the stamp of an object's last change
   */
  List<Unseen> underOtherLocks(List<Unseen> changes, LongUnaryOperator stampOf) {
    List<Inquiry> all =
        changes.stream()
            .filter(change -> stampOf.applyAsLong(change.id()) > change.afterStamp())
            .map(Inquiry::new)
            .toList();
    Long2ObjectMap<List<Inquiry>> byObject = new Long2ObjectOpenHashMap<>();
    long after = Long.MAX_VALUE;
    for (Inquiry inquiry : all) {
      byObject.computeIfAbsent(inquiry.unseen.id(), first -> new ArrayList<>()).add(inquiry);
      after = Math.min(after, inquiry.unseen.afterStamp());
    }
    tell(byObject, newer, after);
    tell(byObject, older, after);
    return all.stream().filter(each -> !isExcused(each)).map(each -> each.unseen).toList();
  }

  private boolean isExcused(Inquiry inquiry) {
    Unseen change = inquiry.unseen;
    if (inquiry.isGuilty || inquiry.hasExcuse) {
      return !inquiry.isGuilty;
    } else if (change.afterStamp() >= forgottenThrough) {
      return inquiry.hasChanged; // Then only other slots have.
    } else if (change.afterStamp() < unknownThrough && !change.isSuspect()) {
      return true; // A restart must not fail a section that had one lock throughout.
    }
    // A change that has left the history passes if it may have had the lock.
    OldLocks old = oldest;
    return old != null
        && change.locks().stream()
            .anyMatch(lock -> old.mayHaveChanged(change.id(), lock, change.afterStamp()));
  }

  private static void tell(Long2ObjectMap<List<Inquiry>> byObject, LongArrayList log, long after) {
    for (int end = log.size(); end > 0 && log.getLong(end - 1) > after; ) {
      long stamp = log.getLong(end - 2);
      int objectsAt = objectsAt(log, end);
      int locksAt = locksAt(log, end);
      for (int at = objectsAt; at < end - 3; at += 2) {
        for (Inquiry inquiry : byObject.getOrDefault(log.getLong(at), List.of())) {
          if (stamp > inquiry.unseen.afterStamp()) {
            List<Long> locks = log.subList(locksAt, objectsAt);
            inquiry.hear(log.getLong(at + 1), Premises.shareALock(locks, inquiry.unseen.locks()));
          }
        }
      }
      end = locksAt;
    }
  }
}

package io.oneheap.stripe.commit;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Premises.Unseen;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Under which locks the latest batches changed which objects. Servers keep different amounts of it,
 * so only the active consults it, before it logs a batch.
 */
final class LockHistory {
  private static final int MAX_NUMBERS = 1 << 19;
  private static final int CHUNK_NUMBERS = 1 << 16;

  /** What a snapshot's chunk holds. The order is part of the disk format. */
  private enum Part {
    STAMPS,
    NEWER,
    OLDER,
    OLDEST,
    KEPT,
    NAMED_LATELY,
    NAMED_EARLIER
  }

  /** The size of each half, and of the summary. A small batch takes about ten numbers. */
  private final int numbers;

  private LockLog newer = new LockLog(0);
  private LockLog older = new LockLog(0);
  private KeptLocks kept;

  /** Null until a batch has left those. */
  private @Nullable OldLocks oldest;

  /** How much of {@link #older} is in there too. That is done bit by bit, so nothing pauses. */
  private int summarised;

  /** Batches up to this stamp may have left both halves. */
  private long forgottenThrough;

  /** Takes about a third of {@code javaBytes} at most. */
  LockHistory(long javaBytes) {
    numbers = (int) Math.min(MAX_NUMBERS, Long.highestOneBit(javaBytes / 16 / Long.BYTES));
    kept = new KeptLocks(numbers / 4);
  }

  /** Forgets everything. No batch so far is above {@code stamp}. */
  void startAfter(long stamp) {
    newer = new LockLog(0);
    older = new LockLog(0);
    kept = new KeptLocks(numbers / 4);
    oldest = null;
    summarised = 0;
    forgottenThrough = stamp;
  }

  void add(long stamp, Premises premises, Input changes) {
    if (premises.bases().isEmpty()) {
      return;
    }
    if (newer.size() >= numbers) {
      summarise(older.size());
      kept.absorb(older);
      forgottenThrough = Math.max(forgottenThrough, older.highest());
      older = newer;
      newer = new LockLog(numbers + numbers / 16); // A snapshot may still be reading the last one.
      summarised = 0;
    }
    summarise(Math.min(newer.size(), older.size()));
    newer.add(stamp, premises, changes);
  }

  private void summarise(int count) {
    while (summarised < count) {
      if (oldest == null) {
        oldest = new OldLocks(numbers);
      }
      LockLog.Entry batch = older.endingAt(older.size() - summarised);
      oldest.add(batch);
      summarised += batch.end - batch.locksAt;
    }
  }

  /** Returns those of the objects for which {@link #keep} would change anything. */
  long[] notYetKept(long[] ids) {
    return Arrays.stream(ids).filter(id -> !kept.isRecent(id)).toArray();
  }

  /** Keeps the last changes to these objects' slots, however old they grow. */
  void keep(long[] ids) {
    for (long id : ids) {
      kept.keep(id, forgottenThrough);
    }
  }

  /**
   * Returns those of the changes that were not made under any of the locks that they name.
   *
   * @param coming batches that count as the latest
   * @param stampOf gives the stamp of an object's last change
   */
  List<Unseen> underOtherLocks(List<Unseen> changes, LockLog coming, LongUnaryOperator stampOf) {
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
    for (LockLog log : List.of(coming, newer, older, kept.log)) {
      tell(byObject, log, after);
    }
    return all.stream().filter(each -> !isExcused(each)).map(each -> each.unseen).toList();
  }

  private boolean isExcused(Inquiry inquiry) {
    Unseen change = inquiry.unseen;
    if (inquiry.isGuilty || inquiry.hasExcuse) {
      return !inquiry.isGuilty;
    } else if (change.afterStamp() >= forgottenThrough
        || kept.isComplete(change.id(), change.afterStamp())) {
      return inquiry.hasChanged; // Then only other slots have.
    }
    // A change that has left the history passes if it may have had the lock.
    OldLocks old = oldest;
    return old != null
        && change.locks().stream()
            .anyMatch(lock -> old.mayHaveChanged(change.id(), lock, change.afterStamp()));
  }

  private static void tell(Long2ObjectMap<List<Inquiry>> byObject, LockLog log, long after) {
    for (int end = log.size(); log.highestBefore(end) > after; ) {
      LockLog.Entry batch = log.endingAt(end);
      for (int at = batch.pairsAt; at < batch.pairsEnd; at += 2) {
        for (Inquiry inquiry : byObject.getOrDefault(batch.idAt(at), List.of())) {
          if (batch.stamp() > inquiry.unseen.afterStamp()) {
            inquiry.hear(
                batch.groupAt(at), Premises.shareALock(batch.locks(), inquiry.unseen.locks()));
          }
        }
      }
      end = batch.locksAt;
    }
  }

  /**
   * Returns what writes each of a snapshot's chunks. They may run later: the logs only grow, and
   * the summary may show later batches too.
   */
  List<Consumer<Output>> chunks() {
    List<Consumer<Output>> chunks = new ArrayList<>();
    split(chunks, Part.STAMPS, LongArrayList.of(forgottenThrough, kept.droppedThrough));
    split(chunks, Part.NEWER, newer.numbers);
    split(chunks, Part.OLDER, older.numbers);
    split(chunks, Part.OLDEST, LongArrayList.wrap(oldest == null ? new long[0] : oldest.stamps));
    split(chunks, Part.KEPT, kept.log.numbers);
    split(chunks, Part.NAMED_LATELY, pairsOf(kept.recent));
    split(chunks, Part.NAMED_EARLIER, pairsOf(kept.earlier));
    return chunks;
  }

  private static LongArrayList pairsOf(Long2LongMap map) {
    LongArrayList pairs = new LongArrayList(2 * map.size());
    for (Long2LongMap.Entry each : map.long2LongEntrySet()) {
      pairs.add(each.getLongKey());
      pairs.add(each.getLongValue());
    }
    return pairs;
  }

  private static void split(List<Consumer<Output>> chunks, Part part, LongArrayList list) {
    int size = list.size();
    for (int next = 0; next < size; next += CHUNK_NUMBERS) {
      int from = next;
      chunks.add(
          out -> {
            out.writeChoice(part).writeVar(size).writeVar(from);
            list.subList(from, Math.min(size, from + CHUNK_NUMBERS))
                .forEach((long each) -> out.writeVar(each));
          });
    }
  }

  void restore(Input chunk) {
    Part part = chunk.readChoice(Part.values());
    int size = chunk.readInt(Integer.MAX_VALUE);
    int from = chunk.readInt(size);
    if (part == Part.OLDEST && from == 0) {
      oldest = new OldLocks(size);
    }
    for (int at = from; chunk.hasRemaining(); at++) {
      long number = chunk.readVar();
      switch (part) {
        case STAMPS -> {
          forgottenThrough = number;
          kept.droppedThrough = chunk.readVar();
        }
        case NEWER -> newer.numbers.add(number);
        case OLDER -> older.numbers.add(number);
        case OLDEST -> Objects.requireNonNull(oldest).stamps[at] = number;
        case KEPT -> kept.log.numbers.add(number);
        case NAMED_LATELY -> kept.recent.put(number, chunk.readVar());
        case NAMED_EARLIER -> kept.earlier.put(number, chunk.readVar());
      }
    }
  }
}

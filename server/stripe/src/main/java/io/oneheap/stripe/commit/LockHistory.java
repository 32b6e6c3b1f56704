package io.oneheap.stripe.commit;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Premises.Unseen;
import io.oneheap.store.memory.CommonLocks;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;

/**
 * Under which locks the latest batches changed which objects. Servers keep different amounts of it,
 * so only the active consults it, before it logs a batch. Of older changes, the store knows each
 * object's {@link CommonLocks}. Only a known lock excuses a change.
 */
final class LockHistory {
  private static final int MAX_NUMBERS = 1 << 19;
  private static final int CHUNK_NUMBERS = 1 << 14;

  /** What a snapshot's chunk holds. The order is part of the disk format. */
  private enum Part {
    STAMPS,
    NEWER,
    OLDER,
    /** A summary that only data format 4 has. It is skipped. */
    OLDEST,
    KEPT,
    NAMED_LATELY,
    NAMED_EARLIER
  }

  /** The size of each half. A small batch takes about ten numbers. */
  private final int numbers;

  private LockLog newer = new LockLog(0);
  private LockLog older = new LockLog(0);
  private KeptLocks kept;

  /** Batches up to this stamp may have left both halves. */
  private long forgottenThrough;

  /** The half that left last. It is used again once it has been absorbed. */
  private LockLog spare = new LockLog(0);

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
    forgottenThrough = stamp;
  }

  void add(long stamp, Premises premises, Input changes) {
    if (premises.bases().isEmpty() && premises.locks().isEmpty()) {
      return;
    }
    if (newer.size() >= numbers) {
      kept.finishAbsorbing();
      kept.absorb(older);
      forgottenThrough = Math.max(forgottenThrough, older.highest());
      LockLog next = emptied(spare);
      spare = older;
      older = newer;
      newer = next;
    }
    newer.add(stamp, premises, changes);
    kept.absorbALittle();
  }

  /** Reuses a half, unless a snapshot may still be reading it, or it is not of the usual size. */
  private LockLog emptied(LockLog half) {
    int capacity = numbers + numbers / 16;
    if (half.isLent || half.numbers.elements().length != capacity) {
      return new LockLog(capacity);
    }
    half.numbers.clear();
    return half;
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
   * Returns those of a batch's unseen changes that are not known to have had a lock that they name.
   *
   * @param coming batches that count as the latest
   * @param stampOf gives the stamp of an object's last change
   */
  List<Unseen> underOtherLocks(
      Premises premises,
      LockLog coming,
      LongUnaryOperator stampOf,
      LongFunction<CommonLocks> locksOf) {
    LongSet fixedInSize =
        LongOpenHashSet.toSet(
            premises.bases().stream()
                .filter(base -> base.scope() == Premises.Scope.FIELDS)
                .mapToLong(Premises.Base::id));
    List<Inquiry> all =
        premises.unseen().stream()
            .filter(change -> stampOf.applyAsLong(change.id()) > change.afterStamp())
            .map(change -> new Inquiry(change, fixedInSize.contains(change.id())))
            .toList();
    Long2ObjectMap<ObjectInquiries> byObject = new Long2ObjectOpenHashMap<>();
    long after = Long.MAX_VALUE;
    for (Inquiry inquiry : all) {
      byObject.computeIfAbsent(inquiry.unseen.id(), first -> new ObjectInquiries()).add(inquiry);
      after = Math.min(after, inquiry.unseen.afterStamp());
    }
    kept.finishAbsorbing();
    for (LockLog log : List.of(coming, newer, older, kept.log)) {
      tell(byObject, log, after);
    }
    return all.stream()
        .filter(each -> !isExcused(each, byObject.get(each.unseen.id()).lastChange, locksOf))
        .map(each -> each.unseen)
        .toList();
  }

  private boolean isExcused(Inquiry inquiry, long lastChange, LongFunction<CommonLocks> locksOf) {
    long id = inquiry.unseen.id();
    long after = inquiry.unseen.afterStamp();
    if (inquiry.isClosed) {
      return !inquiry.isGuilty;
    }
    boolean hasHeardAll = after >= forgottenThrough || kept.isComplete(id, after);
    return (hasHeardAll && lastChange > after)
        || locksOf.apply(id).cover(id, after, inquiry.unseen.locks());
  }

  private static void tell(Long2ObjectMap<ObjectInquiries> byObject, LockLog log, long after) {
    for (int end = log.size(); log.highestBefore(end) > after; ) {
      LockLog.Entry batch = log.endingAt(end);
      Collection<Long> locks = null;
      for (int at = batch.pairsAt; at < batch.pairsEnd; at += 2) {
        ObjectInquiries inquiries = byObject.get(batch.idAt(at));
        if (inquiries != null) {
          locks = locks == null ? Premises.indexed(batch.locks()) : locks;
          inquiries.hear(batch.stamp(), batch.groupAt(at), locks);
        }
      }
      end = batch.locksAt;
    }
  }

  /** Returns what writes each of a snapshot's chunks. They may run later: the logs only grow. */
  List<Consumer<Output>> chunks() {
    kept.finishAbsorbing();
    newer.isLent = true;
    older.isLent = true;
    List<Consumer<Output>> chunks = new ArrayList<>();
    split(chunks, Part.STAMPS, LongArrayList.of(forgottenThrough, kept.droppedThrough));
    split(chunks, Part.NEWER, newer.numbers);
    split(chunks, Part.OLDER, older.numbers);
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
    chunk.readVar(); // The list's size.
    chunk.readVar(); // The chunk's place in it. Chunks come in order.
    while (chunk.hasRemaining()) {
      long number = chunk.readVar();
      switch (part) {
        case STAMPS -> {
          forgottenThrough = number;
          kept.droppedThrough = chunk.readVar();
        }
        case NEWER -> newer.numbers.add(number);
        case OLDER -> older.numbers.add(number);
        case OLDEST -> {}
        case KEPT -> kept.log.numbers.add(number);
        case NAMED_LATELY -> kept.recent.put(number, chunk.readVar());
        case NAMED_EARLIER -> kept.earlier.put(number, chunk.readVar());
      }
    }
  }
}

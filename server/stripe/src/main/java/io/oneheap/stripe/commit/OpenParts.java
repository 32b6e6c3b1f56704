package io.oneheap.stripe.commit;

import io.oneheap.protocol.ReadSet;
import io.oneheap.stripe.log.PartId;
import io.oneheap.stripe.log.Records;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The parts that are in the log while their outcomes are not, during one view. Nothing else may
 * change their objects. So another part that meets one is refused, and a batch that meets one is
 * held back, with all that its node sends after it.
 *
 * <p>A part may stay open for as long as another stripe is down. So a batch is held back only
 * briefly, and then turned away, for its node to send again. One that waits for the recall of a
 * cover is treated in the same way. One that waits for its turn in the {@link WorkWindow} is never
 * turned away for that.
 */
final class OpenParts {
  /** No batch waits for longer, nor for a part that has been open for longer. */
  private static final long PATIENCE_NANOS = 250_000_000;

  /** The same for a recall, which a node that is running answers at once. */
  private static final long RECALL_PATIENCE_NANOS = 50_000_000;

  /** Logs something whose turn has come. */
  interface Logging {
    /**
     * It is {@code blocked} if an open part still changes one of its objects, or a cover is out.
     */
    void log(boolean blocked);
  }

  private record Open(long vote, LongList ids, int bytes) {}

  /** What waits to be logged, until no open part changes any of {@code ids}. */
  private record Held(
      LongSet ids,
      WorkWindow.@Nullable Turn turn,
      LongSupplier recall,
      int bytes,
      long sinceNanos,
      Logging logging) {}

  private final Map<PartId, Open> open = new HashMap<>();

  /** The open parts' objects, and since when. */
  private final Long2LongMap objects = new Long2LongOpenHashMap();

  /** By incarnation. The first of each queue has to wait. */
  private final Long2ObjectMap<ArrayDeque<Held>> held = new Long2ObjectLinkedOpenHashMap<>();

  private long nowNanos;
  private long openBytes;

  OpenParts(SavedParts inherited) {
    for (PreparedPart part : inherited.undecided()) {
      open(part.batch, withReads(part.ids, part.part.reads()));
    }
  }

  /** Returns whether a node's next batch, which changes these objects, cannot simply be logged. */
  boolean holdsBack(long incarnation, LongList ids) {
    return (!held.isEmpty() && held.containsKey(incarnation))
        || (!open.isEmpty() && meet(ids, objects.keySet()));
  }

  /**
   * Logs something after all that is held back for the node, once its own wait is over.
   *
   * @param recall does {@link CoverCheck#recall} for it
   */
  void inTurn(
      long incarnation,
      LongList ids,
      WorkWindow.@Nullable Turn turn,
      LongSupplier recall,
      int bytes,
      Logging logging) {
    if (!holdsBack(incarnation, ids)
        && (turn == null || turn.hasComeFor(incarnation))
        && recall.getAsLong() == CoverCheck.CLEAR) {
      logging.log(false);
      return;
    }
    ArrayDeque<Held> queue = held.computeIfAbsent(incarnation, first -> new ArrayDeque<>());
    queue.add(new Held(new LongOpenHashSet(ids), turn, recall, bytes, nowNanos, logging));
    if (queue.size() == 1) {
      logDue(incarnation);
    }
  }

  /** Returns the objects that something changes, and those that must stay as it has read them. */
  static LongList withReads(LongList changed, @Nullable ReadSet reads) {
    if (reads == null) {
      return changed;
    }
    LongList all = new LongArrayList(changed);
    reads.entries().forEach(entry -> all.add(entry.id()));
    return all;
  }

  /** Returns whether an open part has any object that a speculation has read or changed. */
  boolean meets(LongList changed, ReadSet reads) {
    return !open.isEmpty() && meet(withReads(changed, reads), objects.keySet());
  }

  /** Opens a part, unless it meets another, or a waiting batch that it could keep out for ever. */
  boolean tryOpen(Records.Batch part, LongList ids) {
    if (meet(ids, objects.keySet())) {
      return false;
    }
    for (ArrayDeque<Held> queue : held.values()) {
      if (meet(ids, queue.getFirst().ids())) {
        return false;
      }
    }
    open(part, ids);
    return true;
  }

  private void open(Records.Batch part, LongList ids) {
    int bytes = part.changes().remaining();
    open.put(PartId.of(part), new Open(part.stamp(), ids, bytes));
    openBytes += bytes;
    ids.forEach((long changed) -> objects.put(changed, nowNanos));
  }

  /** Returns the vote of a part that is open, or 0. */
  long vote(PartId id) {
    Open part = open.get(id);
    return part == null ? 0 : part.vote();
  }

  /** Returns the objects of a part that is open. */
  LongList objectsOf(PartId id) {
    return Objects.requireNonNull(open.get(id)).ids();
  }

  /** A part's outcome is logged, or it was refused. This logs all that can now go on. */
  void close(PartId id) {
    Open part = open.remove(id);
    if (part != null) {
      openBytes -= part.bytes();
      part.ids().forEach((long changed) -> objects.remove(changed));
      logAllDue();
    }
  }

  void tick(long elapsedNanos) {
    nowNanos += elapsedNanos;
    logAllDue();
  }

  long openBytes() {
    return openBytes;
  }

  long heldBytes() {
    return held.isEmpty()
        ? 0
        : held.values().stream().flatMap(ArrayDeque::stream).mapToLong(Held::bytes).sum();
  }

  /** Drops what is held back for a node whose expiry is logged. */
  void drop(long incarnation) {
    ArrayDeque<Held> queue = held.remove(incarnation);
    WorkWindow.Turn turn = queue == null ? null : queue.getFirst().turn();
    if (turn != null) {
      turn.end(); // Only the first can have asked for one.
    }
  }

  void logAllDue() {
    if (held.isEmpty()) {
      return;
    }
    for (long incarnation : held.keySet().toLongArray()) {
      logDue(incarnation);
    }
  }

  void logDue(long incarnation) {
    ArrayDeque<Held> queue = held.remove(incarnation);
    while (!queue.isEmpty()) {
      Held first = queue.getFirst();
      if (first.turn() != null && !first.turn().hasComeFor(incarnation)) {
        held.put(incarnation, queue);
        return;
      }
      long[] openSince =
          first.ids().longStream().filter(objects::containsKey).map(objects::get).toArray();
      long sinceNanos = LongStream.of(openSince).reduce(first.sinceNanos(), Math::min);
      long recallNanos = first.recall().getAsLong();
      boolean isCovered = recallNanos != CoverCheck.CLEAR;
      if ((openSince.length > 0 && nowNanos - sinceNanos < PATIENCE_NANOS)
          || (isCovered && recallNanos < RECALL_PATIENCE_NANOS)) {
        held.put(incarnation, queue);
        return;
      }
      queue.removeFirst().logging().log(openSince.length > 0 || isCovered);
    }
  }

  static boolean meet(LongList ids, LongSet others) {
    for (int i = 0; i < ids.size(); i++) {
      if (others.contains(ids.getLong(i))) {
        return true;
      }
    }
    return false;
  }
}

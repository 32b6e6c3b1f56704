package io.oneheap.stripe.commit;

import io.oneheap.stripe.log.PartId;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * The parts that are in the log while their outcomes are not, during one view. Nothing else may
 * change their objects. So a batch that meets one is held back, with all that its node sends after
 * it, and another part that meets one is refused.
 */
final class OpenParts {
  private record Open(long vote, LongList ids) {}

  /** What waits to be logged, until no open part changes any of {@code ids}. */
  private record Held(LongSet ids, Runnable logging) {}

  private final Map<PartId, Open> open = new HashMap<>();
  private final LongSet objects = new LongOpenHashSet();

  /** By incarnation. The first of each queue meets an open part. */
  private final Long2ObjectMap<ArrayDeque<Held>> held = new Long2ObjectLinkedOpenHashMap<>();

  OpenParts(SavedParts inherited) {
    inherited.undecided().forEach(part -> open(part.id, part.vote(), part.ids));
  }

  /** Returns whether a node's next batch, which changes these objects, must be held back. */
  boolean holdsBack(long incarnation, LongList ids) {
    return !open.isEmpty() && (held.containsKey(incarnation) || meet(ids, objects));
  }

  /** Runs an action after all that is held back for the node, once these objects are free. */
  void inTurn(long incarnation, LongList ids, Runnable logging) {
    if (holdsBack(incarnation, ids)) {
      held.computeIfAbsent(incarnation, first -> new ArrayDeque<>())
          .add(new Held(new LongOpenHashSet(ids), logging));
    } else {
      logging.run();
    }
  }

  /** Opens a part, unless it meets another, or a waiting batch that it could keep out for ever. */
  boolean tryOpen(PartId id, long vote, LongList ids) {
    if (meet(ids, objects)) {
      return false;
    }
    for (ArrayDeque<Held> queue : held.values()) {
      if (meet(ids, queue.getFirst().ids())) {
        return false;
      }
    }
    open(id, vote, ids);
    return true;
  }

  private void open(PartId id, long vote, LongList ids) {
    open.put(id, new Open(vote, ids));
    objects.addAll(ids);
  }

  /** Returns the vote of a part that is open, or 0. */
  long vote(PartId id) {
    Open part = open.get(id);
    return part == null ? 0 : part.vote();
  }

  /** A part's outcome is logged, or it was refused. This logs all that can now go on. */
  void close(PartId id) {
    Open part = open.remove(id);
    if (part == null) {
      return;
    }
    part.ids().forEach((long changed) -> objects.remove(changed));
    for (long incarnation : held.keySet().toLongArray()) {
      ArrayDeque<Held> queue = held.remove(incarnation);
      while (!queue.isEmpty() && queue.getFirst().ids().longStream().noneMatch(objects::contains)) {
        queue.removeFirst().logging().run();
      }
      if (!queue.isEmpty()) {
        held.put(incarnation, queue);
      }
    }
  }

  /** Drops what is held back for a node whose expiry is logged. */
  void drop(long incarnation) {
    held.remove(incarnation);
  }

  private static boolean meet(LongList ids, LongSet others) {
    for (int i = 0; i < ids.size(); i++) {
      if (others.contains(ids.getLong(i))) {
        return true;
      }
    }
    return false;
  }
}

package io.oneheap.runtime.fields;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.sharing.NodeWideState;
import io.oneheap.runtime.sharing.Shared;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps nodes from working one transient cache out differently, as they would if a list that it is
 * made from changed in between. The first to fill it saves a digest of the value in the object. One
 * that gets another value throws, since one JVM would still have the first. Not for programs.
 */
public final class CacheDigests {
  private static final int FILLS_IN_BATCH = 256;
  private static final int MOST_TRIES = 5;

  /** A write needs some lock. No other node asks for this one: a lost race refuses the batch. */
  private static final long OWN_LOCK = Ids.named(UUID.randomUUID().getLeastSignificantBits());

  /** The fills of snapshots that have not ended. */
  private static final Queue<Fill> WAITING = new ConcurrentLinkedQueue<>();

  /** By an object that is about to be shared, the digest for each slot. */
  private static final WeakIdentityMap<Map<Integer, Long>> EARLY =
      new WeakIdentityMap<>(gone -> {});

  private record Fill(Object instance, Handle handle, ComparedCache cache, int slot, long digest) {
    /** Tells whether a slot's value is the digest of a fill by the same code. */
    boolean isComparableTo(@Nullable Object saved) {
      return saved instanceof Long other && ComparedCache.isSameRelease(digest, other);
    }

    boolean differsFrom(@Nullable Object saved) {
      return isComparableTo(saved) && !Long.valueOf(digest).equals(saved);
    }
  }

  private CacheDigests() {}

  /** Follows the code that fills a cache. Throws, and empties it, if another node's differs. */
  public static void filled(Object instance, Class<?> declarer, String name) {
    Handle handle = Shared.handleOf(instance);
    ComparedCache cache = handle == null ? null : ComparedCache.find(instance, declarer, name);
    if (handle == null || cache == null) {
      return;
    }
    Node node = Shared.node();
    Object value = cache.valueIn(instance);
    // In an outage, a fill can have read only what never changes.
    if (value == null
        || !node.lookUps.isServing(node.strand(), handle)
        || !cache.mayDiffer(instance)) {
      return;
    }
    NodeWideState.stopAnySpeculation();
    Integer slot = cache.slot();
    if (slot == null) {
      return;
    }
    Fill fill = new Fill(instance, handle, cache, slot, cache.digestOf(value));
    Object saved = Shared.read(handle).get(slot);
    boolean needsSave = !fill.isComparableTo(saved) && !cache.isUnset(value);
    if (needsSave ? !offer(fill) : fill.differsFrom(saved)) {
      cache.clearIn(instance);
      throw LocalFields.refusal(
          declarer,
          name,
          "Another node, or this one before an eviction, has worked the transient field %s out to"
              + " another value, which one JVM would still have. Something that it is made from has changed.");
    }
  }

  /** Returns false if another fill, with another value, turns out to have been first. */
  private static boolean offer(Fill fill) {
    Node node = Shared.node();
    Strand strand = node.strand();
    if (fill.handle.creation == Creation.PRIVATE) {
      if (strand.holdsWriteLock() && !strand.isInSnapshot()) {
        node.set(strand, fill.handle, fill.slot, fill.digest); // It is saved with its object.
      }
    } else if (strand.isInSnapshot()) {
      WAITING.add(fill);
    } else {
      return save(List.of(fill)).isEmpty();
    }
    return true;
  }

  /** Follows a snapshot. A cache that has lost a race is emptied, so that its next use throws. */
  static void saveWaiting() {
    while (!WAITING.isEmpty()) {
      List<Fill> batch = new ArrayList<>();
      for (Fill next; batch.size() < FILLS_IN_BATCH && (next = WAITING.poll()) != null; ) {
        batch.add(next);
      }
      save(batch).forEach(loser -> loser.cache.clearIn(loser.instance));
    }
  }

  /** Returns the fills that differ from a saved one. A getter must work though the save fails. */
  private static List<Fill> save(List<Fill> fills) {
    for (int tries = 1; ; tries++) {
      try {
        return Shared.node().asides.save(strand -> write(strand, fills));
      } catch (HeapException e) {
        if (!(e instanceof BatchRefusedException) || tries == MOST_TRIES) {
          return List.of();
        }
      }
    }
  }

  private static List<Fill> write(Strand strand, List<Fill> fills) {
    Node node = Shared.node();
    Handle lock = node.handle(OWN_LOCK);
    lock.attach("the digests of transient caches");
    List<Fill> losers = new ArrayList<>();
    node.acquire(strand, lock, Mode.WRITE);
    try {
      for (Fill fill : fills) {
        Object saved = node.read(strand, fill.handle).get(fill.slot);
        if (!fill.isComparableTo(saved)) {
          node.set(strand, fill.handle, fill.slot, fill.digest);
        } else if (fill.differsFrom(saved)) {
          losers.add(fill);
        }
      }
    } finally {
      node.release(strand, lock);
    }
    return losers;
  }

  /** Notes the digests of the caches that an object has filled before it is shared. */
  static void beforeSharing(Object instance, List<Field> caches) {
    Map<Integer, Long> digests = new HashMap<>();
    for (Field field : caches) {
      Object value = Layout.get(field, instance);
      ComparedCache cache =
          Shared.isDefault(value) || !ValueDigest.isPlain(value)
              ? null
              : ComparedCache.find(instance, field.getDeclaringClass(), field.getName());
      if (cache != null && cache.mayDiffer(instance) && !cache.mayBeReordered(instance)) {
        Integer slot = cache.slot();
        if (slot != null) {
          digests.put(slot, cache.digestOf(value));
        }
      }
    }
    if (!digests.isEmpty()) {
      EARLY.put(instance, digests);
    }
  }

  /** Adds those digests to the object's first version. */
  static Slots addTo(Slots image, Object instance) {
    Map<Integer, Long> digests = EARLY.isEmpty() ? null : EARLY.get(instance);
    Slots whole = image;
    if (digests != null) {
      for (Map.Entry<Integer, Long> each : digests.entrySet()) {
        whole = whole.with(each.getKey(), each.getValue());
      }
    }
    return whole;
  }
}

package io.oneheap.runtime.fields;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.sharing.NodeWideState;
import io.oneheap.runtime.sharing.Shared;
import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps nodes from working one transient cache out differently, as they would if a list that it is
 * made from changed in between. The first to fill it saves a digest of the value in the object. One
 * that gets another value from other sources throws, since one JVM would still have the first. Not
 * for programs.
 */
public final class CacheDigests {
  /** By an object that is about to be shared, the digest for each slot. */
  private static final WeakIdentityMap<Map<Integer, Long>> EARLY =
      new WeakIdentityMap<>(gone -> {});

  record Fill(Object instance, Handle handle, ComparedCache cache, int slot, long digest) {
    /** Tells whether a slot's value is the digest of a fill by the same code. */
    boolean isComparableTo(@Nullable Object saved) {
      return saved instanceof Long other && ComparedCache.isSameRelease(digest, other);
    }

    boolean differsFrom(@Nullable Object saved) {
      return saved instanceof Long other && ComparedCache.showChange(digest, other);
    }

    void clear() {
      cache.clearIn(instance);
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
    Fill fill = new Fill(instance, handle, cache, slot, cache.digestOf(instance, value));
    Object saved = Shared.read(handle).get(slot);
    boolean needsSave = !fill.isComparableTo(saved) && !cache.isUnset(value);
    if (needsSave ? !DigestSaves.offer(fill) : fill.differsFrom(saved)) {
      fill.clear();
      throw LocalFields.refusal(
          declarer,
          name,
          "Another node, or this one before an eviction, has worked the transient field %s out to"
              + " another value, which one JVM would still have. Something that it is made from has changed.");
    }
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
          digests.put(slot, cache.digestOf(instance, value));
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

package io.oneheap.node.section;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an atomic body has read under locks that it gave back at once. The first read of each place
 * counts, since the body may still be using that value. Only the strand's own thread uses this.
 */
public final class BodyReads {
  /** A collection with one lock, as the body first read it, and as it then locked it to write. */
  public record Whole(Slots read, @Nullable Slots locked) {}

  private @Nullable Long2LongMap digests;
  private @Nullable Map<Handle, Whole> wholes;

  public void saw(long id, int slot, long digest) {
    digests = digests != null ? digests : new Long2LongOpenHashMap(4);
    digests.putIfAbsent(placeOf(id, slot), digest);
  }

  public boolean hasRead(long id, int slot) {
    return digests != null && digests.containsKey(placeOf(id, slot));
  }

  /** Tells whether a place that the body has read holds something else now. */
  public boolean hasChanged(long id, int slot, long digest) {
    return digests != null && digests.getOrDefault(placeOf(id, slot), digest) != digest;
  }

  public void forget(long id, int slot) {
    if (digests != null) {
      digests.remove(placeOf(id, slot));
    }
  }

  public void sawWhole(Handle collection, Slots version) {
    wholes = wholes != null ? wholes : new HashMap<>();
    wholes.putIfAbsent(collection, new Whole(version, null));
  }

  /** Follows taking the write lock of a collection that the body has read and not yet changed. */
  public void locked(Handle collection, Slots version) {
    if (wholes != null) {
      wholes.computeIfPresent(collection, (same, whole) -> new Whole(whole.read, version));
    }
  }

  public @Nullable Whole whole(Handle collection) {
    return wholes == null ? null : wholes.get(collection);
  }

  private static long placeOf(long id, int slot) {
    return HashCommon.murmurHash3(id) + slot;
  }
}

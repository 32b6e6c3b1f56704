package io.oneheap.runtime.collections.buckets;

import static io.oneheap.protocol.BucketLayout.KEY;
import static io.oneheap.runtime.collections.buckets.BucketTable.ABSENT;
import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.DeferredChanges;
import io.oneheap.runtime.sharing.Additions;
import io.oneheap.runtime.sharing.Shared;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Puts off a {@link BucketMap}'s change to one key, if {@link DeferredChanges} allows it. */
final class DeferredEntries {
  private DeferredEntries() {}

  /** Returns false if the caller must store the value now. Otherwise {@code store} will. */
  static <K> boolean store(BucketMap<K, ?> map, K key, Object value, Consumer<K> store) {
    if (!DeferredChanges.areAllowed(map.contents)) {
      return false;
    }
    requireNonNull(value);
    map.finishEarlierChanges();
    long bucket = map.bucketToWrite(requireNonNull(key));
    K kept = isFixed(key) ? key : storedOrGiven(map, key);
    Additions.defer(
        Shared.node().handle(bucket), () -> store.accept(kept), map.contents.name(), kept, value);
    return true;
  }

  /** Does the same for a removal. A program may well change a key once it has removed that. */
  static boolean remove(BucketMap<?, ?> map, @Nullable Object key, Runnable remove) {
    if (!DeferredChanges.areAllowed(map.contents)
        || key == null
        || !isFixed(key)
        || KeyHash.of(key) == KeyHash.NONE) {
      return false;
    }
    map.finishEarlierChanges();
    Additions.defer(map.lockOf(key), remove, map.contents.name());
    return true;
  }

  private static boolean isFixed(Object key) {
    return Equality.of(key.getClass()).isIdentity() || DeferredChanges.isFixed(key);
  }

  /** A map keeps the key that it has, and so leaves the program free to change the equal one. */
  private static <K> K storedOrGiven(BucketMap<K, ?> map, K key) {
    Slots version = Shared.node().apart(strand -> map.table.read(strand, KeyHash.of(key)));
    int entry = map.find(version, key);
    return entry == ABSENT ? key : map.contents.get(version, entry + KEY);
  }
}

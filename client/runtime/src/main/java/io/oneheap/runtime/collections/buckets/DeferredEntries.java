package io.oneheap.runtime.collections.buckets;

import static io.oneheap.protocol.BucketLayout.KEY;
import static io.oneheap.runtime.collections.buckets.BucketTable.ABSENT;
import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.DeferredChanges;
import io.oneheap.runtime.sharing.Additions;
import io.oneheap.runtime.sharing.Immutability;
import io.oneheap.runtime.sharing.Shared;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts off a {@link BucketMap}'s change to one key, if {@link DeferredChanges} allows it. Each
 * method returns false if the caller must make the change now. A call that changes nothing stays a
 * read, so that many nodes can make it on one key without passing a lock around.
 */
final class DeferredEntries {
  private DeferredEntries() {}

  static <K> boolean put(BucketMap<K, ?> map, K key, Object value, Consumer<K> put) {
    if (!DeferredChanges.areAllowed(map.contents)) {
      return false;
    }
    requireNonNull(value);
    Handle bucket = bucketOf(map, key);
    K kept = keyToKeep(map, bucket, key);
    Additions.deferUpdate(bucket, () -> put.accept(kept), true, map.contents.name(), kept, value);
    return true;
  }

  /** The weaver announces a {@code merge} only if its function can run late. */
  static <K> boolean merge(BucketMap<K, ?> map, K key, Object value, Consumer<K> merge) {
    if (!DeferredChanges.areAllowed(map.contents)
        || !Immutability.holdsForAllOf(requireNonNull(value))) {
      return false;
    }
    Handle bucket = bucketOf(map, key);
    K kept = keyToKeep(map, bucket, key);
    Additions.deferUpdate(
        bucket, () -> merge.accept(kept), false, map.contents.name(), kept, value);
    return true;
  }

  static <K, V> boolean putPairs(BucketMap<K, V> map, @Nullable Object[] pairs) {
    if (!DeferredChanges.areAllowedInBulk(map.contents)
        || !Shared.node().strand().work().additions().haveRoomFor(pairs.length / 2)) {
      return false;
    }
    BucketTable.requireKeys(pairs);
    for (int i = 0; i < pairs.length; i += 2) {
      K key = Contents.cast(requireNonNull(pairs[i]));
      V value = Contents.cast(requireNonNull(pairs[i + 1]));
      Handle bucket = bucketOf(map, key);
      K kept = keyToKeep(map, bucket, key);
      Runnable put = () -> map.overwriteIf(kept, old -> true, value);
      Additions.defer(bucket, put, map.contents.name(), kept, value);
    }
    return true;
  }

  static <K> boolean putIfAbsent(BucketMap<K, ?> map, K key, Object value, Consumer<K> put) {
    if (!Additions.isResultUnused(map.contents.handle())) {
      return false;
    }
    requireNonNull(value);
    if (!Additions.areWaiting() && map.containsKey(key)) {
      return true;
    } else if (!DeferredChanges.mayWait()) {
      return false;
    }
    Handle bucket = bucketOf(map, key);
    K kept = keyToKeep(map, bucket, key);
    Runnable call = () -> put.accept(kept);
    if (!defersAsLook(map, bucket, kept, true, call)) {
      Additions.defer(bucket, call, map.contents.name(), kept, value);
    }
    return true;
  }

  /** The result is unused. A program may well change a key once it has removed that. */
  static boolean remove(BucketMap<?, ?> map, @Nullable Object key, Runnable remove) {
    if (key == null) {
      return false;
    } else if (!Additions.areWaiting() && map.hasNothingToRemove(key)) {
      return true;
    } else if (!isFixed(key) || KeyHash.of(key) == KeyHash.NONE || !DeferredChanges.mayWait()) {
      return false;
    }
    Handle bucket = bucketOf(map, key);
    if (!defersAsLook(map, bucket, key, false, remove)) {
      Additions.defer(bucket, remove, map.contents.name());
    }
    return true;
  }

  /** Returns false unless the key is already present or absent, as the call would leave it. */
  private static boolean defersAsLook(
      BucketMap<?, ?> map, Handle bucket, Object key, boolean isPresent, Runnable call) {
    if (!Additions.areWaiting() || Additions.areWaitingOn(bucket)) {
      return false;
    }
    BooleanSupplier changesNothing =
        () -> {
          Slots latest = Shared.node().lookUps.peek(bucket.id());
          return latest != null
              && !map.clears.parked.isAnyIn(latest)
              && map.holds(latest, key) == isPresent;
        };
    // One read may fetch the grant, and only the next leaves the bucket at hand for a peek.
    for (int reads = 0; reads < 2 && !changesNothing.getAsBoolean(); reads++) {
      if (map.holds(readApart(map, key), key) != isPresent) {
        return false;
      }
    }
    Additions.deferLook(bucket, call, changesNothing);
    return true;
  }

  private static Handle bucketOf(BucketMap<?, ?> map, Object key) {
    map.finishEarlierChanges();
    return map.lockOf(requireNonNull(key));
  }

  /** Tells whether a key is sure to stand for the same entry when its call is made at last. */
  private static boolean isFixed(Object key) {
    return Equality.of(key.getClass()).isIdentity() || Immutability.holdsForAllOf(key);
  }

  /** A map keeps the key that it has, and so leaves the program free to change the equal one. */
  private static <K> K keyToKeep(BucketMap<K, ?> map, Handle bucket, K key) {
    if (isFixed(key)) {
      return key;
    }
    Additions.saveIfOn(bucket); // The equal key may be one that waits.
    Slots version = readApart(map, key);
    int entry = map.find(version, key);
    return entry == ABSENT ? key : map.contents.get(version, entry + KEY);
  }

  /** The thread's own read would save what waits. */
  private static Slots readApart(BucketMap<?, ?> map, Object key) {
    return Shared.node().apart(strand -> map.table.read(strand, KeyHash.of(key)));
  }
}

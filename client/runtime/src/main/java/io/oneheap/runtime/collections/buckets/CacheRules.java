package io.oneheap.runtime.collections.buckets;

import io.oneheap.UnshareableException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.sharing.Hold;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How a cache's map differs from any other. A <i>stray</i> is a key that is not where this node
 * would put it, since it or its class has changed. One that has expired causes no exception.
 */
public final class CacheRules<V> {
  private static final long PROBE_NANOS = 50_000_000;

  /** Whether a live stray causes none either, since its value can be worked out again. */
  final boolean allowStrays;

  private final BucketMap<?, V> map;
  private final Predicate<V> hasExpired;

  private CacheRules(BucketMap<?, V> map, Predicate<V> hasExpired, boolean allowStrays) {
    this.map = map;
    this.hasExpired = hasExpired;
    this.allowStrays = allowStrays;
  }

  /** The rules last on this node for as long as it keeps the map's instance. */
  public static <V> CacheRules<V> applyTo(
      BucketMap<?, V> map, Predicate<V> hasExpired, boolean allowStrays) {
    CacheRules<V> rules =
        new CacheRules<>(map, hasExpired, allowStrays || map.storedKeys.allowStrays());
    map.cacheRules = rules;
    return rules;
  }

  boolean hasExpired(@Nullable Object value) {
    return hasExpired.test(Contents.cast(value));
  }

  /** Runs a load whose mark is in this bucket. Such loads take turns, and hold up no write. */
  public <T> T loading(Handle bucket, Supplier<T> load) {
    return map.table.write(map.writer(), loadLockOf(bucket), unused -> load.get());
  }

  private Handle loadLockOf(Handle bucket) {
    return map.table.bucket("the load of " + bucket.id());
  }

  /**
   * Removes unwanted values, whatever has become of their keys. It waits for no thread, and so
   * leaves any key that is in use, and any running load's mark.
   */
  public void sweep(Predicate<V> unwanted, Predicate<V> isMark) {
    map.bulk.sweep(
        cursor ->
            unwanted.test(cursor.value())
                && !(isMark.test(cursor.value())
                    && isUsed(map.contents.node(), loadLockOf(cursor.bucket()))),
        false);
  }

  /** An atomic body's clear takes effect only with its save. It keeps these locks until then. */
  public void beginClear() {
    Node node = map.contents.node();
    for (int stripe = 0; stripe < node.stripes() && node.strand().isAtomic(); stripe++) {
      try (Hold untilSaved = new Hold(clearLockOn(stripe), Mode.WRITE)) {
        untilSaved.written(true);
      }
    }
  }

  /** Tells whether another thread's body has cleared, and so will not see this bucket fill. */
  public boolean isBeingCleared(Handle bucket) {
    Node node = map.contents.node();
    Handle lock = clearLockOn(node.stripeOf(bucket.id()));
    return !node.strand().holds(lock) && isHeld(lock);
  }

  /** Does {@link #isBeingCleared} for a key, and does not share it. */
  public boolean isKeyBeingCleared(Object key) {
    return isBeingCleared(map.contents.node().handle(map.table.bucketId(KeyHash.of(key))));
  }

  private Handle clearLockOn(int stripe) {
    return map.table.bucketOn(stripe, "the unsaved clear");
  }

  /** Tells whether a thread on any node has this lock. */
  static boolean isUsed(Node node, Handle lock) {
    Strand probe = node.newStrand();
    boolean isFree = node.acquireUnlessUsed(probe, lock, Mode.WRITE);
    if (isFree) {
      node.releaseUnchanged(probe, lock);
    }
    return !isFree;
  }

  private boolean isHeld(Handle lock) {
    Node node = map.contents.node();
    Strand probe = node.newStrand();
    boolean isFree = node.lookUps.acquireUnlessSlow(probe, lock, Mode.READ, PROBE_NANOS);
    if (isFree) {
      node.releaseUnchanged(probe, lock);
    }
    return !isFree;
  }

  /** Removes the strays, if another version of the program may have stored this key elsewhere. */
  public void removeStraysLike(Object key) {
    try {
      map.storedKeys.walkIfDisputed(key);
    } catch (UnshareableException foundStray) {
      map.bulk.sweep(
          cursor -> {
            Object stored = StoredKeys.readableKey(cursor);
            return stored != null && map.table.bucketId(KeyHash.of(stored)) != cursor.bucket().id();
          },
          true);
    }
  }
}

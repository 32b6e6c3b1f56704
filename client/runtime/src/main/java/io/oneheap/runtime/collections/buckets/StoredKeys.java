package io.oneheap.runtime.collections.buckets;

import io.oneheap.UnshareableException;
import io.oneheap.node.strand.Patience;
import io.oneheap.node.threads.Node;
import io.oneheap.node.threads.TimedCalls;
import io.oneheap.runtime.calls.CallMoments;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.ExecutorThread;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that a key which a concurrent map seems to lack is not just in another bucket. Where a
 * key goes can rest on the program's code, and the JVM that stored it may have had other code. The
 * stored keys are the evidence: this node must put each of them where it is.
 */
final class StoredKeys {
  private static final int KEYS_SAMPLED = 32;

  /** Bounds the search for those among keys that need no check, such as strings. */
  private static final int MOST_ENTRIES = 1024;

  /** Other nodes go on storing keys, so the check is repeated at ever longer intervals. */
  private static final int INTERVAL_GROWTH = 4;

  private final BucketMap<?, ?> map;
  private final Node node;

  /** Threads may race for these. That only moves a repeated check. */
  private volatile long misses;

  private volatile long nextCheck;

  StoredKeys(BucketMap<?, ?> map) {
    this.map = map;
    node = map.contents.node();
  }

  /** Precedes taking a key for absent. Throws if this node would not find the stored ones. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  void beforeMiss(Object key) {
    List<Class<?>> classes = KeyHash.editableClassesIn(key);
    // The check needs every stripe, and a look-up must not wait for one that is not its own.
    if (classes.isEmpty() || node.lookUps.isAnyStripeAway()) {
      return;
    } else if (nextCheck > 0 && ExecutorThread.guarded() != null) {
      return; // A repeated check would send a shipped section back to its caller.
    }
    boolean isDisputed = KeyPlacements.isAnyDisputed(classes);
    if ((++misses >= nextCheck || isDisputed) && sampleUnlessOutage()) {
      nextCheck = INTERVAL_GROWTH * misses;
    }
  }

  private boolean sampleUnlessOutage() {
    int stripe = node.stripeOf(map.contents.handle().id());
    Patience patience = new Patience(node.strand(), stripe, System.nanoTime(), 0, false);
    try {
      return TimedCalls.run(node.strand(), patience, this::sample) != null;
    } finally {
      CallMoments.renew(); // A page fixes the moment, which the look-up had only just started.
    }
  }

  private Boolean sample() {
    BucketCursor<?, ?> cursor = new BucketCursor<>(map);
    int sampled = 0;
    for (int met = 0; met < MOST_ENTRIES && sampled < KEYS_SAMPLED && cursor.hasNext(); met++) {
      cursor.advance();
      Object key = readableKey(cursor);
      if (key != null && !KeyHash.editableClassesIn(key).isEmpty()) {
        requireInPlace(cursor, key);
        sampled++;
      }
    }
    return true;
  }

  /** A key that this node cannot read is equal to none that it has. */
  private static @Nullable Object readableKey(BucketCursor<?, ?> cursor) {
    try {
      return cursor.key();
    } catch (UnshareableException e) {
      return null;
    }
  }

  private void requireInPlace(BucketCursor<?, ?> cursor, Object key) {
    long hash = KeyHash.of(key);
    if (hash == KeyHash.NONE || map.table.bucketId(hash) == cursor.bucket().id()) {
      return;
    }
    // Another thread may have taken the key out since the page was read, and then changed it.
    if (map.holds(Shared.read(cursor.bucket()), key)) {
      nextCheck = 0;
      throw new UnshareableException(
          ("This shared ConcurrentHashMap has a key of %s that this node would not find, since it"
                  + " hashes otherwise than the JVM that stored it. The key's class, its hashCode"
                  + " or the JDK has changed, or the key itself has. Undo that change, or copy the"
                  + " entries to a new map: iteration and clear still work.")
              .formatted(key.getClass().getName()));
    }
  }
}

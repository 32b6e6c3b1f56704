package io.oneheap.runtime.collections.buckets;

import io.oneheap.UnshareableException;
import io.oneheap.node.api.Node;
import io.oneheap.node.host.TimedCalls;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Patience;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.calls.CallMoments;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.ExecutorThread;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that a key which a concurrent map seems to lack is not just in another bucket. Where a
 * key goes can rest on the program's code, and the JVM that stored it may have had other code. The
 * stored keys are the evidence: this node must put each of them where it is.
 *
 * <p>All of them are checked, once, if their class {@linkplain KeyPlacement is disputed} or the map
 * is too old to tell. A few are checked now and then in any case, for a hash that differs though no
 * code is seen to.
 */
final class StoredKeys {
  private static final int KEYS_SAMPLED = 32;

  /** Bounds the search for those among keys that need no check, such as strings. */
  private static final int MOST_ENTRIES = 1024;

  /** Other nodes go on storing keys, so the sample is repeated at ever longer intervals. */
  private static final int INTERVAL_GROWTH = 4;

  private record Stray(long bucket, Object key) {}

  /** Whether the map is older than the list of ways and, if so, which are known to be checked. */
  private record Age(boolean isOld, Set<KeyPlacement> checked) {}

  private final BucketMap<?, ?> map;
  private final Node node;
  private final CheckedWays checked;
  private final Fences fences;

  private volatile @Nullable Age age;
  private volatile boolean hasHit;

  /** The last key that was found out of place. While it stays, no other check is needed. */
  private volatile @Nullable Stray stray;

  /** Threads may race for these. That only moves a repeated sample. */
  private volatile long misses;

  private volatile long nextSample;

  StoredKeys(BucketMap<?, ?> map) {
    this.map = map;
    node = map.contents.node();
    fences = new Fences(node, map.table);
    checked = new CheckedWays(new MapHeader(node, map.contents.handle()));
  }

  /** Follows a hit. The first learns what a miss needs, since an outage may have begun by then. */
  void afterHit(Object key) {
    if (!hasHit) {
      List<KeyPlacement> ways = KeyPlacement.allIn(key);
      if (!ways.isEmpty() && !node.lookUps.isAnyStripeAway()) {
        age();
        isAnyDisputed(ways, false);
      }
      hasHit = true;
    }
  }

  /** Precedes the store of a key from before the map was shared. No other version has had it. */
  void beforeFirstStore(Object key) {
    isAnyDisputed(KeyPlacement.allIn(key), true);
  }

  /** Precedes taking a key for absent. Throws if this node would not find the stored ones. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  void beforeMiss(Object key) {
    List<KeyPlacement> ways = KeyPlacement.allIn(key);
    if (ways.isEmpty() || allowStrays()) {
      return;
    }
    requireNoStray();
    boolean isOutage = walkIfDisputed(key, ways);
    // A sample needs every stripe, and a repeated one would send a shipped section back.
    boolean maySample = !isOutage && (nextSample == 0 || ExecutorThread.guarded() == null);
    if (maySample && ++misses >= nextSample && sampleUnlessOutage()) {
      nextSample = INTERVAL_GROWTH * misses;
    }
  }

  boolean allowStrays() {
    CacheRules<?> rules = map.cacheRules;
    return rules != null && rules.allowStrays;
  }

  /** Does {@link #beforeMiss} with no sample. */
  void walkIfDisputed(Object key) {
    List<KeyPlacement> ways = KeyPlacement.allIn(key);
    if (!ways.isEmpty()) {
      walkIfDisputed(key, ways);
    }
  }

  /** Returns whether a stripe is away. */
  private boolean walkIfDisputed(Object key, List<KeyPlacement> ways) {
    boolean isOutage = node.lookUps.isAnyStripeAway();
    long hash = isOutage ? KeyHash.of(key) : KeyHash.NONE;
    if (hash != KeyHash.NONE) {
      int stripe = node.stripeOf(map.table.bucketId(hash));
      ways.forEach(way -> way.askStripe(node, node.strand(), stripe));
    }
    Age known = age();
    if (isAnyDisputed(ways, isOutage) || (known.isOld && !known.checked.containsAll(ways))) {
      walkUnlessChecked(withoutHeld(node.strand(), ways));
      known.checked.addAll(ways);
    }
    return isOutage;
  }

  /** A strand that holds a way's fence has found it checked, and no walk has come since. */
  private List<KeyPlacement> withoutHeld(Strand strand, List<KeyPlacement> ways) {
    return ways.stream().filter(way -> !fences.isHeld(strand, way)).toList();
  }

  private void walkUnlessChecked(List<KeyPlacement> ways) {
    if (!ways.isEmpty() && !checked.include(ways)) {
      ways.forEach(way -> way.markIfDisputed(node));
      fences.close(ways, () -> checked.add(ways, () -> check(Long.MAX_VALUE, Long.MAX_VALUE)));
    }
  }

  /** The keys that one batch adds. Close it once their buckets are released. */
  final class NewKeys implements AutoCloseable {
    private final Strand strand;
    private final List<Handle> held = new ArrayList<>(0);

    NewKeys(Strand strand) {
      this.strand = strand;
    }

    /** Precedes the writes. Another version may have walked the map since {@link #beforeMiss}. */
    void add(Object key, Handle bucket) {
      int stripe = node.stripeOf(bucket.id());
      for (KeyPlacement way : KeyPlacement.allIn(key)) {
        Handle fence = fences.of(way, stripe);
        while (!held.contains(fence)) {
          boolean wasHeld = fences.isHeld(strand, way);
          node.acquire(strand, fence, Mode.READ);
          held.add(fence);
          way.askStripe(node, strand, stripe);
          if (!wasHeld && way.isDisputed(true) && !checked.include(List.of(way))) {
            if (allowStrays()) {
              checked.removeOthersThan(way); // So their next eviction looks for this key.
            } else {
              held.remove(fence);
              node.release(strand, fence);
              walkUnlessChecked(List.of(way));
            }
          }
        }
      }
    }

    @Override
    public void close() {
      while (!held.isEmpty()) {
        node.releaseBehindWrites(strand, held.remove(held.size() - 1));
      }
    }
  }

  NewKeys newKeys(Strand strand) {
    return new NewKeys(strand);
  }

  boolean isMapOld() {
    return age().isOld;
  }

  private Age age() {
    Age known = age;
    if (known == null) {
      known = new Age(checked.isOlderThanWays(), ConcurrentHashMap.newKeySet(1));
      age = known;
    }
    return known;
  }

  private static boolean isAnyDisputed(List<KeyPlacement> ways, boolean isOutage) {
    boolean isDisputed = false;
    for (KeyPlacement way : ways) {
      isDisputed |= way.isDisputed(isOutage);
    }
    return isDisputed;
  }

  private boolean sampleUnlessOutage() {
    long everyStripe = -1;
    Patience patience = new Patience(node.strand(), everyStripe, System.nanoTime(), 0, false);
    try {
      return TimedCalls.run(node.strand(), patience, () -> check(MOST_ENTRIES, KEYS_SAMPLED))
          != null;
    } finally {
      CallMoments.renew(); // A page fixes the moment, which the look-up had only just started.
    }
  }

  /** Throws unless the first keys are in place, and returns the ways that placed them. */
  private Set<KeyPlacement> check(long mostEntries, long mostKeys) {
    Set<KeyPlacement> used = new HashSet<>();
    BucketCursor<?, ?> cursor = new BucketCursor<>(map, null);
    long keys = 0;
    for (long met = 0; met < mostEntries && keys < mostKeys && cursor.hasNext(); met++) {
      cursor.advance();
      Object key = readableKey(cursor);
      List<KeyPlacement> ways = key == null ? List.of() : KeyPlacement.allIn(key);
      if (key != null && !ways.isEmpty()) {
        if (requireInPlace(cursor, key)) {
          used.addAll(ways);
        }
        keys++;
      }
    }
    return used;
  }

  /** A key that this node cannot read is equal to none that it has. */
  static @Nullable Object readableKey(BucketCursor<?, ?> cursor) {
    try {
      return cursor.key();
    } catch (UnshareableException e) {
      return null;
    }
  }

  /** Returns false for a key that is out of place, but no longer in the map. */
  private boolean requireInPlace(BucketCursor<?, ?> cursor, Object key) {
    long bucket = cursor.bucket().id();
    if (map.table.bucketId(KeyHash.of(key)) == bucket) {
      return true;
    }
    // Another thread may have taken the key out since the page was read, and then changed it.
    if (isPresent(Shared.read(cursor.bucket()), key)) {
      stray = new Stray(bucket, key);
      throw refusal(key);
    }
    return false;
  }

  private boolean isPresent(Slots bucket, Object key) {
    CacheRules<?> rules = map.cacheRules;
    return map.holds(bucket, key) && (rules == null || !rules.hasExpired(map.valueIn(bucket, key)));
  }

  private void requireNoStray() {
    Stray last = stray;
    if (last != null) {
      if (map.table.bucketId(KeyHash.of(last.key)) != last.bucket
          && isPresent(
              node.lookUps.lookUp(node.strand(), map.contents.handle(), last.bucket), last.key)) {
        throw refusal(last.key);
      }
      stray = null;
      nextSample = 0;
    }
  }

  private static UnshareableException refusal(Object key) {
    return new UnshareableException(
        ("This shared ConcurrentHashMap has a key of %s that this node would not find, since it"
                + " hashes otherwise than the JVM that stored it. The key's class, its hashCode"
                + " or the JDK has changed, or the key itself has. Undo that change, or copy the"
                + " entries to a new map: iteration and clear still work.")
            .formatted(key.getClass().getName()));
  }
}

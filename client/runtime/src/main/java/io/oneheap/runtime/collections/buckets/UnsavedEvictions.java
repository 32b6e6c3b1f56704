package io.oneheap.runtime.collections.buckets;

import static io.oneheap.runtime.collections.buckets.BucketTable.ABSENT;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import java.util.function.Predicate;

/**
 * Tells a cache's miss whether an atomic body has evicted its key, and is not saved yet.
 *
 * <p>Such a body keeps a lock for the key, and one for the key's partition. It only reads them, so
 * bodies cannot deadlock, and a miss must try one as a writer. To spare most misses that, the body
 * then saves a <i>warning</i> for the partition. The first miss that finds no body in the partition
 * removes it. Thread-safe.
 */
public final class UnsavedEvictions {
  private final BucketMap<?, ?> map;
  private final Node node;
  private final BucketTable warnings;

  /** {@code owner} lives as long as the map, and keeps the warnings out of the map's entries. */
  public UnsavedEvictions(BucketMap<?, ?> map, Handle owner) {
    this.map = map;
    node = map.contents.node();
    warnings = new BucketTable(node, owner);
  }

  /** Precedes an eviction. It does nothing outside an atomic body. */
  public void begin(Object key, CacheRules<?> rules) {
    if (!node.strand().isAtomic()) {
      return;
    }
    long bucket = map.store.bucketToWrite(key);
    keepUntilSaved(partitionsLock(bucket));
    keepUntilSaved(keysLock(bucket));
    Strand apart = node.newStrand();
    Handle place = warningsBucket(bucket);
    try {
      locked(
          apart,
          place,
          version -> {
            if (warningIn(version) == ABSENT) {
              warnings.append(apart, place, true, true);
            }
            return true;
          });
    } catch (BatchRefusedException noRoom) {
      rules.beginClear(); // Misses heed its locks too, and those need no room.
    }
  }

  private void keepUntilSaved(Handle lock) {
    node.acquire(node.strand(), lock, Mode.READ);
    node.releaseBehindWrites(node.strand(), lock);
  }

  /** Tells whether the thread's body has evicted, which hides another body's eviction from it. */
  public boolean hasOwn(Object key) {
    return node.strand().isAtomic() && node.strand().holds(keysLock(bucketOf(key)));
  }

  /** Tells whether another thread's body has evicted, unless the thread's own has too. */
  public boolean hasAnothers(Object key) {
    long bucket = bucketOf(key);
    Strand apart = node.newStrand();
    Handle place = warningsBucket(bucket);
    if (hasOwn(key)
        || warningIn(node.lookUps.lookUp(apart, map.contents.handle(), place.id())) == ABSENT) {
      return false;
    }
    // Those that try the locks take turns, or each could take another for a body.
    return locked(
        apart,
        place,
        version -> {
          if (warningIn(version) == ABSENT) {
            return false;
          } else if (CacheRules.isUsed(node, partitionsLock(bucket))) {
            return CacheRules.isUsed(node, keysLock(bucket));
          }
          warnings.remove(apart, place, warningIn(version));
          return false;
        });
  }

  private boolean locked(Strand apart, Handle place, Predicate<Slots> work) {
    try {
      return map.table.write(apart, place, work::test);
    } catch (HeapException e) {
      throw node.strand().work().explain(e);
    }
  }

  private int warningIn(Slots version) {
    return warnings.find(version, any -> true);
  }

  /** Unlike {@link EntryStore#bucketToWrite}, it shares no key. */
  private long bucketOf(Object key) {
    return map.table.bucketId(KeyHash.of(key));
  }

  private Handle warningsBucket(long bucket) {
    return map.table.bucketOn(Ids.partition(bucket), "the warning of evictions");
  }

  private Handle partitionsLock(long bucket) {
    return lockBeside(bucket, "the unsaved evictions");
  }

  private Handle keysLock(long bucket) {
    return lockBeside(bucket, "the unsaved eviction of " + bucket);
  }

  private Handle lockBeside(long bucket, String name) {
    Handle lock = map.table.bucketOn(Ids.partition(bucket), name);
    lock.isOnlyTried = true;
    return lock;
  }
}

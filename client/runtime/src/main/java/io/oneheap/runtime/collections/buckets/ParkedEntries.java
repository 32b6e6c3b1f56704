package io.oneheap.runtime.collections.buckets;

import static io.oneheap.protocol.BucketLayout.ENTRY_SLOTS;
import static io.oneheap.protocol.BucketLayout.KEY;
import static io.oneheap.protocol.BucketLayout.VALUE;
import static io.oneheap.runtime.collections.buckets.BucketTable.ABSENT;
import static java.util.Objects.requireNonNull;

import io.oneheap.LaterBatchRefusedException;
import io.oneheap.node.api.Node;
import io.oneheap.node.engine.moments.Page;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.collections.contents.ReadAhead;
import io.oneheap.runtime.sharing.Shared;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The results of loads that an atomic body's {@code clear} has overtaken, while that body may yet
 * be undone. Such a load cannot keep its key, which the body may need. So it <i>parks</i> its entry
 * in the key's bucket, in the batch that saves its function's writes. No read sees the entry there.
 * The bucket's next writer waits for the body, and then first stores or drops it.
 *
 * <p>It takes two of the bucket's entries, which belong to the owner of the counts of {@link
 * Clears}. The first has the count that the load saw, and the second its key and value.
 */
final class ParkedEntries<V> {
  private final BucketMap<?, V> map;
  private final Clears<V> clears;
  private final Node node;

  /** The key of the first of the two. */
  private final Long label;

  ParkedEntries(BucketMap<?, V> map, Clears<V> clears) {
    this.map = map;
    this.clears = clears;
    node = map.contents.node();
    label = -map.contents.handle().id();
  }

  boolean isAnyIn(Slots version) {
    return find(version) != ABSENT;
  }

  private int find(Slots version) {
    for (int entry = 0; entry + ENTRY_SLOTS < version.length(); entry += ENTRY_SLOTS) {
      if (label.equals(version.get(entry + KEY)) && !map.table.isOurs(version, entry)) {
        return entry;
      }
    }
    return ABSENT;
  }

  /** The strand holds the bucket, which has no other. */
  void park(Strand strand, Handle bucket, Object key, V value, long count) {
    @Nullable Object[] pair =
        Shared.encodeAll(
            new Object[] {key, value}, Ids.partition(bucket.id()), map.contents.name());
    BucketTable table = new BucketTable(node, clears.ownerOfCounts());
    table.append(strand, bucket, label, count);
    table.append(strand, bucket, pair[0], pair[1]);
  }

  /** Stores or drops a bucket's parked entry. Returns false if a body's clear is still unsaved. */
  boolean tryToSettle(Handle bucket, boolean isOwn) {
    Strand strand = node.strand();
    if (strand.isAtomic() || strand.holds(bucket)) {
      return map.table.write(strand, bucket, unused -> settleLocked(bucket, isOwn));
    }
    // Apart, since a write would publish the caller's drafts before the change that it came for.
    return new MapHeader(node, map.contents.handle())
        .apart(bucket, () -> settleLocked(bucket, isOwn));
  }

  private boolean settleLocked(Handle bucket, boolean isOwn) {
    Strand strand = node.strand();
    Slots version = node.read(strand, bucket);
    int first = find(version);
    if (first == ABSENT) {
      return true;
    }
    OptionalLong count = clears.decidedCount(strand, bucket);
    if (count.isEmpty()) {
      return false;
    }
    boolean isKept = Long.valueOf(count.getAsLong()).equals(version.get(first + VALUE));
    Object key = isKept ? map.keyAt(version, first + ENTRY_SLOTS) : null;
    V value = key == null ? null : map.contents.<V>get(version, first + ENTRY_SLOTS + VALUE);
    remove(strand, bucket, first);
    if (key != null && !map.restore(bucket, key, requireNonNull(value)) && isOwn) {
      throw new LaterBatchRefusedException(
          "Any writes of this call's function are saved, and its entry is not. An atomic body"
              + " cleared the map meanwhile and was undone, and a node of an earlier release has"
              + " now stored the key. Look before repeating the call, and finish the upgrade.");
    }
    return true;
  }

  /** Follows a write that asks for no old value, and so may count as later than the load. */
  void dropIfOf(Strand strand, Handle bucket, Object key) {
    Slots version = node.read(strand, bucket);
    int first = find(version);
    if (first != ABSENT && key.equals(map.keyAt(version, first + ENTRY_SLOTS))) {
      remove(strand, bucket, first);
    }
  }

  /** Precedes a {@code clear}'s scan, which then finds any that were stored meanwhile. */
  void dropAll(Strand strand) {
    MapHeader header = new MapHeader(node, map.contents.handle());
    // On the header's strand, since the owner may be younger than the caller's moment.
    long[] buckets = header.locked(Mode.READ, () -> bucketsOf(header.get(MapHeader.CLEARS)));
    map.table.writeAll(
        strand,
        buckets,
        (i, bucket, version) -> {
          if (isAnyIn(version)) {
            remove(strand, bucket, find(version));
          }
        });
  }

  /** There is one for each thread that waits, or that waited as its node died. */
  private long[] bucketsOf(@Nullable Object ownerOrNull) {
    LongStream.Builder ids = LongStream.builder();
    long afterBucket = 0;
    for (boolean more = ownerOrNull != null; more; ) {
      Handle owner = (Handle) requireNonNull(ownerOrNull);
      Page page = node.lookUps.scan(owner, afterBucket, ReadAhead.maxWindow(node), null);
      for (Handle bucket : page.buckets()) {
        afterBucket = bucket.id();
        if (!clears.isCounter(bucket)) {
          ids.add(bucket.id());
        }
      }
      more = page.more();
    }
    return ids.build().toArray();
  }

  private void remove(Strand strand, Handle bucket, int first) {
    node.splice(strand, bucket, first, 2 * ENTRY_SLOTS, 0);
  }
}

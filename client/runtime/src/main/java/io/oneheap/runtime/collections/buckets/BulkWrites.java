package io.oneheap.runtime.collections.buckets;

import static io.oneheap.protocol.BucketLayout.VALUE;
import static io.oneheap.runtime.collections.buckets.BucketTable.ABSENT;
import static java.util.Objects.requireNonNull;

import io.oneheap.node.api.Node;
import io.oneheap.node.engine.moments.Page;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.ThreadIds;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.runtime.collections.buckets.Removals.Removal;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.ManySaves;
import io.oneheap.runtime.collections.contents.PlainContents;
import io.oneheap.runtime.collections.contents.ReadAhead;
import io.oneheap.runtime.collections.contents.Shell;
import io.oneheap.runtime.collections.maps.SharedMap.Cursor;
import io.oneheap.runtime.sharing.Places;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link BucketMap}'s changes to many keys. They go many to a batch, but are not atomic. */
final class BulkWrites<K, V> {
  private static final int CHUNK_ENTRIES = 8192;

  private final BucketMap<K, V> map;
  private final BucketTable table;
  private final Contents contents;
  private final Node node;

  /** The calls of {@link #removeWhere} that are under way. */
  private final Map<Long, Removals> removing = new ConcurrentHashMap<>();

  BulkWrites(BucketMap<K, V> map) {
    this.map = map;
    table = map.table;
    contents = map.contents;
    node = contents.node();
  }

  /** Writes on a strand of its own, so the caller's writes stay private. */
  void savePendingEntries(Shell shell) {
    Strand strand = node.newStrand();
    for (Iterator<?> plain = shell.oneheapIteratePlain(); plain.hasNext(); ) {
      @Nullable Object[] pairs = PlainContents.pairs(shell, plain, CHUNK_ENTRIES);
      oneOfEachSort(keysIn(pairs)).forEach(map.storedKeys::beforeFirstStore);
      store(strand, pairs, false, true);
    }
  }

  /** A set's additions are not {@code plain} writes, since they replace no value. */
  boolean putPairs(@Nullable Object[] pairs, boolean plain) {
    return ManySaves.call(
        () -> {
          Strand strand = map.writer();
          List<Object> sorts = oneOfEachSort(keysIn(BucketTable.requireKeys(pairs)));
          sorts.forEach(map.storedKeys::beforeMiss);
          return store(strand, pairs, true, plain);
        });
  }

  private static Stream<Object> keysIn(@Nullable Object[] pairs) {
    return IntStream.range(0, pairs.length / 2).mapToObj(i -> requireNonNull(pairs[2 * i]));
  }

  /** To {@link StoredKeys}, a key stands for all that have the same classes in them. */
  private static List<Object> oneOfEachSort(Stream<Object> keys) {
    Set<List<Class<?>>> met = new HashSet<>();
    return keys.filter(key -> met.add(KeyHash.editableClassesIn(key))).toList();
  }

  /** Shares every key and value before it writes any. Returns whether a key was new. */
  private boolean store(
      Strand strand, @Nullable Object[] pairs, boolean isReachable, boolean plain) {
    long[] buckets = new long[pairs.length / 2];
    List<@Nullable Object[]> stored = new ArrayList<>();
    for (int i = 0; i < pairs.length; i += 2) {
      buckets[i / 2] = map.store.bucketToWrite(requireNonNull(pairs[i]));
      @Nullable Object[] pair = {pairs[i], pairs[i + 1]};
      stored.add(Shared.encodeAll(pair, Ids.partition(buckets[i / 2]), contents.name()));
    }
    StoredKeys.NewKeys newKeys = map.storedKeys.newKeys(strand);
    try (CountedAdditions.Call adding = map.additions.open()) {
      table.writeAll(
          strand,
          buckets,
          (i, bucket, version) -> {
            Object key = requireNonNull(pairs[2 * i]);
            map.overwrites.beforeStore(strand, bucket, version, key, plain);
            int entry = map.find(version, key);
            Runnable writes =
                entry == ABSENT
                    ? () -> table.append(strand, bucket, stored.get(i)[0], stored.get(i)[1])
                    : () -> table.replace(strand, bucket, entry, stored.get(i)[1]);
            Runnable overwrite = () -> map.overwrite(strand, bucket, version, key, entry, writes);
            if (entry == ABSENT) {
              if (isReachable) {
                newKeys.add(key, bucket);
              }
              adding.add(strand, bucket, () -> map.texts.adding(strand, key, overwrite));
              if (map.clears.parked.isAnyIn(version)) {
                map.clears.parked.dropIfOf(strand, bucket, key);
              }
            } else if (Places.isUnread(bucket.id(), null)) {
              adding.afterCheck(strand, overwrite); // The key may be worked out from the size.
            } else {
              overwrite.run();
            }
          },
          newKeys::close);
      return adding.hasAdded();
    }
  }

  void clear() {
    Strand strand = map.writer();
    boolean hasTexts = map.texts.exist();
    long afterBucket = 0;
    for (boolean more = true; more; ) {
      Page page = table.scan(strand, afterBucket, ReadAhead.maxWindow(node));
      empty(strand, page.buckets().stream().mapToLong(Handle::id).toArray(), hasTexts);
      more = page.more();
      afterBucket = more ? page.buckets().get(page.buckets().size() - 1).id() : 0;
    }
  }

  void empty(Strand strand, long[] buckets, boolean hasTexts) {
    table.writeAll(
        strand,
        buckets,
        (i, bucket, version) -> {
          map.overwrites.beforeEmptying(strand, bucket, version);
          int[] entries = table.entries(version);
          for (int last = entries.length - 1; last >= 0; last--) {
            int entry = entries[last];
            Object key = hasTexts ? map.keyAt(version, entry) : null;
            map.texts.removing(strand, key, () -> table.remove(strand, bucket, entry));
          }
        });
  }

  boolean removeWhere(Predicate<Cursor<K, V>> unwanted, boolean byValue) {
    map.reader();
    Cursor<K, V> cursor = new BucketCursor<>(map, null);
    Removals removals = new Removals(this, node);
    Removals outer = removing.put(ThreadIds.current(), removals);
    try {
      while (cursor.hasNext()) {
        cursor.advance();
        if (unwanted.test(cursor)) {
          removals.add(cursor.key(), byValue ? cursor.value() : null);
        }
      }
      return removals.save();
    } finally {
      removing.compute(ThreadIds.current(), (thread, ours) -> outer);
      removals.save(); // A filter that throws leaves removed what it chose before.
    }
  }

  /**
   * Like {@link #removeWhere}, but finds each entry again by its bucket and its very value.
   *
   * @param waits false to pass over each key that is in use
   */
  void sweep(Predicate<BucketCursor<?, V>> unwanted, boolean waits) {
    map.reader();
    List<Map.Entry<Long, V>> chosen = new ArrayList<>();
    for (var cursor = new BucketCursor<>(map, null); cursor.hasNext(); ) {
      cursor.advance();
      if (unwanted.test(cursor)) {
        chosen.add(Map.entry(cursor.bucket().id(), cursor.value()));
      }
      if (!chosen.isEmpty() && (chosen.size() >= ReadAhead.maxWindow(node) || !cursor.hasNext())) {
        removeFromBuckets(chosen, waits);
        chosen.clear();
      }
    }
  }

  private void removeFromBuckets(List<Map.Entry<Long, V>> chosen, boolean waits) {
    Strand strand = map.writer();
    boolean hasTexts = map.texts.exist();
    long[] buckets = chosen.stream().mapToLong(Map.Entry::getKey).toArray();
    BucketTable.Change removal =
        (i, bucket, version) -> {
          Object value = chosen.get(i).getValue();
          int entry = table.find(version, at -> value.equals(contents.get(version, at + VALUE)));
          if (entry != ABSENT) {
            Object key = hasTexts ? map.keyAt(version, entry) : null;
            map.texts.removing(strand, key, () -> table.remove(strand, bucket, entry));
          }
        };
    if (waits) {
      table.writeAll(strand, buckets, removal);
    } else {
      table.writeUnused(strand, buckets, removal);
    }
  }

  /** Removes what a filter on this thread has chosen so far. */
  void saveChosen() {
    Removals chosen = removing.isEmpty() ? null : removing.get(ThreadIds.current());
    if (chosen != null) {
      chosen.save();
    }
  }

  /** Returns whether it found any of them. */
  boolean removeAll(List<Removal> removals) {
    Strand strand = map.writer();
    oneOfEachSort(removals.stream().map(Removal::key)).forEach(map.storedKeys::beforeMiss);
    boolean[] found = {false};
    table.writeAll(
        strand,
        removals.stream().mapToLong(removal -> map.store.bucketToWrite(removal.key())).toArray(),
        (i, bucket, version) -> {
          Object value = removals.get(i).value();
          int entry = map.find(version, removals.get(i).key());
          if (entry != ABSENT
              && (value == null || value.equals(contents.get(version, entry + VALUE)))) {
            map.overwrites.beforeRemoval(
                strand, bucket, version, removals.get(i).key(), value == null);
            map.texts.removing(
                strand, removals.get(i).key(), () -> table.remove(strand, bucket, entry));
            found[0] = true;
          }
        });
    return found[0];
  }
}

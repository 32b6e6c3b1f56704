package io.oneheap.runtime.collections.buckets;

import static io.oneheap.protocol.BucketLayout.KEY;
import static io.oneheap.protocol.BucketLayout.VALUE;
import static io.oneheap.runtime.collections.buckets.BucketTable.ABSENT;
import static java.util.Objects.requireNonNull;

import io.oneheap.node.moments.Page;
import io.oneheap.node.state.Handle;
import io.oneheap.node.state.Slots;
import io.oneheap.node.strand.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.ReadAhead;
import io.oneheap.runtime.sharing.Shared;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** An index of any size, in a second table. It works while all nodes have the same hash codes. */
record KeysByHashCode(BucketTable table, Contents contents) implements TextIndex {
  @Override
  public @Nullable Long get(Object key) {
    return placeIn(table.read(strand(), KeyHash.byHashCodes(key)), key);
  }

  @Override
  public @Nullable Long putIfAbsent(Object key, long place) {
    Handle bucket = bucketOf(key);
    return table.<@Nullable Long>write(
        strand(),
        bucket,
        version -> {
          Long present = placeIn(version, key);
          if (present == null) {
            table.append(
                strand(),
                bucket,
                Shared.encode(key, Ids.partition(bucket.id()), contents.name()),
                place);
          }
          return present;
        });
  }

  @Override
  public void remove(Object key, long place) {
    Handle bucket = bucketOf(key);
    table.write(
        strand(),
        bucket,
        version -> {
          if (Long.valueOf(place).equals(placeIn(version, key))) {
            table.remove(strand(), bucket, find(version, key));
          }
          return true;
        });
  }

  /**
   * Tests this node's hash code of the key that is kept under a name, with that of its first node.
   *
   * @param first is kept if there is none
   * @return null if there is none
   */
  @Nullable Boolean agreesOn(String name, @Nullable Object first) {
    Object kept = table.get(strand(), name);
    if (kept == null && first != null) {
      Object pair = List.of(first, KeyHash.byHashCodes(first));
      IntFunction<Object> encode =
          partition -> requireNonNull(Shared.encode(pair, partition, contents.name()));
      kept = table.computeIfAbsent(strand(), name, encode);
    }
    return Shared.decode(kept) instanceof List<?> pair
        ? pair.get(1).equals(KeyHash.byHashCodes(pair.get(0)))
        : null;
  }

  Map<Object, Long> all() {
    Map<Object, Long> all = new HashMap<>();
    long after = 0;
    for (boolean more = true; more; ) {
      Page page = table.scan(strand(), after, ReadAhead.maxWindow(contents.node()));
      contents.node().prefetch(page.buckets());
      for (Handle bucket : page.buckets()) {
        Slots version = Shared.read(bucket);
        for (int entry : table.entries(version)) {
          if (version.get(entry + VALUE) instanceof Long place) {
            all.put(contents.get(version, entry + KEY), place);
          }
        }
        after = bucket.id();
      }
      more = page.more();
    }
    return all;
  }

  private @Nullable Long placeIn(Slots version, Object key) {
    int entry = find(version, key);
    return entry == ABSENT ? null : (Long) version.get(entry + VALUE);
  }

  private int find(Slots version, Object key) {
    return table.find(version, at -> key.equals(contents.get(version, at + KEY)));
  }

  private Handle bucketOf(Object key) {
    return contents.node().handle(table.bucketId(KeyHash.byHashCodes(key)));
  }

  private Strand strand() {
    return contents.node().strand();
  }
}

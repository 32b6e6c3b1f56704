package io.oneheap.store.index;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.Ref;
import io.oneheap.protocol.Values;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Knows each map's buckets, and how many entries they hold. */
public final class MapIndex {
  /** Hears the map of each entry in a bucket that changes. */
  public @Nullable LongConsumer listener;

  /** A tree, since it never pauses to rehash. */
  private final TreeMap<Long, Contents> maps = new TreeMap<>();

  private Partitions hidden = Partitions.NONE;

  /** Rises whenever other partitions are hidden. */
  private int hiding;

  private static final class Contents {
    final SortedIds buckets = new SortedIds();
    long entries;

    /** For the rare bucket with several of the entries, how many beyond the first. */
    @Nullable Long2IntOpenHashMap repeats;

    /** The entries in hidden partitions. They are counted when first needed after a hiding. */
    long hiddenEntries;

    int countedInHiding;
  }

  /** Leaves these partitions' buckets, and no others, out of every answer about a map. */
  public void hide(Partitions partitions) {
    hidden = partitions;
    hiding++;
  }

  /** Returns the map of each entry in a bucket's body. */
  public static LongList mapsOf(Input body) {
    LongList maps = new LongArrayList(1);
    Body.readWidth(body);
    int length = Body.readLength(body);
    for (int slot = 0; slot < length; slot++) {
      if (!BucketLayout.isOwner(slot)) {
        Values.skip(body);
      } else if (Values.read(body) instanceof Ref map) {
        maps.add(map.id());
      }
    }
    return maps;
  }

  /** Records a change to a bucket, given {@link #mapsOf} its old body and its new one. */
  public void update(long bucket, LongList before, LongList after) {
    report(bucket, before);
    if (before.equals(after)) {
      return;
    }
    report(bucket, after);
    for (int i = 0; i < before.size(); i++) {
      Contents contents = contentsOf(before.getLong(i));
      contents.buckets.remove(bucket);
      contents.entries--;
      contents.hiddenEntries -= hidden.hold(bucket) ? 1 : 0;
      if (contents.repeats != null) {
        contents.repeats.remove(bucket);
      }
      if (contents.entries == 0) {
        maps.remove(before.getLong(i));
      }
    }
    for (int i = 0; i < after.size(); i++) {
      Contents contents = contentsOf(after.getLong(i));
      if (!contents.buckets.add(bucket)) {
        contents.repeats = contents.repeats == null ? new Long2IntOpenHashMap(1) : contents.repeats;
        contents.repeats.addTo(bucket, 1);
      }
      contents.entries++;
      contents.hiddenEntries += hidden.hold(bucket) ? 1 : 0;
    }
  }

  /** Tells the listener of a change to a bucket that has entries of these maps. */
  public void report(long bucket, LongList owners) {
    if (listener != null && !Ids.isWaits(bucket) && !hidden.hold(bucket)) {
      owners.forEach(listener);
    }
  }

  private Contents contentsOf(long map) {
    return maps.computeIfAbsent(map, absent -> new Contents());
  }

  /** Returns how many maps have entries. */
  public int count() {
    return maps.size();
  }

  /** Returns whether a map has any entry here, hidden or not. */
  public boolean has(long map) {
    return maps.containsKey(map);
  }

  public long entries(long map) {
    Contents contents = maps.get(map);
    return contents == null ? 0 : contents.entries - hiddenEntries(contents);
  }

  private long hiddenEntries(Contents contents) {
    if (hidden.isEmpty()) {
      return 0;
    } else if (contents.countedInHiding != hiding) {
      contents.countedInHiding = hiding;
      contents.hiddenEntries = contents.buckets.countIn(hidden);
      if (contents.repeats != null) {
        contents.repeats.forEach(
            (bucket, more) -> contents.hiddenEntries += hidden.hold(bucket) ? more : 0);
      }
    }
    return contents.hiddenEntries;
  }

  public long[] buckets(long map, long afterBucket, int limit) {
    Contents contents = maps.get(map);
    if (contents == null || hiddenEntries(contents) == contents.entries) {
      return new long[0];
    }
    return hiddenEntries(contents) == 0
        ? contents.buckets.above(afterBucket, limit)
        : contents.buckets.above(afterBucket, limit, hidden);
  }

  /** Returns the lowest id above {@code after} of a map that has entries, or the highest long. */
  public long next(long after) {
    return Objects.requireNonNullElse(maps.higherKey(after), Long.MAX_VALUE);
  }

  public void clear() {
    maps.clear();
  }
}

package io.oneheap.store.index;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Ref;
import io.oneheap.protocol.Values;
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

  private static final class Contents {
    final SortedIds buckets = new SortedIds();
    long entries;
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
      if (contents.entries == 0) {
        maps.remove(before.getLong(i));
      }
    }
    for (int i = 0; i < after.size(); i++) {
      Contents contents = contentsOf(after.getLong(i));
      contents.buckets.add(bucket);
      contents.entries++;
    }
  }

  /** Tells the listener of a change to a bucket that has entries of these maps. */
  public void report(long bucket, LongList owners) {
    if (listener != null && !Ids.isWaits(bucket)) {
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

  public long entries(long map) {
    Contents contents = maps.get(map);
    return contents == null ? 0 : contents.entries;
  }

  public long[] buckets(long map, long afterBucket, int limit) {
    Contents contents = maps.get(map);
    return contents == null ? new long[0] : contents.buckets.above(afterBucket, limit);
  }

  /** Returns the lowest id above {@code after} of a map that has entries, or the highest long. */
  public long next(long after) {
    return Objects.requireNonNullElse(maps.higherKey(after), Long.MAX_VALUE);
  }

  public void clear() {
    maps.clear();
  }
}

package io.oneheap.server;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Want;
import io.oneheap.store.ObjectStore;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Answers reads as of an earlier stamp. While a moment is open, the first batch to change an object
 * leaves its old version here. So writers never wait, and with no moment open this costs nothing.
 */
final class Moments {
  /** Past this, the oldest moments are lost. */
  static final long MAX_BYTES = 128 << 20;

  private static final int ENTRY_BYTES = 160;

  private record Key(Feed feed, long moment) {}

  /** A version that was current until just before a stamp. */
  private record Past(long id, long untilStamp, ObjectStore.Version version) {}

  private final SavedState saved;
  private final Copies copies;

  /** Each open moment's stamp, oldest first. */
  private final Map<Key, Long> open = new LinkedHashMap<>();

  private final ArrayDeque<Past> pasts = new ArrayDeque<>();
  private final Long2ObjectOpenHashMap<ArrayDeque<Past>> pastsById = new Long2ObjectOpenHashMap<>();
  private final TreeSet<Long> changedBuckets = new TreeSet<>();
  private long newestStamp;
  private long pastBytes;

  Moments(SavedState saved, Copies copies) {
    this.saved = saved;
    this.copies = copies;
  }

  void open(Feed feed, long moment) {
    newestStamp = saved.lastStamp();
    open.remove(new Key(feed, moment));
    open.put(new Key(feed, moment), newestStamp);
    feed.outbox.now().momentOpened(moment, newestStamp);
    trim();
  }

  void close(Feed feed, long moment) {
    open.remove(new Key(feed, moment));
    trim();
  }

  void closeAll(Feed feed) {
    open.keySet().removeIf(key -> key.feed() == feed);
    trim();
  }

  void beforeBatch(Records.Batch batch) {
    if (open.isEmpty()) {
      return;
    }
    LongList changed = new LongArrayList();
    ObjectStore.addChanged(batch.changes(), changed);
    for (long id : changed.toLongArray()) {
      ArrayDeque<Past> kept = pastsById.computeIfAbsent(id, unused -> new ArrayDeque<>(1));
      if (kept.isEmpty() || kept.getLast().untilStamp() <= newestStamp) {
        ObjectStore.Version now = saved.store().read(id);
        Input body = new Output(now.body().remaining()).writeBytes(now.body()).toInput();
        kept.add(
            new Past(id, batch.stamp(), new ObjectStore.Version(now.stamp(), now.type(), body)));
        pasts.add(kept.getLast());
        pastBytes += ENTRY_BYTES + body.remaining();
        if (Ids.isBucket(id)) {
          changedBuckets.add(id);
        }
      }
    }
    trim();
  }

  /** Reports the body of each old version that an open moment can still read. */
  void forEachPast(Consumer<Input> action) {
    pasts.forEach(past -> action.accept(past.version().body()));
  }

  void answer(Feed feed, long moment, long id) {
    Long stamp = open.get(new Key(feed, moment));
    if (stamp == null) {
      feed.outbox.now().momentLost(moment);
      return;
    }
    saved.store().marking().keep(id);
    if (Ids.isMortal(id) && saved.store().stamp(id) == 0) {
      copies.answer(feed, new Want(id, 0)); // No later moment will have it either.
    }
    copies.sendNeighbours(feed, id); // The node can use those that have not changed since.
    ObjectStore.Version version = at(id, stamp);
    feed.outbox.now().pastCopy(moment, id, version.stamp(), version.type(), version.body());
    feed.outbox.sendIfLarge(version.body());
  }

  /** A bucket on the page may have had no entry of the map then; the node reads each to see. */
  void page(Feed feed, long moment, long request, long map, long afterBucket, int limit) {
    Long stamp = open.get(new Key(feed, moment));
    if (stamp == null) {
      feed.outbox.now().momentLost(moment);
      return;
    }
    LongStream present = Arrays.stream(saved.store().buckets(map, afterBucket, limit + 1));
    LongStream former =
        changedBuckets.tailSet(afterBucket, false).stream()
            .filter(bucket -> entriesIn(at(bucket, stamp), map) > 0)
            .limit(limit + 1L)
            .mapToLong(Long::longValue);
    long[] buckets = LongStream.concat(present, former).sorted().distinct().toArray();
    long[] page = Arrays.copyOf(buckets, Math.min(limit, buckets.length));
    long entries = limit == 0 ? entriesAt(map, stamp) : 0;
    feed.outbox.now().page(request, entries, page, buckets.length > limit);
  }

  private long entriesAt(long map, long stamp) {
    long entries = saved.store().entries(map);
    for (long bucket : changedBuckets) {
      entries += entriesIn(at(bucket, stamp), map);
      entries -= entriesIn(saved.store().read(bucket), map);
    }
    return entries;
  }

  private static long entriesIn(ObjectStore.Version bucket, long map) {
    return ObjectStore.mapsIn(bucket.body().duplicate()).longStream().filter(m -> m == map).count();
  }

  private ObjectStore.Version at(long id, long stamp) {
    ArrayDeque<Past> kept = pastsById.get(id);
    if (kept != null) {
      for (Past past : kept) {
        if (past.untilStamp() > stamp) {
          return past.version();
        }
      }
    }
    return saved.store().read(id);
  }

  /** Forgets the versions that no open moment can ask for, and moments that need too many. */
  private void trim() {
    while (true) {
      long oldestStamp = open.isEmpty() ? Long.MAX_VALUE : open.values().iterator().next();
      while (!pasts.isEmpty() && pasts.getFirst().untilStamp() <= oldestStamp) {
        forget(pasts.removeFirst());
      }
      if (pastBytes + (long) ENTRY_BYTES * open.size() <= MAX_BYTES) {
        return;
      }
      open.remove(open.keySet().iterator().next());
    }
  }

  private void forget(Past past) {
    pastBytes -= ENTRY_BYTES + past.version().body().remaining();
    ArrayDeque<Past> kept = pastsById.get(past.id());
    kept.removeFirst();
    if (kept.isEmpty()) {
      pastsById.remove(past.id());
      changedBuckets.remove(past.id());
    }
  }
}

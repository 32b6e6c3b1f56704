package io.oneheap.stripe.moments;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.index.MapIndex;
import io.oneheap.store.memory.BodySource;
import io.oneheap.store.memory.StoredVersion;
import io.oneheap.stripe.member.NodeStream;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Keeps what the open {@code heap.snapshot} bodies may read, for as long as they are open. The
 * first batch to change an object after one opens leaves its old version here, so an object costs
 * the same however often it changes. With none open this costs nothing.
 *
 * <p>It lasts for one view. After that a snapshot has only the store's past, like any moment.
 */
public final class OpenSnapshots {
  /** Past this, the oldest snapshots are let go. */
  public static final long MAX_BYTES = 128 << 20;

  private static final int ENTRY_BYTES = 160;

  private record Key(NodeStream stream, long moment) {}

  /** A version that was current until just before a stamp. */
  private record Kept(long id, long untilStamp, StoredVersion version) {}

  private final ObjectStore store;

  /** Each open snapshot's stamp, oldest first. */
  private final Map<Key, Long> open = new LinkedHashMap<>();

  private final ArrayDeque<Kept> kept = new ArrayDeque<>();
  private final Long2ObjectOpenHashMap<ArrayDeque<Kept>> keptById = new Long2ObjectOpenHashMap<>();
  private final TreeSet<Long> changedBuckets = new TreeSet<>();
  private long newestStamp;
  private long keptBytes;

  public OpenSnapshots(ObjectStore store) {
    this.store = store;
  }

  /** The stamp must be that of the last saved batch. */
  public void open(NodeStream stream, long moment, long stamp) {
    newestStamp = stamp;
    open.remove(new Key(stream, moment));
    open.put(new Key(stream, moment), stamp);
    trim();
  }

  public void close(NodeStream stream, long moment) {
    open.remove(new Key(stream, moment));
    trim();
  }

  public void closeAll(NodeStream stream) {
    open.keySet().removeIf(key -> key.stream().equals(stream));
    trim();
  }

  public void beforeBatch(Input changes, long stamp) {
    if (open.isEmpty()) {
      return;
    }
    LongList changed = new LongArrayList();
    ObjectStore.addChanged(changes, changed);
    for (long id : changed.toLongArray()) {
      ArrayDeque<Kept> versions = keptById.computeIfAbsent(id, unused -> new ArrayDeque<>(1));
      if (versions.isEmpty() || versions.getLast().untilStamp() <= newestStamp) {
        StoredVersion now = store.read(id);
        Input body = new Output(now.body().remaining()).writeBytes(now.body()).toInput();
        versions.add(new Kept(id, stamp, new StoredVersion(now.stamp(), now.type(), body)));
        kept.add(versions.getLast());
        keptBytes += ENTRY_BYTES + body.remaining();
        if (Ids.isBucket(id)) {
          changedBuckets.add(id);
        }
      }
    }
    trim();
  }

  /** Reports the body of each old version, since what it refers to is no garbage. */
  public void forEachBody(Consumer<Input> action) {
    kept.forEach(each -> action.accept(each.version().body()));
  }

  /** Returns whether a snapshot is open at a stamp. Its forks ask under numbers of their own. */
  boolean has(long stamp) {
    return open.containsValue(stamp);
  }

  /** Returns an object as it was at a stamp that this {@link #has}, with stamp 0 if it was not. */
  StoredVersion read(long id, long stamp) {
    ArrayDeque<Kept> versions = keptById.get(id);
    StoredVersion version =
        versions == null
            ? store.read(id)
            : versions.stream()
                .filter(each -> each.untilStamp() > stamp)
                .map(Kept::version)
                .findFirst()
                .orElseGet(() -> store.read(id));
    return version.stamp() > stamp
        ? new StoredVersion(0, 0, BodySource.emptyBody())
        : new StoredVersion(version.stamp(), version.type(), version.body().duplicate());
  }

  /** Returns, in order, the buckets that held an entry of a map at a stamp and have changed. */
  LongStream changedBuckets(long map, long stamp, long afterBucket) {
    return changedBuckets.tailSet(afterBucket, false).stream()
        .mapToLong(Long::longValue)
        .filter(bucket -> entriesIn(read(bucket, stamp), map) > 0);
  }

  long entries(long map, long stamp) {
    long entries = store.entries(map);
    for (long bucket : changedBuckets) {
      entries += entriesIn(read(bucket, stamp), map);
      entries -= entriesIn(store.read(bucket), map);
    }
    return entries;
  }

  private static long entriesIn(StoredVersion bucket, long map) {
    return MapIndex.mapsOf(bucket.body()).longStream().filter(owner -> owner == map).count();
  }

  /** Forgets the versions that no open snapshot can ask for, and snapshots that need too many. */
  private void trim() {
    while (true) {
      long oldestStamp = open.isEmpty() ? Long.MAX_VALUE : open.values().iterator().next();
      while (!kept.isEmpty() && kept.getFirst().untilStamp() <= oldestStamp) {
        forget(kept.removeFirst());
      }
      if (keptBytes + (long) ENTRY_BYTES * open.size() <= MAX_BYTES) {
        return;
      }
      open.remove(open.keySet().iterator().next());
    }
  }

  private void forget(Kept oldest) {
    keptBytes -= ENTRY_BYTES + oldest.version().body().remaining();
    ArrayDeque<Kept> versions = keptById.get(oldest.id());
    versions.removeFirst();
    if (versions.isEmpty()) {
      keptById.remove(oldest.id());
      changedBuckets.remove(oldest.id());
    }
  }
}

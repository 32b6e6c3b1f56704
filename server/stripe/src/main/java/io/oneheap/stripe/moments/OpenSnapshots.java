package io.oneheap.stripe.moments;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.index.MapIndex;
import io.oneheap.store.memory.StoredVersion;
import io.oneheap.stripe.member.NodeStream;
import io.oneheap.stripe.settings.Capacity;
import io.oneheap.stripe.settings.ServerSettings;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what the open {@code heap.snapshot} bodies may read, for as long as they are open. The
 * first batch to change an object after one opens leaves its old version here, so an object costs
 * the same however often it changes. With none open this costs nothing.
 *
 * <p>With several stripes, a snapshot's stamp is known only once all have answered its node. Until
 * then every version is kept.
 *
 * <p>It lasts for one view. After that a snapshot has only the store's past, like any moment.
 */
public final class OpenSnapshots {
  /** Past this, or less in a small Java heap, the oldest snapshots are let go. */
  public static final long MAX_BYTES = 128 << 20;

  private static final int ENTRY_BYTES = 160;

  private record Key(NodeStream stream, long moment) {}

  /** The stamps that a snapshot may turn out to have. */
  private record Span(long from, long to) {}

  /** A version that was current until just before a stamp. */
  private record Kept(long id, long untilStamp, StoredVersion version) {}

  /** A kept version of a bucket has an entry of this map. */
  private record OldEntry(long map, long bucket, long untilStamp) {}

  private final ObjectStore store;

  /** The open snapshots, oldest first. */
  private final Map<Key, Span> open = new LinkedHashMap<>();

  private final ArrayDeque<Kept> kept = new ArrayDeque<>();
  private final Long2ObjectOpenHashMap<ArrayDeque<Kept>> keptById = new Long2ObjectOpenHashMap<>();
  private final TreeSet<OldEntry> oldEntries =
      new TreeSet<>(
          Comparator.comparingLong(OldEntry::map)
              .thenComparingLong(OldEntry::bucket)
              .thenComparingLong(OldEntry::untilStamp));
  private final boolean isOnlyStripe;
  final long maxBytes;
  private long oldestStamp = Long.MAX_VALUE;
  private long newestStamp;
  private long keptBytes;

  public OpenSnapshots(ObjectStore store, ServerSettings settings, boolean isStriped) {
    this.isOnlyStripe = !isStriped;
    this.maxBytes = Math.min(MAX_BYTES, Capacity.workingBytes(settings) / 4);
    this.store = store;
  }

  /** No saved batch may have a later stamp than {@code through}. */
  public void open(NodeStream stream, long moment, long through) {
    open.remove(new Key(stream, moment));
    open.put(new Key(stream, moment), new Span(through, isOnlyStripe ? through : Long.MAX_VALUE));
    openChanged();
  }

  /** Gives a snapshot its stamp, if it is still open. */
  public void fix(NodeStream stream, long moment, long stamp) {
    Span span = open.get(new Key(stream, moment));
    if (span != null && span.from() <= stamp && stamp <= span.to()) {
      open.put(new Key(stream, moment), new Span(stamp, stamp));
      openChanged();
    }
  }

  public void close(NodeStream stream, long moment) {
    open.remove(new Key(stream, moment));
    openChanged();
  }

  /** Returns whether a node has a snapshot open that may show what was replaced by this stamp. */
  public boolean hasOneBefore(@Nullable NodeStream stream, long stamp) {
    return open.entrySet().stream()
        .anyMatch(one -> one.getKey().stream().equals(stream) && one.getValue().from() < stamp);
  }

  public void closeAll(NodeStream stream) {
    open.keySet().removeIf(key -> key.stream().equals(stream));
    openChanged();
  }

  public void beforeBatch(Input changes, long stamp) {
    if (open.isEmpty()) {
      return;
    }
    LongList changed = new LongArrayList();
    ObjectStore.addChanged(changes, changed);
    for (long id : changed.toLongArray()) {
      ArrayDeque<Kept> versions = keptById.get(id);
      if (versions == null || versions.getLast().untilStamp() <= newestStamp) {
        trim(ENTRY_BYTES + store.bodyBytes(id));
        if (open.isEmpty()) {
          return;
        }
        keep(id, stamp);
      }
    }
    trim(0);
  }

  private void keep(long id, long untilStamp) {
    StoredVersion now = store.read(id);
    Input body = new Output(now.body().remaining()).writeBytes(now.body()).toInput();
    kept.add(new Kept(id, untilStamp, now.withBody(body)));
    keptById.computeIfAbsent(id, unused -> new ArrayDeque<>(1)).add(kept.getLast());
    keptBytes += ENTRY_BYTES + body.remaining();
    forEachEntry(kept.getLast(), oldEntries::add);
  }

  private static void forEachEntry(Kept old, Consumer<OldEntry> action) {
    if (Ids.isBucket(old.id)) {
      MapIndex.mapsOf(old.version.body().duplicate())
          .forEach((long map) -> action.accept(new OldEntry(map, old.id, old.untilStamp)));
    }
  }

  /** Reports the body of each old version, since what it refers to is no garbage. */
  public void forEachBody(Consumer<Input> action) {
    kept.forEach(each -> action.accept(each.version().body()));
  }

  long oldestStamp() {
    return oldestStamp;
  }

  /** Returns whether a snapshot is open at a stamp. Its forks ask under numbers of their own. */
  boolean has(long stamp) {
    return open.containsValue(new Span(stamp, stamp));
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
        ? StoredVersion.absent()
        : version.withBody(version.body().duplicate());
  }

  /** Returns, in order, the buckets that held an entry of a map at a stamp and have changed. */
  LongStream changedBuckets(long map, long stamp, long afterBucket) {
    return oldEntries.tailSet(new OldEntry(map, afterBucket, Long.MAX_VALUE), false).stream()
        .takeWhile(entry -> entry.map == map)
        .mapToLong(OldEntry::bucket)
        .distinct()
        .filter(bucket -> entriesIn(read(bucket, stamp), map) > 0);
  }

  /** Reads the map's own buckets, or all that have changed, whichever are fewer. */
  long entries(long map, long stamp) {
    long now = store.entries(map);
    LongStream mayDiffer =
        now < keptById.size()
            ? LongStream.concat(
                    Arrays.stream(store.buckets(map, 0, (int) now)).filter(keptById::containsKey),
                    changedBuckets(map, stamp, 0))
                .distinct()
            : keptById.keySet().longStream().filter(Ids::isBucket);
    return now
        + mayDiffer
            .map(id -> entriesIn(read(id, stamp), map) - entriesIn(store.read(id), map))
            .sum();
  }

  private static long entriesIn(StoredVersion bucket, long map) {
    return MapIndex.mapsOf(bucket.body()).longStream().filter(owner -> owner == map).count();
  }

  private void openChanged() {
    findStamps();
    trim(0);
  }

  private void findStamps() {
    oldestStamp = Long.MAX_VALUE;
    newestStamp = 0;
    for (Span span : open.values()) {
      oldestStamp = Math.min(oldestStamp, span.from());
      newestStamp = Math.max(newestStamp, span.to());
    }
  }

  /**
   * Forgets the versions that no open snapshot can ask for, and the snapshots that leave no room
   * for so many more bytes.
   */
  private void trim(long comingBytes) {
    while (true) {
      while (!kept.isEmpty() && kept.getFirst().untilStamp() <= oldestStamp) {
        forget(kept.removeFirst());
      }
      if (open.isEmpty()
          || keptBytes + comingBytes + (long) ENTRY_BYTES * open.size() <= maxBytes) {
        return;
      }
      open.remove(open.keySet().iterator().next());
      findStamps();
    }
  }

  private void forget(Kept oldest) {
    keptBytes -= ENTRY_BYTES + oldest.version().body().remaining();
    ArrayDeque<Kept> versions = keptById.get(oldest.id());
    versions.removeFirst();
    if (versions.isEmpty()) {
      keptById.remove(oldest.id());
    }
    forEachEntry(oldest, oldEntries::remove);
  }
}

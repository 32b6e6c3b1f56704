package io.oneheap.stripe.moments;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.index.MapIndex;
import io.oneheap.store.memory.StoredVersion;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Whole old versions of objects, and the heap as they show it at an open snapshot's stamp. */
final class KeptVersions {
  /** The Java heap that a version takes beside its body. */
  static final int ENTRY_BYTES = 160;

  private static final StoredVersion NONE = StoredVersion.absent();

  /** What an object reads as from one stamp until just before another. */
  record Kept(long id, long sinceStamp, long untilStamp, StoredVersion version) {
    long bytes() {
      return (long) ENTRY_BYTES + version.body().remaining();
    }
  }

  /** A kept version of a bucket has an entry of this map. */
  private record OldEntry(long map, long bucket, long untilStamp) {}

  private final ObjectStore store;
  private final TreeSet<Kept> kept =
      new TreeSet<>(Comparator.comparingLong(Kept::id).thenComparingLong(Kept::untilStamp));
  private final TreeSet<OldEntry> oldEntries =
      new TreeSet<>(
          Comparator.comparingLong(OldEntry::map)
              .thenComparingLong(OldEntry::bucket)
              .thenComparingLong(OldEntry::untilStamp));
  private long bytes;

  KeptVersions(ObjectStore store) {
    this.store = store;
  }

  long bytes() {
    return bytes;
  }

  /** Returns the first stamp that is past all of an object's kept versions. */
  long keptUntil(long id) {
    Kept last = kept.floor(place(id, Long.MAX_VALUE));
    return last == null || last.id != id ? 0 : last.untilStamp;
  }

  /** Keeps an object as it is now. */
  Kept keep(long id, long sinceStamp, long untilStamp) {
    StoredVersion now = store.read(id);
    Input body = new Output(now.body().remaining()).writeBytes(now.body()).toInput();
    Kept old = new Kept(id, sinceStamp, untilStamp, now.withBody(body));
    kept.add(old);
    bytes += old.bytes();
    forEachEntry(old, oldEntries::add);
    return old;
  }

  void forget(Kept old) {
    kept.remove(old);
    bytes -= old.bytes();
    forEachEntry(old, oldEntries::remove);
  }

  void forEachBody(Consumer<Input> action) {
    kept.forEach(each -> action.accept(each.version.body()));
  }

  /** Returns an object as it was, with stamp 0 if it was not. */
  StoredVersion read(long id, long stamp) {
    Kept next = kept.higher(place(id, stamp));
    StoredVersion version = next == null || next.id != id ? store.read(id) : next.version;
    return version.stamp() > stamp
        ? StoredVersion.absent()
        : version.withBody(version.body().duplicate());
  }

  /** Returns, in order, the buckets that have an entry of a map in some kept version. */
  LongStream changedBuckets(long map, long afterBucket) {
    return LongStream.iterate(
        nextChanged(map, afterBucket), id -> id != Long.MAX_VALUE, id -> nextChanged(map, id));
  }

  private long nextChanged(long map, long afterBucket) {
    OldEntry next = oldEntries.higher(new OldEntry(map, afterBucket, Long.MAX_VALUE));
    return next == null || next.map != map ? Long.MAX_VALUE : next.bucket;
  }

  /**
   * Returns the next object that may have gained or lost an entry of a map, or the highest long. It
   * goes by the map's own buckets, or by all that have changed, whichever are fewer.
   */
  long nextThatMayDiffer(long map, long afterId) {
    if (store.entries(map) < kept.size()) {
      long[] own = store.buckets(map, afterId, 1);
      return Math.min(own.length == 0 ? Long.MAX_VALUE : own[0], nextChanged(map, afterId));
    }
    Kept next = kept.higher(place(afterId, Long.MAX_VALUE));
    return next == null ? Long.MAX_VALUE : next.id;
  }

  /** Returns how many more entries of a map an object had at a stamp than it has now. */
  long entriesLost(long id, long map, long stamp) {
    return Ids.isBucket(id) && keptUntil(id) > stamp
        ? entriesIn(read(id, stamp), map) - entriesIn(store.read(id), map)
        : 0;
  }

  private static long entriesIn(StoredVersion bucket, long map) {
    return MapIndex.mapsOf(bucket.body()).longStream().filter(owner -> owner == map).count();
  }

  private static Kept place(long id, long untilStamp) {
    return new Kept(id, 0, untilStamp, NONE);
  }

  private static void forEachEntry(Kept old, Consumer<OldEntry> action) {
    if (Ids.isBucket(old.id)) {
      MapIndex.mapsOf(old.version.body().duplicate())
          .forEach((long map) -> action.accept(new OldEntry(map, old.id, old.untilStamp)));
    }
  }
}

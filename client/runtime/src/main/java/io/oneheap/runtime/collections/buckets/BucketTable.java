package io.oneheap.runtime.collections.buckets;

import static io.oneheap.protocol.BucketLayout.ENTRY_SLOTS;
import static io.oneheap.protocol.BucketLayout.KEY;
import static io.oneheap.protocol.BucketLayout.OWNER;
import static io.oneheap.protocol.BucketLayout.VALUE;
import static java.util.Objects.requireNonNull;

import io.oneheap.node.api.Node;
import io.oneheap.node.engine.cache.Trail;
import io.oneheap.node.engine.moments.Page;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Ref;
import io.oneheap.runtime.collections.contents.ReadAhead;
import io.oneheap.runtime.monitors.Unwinding;
import io.oneheap.runtime.sharing.DroppedFrames;
import io.oneheap.runtime.types.StableHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One map's entries, each in the bucket that its key hashes to, as slot values. A bucket is read
 * under its read lock, so it is never stale, and written under its write lock. An entry is named by
 * its first slot.
 */
public final class BucketTable {
  static final int ABSENT = -1;

  private final Node node;
  private final Handle map;

  /** Only the id of {@code map} matters: it need not exist as an object. */
  public BucketTable(Node node, Handle map) {
    this.node = node;
    this.map = map;
  }

  /** Returns alternating keys and values, once sure that a shared map can have those keys. */
  public static @Nullable Object[] requireKeys(@Nullable Object[] pairs) {
    for (int i = 0; i < pairs.length; i += 2) {
      KeyHash.requireStable(requireNonNull(pairs[i]));
      requireNonNull(pairs[i + 1]);
    }
    return pairs;
  }

  /** Returns the slot value under a name, with a reference as its handle, or null. */
  public @Nullable Object get(Strand strand, String name) {
    return valueOf(read(strand, StableHash.ofText(name)), name);
  }

  /** Returns the slot value under a name. If there is none, saves one made for the partition. */
  public Object computeIfAbsent(Strand strand, String name, IntFunction<Object> make) {
    Object present = get(strand, name);
    if (present != null) {
      return present;
    }
    Handle bucket = bucket(name);
    return write(
        strand,
        bucket,
        version -> {
          Object value = valueOf(version, name);
          if (value == null) {
            value = make.apply(Ids.partition(bucket.id()));
            append(strand, bucket, name, value);
          }
          return value;
        });
  }

  /** Removes the entry under a name, and returns whether there was one. */
  public boolean remove(Strand strand, String name) {
    Handle bucket = bucket(name);
    return write(
        strand,
        bucket,
        version -> {
          int entry = find(version, at -> name.equals(version.get(at + KEY)));
          if (entry != ABSENT) {
            remove(strand, bucket, entry);
          }
          return entry != ABSENT;
        });
  }

  /** Returns the names of all the entries. */
  public List<String> names(Strand strand) {
    List<String> names = new ArrayList<>();
    long after = 0;
    for (boolean more = true; more; ) {
      Page page = scan(strand, after, ReadAhead.maxWindow(node));
      for (Handle bucket : page.buckets()) {
        Slots version = node.read(strand, bucket);
        for (int entry : entries(version)) {
          if (version.get(entry + KEY) instanceof String name) {
            names.add(name);
          }
        }
        after = bucket.id();
      }
      more = page.more();
    }
    return names;
  }

  private @Nullable Object valueOf(Slots version, String name) {
    int entry = find(version, at -> name.equals(version.get(at + KEY)));
    if (entry == ABSENT) {
      return null;
    }
    Object value = version.get(entry + VALUE);
    return value instanceof Ref ? node.resolve(version, entry + VALUE) : value;
  }

  /** Returns the bucket of a name, which is also its lock. */
  public Handle bucket(String name) {
    return node.handle(bucketId(StableHash.ofText(name)));
  }

  /**
   * Returns a stripe's own bucket for a name. Stripe <i>k</i> always has partition <i>k</i>, so the
   * bucket does not depend on where the other partitions are.
   */
  Handle bucketOn(int stripe, String name) {
    return node.handle(Ids.inPartition(bucketId(StableHash.ofText(name)), stripe));
  }

  /** Like {@link #bucketOn}, for an entry: searches for a key that begins with {@code start}. */
  String keyOn(int stripe, String start) {
    for (int tried = 0; ; tried++) {
      String key = start + " " + tried;
      if (Ids.partition(bucketId(StableHash.ofText(key))) == stripe) {
        return key;
      }
    }
  }

  long bucketId(long keyHash) {
    return BucketLayout.bucketOf(StableHash.combine(keyHash, map.id()));
  }

  /** Returns the first of this map's entries that {@code matches}, or {@link #ABSENT}. */
  int find(Slots version, IntPredicate matches) {
    for (int entry = 0; entry < version.length(); entry += ENTRY_SLOTS) {
      if (isOurs(version, entry) && matches.test(entry)) {
        return entry;
      }
    }
    return ABSENT;
  }

  /** Returns this map's entries, leaving out those of maps whose hashes collide. */
  int[] entries(Slots version) {
    return IntStream.iterate(0, entry -> entry < version.length(), entry -> entry + ENTRY_SLOTS)
        .filter(entry -> isOurs(version, entry))
        .toArray();
  }

  boolean isOurs(Slots version, int entry) {
    return version.get(entry + OWNER) instanceof Ref owner && owner.id() == map.id();
  }

  /** Returns the buckets of one saved page, and those in its range that only the strand has. */
  Page scan(Strand strand, long afterBucket, int limit) {
    return scan(strand, afterBucket, limit, null);
  }

  Page scan(Strand strand, long afterBucket, int limit, @Nullable Trail trail) {
    Page saved = node.lookUps.scan(map, afterBucket, limit, trail);
    List<Handle> drafted = node.lookUps.draftedBuckets(strand);
    if (drafted.isEmpty()) {
      return saved;
    }
    List<Handle> listed = saved.buckets();
    long last = saved.more() ? listed.get(listed.size() - 1).id() : Long.MAX_VALUE;
    List<Handle> buckets =
        Stream.concat(listed.stream(), drafted.stream())
            .filter(bucket -> bucket.id() > afterBucket && bucket.id() <= last)
            .distinct()
            .sorted(Comparator.comparingLong(Handle::id))
            .toList();
    return new Page(saved.entries(), buckets, saved.more(), saved.lot());
  }

  /** Returns how many entries are saved, corrected for what the strand has yet to publish. */
  long count(Strand strand) {
    long count = node.lookUps.scan(map, 0, 0, null).entries();
    for (Handle bucket : node.lookUps.draftedBuckets(strand)) {
      count += entries(node.read(strand, bucket)).length;
      count -= entries(node.read(node.newStrand(), bucket)).length;
    }
    return count;
  }

  Slots read(Strand strand, long keyHash) {
    Slots version = node.lookUps.lookUp(strand, map, bucketId(keyHash));
    node.lookUps.requireUncollected(strand, map);
    return version;
  }

  /** Runs {@code change} under a bucket's write lock, and publishes what the strand has written. */
  <T extends @Nullable Object> T write(Strand strand, Handle bucket, Function<Slots, T> change) {
    return Unwinding.locked(
        node, strand, bucket, Mode.WRITE, () -> change.apply(readLocked(strand, bucket)));
  }

  /**
   * Makes many changes in few batches. It waits for a lock only while it holds none of the others,
   * so it cannot deadlock where one change at a time would not. The grants that arrive while one
   * batch is being saved make up the next. It takes one stripe at a time, since a batch over
   * several costs more.
   *
   * @param buckets ids, since so many handles at once would flush the cache
   */
  void writeAll(Strand strand, long[] buckets, Change change) {
    writeAll(strand, buckets, change, () -> {});
  }

  void writeAll(Strand strand, long[] buckets, Change change, Runnable afterBatch) {
    write(strand, buckets, change, afterBatch, true);
  }

  /** Does {@link #writeAll}, but leaves out each bucket that a thread on any node is using. */
  void writeUnused(Strand strand, long[] buckets, Change change) {
    write(strand, buckets, change, () -> {}, false);
  }

  private void write(
      Strand strand, long[] buckets, Change change, Runnable afterBatch, boolean waits) {
    DroppedFrames.watch(
        () -> {
          // Asked only once, since a bucket may move to another stripe meanwhile.
          int[] stripes = Arrays.stream(buckets).mapToInt(node::stripeOf).toArray();
          for (int stripe : Arrays.stream(stripes).distinct().toArray()) {
            IntStream all = IntStream.range(0, buckets.length);
            int[] indexes = all.filter(index -> stripes[index] == stripe).toArray();
            writeInWindows(strand, buckets, indexes, change, afterBatch, waits);
          }
          return true;
        });
  }

  private void writeInWindows(
      Strand strand,
      long[] buckets,
      int[] indexes,
      Change change,
      Runnable afterBatch,
      boolean waits) {
    List<Handle> requested = new ArrayList<>();
    for (int done = 0; done < indexes.length; ) {
      int window = Math.min(indexes.length - done, ReadAhead.maxWindow(node));
      while (requested.size() < window) {
        Handle bucket = node.handle(buckets[indexes[done + requested.size()]]);
        node.request(bucket, Mode.WRITE);
        requested.add(bucket);
      }
      if (waits) {
        node.acquire(strand, requested.get(0), Mode.WRITE);
      } else if (!node.acquireUnlessUsed(strand, requested.get(0), Mode.WRITE)) {
        requested.remove(0);
        done++;
        continue;
      }
      int held = 1;
      try {
        while (held < requested.size()
            && node.tryAcquire(strand, requested.get(held), Mode.WRITE)) {
          held++;
        }
        for (Handle bucket : requested.subList(0, held)) {
          strand.work().ownWrites().add(bucket.id());
          change.apply(indexes[done++], bucket, readLocked(strand, bucket));
        }
      } finally {
        try {
          node.releaseFirst(strand, requested, held);
        } finally {
          afterBatch.run();
        }
      }
      requested.subList(0, held).clear();
    }
  }

  /** One of the changes in {@link #writeAll}, which makes those of a bucket in order. */
  interface Change {
    void apply(int index, Handle bucket, Slots version);
  }

  private Slots readLocked(Strand strand, Handle bucket) {
    Slots version = node.read(strand, bucket);
    node.lookUps.requireUncollected(strand, map);
    return version;
  }

  void append(Strand strand, Handle bucket, @Nullable Object key, @Nullable Object value) {
    int entry = node.read(strand, bucket).length();
    node.set(strand, bucket, entry + OWNER, map);
    node.set(strand, bucket, entry + KEY, key);
    node.set(strand, bucket, entry + VALUE, value);
  }

  void replace(Strand strand, Handle bucket, int entry, @Nullable Object value) {
    node.set(strand, bucket, entry + VALUE, value);
  }

  void remove(Strand strand, Handle bucket, int entry) {
    node.splice(strand, bucket, entry, ENTRY_SLOTS, 0);
  }
}

package io.oneheap.runtime.sharing;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.BodyReads;
import io.oneheap.node.section.SeenValues;
import io.oneheap.node.section.Strand;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an atomic body's plain {@code put} or {@code set} over a value that has changed since the
 * body read it. Such a read keeps no lock: two bodies that had kept theirs would wait for each
 * other to write. Once a body has changed a place, it has that lock to its end, and needs no more
 * checks. Outside a body all of this does nothing. Not for programs.
 */
public final class BodyOverwrites {
  /** A bucket stands for its key. */
  private static final int WHOLE_BUCKET = 0;

  private BodyOverwrites() {}

  public static void sawBucket(Strand strand, long bucket, Slots version) {
    BodyReads reads = strand.work().bodyReads();
    if (reads != null && !reads.hasRead(bucket, WHOLE_BUCKET)) {
      reads.saw(bucket, WHOLE_BUCKET, digestOfBucket(version));
    }
  }

  /** Precedes {@link #sawBucket} where the program is given the key's value. */
  public static void gotValue(Strand strand, long bucket, Slots version) {
    BodyReads reads = strand.work().bodyReads();
    if (reads != null) {
      reads.sawAgain(bucket, WHOLE_BUCKET, () -> digestOfBucket(version), bucket);
    }
  }

  /** Precedes a {@code put}, under the bucket's lock. */
  public static void beforePut(Strand strand, Handle bucket, Slots present, String map) {
    if (hasRead(strand, bucket)
        && !strand.locks().keep(bucket)
        && !strand.work().hasDraftOf(bucket)
        && readsOf(strand).hasChanged(bucket.id(), WHOLE_BUCKET, digestOfBucket(present))) {
      throw Shared.node().blocks.refuseOverwrite(strand, "a key of a " + map);
    }
  }

  public static boolean hasRead(Strand strand, Handle bucket) {
    BodyReads reads = strand.work().bodyReads();
    return reads != null && reads.hasRead(bucket.id(), WHOLE_BUCKET);
  }

  /** Lets the body's next read of a bucket count as its first. */
  public static void forget(Strand strand, Handle bucket) {
    readsOf(strand).forget(bucket.id(), WHOLE_BUCKET);
  }

  private static long digestOfBucket(Slots version) {
    long digest = version.length();
    for (int slot = 0; slot < version.length(); slot++) {
      digest = 31 * digest + SeenValues.digest(version, slot);
    }
    return digest;
  }

  /** Follows the read of an atomic or a volatile field. Returns the version. */
  public static Slots sawSlot(Handle object, Slots version, int slot) {
    Strand strand = Shared.node().strand();
    BodyReads reads = strand.work().bodyReads();
    if (reads == null || strand.work().hasDraftOf(object, slot)) {
      return version;
    } else if (reads.hasRead(object.id(), slot)) {
      long guard = Shared.node().guardOf(object).id();
      reads.sawAgain(object.id(), slot, () -> SeenValues.digest(version, slot), guard);
    } else {
      reads.saw(object.id(), slot, SeenValues.digest(version, slot));
    }
    return version;
  }

  /** Precedes a {@code set} or a volatile write, under the object's guard. */
  public static void beforeSet(Strand strand, Handle object, int slot, String what) {
    BodyReads reads = strand.work().bodyReads();
    if (reads != null
        && reads.hasRead(object.id(), slot)
        && !strand.work().hasDraftOf(object, slot)
        && reads.hasChanged(
            object.id(), slot, SeenValues.digest(Shared.node().read(strand, object), slot))) {
      throw Shared.node().blocks.refuseOverwrite(strand, what);
    }
  }

  /** Follows any read of a skip list or a copy-on-write list, which counts for all its entries. */
  public static void sawWhole(Strand strand, Handle collection, Slots version) {
    BodyReads reads = strand.work().bodyReads();
    if (reads != null && !strand.work().hasDraftOf(collection)) {
      reads.sawWhole(collection, version);
    }
  }

  /** Follows such a read that gives the program the value at one key or index. */
  public static void gotEntry(
      Handle collection, Slots version, Object key, Function<Slots, @Nullable Object> entry) {
    BodyReads reads = Shared.node().strand().work().bodyReads();
    if (reads != null && reads.hasLockedSince(collection)) {
      reads.sawEntryAgain(
          collection,
          placeOf(key),
          each -> Places.<Long>unnoted(() -> SeenValues.digest(entry.apply(each))),
          version,
          Shared.node().guardOf(collection).id());
    }
  }

  private static int placeOf(Object key) {
    return Long.hashCode(SeenValues.digest(key));
  }

  /** Follows taking such a collection's write lock. */
  public static void lockedWhole(Strand strand, Handle collection) {
    BodyReads reads = strand.work().bodyReads();
    if (reads != null && reads.whole(collection) != null && !strand.work().hasDraftOf(collection)) {
      reads.locked(collection, Shared.node().read(strand, collection));
    }
  }

  /** Precedes a {@code put} or {@code set} there. {@code entry} finds the stored value, or null. */
  public static void beforeOverwrite(
      Handle collection, Object key, Function<Slots, @Nullable Object> entry, String name) {
    Strand strand = Shared.node().strand();
    BodyReads reads = strand.work().bodyReads();
    BodyReads.Whole whole = reads == null ? null : reads.whole(collection);
    Slots locked = whole == null ? null : whole.locked();
    if (whole == null || locked == null || locked == whole.read()) {
      return;
    }
    boolean isMissed =
        Places.unnoted(
            () -> {
              Object found = entry.apply(locked);
              return !Objects.equals(found, entry.apply(whole.read()))
                  && Objects.equals(found, entry.apply(Shared.node().read(strand, collection)))
                  && !readsOf(strand)
                      .hasSeenAgain(collection.id(), placeOf(key), SeenValues.digest(found));
            });
    if (isMissed) {
      throw Shared.node().blocks.refuseOverwrite(strand, "an entry of a " + name);
    }
  }

  /** Makes the look with which a plain write begins. The value that it writes rests on nothing. */
  public static <T extends @Nullable Object> T unnoted(Supplier<T> look) {
    return Shared.node().strand().work().<T>withoutBodyReads(look);
  }

  private static BodyReads readsOf(Strand strand) {
    return Objects.requireNonNull(strand.work().bodyReads());
  }
}

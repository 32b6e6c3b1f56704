package io.oneheap.runtime.sharing;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.BodyReads;
import io.oneheap.node.section.SeenValues;
import io.oneheap.node.section.Strand;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an atomic body's plain {@code put} or {@code set} over a value that has changed since the
 * body read it. Such a read keeps no lock: two bodies that had kept theirs would wait for each
 * other to write. Once a body has changed a place, it has that lock to its end. {@link
 * EntryOverwrites} does the same for skip lists and copy-on-write lists. Outside a body all of this
 * does nothing. Not for programs.
 */
public final class BodyOverwrites {
  /** A bucket stands for its key. */
  private static final int WHOLE_BUCKET = 0;

  private BodyOverwrites() {}

  public static void sawBucket(Strand strand, long bucket, Slots version) {
    BodyReads reads = strand.work().bodyReads();
    if (reads != null && !reads.hasRead(bucket, WHOLE_BUCKET)) {
      reads.saw(bucket, WHOLE_BUCKET, digestOfBucket(version));
    } else if (reads == null && strand.work().parentsBodyReads() != null) {
      taskSaw(strand, Shared.node().handle(bucket), bucket, WHOLE_BUCKET, digestOfBucket(version));
    }
  }

  /** What the body has written itself is no read of another thread's value. */
  private static void taskSaw(Strand task, Handle lock, long id, int slot, long digest) {
    BodyReads reads = task.work().parentsBodyReads();
    if (reads != null && !Shared.node().lookUps.isKeptByParent(task, lock)) {
      reads.taskSaw(id, slot, digest);
    }
  }

  /** Precedes {@link #sawBucket} where the program is given the key's value. */
  public static void gotValue(Strand strand, long bucket, Slots version) {
    BodyReads reads = strand.work().bodyReads();
    if (reads != null) {
      reads.sawAgain(bucket, WHOLE_BUCKET, () -> digestOfBucket(version), bucket);
    }
  }

  public static boolean isInBody() {
    return Shared.node().strand().work().bodyReads() != null;
  }

  /** Precedes a store, under the bucket's lock. A plain one ignores the present value. */
  public static void beforeStore(
      Strand strand, Handle bucket, Slots present, boolean isPlain, String map) {
    if (hasRead(strand, bucket)
        && (readsOf(strand).hasDropped(bucket.id(), WHOLE_BUCKET)
            || (isPlain && hasMissed(strand, bucket, present)))) {
      throw Shared.node().blocks.refuseOverwrite(strand, bucket, "a key of a " + map);
    }
  }

  /** Precedes a removal that does not give the program the value, and so excuses no later store. */
  public static void beforeDrop(Strand strand, Handle bucket, Slots present) {
    if (hasRead(strand, bucket) && hasMissed(strand, bucket, present)) {
      readsOf(strand).dropped(bucket.id(), WHOLE_BUCKET);
    }
  }

  private static boolean hasMissed(Strand strand, Handle bucket, Slots present) {
    return !strand.locks().keep(bucket)
        && !strand.work().hasDraftOf(bucket)
        && readsOf(strand).hasChanged(bucket.id(), WHOLE_BUCKET, digestOfBucket(present));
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
    if (reads == null && strand.work().parentsBodyReads() != null) {
      Handle guard = Shared.node().guardOf(object);
      taskSaw(strand, guard, object.id(), slot, SeenValues.digest(version, slot));
    } else if (reads == null || strand.work().hasDraftOf(object, slot)) {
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
      throw Shared.node().blocks.refuseOverwrite(strand, Shared.node().guardOf(object), what);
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

package io.oneheap.runtime.collections.buckets;

import static io.oneheap.protocol.BucketLayout.KEY;
import static io.oneheap.protocol.BucketLayout.VALUE;
import static io.oneheap.runtime.collections.buckets.BucketTable.ABSENT;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.BodyReads;
import io.oneheap.node.section.KeyReads.Locked;
import io.oneheap.node.section.KeyReads.Note;
import io.oneheap.node.section.SeenValues;
import io.oneheap.node.section.Strand;
import io.oneheap.node.section.WalkReads;
import io.oneheap.runtime.sharing.BodyOverwrites;
import io.oneheap.runtime.sharing.Places;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Does the work of {@link BodyOverwrites} for a {@link BucketMap}. A write is judged by what the
 * body has read of its own key: the value, or whether a walk met the key. Not for programs.
 */
public final class KeyOverwrites {
  private final BucketMap<?, ?> map;
  private final Node node;

  KeyOverwrites(BucketMap<?, ?> map) {
    this.map = map;
    node = map.contents.node();
  }

  /** Follows the look-up of a key. */
  void saw(Strand strand, long bucket, Slots version, Object key, boolean givesValue) {
    BodyReads reads = readsFor(strand, bucket);
    if (reads == null) {
      return;
    }
    Locked locked = reads.keys().locked(bucket);
    Slots others = locked == null ? version : locked.version; // Without the body's own changes.
    int entry = find(others, key);
    long digest = valueDigest(others, entry);
    List<Note> notes = notesOf(reads, bucket, others, entry, key);
    if (givesValue && strand.work().bodyReads() != null) {
      notes.forEach(note -> reads.sawAgain(bucket, note.slot, () -> digest, bucket));
    }
    if (notes.stream().allMatch(note -> note.key == null)) {
      note(strand, reads, bucket, reads.keys().add(bucket, key, 0), digest);
    }
  }

  /** Follows a cache's look-up. A sweep may remove an expired entry, which is no change. */
  public void sawExpiry(Object key, BooleanSupplier hasExpired) {
    BodyReads reads = readsFor(node.strand());
    if (reads != null) {
      for (Note note : reads.keys().notesOf(map.table.bucketId(KeyHash.of(key)))) {
        if (key.equals(note.key)) {
          note.hasExpired = hasExpired;
        }
      }
    }
  }

  /** Notes that a walk gives the program an entry's value. */
  void sawValue(Handle bucket, Slots version, int entry) {
    Strand strand = node.strand();
    BodyReads reads = readsFor(strand, bucket.id());
    if (reads == null || strand.work().hasDraftOf(bucket)) {
      return;
    }
    long stored = keyDigest(version, entry);
    if (reads.keys().notesOf(bucket.id()).stream().noneMatch(note -> note.storedKey == stored)) {
      Note note = reads.keys().add(bucket.id(), null, stored);
      note(strand, reads, bucket.id(), note, valueDigest(version, entry));
    }
  }

  /** Notes which keys a walk has found in the buckets above {@code after}, up to {@code last}. */
  void sawKeys(BucketPage page, long after, long last) {
    Strand strand = node.strand();
    BodyReads reads = readsFor(strand);
    if (reads != null) {
      long[] buckets = new long[page.size()];
      long[] keys = new long[page.size()];
      Arrays.setAll(buckets, index -> page.bucket(index).id());
      Arrays.setAll(keys, index -> SeenValues.digest(page.stored(index, KEY)));
      int locks = strand.work().bodyReads() == null ? 0 : reads.writeLocks();
      reads.keys().walked(id(), new WalkReads.Stretch(after, last, buckets, keys, locks));
    }
  }

  /** Precedes a store, under the bucket's lock. A plain one ignores the present value. */
  void beforeStore(Strand strand, Handle bucket, Slots present, Object key, boolean isPlain) {
    if (losesChange(strand, bucket, present, key, isPlain)) {
      throw node.blocks.refuseOverwrite(strand, bucket, "a key of a " + map.contents.name());
    }
  }

  /** Precedes a removal. A plain one gives the program no value, and so excuses no later store. */
  void beforeRemoval(Strand strand, Handle bucket, Slots present, Object key, boolean isPlain) {
    if (losesChange(strand, bucket, present, key, isPlain)) {
      beforeEmptying(strand, bucket, present);
    }
  }

  /** Does {@link #beforeRemoval} for all of a bucket's keys. */
  void beforeEmptying(Strand strand, Handle bucket, Slots present) {
    BodyReads reads = strand.work().bodyReads();
    Locked locked = reads == null ? null : lock(strand, reads, bucket, present);
    if (locked != null) {
      locked.hasDropped = true;
    }
  }

  /** If the answer is no, the key is the body's own from then on. */
  private boolean losesChange(
      Strand strand, Handle bucket, Slots present, Object key, boolean isPlain) {
    BodyReads reads = strand.work().bodyReads();
    Locked locked = reads == null ? null : lock(strand, reads, bucket, present);
    if (reads == null || locked == null) {
      return false;
    }
    Slots found = locked.version;
    int entry = find(found, key);
    List<Note> notes = notesOf(reads, bucket.id(), found, entry, key);
    if (notes.stream().anyMatch(note -> note.isOwn)) {
      return false;
    }
    boolean isDropped = locked.hasDropped && entry != ABSENT && find(present, key) == ABSENT;
    if ((isPlain || isDropped)
        && hasMissed(reads, bucket.id(), found, entry, notes)
        && !hasOnlyExpired(found, entry, notes)) {
      return true;
    }
    reads.keys().add(bucket.id(), key, 0).isOwn = true;
    return false;
  }

  /** Returns null if the body has had the bucket's lock since before any read of it. */
  private @Nullable Locked lock(Strand strand, BodyReads reads, Handle bucket, Slots present) {
    if (!strand.locks().keep(bucket) && !strand.work().hasDraftOf(bucket)) {
      reads.keys().lock(id(), bucket.id(), present);
    }
    return reads.keys().locked(bucket.id());
  }

  private boolean hasMissed(
      BodyReads reads, long bucket, Slots found, int entry, List<Note> notes) {
    long digest = valueDigest(found, entry);
    if (notes.stream().anyMatch(note -> reads.hasChanged(bucket, note.slot, digest))) {
      return true;
    }
    WalkReads walks = reads.keys().walksOf(id());
    return walks != null
        && notes.stream().allMatch(note -> note.key == null) // A look-up knows better.
        && walks.hasMissed(
            reads,
            bucket,
            met ->
                entry == ABSENT
                    ? Arrays.stream(met).allMatch(stored -> has(found, stored))
                    : Arrays.stream(met).anyMatch(stored -> stored == keyDigest(found, entry)));
  }

  /** Tells whether a cache's key is absent, as it would be by now had no thread touched it. */
  private boolean hasOnlyExpired(Slots found, int entry, List<Note> notes) {
    CacheRules<?> rules = map.cacheRules;
    return rules != null
        && (entry == ABSENT || rules.hasExpired(map.contents.get(found, entry + VALUE)))
        && notes.stream().allMatch(note -> note.hasExpired.getAsBoolean());
  }

  /** Includes each note whose key can no longer be told: it has gone, or has been changed. */
  private List<Note> notesOf(BodyReads reads, long bucket, Slots version, int entry, Object key) {
    List<Note> notes = reads.keys().notesOf(bucket);
    notes.removeIf(
        note -> {
          Object noted = note.key;
          return noted == null
              ? has(version, note.storedKey)
                  && (entry == ABSENT || keyDigest(version, entry) != note.storedKey)
              : Places.unnoted(
                  () -> !key.equals(noted) && map.table.bucketId(KeyHash.of(noted)) == bucket);
        });
    return notes;
  }

  private int find(Slots version, Object key) {
    return Places.unnoted(() -> map.find(version, key));
  }

  private boolean has(Slots version, long storedKey) {
    return map.table.find(version, entry -> keyDigest(version, entry) == storedKey) != ABSENT;
  }

  private static long keyDigest(Slots version, int entry) {
    return SeenValues.digest(version.get(entry + KEY));
  }

  private static long valueDigest(Slots version, int entry) {
    return entry == ABSENT ? SeenValues.ABSENT : SeenValues.digest(version, entry + VALUE);
  }

  private static void note(Strand strand, BodyReads reads, long bucket, Note note, long digest) {
    if (strand.work().bodyReads() != null) {
      reads.saw(bucket, note.slot, digest);
    } else {
      reads.taskSaw(bucket, note.slot, digest);
    }
  }

  /** What the body has written itself is, for its task, no read of another thread's value. */
  private @Nullable BodyReads readsFor(Strand strand, long bucket) {
    BodyReads reads = readsFor(strand);
    boolean isTask = reads != null && strand.work().bodyReads() == null;
    return isTask && node.lookUps.isKeptByParent(strand, node.handle(bucket)) ? null : reads;
  }

  private static @Nullable BodyReads readsFor(Strand strand) {
    BodyReads own = strand.work().bodyReads();
    return own != null ? own : strand.work().parentsBodyReads();
  }

  private long id() {
    return map.contents.handle().id();
  }
}

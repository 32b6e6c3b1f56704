package io.oneheap.node.section;

import io.oneheap.node.object.Slots;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The keys of concurrent maps that an atomic body has read. Several keys may have one bucket, so
 * each gets a number there, which is its slot in {@link BodyReads}. Thread-safe.
 */
public final class KeyReads {
  /** One key. A walk does not load keys, so its notes have only a digest of the stored one. */
  public static final class Note {
    public final @Nullable Object key;
    public final long storedKey;
    public final int slot;

    /** Tells whether the cache's entry that was read has expired by now, or may have. */
    public volatile BooleanSupplier hasExpired = () -> true;

    /** Set once the body has changed the key, and lost nothing by that. */
    public boolean isOwn;

    private final @Nullable Note earlier;

    private Note(@Nullable Object key, long storedKey, @Nullable Note earlier) {
      this.key = key;
      this.storedKey = storedKey;
      this.earlier = earlier;
      slot = earlier == null ? 0 : earlier.slot + 1;
    }
  }

  /** A bucket as the body locked it to write. Only the body's own changes come after that. */
  public static final class Locked {
    public final Slots version;

    /** Set once the body may have removed a changed value without seeing it. */
    public boolean hasDropped;

    private Locked(Slots version) {
      this.version = version;
    }
  }

  private final Long2ObjectMap<Note> notes = new Long2ObjectOpenHashMap<>(4);
  private final Long2ObjectMap<Locked> locked = new Long2ObjectOpenHashMap<>(2);
  private final Long2ObjectMap<WalkReads> walks = new Long2ObjectOpenHashMap<>(1);

  KeyReads() {}

  public synchronized List<Note> notesOf(long bucket) {
    List<Note> all = new ArrayList<>(1);
    for (Note note = notes.get(bucket); note != null; note = note.earlier) {
      all.add(note);
    }
    return all;
  }

  public synchronized Note add(long bucket, @Nullable Object key, long storedKey) {
    Note note = new Note(key, storedKey, notes.get(bucket));
    notes.put(bucket, note);
    return note;
  }

  /** Follows taking a bucket's write lock. A bucket that no read has covered needs no check. */
  public synchronized void lock(long map, long bucket, Slots version) {
    if (notes.containsKey(bucket) || walks.containsKey(map)) {
      locked.put(bucket, new Locked(version));
    }
  }

  public synchronized @Nullable Locked locked(long bucket) {
    return locked.get(bucket);
  }

  public synchronized void walked(long map, WalkReads.Stretch stretch) {
    walks.computeIfAbsent(map, any -> new WalkReads()).add(stretch);
  }

  /** Returns null unless the body has walked the map. */
  public synchronized @Nullable WalkReads walksOf(long map) {
    return walks.get(map);
  }
}

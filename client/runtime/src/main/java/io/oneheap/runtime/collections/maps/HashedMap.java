package io.oneheap.runtime.collections.maps;

import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.ReadAhead;
import io.oneheap.runtime.sharing.NodeWideState;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A map for any keys with {@code equals} and {@code hashCode}. A new entry goes at the end, and the
 * last entry fills the gap that a removal leaves, so no change ships more than one entry. Each node
 * hashes the keys for itself, into a {@link KeyIndex}.
 *
 * <p>The header counts insertions. Each gives its entry a random mark, which shows a key that was
 * removed, changed and put back in the same slot, and needs hashing again. The count would not do:
 * after an insertion that was indexed and then undone, the next one has the same.
 */
public class HashedMap<K extends @Nullable Object, V extends @Nullable Object>
    extends SlotMap<K, V> {
  static final int HEADER_SLOTS = 1;
  static final int ENTRY_SLOTS = 3;

  private static final int INSERTIONS = 0;
  private static final int MARK = 2;

  /** Up to this size a search is as quick as an index, and takes no memory. */
  private static final int MAX_UNINDEXED = 8;

  /** The map that owns the index: this one, unless this is one version of it. */
  final HashedMap<K, V> live;

  private volatile @Nullable KeyIndex index;

  public HashedMap(Contents contents) {
    this(contents, HEADER_SLOTS, ENTRY_SLOTS, null);
  }

  HashedMap(Contents contents, int headerSlots, int entrySlots, @Nullable HashedMap<K, V> live) {
    super(contents, headerSlots, entrySlots);
    this.live = live == null ? this : live;
  }

  /** Returns the slots of a map of these alternating keys and values. */
  public static @Nullable Object[] image(@Nullable Object[] pairs) {
    return image(pairs, HEADER_SLOTS, ENTRY_SLOTS);
  }

  static @Nullable Object[] image(@Nullable Object[] pairs, int headerSlots, int entrySlots) {
    @Nullable Object[] slots = new Object[headerSlots + pairs.length / 2 * entrySlots];
    slots[INSERTIONS] = 0L;
    for (int i = 0; i < pairs.length / 2; i++) {
      System.arraycopy(pairs, 2 * i, slots, headerSlots + i * entrySlots, 2);
    }
    return slots;
  }

  @Override
  public SharedMap<K, V> oneVersion() {
    return new HashedMap<>(contents.oneVersion(), headerSlots, entrySlots, live);
  }

  @Override
  final int find(Slots version, @Nullable Object key) {
    if (size(version) > MAX_UNINDEXED) {
      return live.indexFor(version).find(Objects.hashCode(key), at -> holds(version, at, key));
    }
    for (int entry = headerSlots; entry < version.length(); entry += entrySlots) {
      if (holds(version, entry, key)) {
        return entry;
      }
    }
    return ABSENT;
  }

  @Override
  final boolean hasStayed(Slots before, int entryBefore, Slots now, int entryNow) {
    return Objects.equals(before.get(entryBefore + MARK), now.get(entryNow + MARK));
  }

  private boolean holds(Slots version, int entry, @Nullable Object key) {
    return entry < version.length() && Objects.equals(key, contents.get(version, entry));
  }

  private KeyIndex indexFor(Slots version) {
    KeyIndex known = index;
    Slots covered = known == null ? null : known.latest();
    if (known != null && covered == version) {
      return known;
    }
    ReadAhead keys = new ReadAhead(contents, entrySlots);
    if (known != null && covered != null) {
      version.diff(covered, slot -> indexChange(known, keys, version, slot));
      if (!known.isWornOut()) {
        known.covers(version);
        return known;
      }
    }
    KeyIndex fresh = new KeyIndex(size(version));
    for (int entry = headerSlots; entry < version.length(); entry += entrySlots) {
      fresh.add(hashOf(keys.get(version, entry)), entry);
    }
    fresh.covers(version);
    index = fresh;
    return fresh;
  }

  private void indexChange(KeyIndex known, ReadAhead keys, Slots version, int slot) {
    if (slot >= headerSlots && slot < version.length()) {
      int part = (slot - headerSlots) % entrySlots;
      if (part == 0 || part == MARK) {
        known.add(hashOf(keys.get(version, slot - part)), slot - part);
      }
    }
  }

  private static int hashOf(@Nullable Object key) {
    return NodeWideState.derive(() -> Objects.hashCode(key));
  }

  @Override
  int insert(Slots version, int notFound) {
    int entry = version.length();
    contents.splice(entry, 0, entrySlots);
    contents.set(INSERTIONS, contents.<Long>get(version, INSERTIONS) + 1);
    contents.set(entry + MARK, ThreadLocalRandom.current().nextLong());
    return entry;
  }

  @Override
  int delete(Slots version, int entry) {
    int last = version.length() - entrySlots;
    contents.splice(last, entrySlots, 0);
    if (entry == last) {
      return ABSENT;
    }
    for (int part = 0; part < entrySlots; part++) {
      contents.set(entry + part, contents.stored(version, last + part));
    }
    return entry;
  }
}

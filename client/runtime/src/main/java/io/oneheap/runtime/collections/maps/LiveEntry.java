package io.oneheap.runtime.collections.maps;

import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.collections.contents.Edits;
import io.oneheap.runtime.sharing.Undoing;
import java.io.Serializable;
import java.util.AbstractMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a {@link SlotMap}. As in the JDK, it shows later puts until its key is removed. It
 * looks again only after its thread has written or taken a lock, so an iteration that does neither
 * still sees one version.
 */
@SuppressWarnings("serial") // No field is ever written.
final class LiveEntry<K extends @Nullable Object, V extends @Nullable Object>
    implements Map.Entry<K, V>, Serializable {
  private final SlotMap<K, V> map;
  private final K key;
  private final Slots firstVersion;
  private final int firstSlot;
  private final int clearsAtFirst;
  private V value;
  private boolean removed;

  // What the thread had done when it last read the value.
  private Edits edits;
  private long writes;
  private @Nullable Object newestHold;

  LiveEntry(SlotMap<K, V> map, K key, V value, Slots version, int slot) {
    Strand strand = map.contents.node().strand();
    this.map = map;
    this.key = key;
    this.value = value;
    firstVersion = version;
    firstSlot = slot;
    clearsAtFirst = map.contents.clears();
    edits = map.contents.edits();
    writes = strand.work().writes();
    newestHold = strand.locks().latestHold();
  }

  @Override
  public K getKey() {
    return key;
  }

  @Override
  public V getValue() {
    Strand strand = map.contents.node().strand();
    Edits latest = map.contents.edits();
    Object hold = strand.locks().latestHold();
    boolean mayHavePut =
        latest.isChangedByThisThreadSince(edits)
            || (latest != edits && writes != strand.work().writes());
    if (mayHavePut || (hold != null && hold != newestHold)) {
      readAgain();
      edits = latest;
      writes = strand.work().writes();
      newestHold = hold;
    }
    return value;
  }

  @Override
  public V setValue(V next) {
    int entry = readAgain();
    V previous = value;
    Slots version = map.contents.read();
    if (entry != SlotMap.ABSENT && map.find(version, key) == entry) {
      map.setValue(key, next);
    } else if (entry != SlotMap.ABSENT) {
      map.setValue(version, entry, map.contents.encode(next));
    }
    Undoing.before(this, this::restorer);
    value = next;
    return previous;
  }

  private int readAgain() {
    Slots version = map.contents.read();
    int entry = placeIn(version);
    if (entry != SlotMap.ABSENT) {
      value = map.contents.get(version, entry + SlotMap.VALUE);
    }
    return entry;
  }

  /** Returns {@link SlotMap#ABSENT} if the key has been removed, even if it is back. */
  int placeIn(Slots version) {
    if (removed || clearsAtFirst != map.contents.clears()) {
      return SlotMap.ABSENT;
    }
    int entry = map.follow(firstVersion, firstSlot, version);
    return entry != SlotMap.ABSENT && map.hasStayed(firstVersion, firstSlot, version, entry)
        ? entry
        : SlotMap.ABSENT;
  }

  /** Spares the search of the whole map that a missing key would cost. */
  void removed() {
    Undoing.before(this, this::restorer);
    removed = true;
  }

  private Runnable restorer() {
    boolean wasRemoved = removed;
    V valueBefore = value;
    return () -> {
      removed = wasRemoved;
      value = valueBefore;
    };
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Map.Entry<?, ?> entry
        && Objects.equals(key, entry.getKey())
        && Objects.equals(getValue(), entry.getValue());
  }

  @Override
  public int hashCode() {
    return Objects.hashCode(key) ^ Objects.hashCode(getValue());
  }

  @Override
  public String toString() {
    return key + "=" + getValue();
  }

  private Object writeReplace() {
    return new AbstractMap.SimpleEntry<>(this);
  }
}

package io.oneheap.runtime.collections.maps;

import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.Contents;
import java.util.Map;
import java.util.Spliterator;
import org.jspecify.annotations.Nullable;

/**
 * A {@link HashedMap} in insertion order, or its reverse. Entries are linked both ways by slot
 * number, in a ring through the header, so a removal in the middle ships a few slots and shifts
 * none.
 */
public class LinkedMap<K extends @Nullable Object, V extends @Nullable Object>
    extends HashedMap<K, V> {
  /** The header has the shape of an entry, and is the ring's end. */
  private static final int END = 0;

  private static final int BEFORE = ENTRY_SLOTS;
  private static final int AFTER = BEFORE + 1;
  private static final int LINKED_SLOTS = AFTER + 1;

  final boolean backwards;

  LinkedMap(Contents contents, @Nullable HashedMap<K, V> live, boolean backwards) {
    super(contents, LINKED_SLOTS, LINKED_SLOTS, live);
    this.backwards = backwards;
  }

  public static @Nullable Object[] image(@Nullable Object[] pairs) {
    @Nullable Object[] slots = image(pairs, LINKED_SLOTS, LINKED_SLOTS);
    for (int entry = 0; entry < slots.length; entry += LINKED_SLOTS) {
      slots[entry + BEFORE] = Math.floorMod(entry - LINKED_SLOTS, slots.length);
      slots[entry + AFTER] = (entry + LINKED_SLOTS) % slots.length;
    }
    return slots;
  }

  @Override
  public SharedMap<K, V> oneVersion() {
    return new LinkedMap<>(contents.oneVersion(), live, backwards);
  }

  /** Returns this map in the other direction. */
  public LinkedMap<K, V> turned() {
    return new LinkedMap<>(contents, live, !backwards);
  }

  /** Returns the link that leads onwards in this view, or else the other. */
  private int direction(boolean onwards) {
    return onwards == backwards ? BEFORE : AFTER;
  }

  @Override
  int characteristics() {
    return Spliterator.ORDERED;
  }

  @Override
  int first(Slots version) {
    return after(version, END);
  }

  @Override
  int after(Slots version, int entry) {
    return orAbsent(link(version, entry + direction(true)));
  }

  @Override
  int insert(Slots version, int notFound) {
    int entry = super.insert(version, notFound);
    join(link(version, END + BEFORE), entry);
    join(entry, END);
    return entry;
  }

  @Override
  int delete(Slots version, int entry) {
    int next = link(version, entry + direction(true));
    unlink(version, entry);
    Slots unlinked = contents.read();
    int moved = unlinked.length() - LINKED_SLOTS;
    super.delete(unlinked, entry);
    if (moved != entry) {
      contents.set(link(unlinked, moved + BEFORE) + AFTER, entry);
      contents.set(link(unlinked, moved + AFTER) + BEFORE, entry);
    }
    return orAbsent(next == moved ? entry : next);
  }

  @Override
  public void clear() {
    if (!isEmpty()) {
      super.clear();
      join(END, END);
    }
  }

  // These are SequencedMap's, from Java 21 on.

  public Map.@Nullable Entry<K, V> firstEntry() {
    return atEnd(direction(true), false);
  }

  public Map.@Nullable Entry<K, V> lastEntry() {
    return atEnd(direction(false), false);
  }

  public Map.@Nullable Entry<K, V> pollFirstEntry() {
    return atEnd(direction(true), true);
  }

  public Map.@Nullable Entry<K, V> pollLastEntry() {
    return atEnd(direction(false), true);
  }

  public @Nullable V putFirst(K key, V value) {
    return putAtEnd(key, value, direction(true));
  }

  public @Nullable V putLast(K key, V value) {
    return putAtEnd(key, value, direction(false));
  }

  private Map.@Nullable Entry<K, V> atEnd(int direction, boolean remove) {
    Slots version = contents.read();
    return copyOf(version, orAbsent(link(version, END + direction)), remove);
  }

  private @Nullable V putAtEnd(K key, V value, int direction) {
    V previous = put(key, value);
    moveToEnd(key, direction);
    return previous;
  }

  final void makeNewest(@Nullable Object key) {
    moveToEnd(key, BEFORE);
  }

  /** Moves a present key to where {@code direction} leads from the header. */
  private void moveToEnd(@Nullable Object key, int direction) {
    Slots version = contents.read();
    int entry = find(version, key);
    int neighbour = link(version, END + direction);
    if (entry != neighbour) {
      unlink(version, entry);
      join(direction == AFTER ? END : neighbour, entry);
      join(entry, direction == AFTER ? neighbour : END);
      contents.reordered();
    }
  }

  private void unlink(Slots version, int entry) {
    join(link(version, entry + BEFORE), link(version, entry + AFTER));
  }

  private void join(int before, int after) {
    contents.set(before + AFTER, after);
    contents.set(after + BEFORE, before);
  }

  private int link(Slots version, int slot) {
    return contents.<Integer>get(version, slot);
  }

  private static int orAbsent(int entry) {
    return entry == END ? ABSENT : entry;
  }
}

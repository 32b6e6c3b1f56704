package io.oneheap.runtime.collections.maps;

import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.Orders;
import io.oneheap.runtime.collections.maps.KeyRange.Bound;
import java.io.Serializable;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.Spliterator;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map, or a range of one in either direction. Its slots are the comparator and then the
 * entries in order, so a lookup is a binary search and a change is one splice.
 */
@SuppressWarnings("serial") // No field is ever written.
public final class SortedSlotMap<K extends @Nullable Object, V extends @Nullable Object>
    extends SlotMap<K, V> implements NavigableMap<K, V>, Serializable {
  private static final int COMPARATOR = 0;
  static final int HEADER_SLOTS = 1;
  static final int ENTRY_SLOTS = 2;
  private static final int OUT_OF_RANGE = Integer.MIN_VALUE;

  /** Its views share this. */
  private final KeyOrder keyOrder;

  private final KeyRange range;
  private final boolean descending;

  public SortedSlotMap(Contents contents) {
    this(new KeyOrder(contents), contents, KeyRange.ALL, false);
  }

  private SortedSlotMap(KeyOrder keyOrder, Contents contents, KeyRange range, boolean descending) {
    super(contents, HEADER_SLOTS, ENTRY_SLOTS);
    this.keyOrder = keyOrder;
    this.range = range;
    this.descending = descending;
  }

  @Override
  public SharedMap<K, V> oneVersion() {
    return new SortedSlotMap<>(keyOrder, contents.oneVersion(), range, descending);
  }

  SortedSlotMap<K, V> at(Slots version) {
    return new SortedSlotMap<>(keyOrder, contents.at(version), range, descending);
  }

  @Override
  int characteristics() {
    return Spliterator.ORDERED;
  }

  private Comparator<@Nullable Object> order(Slots version) {
    Object order = contents.get(version, COMPARATOR);
    return Contents.cast(order != null ? order : Comparator.naturalOrder());
  }

  /** Returns the first entry above a key, or at it if {@code orEqual}; or else the length. */
  private int above(Slots version, @Nullable Object key, boolean orEqual) {
    Comparator<@Nullable Object> order = order(version);
    requireInOrder(version);
    int low = 0;
    for (int high = super.size(version); low < high; ) {
      int middle = (low + high) >>> 1;
      int sign = order.compare(key, contents.get(version, HEADER_SLOTS + middle * ENTRY_SLOTS));
      if (sign < 0 || (sign == 0 && orEqual)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return HEADER_SLOTS + low * ENTRY_SLOTS;
  }

  private void requireInOrder(Slots version) {
    Comparator<@Nullable Object> order = order(version);
    if (super.size(version) > 1 && !Orders.isFixed(order, contents.get(version, HEADER_SLOTS))) {
      keyOrder.require(version, order);
    }
  }

  private int start(Slots version) {
    Bound low = range.low();
    return low == null ? HEADER_SLOTS : above(version, low.key(), low.inclusive());
  }

  private int end(Slots version) {
    Bound high = range.high();
    return high == null ? version.length() : above(version, high.key(), !high.inclusive());
  }

  private int ifInRange(Slots version, int entry) {
    boolean exists = entry >= HEADER_SLOTS && entry < version.length();
    return exists
            && (range.equals(KeyRange.ALL)
                || range.contains(contents.get(version, entry), order(version)))
        ? entry
        : ABSENT;
  }

  @Override
  int size(Slots version) {
    return Math.max(0, end(version) - start(version)) / ENTRY_SLOTS;
  }

  @Override
  int first(Slots version) {
    return extreme(version, !descending);
  }

  private int extreme(Slots version, boolean lowest) {
    return ifInRange(version, lowest ? start(version) : end(version) - ENTRY_SLOTS);
  }

  @Override
  int after(Slots version, int entry) {
    return ifInRange(version, descending ? entry - ENTRY_SLOTS : entry + ENTRY_SLOTS);
  }

  @Override
  int find(Slots version, @Nullable Object key) {
    Comparator<@Nullable Object> order = order(version);
    if (!range.contains(key, order)) {
      return OUT_OF_RANGE;
    }
    int entry = above(version, key, true);
    // Past the end, the key is compared with itself, to refuse one that the order cannot take.
    boolean exists = entry < version.length();
    return order.compare(key, exists ? contents.get(version, entry) : key) == 0 && exists
        ? entry
        : -entry;
  }

  @Override
  int insert(Slots version, int notFound) {
    if (notFound == OUT_OF_RANGE) {
      throw new IllegalArgumentException("key out of range");
    }
    contents.splice(-notFound, 0, ENTRY_SLOTS);
    return -notFound;
  }

  @Override
  int delete(Slots version, int entry) {
    int next = after(version, entry);
    contents.splice(entry, ENTRY_SLOTS, 0);
    return next > entry ? entry : next;
  }

  @Override
  public void clear() {
    Slots version = contents.read();
    int slots = size(version) * ENTRY_SLOTS;
    if (slots > 0) {
      contents.splice(start(version), slots, 0);
      if (range.equals(KeyRange.ALL)) {
        contents.cleared();
      }
    }
  }

  @Override
  public @Nullable Comparator<? super K> comparator() {
    Comparator<? super K> order = contents.get(contents.read(), COMPARATOR);
    return descending ? Collections.reverseOrder(order) : order;
  }

  private Map.@Nullable Entry<K, V> atEnd(boolean first, boolean remove) {
    Slots version = contents.read();
    requireInOrder(version);
    return copyOf(version, extreme(version, first != descending), remove);
  }

  /** Returns the nearest entry after a key in this view's direction, or else before it. */
  private Map.@Nullable Entry<K, V> nearest(K key, boolean after, boolean orEqual) {
    Slots version = contents.read();
    return copyOf(version, nearest(version, key, after, orEqual), false);
  }

  int nearest(Slots version, K key, boolean after, boolean orEqual) {
    int entry =
        after != descending
            ? Math.max(above(version, key, orEqual), start(version))
            : Math.min(above(version, key, !orEqual), end(version)) - ENTRY_SLOTS;
    return ifInRange(version, entry);
  }

  /** An order that never gives 0, so as to keep ties, finds no key at all. */
  @Override
  boolean mayHide(Slots version, int entry) {
    if (super.mayHide(version, entry)) {
      return true;
    }
    Object key = contents.get(version, entry);
    return order(version).compare(key, key) != 0;
  }

  @Override
  public Map.@Nullable Entry<K, V> firstEntry() {
    return atEnd(true, false);
  }

  @Override
  public Map.@Nullable Entry<K, V> lastEntry() {
    return atEnd(false, false);
  }

  @Override
  public Map.@Nullable Entry<K, V> pollFirstEntry() {
    return atEnd(true, true);
  }

  @Override
  public Map.@Nullable Entry<K, V> pollLastEntry() {
    return atEnd(false, true);
  }

  @Override
  public Map.@Nullable Entry<K, V> lowerEntry(K key) {
    return nearest(key, false, false);
  }

  @Override
  public Map.@Nullable Entry<K, V> floorEntry(K key) {
    return nearest(key, false, true);
  }

  @Override
  public Map.@Nullable Entry<K, V> ceilingEntry(K key) {
    return nearest(key, true, true);
  }

  @Override
  public Map.@Nullable Entry<K, V> higherEntry(K key) {
    return nearest(key, true, false);
  }

  @Override
  public K firstKey() {
    return requireKey(firstEntry());
  }

  @Override
  public K lastKey() {
    return requireKey(lastEntry());
  }

  @Override
  public @Nullable K lowerKey(K key) {
    return keyOrNull(lowerEntry(key));
  }

  @Override
  public @Nullable K floorKey(K key) {
    return keyOrNull(floorEntry(key));
  }

  @Override
  public @Nullable K ceilingKey(K key) {
    return keyOrNull(ceilingEntry(key));
  }

  @Override
  public @Nullable K higherKey(K key) {
    return keyOrNull(higherEntry(key));
  }

  @Override
  public SortedSlotMap<K, V> descendingMap() {
    return new SortedSlotMap<>(keyOrder, contents, range, !descending);
  }

  private SortedSlotMap<K, V> within(@Nullable Bound from, @Nullable Bound to) {
    Comparator<@Nullable Object> order = order(contents.read());
    KeyRange part = descending ? range.within(to, from, order) : range.within(from, to, order);
    return new SortedSlotMap<>(keyOrder, contents, part, descending);
  }

  /** Returns a range by a skip list's rules. */
  SortedSlotMap<K, V> withinOrEmpty(@Nullable Bound from, @Nullable Bound to) {
    Comparator<@Nullable Object> order = order(contents.read());
    KeyRange part = range.withinOrEmpty(descending ? to : from, descending ? from : to, order);
    return new SortedSlotMap<>(keyOrder, contents, part, descending);
  }

  void requireInRange(K key) {
    if (!range.contains(key, order(contents.read()))) {
      throw new IllegalArgumentException("key out of range");
    }
  }

  @Override
  public SortedSlotMap<K, V> subMap(K from, boolean fromInclusive, K to, boolean toInclusive) {
    return within(new Bound(from, fromInclusive), new Bound(to, toInclusive));
  }

  @Override
  public SortedMap<K, V> subMap(K from, K to) {
    return subMap(from, true, to, false);
  }

  @Override
  public SortedSlotMap<K, V> headMap(K to, boolean inclusive) {
    return within(null, new Bound(to, inclusive));
  }

  @Override
  public SortedMap<K, V> headMap(K to) {
    return headMap(to, false);
  }

  @Override
  public SortedSlotMap<K, V> tailMap(K from, boolean inclusive) {
    return within(new Bound(from, inclusive), null);
  }

  @Override
  public SortedMap<K, V> tailMap(K from) {
    return tailMap(from, true);
  }

  @Override
  public NavigableSet<K> keySet() {
    return new SortedKeys<>(Contents.cast(this), false);
  }

  @Override
  public NavigableSet<K> navigableKeySet() {
    return keySet();
  }

  @Override
  public NavigableSet<K> descendingKeySet() {
    return descendingMap().keySet();
  }

  /** A range serializes as a copy in the JDK's class. */
  private Object writeReplace() {
    return new TreeMap<>(this);
  }
}

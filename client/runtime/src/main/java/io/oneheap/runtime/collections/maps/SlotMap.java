package io.oneheap.runtime.collections.maps;

import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Premises.Scope;
import io.oneheap.protocol.Ref;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.Edits;
import io.oneheap.runtime.collections.contents.ReadAhead;
import io.oneheap.runtime.collections.contents.Replacements;
import io.oneheap.runtime.collections.contents.Walk;
import io.oneheap.runtime.sharing.BlindFunctions;
import io.oneheap.runtime.sharing.Places;
import java.util.ConcurrentModificationException;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A map kept in one object's slots: a header, then entries of equal length that start with a key
 * and its value. An entry is named by its first slot. Subclasses decide where entries go.
 */
public abstract class SlotMap<K extends @Nullable Object, V extends @Nullable Object>
    extends SharedMap<K, V> {
  static final int ABSENT = -1;
  static final int VALUE = 1;

  final int headerSlots;
  final int entrySlots;

  SlotMap(Contents contents, int headerSlots, int entrySlots) {
    super(contents);
    contents.handle().scope(Scope.ENTRIES);
    contents.hasShape(headerSlots, entrySlots);
    this.headerSlots = headerSlots;
    this.entrySlots = entrySlots;
  }

  /** Returns the key's entry, or a negative number that {@link #insert} understands. */
  abstract int find(Slots version, @Nullable Object key);

  /** Throws unless a key that is absent may be put. */
  void requireInsertable(Slots version, @Nullable Object key) {}

  /** Makes room for an absent key and returns its entry. */
  abstract int insert(Slots version, int notFound);

  /** Removes an entry, and returns where the one after it now is, or {@link #ABSENT}. */
  abstract int delete(Slots version, int entry);

  /** Returns false if the slots show that a key was removed and put back between two versions. */
  boolean hasStayed(Slots before, int entryBefore, Slots now, int entryNow) {
    return true;
  }

  /** Returns whether a search may miss an entry. A key that is an object can change in place. */
  boolean mayHide(Slots version, int entry) {
    Object key = version.get(entry);
    return key instanceof Ref || key instanceof Composite;
  }

  /** Returns where one version's entry is in another, by its stored key, or {@link #ABSENT}. */
  final int follow(Slots from, int entry, Slots to) {
    IntPredicate isIt =
        at -> at >= 0 && at < to.length() && Objects.equals(from.get(entry), to.get(at));
    if (isIt.test(entry)) {
      return entry;
    }
    int found = find(to, contents.get(from, entry));
    if (isIt.test(found)) {
      return found;
    } else if (!mayHide(from, entry)) {
      return ABSENT;
    }
    return IntStream.iterate(headerSlots, at -> at < to.length(), at -> at + entrySlots)
        .filter(isIt)
        .findFirst()
        .orElse(ABSENT);
  }

  int first(Slots version) {
    return version.length() > headerSlots ? headerSlots : ABSENT;
  }

  int after(Slots version, int entry) {
    return entry + entrySlots < version.length() ? entry + entrySlots : ABSENT;
  }

  int size(Slots version) {
    return (version.length() - headerSlots) / entrySlots;
  }

  /** Returns a copy of an entry, which it may also remove, or null for {@link #ABSENT}. */
  final Map.@Nullable Entry<K, V> copyOf(Slots version, int entry, boolean remove) {
    if (entry == ABSENT) {
      if (remove) {
        contents.removal(false);
      }
      return null;
    }
    Map.Entry<K, V> copy =
        new SimpleImmutableEntry<>(
            contents.get(version, entry), contents.get(version, entry + VALUE));
    Places.sawKey(contents.handle().id(), copy.getKey(), version, entry + VALUE);
    if (remove) {
      delete(version, entry);
    }
    return copy;
  }

  static <K extends @Nullable Object> K requireKey(Map.@Nullable Entry<K, ?> entry) {
    if (entry == null) {
      throw new NoSuchElementException();
    }
    return entry.getKey();
  }

  static <K extends @Nullable Object> @Nullable K keyOrNull(Map.@Nullable Entry<K, ?> entry) {
    return entry == null ? null : entry.getKey();
  }

  @Override
  public final int size() {
    return size(contents.readShape());
  }

  @Override
  public final boolean containsKey(@Nullable Object key) {
    return look(contents.readShape(), key) >= 0;
  }

  @Override
  public @Nullable V getOrDefault(@Nullable Object key, @Nullable V absent) {
    Slots version = readAt(key);
    int entry = look(version, key);
    return entry < 0 ? absent : contents.get(version, entry + VALUE);
  }

  /** Returns what the slot of a key's value holds, or null. */
  final @Nullable Object storedValue(Object key) {
    Slots version = readAt(key);
    int entry = look(version, key);
    return entry < 0 ? null : contents.stored(version, entry + VALUE);
  }

  private Slots readAt(@Nullable Object key) {
    return contents.read(
        version -> {
          int entry = find(version, key);
          return entry < 0 ? ABSENT : entry + VALUE;
        });
  }

  /** Does {@link #find} for a call that tells the program what it found. */
  private int look(Slots version, @Nullable Object key) {
    int entry = find(version, key);
    Places.sawKey(contents.handle().id(), key, version, entry < 0 ? ABSENT : entry + VALUE);
    return entry;
  }

  @Override
  public @Nullable V put(K key, V value) {
    Slots version = readAt(key);
    int entry = find(version, key);
    if (entry < 0) {
      requireInsertable(version, key);
      @Nullable Object[] pair = contents.encodeAll(new @Nullable Object[] {key, value});
      store(version, entry, key, pair[0], pair[1]);
      return null;
    }
    V previous = contents.get(version, entry + VALUE);
    store(version, entry, key, null, contents.encode(value));
    return previous;
  }

  /** Gives a key its value, whatever {@link #find} has found there. */
  private void store(
      Slots version,
      int entry,
      @Nullable Object key,
      @Nullable Object storedKey,
      @Nullable Object storedValue) {
    Runnable writes =
        entry < 0
            ? () -> fill(insert(version, entry), storedKey, storedValue)
            : () -> contents.set(entry + VALUE, storedValue);
    Places.overwrite(
        contents.handle().id(), key, version, entry < 0 ? ABSENT : entry + VALUE, writes);
    if (Places.areNoted()) {
      Places.afterWrite(() -> look(readAt(key), key));
    }
  }

  @Override
  public boolean addKey(K key, V value) {
    return (Places.areNoted() && contents.node().strand().holdsWriteLock())
        ? put(key, value) == null
        : super.addKey(key, value);
  }

  @Override
  public boolean putPairs(@Nullable Object[] pairs) {
    if (pairs.length == 0) {
      return false;
    }
    Slots before = contents.read();
    @Nullable Object[] stored = pairs.clone();
    for (int i = 0; i < pairs.length; i += 2) {
      if (find(before, pairs[i]) >= 0) {
        stored[i] = null; // The map keeps its own key, so this one need not become shared.
      } else {
        requireInsertable(before, pairs[i]);
      }
    }
    stored = contents.encodeAll(stored);
    for (int i = 0; i < pairs.length; i += 2) {
      Slots version = contents.read();
      int entry = find(version, pairs[i]);
      if (entry < 0 || Places.areNoted()) {
        store(version, entry, pairs[i], stored[i], stored[i + 1]);
      } else {
        setValue(version, entry, stored[i + 1]);
      }
    }
    return size() != size(before);
  }

  final void setValue(Slots version, int entry, @Nullable Object stored) {
    if (isSurelySame(version.get(entry + VALUE), stored)) {
      contents.wasSet(entry, entry + VALUE + 1);
    } else {
      contents.set(entry + VALUE, stored);
    }
  }

  /** Floating-point numbers that are equal may differ in their bits, and so may values of them. */
  private static boolean isSurelySame(@Nullable Object held, @Nullable Object stored) {
    return !(held instanceof Double || held instanceof Float || held instanceof Composite)
        && Objects.equals(held, stored);
  }

  private void fill(int entry, @Nullable Object key, @Nullable Object value) {
    contents.set(entry, key);
    contents.set(entry + VALUE, value);
  }

  @Override
  public final void replaceAll(BiFunction<? super K, ? super V, ? extends V> function) {
    Objects.requireNonNull(function);
    Edits before = contents.edits();
    Replacements replacements = new Replacements(contents);
    for (Map.Entry<K, V> each : entrySet()) {
      V next = function.apply(each.getKey(), each.getValue());
      contents.edits().requireNoResizeSince(before);
      Slots version = contents.read();
      int entry = ((LiveEntry<K, V>) each).placeIn(version);
      if (entry == ABSENT) {
        throw new ConcurrentModificationException();
      }
      setValue(version, entry, replacements.encode(version, entry + VALUE, next));
    }
  }

  @Override
  public final @Nullable V remove(@Nullable Object key) {
    Slots version = contents.read();
    int entry = find(version, key);
    if (!removal(entry >= 0)) {
      return null;
    }
    V removed = contents.get(version, entry + VALUE);
    delete(version, entry);
    return removed;
  }

  @Override
  public final boolean removeKey(@Nullable Object key) {
    Slots version = contents.read();
    int entry = find(version, key);
    if (entry >= 0) {
      delete(version, entry);
    }
    return removal(entry >= 0);
  }

  @Override
  public boolean remove(@Nullable Object key, @Nullable Object value) {
    return removal(super.remove(key, value));
  }

  @Override
  final boolean removal(boolean removed) {
    return contents.removal(removed);
  }

  @Override
  public @Nullable V putIfAbsent(K key, V value) {
    V present = super.putIfAbsent(key, value);
    if (present != null) {
      wasPut(key);
    }
    return present;
  }

  @Override
  public @Nullable V computeIfAbsent(K key, Function<? super K, ? extends V> function) {
    Objects.requireNonNull(function);
    V present = get(key);
    if (present == null) {
      return super.computeIfAbsent(key, function);
    }
    wasPut(key);
    return present;
  }

  @Override
  public @Nullable V compute(K key, BiFunction<? super K, ? super V, ? extends V> function) {
    return BlindFunctions.<@Nullable V>call(
        contents.handle(),
        key,
        function,
        BlindFunctions.SECOND,
        () -> super.compute(key, function));
  }

  @Override
  public @Nullable V computeIfPresent(
      K key, BiFunction<? super K, ? super V, ? extends V> function) {
    return BlindFunctions.<@Nullable V>call(
        contents.handle(),
        key,
        function,
        BlindFunctions.SECOND,
        () -> super.computeIfPresent(key, function));
  }

  @Override
  public @Nullable V merge(K key, V value, BiFunction<? super V, ? super V, ? extends V> function) {
    return BlindFunctions.<@Nullable V>call(
        contents.handle(),
        key,
        function,
        BlindFunctions.FIRST,
        () -> super.merge(key, value, function));
  }

  @Override
  public @Nullable V replace(K key, V value) {
    return Places.<@Nullable V>ignoringOld(
        contents.handle().id(), key, () -> super.replace(key, value));
  }

  @Override
  public boolean replace(K key, V expected, V value) {
    boolean replaced = super.replace(key, expected, value);
    if (!replaced) {
      wasPut(key);
    }
    return replaced;
  }

  /** Notes a call that left a key's entry as it found it. */
  private void wasPut(K key) {
    int entry =
        contents.node().strand().holdsWriteLock() ? find(contents.readShape(), key) : ABSENT;
    if (entry >= 0) {
      contents.wasSet(entry, entry + VALUE + 1);
    }
  }

  @Override
  public void clear() {
    int slots = contents.read().length() - headerSlots;
    if (removal(slots > 0)) {
      contents.splice(headerSlots, slots, 0);
    }
  }

  @Override
  public Cursor<K, V> cursor() {
    return new SlotCursor();
  }

  private final class SlotCursor implements Cursor<K, V> {
    private final Walk walk = new Walk(contents, headerSlots);
    private final ReadAhead keys = new ReadAhead(contents, entrySlots);
    private final ReadAhead values = new ReadAhead(contents, entrySlots);
    private Slots version = walk.version();
    private int next = first(version);
    private int entry = ABSENT;
    private @Nullable LiveEntry<K, V> given;

    @Override
    public boolean hasNext() {
      return next != ABSENT;
    }

    @Override
    public void advance() {
      version = walk.version();
      if (next == ABSENT) {
        throw new NoSuchElementException();
      }
      entry = next;
      given = null;
      next = after(version, entry);
    }

    @Override
    public K key() {
      return keys.get(version, entry);
    }

    @Override
    public V value() {
      if (Places.areNoted()) {
        Places.sawKey(contents.handle().id(), key(), version, entry + VALUE);
      }
      return values.get(version, entry + VALUE);
    }

    @Override
    public Map.Entry<K, V> entry(SharedMap<K, V> written) {
      given = new LiveEntry<>((SlotMap<K, V>) written, key(), value(), version, entry);
      return given;
    }

    @Override
    public void remove() {
      next = delete(walk.versionToChange(entry), entry);
      walk.changed();
      if (given != null) {
        given.removed();
      }
    }
  }
}

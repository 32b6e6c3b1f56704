package io.oneheap.runtime.collections.maps;

import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.Edits;
import io.oneheap.runtime.collections.contents.PlainContents;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.types.EnumTypes;
import java.util.Arrays;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Spliterator;
import org.jspecify.annotations.Nullable;

/**
 * A map from an enum's constants. Its slots are the enum and then the entries in no order, so
 * versions of the program that order the constants differently can share it.
 */
public final class EnumSlotMap<K extends Enum<K>, V extends @Nullable Object>
    extends SlotMap<K, V> {
  private static final int KEY_TYPE = 0;
  private static final int HEADER_SLOTS = 1;
  private static final int ENTRY_SLOTS = 2;

  public EnumSlotMap(Contents contents) {
    super(contents, HEADER_SLOTS, ENTRY_SLOTS);
  }

  /** Returns the slots of a map of these alternating keys and values. */
  public static @Nullable Object[] values(Class<?> keyType, @Nullable Object[] pairs) {
    return PlainContents.headed(EnumTypes.numberOf(keyType), pairs);
  }

  public static <K extends Enum<K>> Class<K> keyType(Slots version) {
    return Contents.cast(EnumTypes.withNumber(Contents.cast(Shared.get(version, KEY_TYPE))));
  }

  @Override
  public SharedMap<K, V> oneVersion() {
    return new EnumSlotMap<>(contents.oneVersion());
  }

  @Override
  int characteristics() {
    return Spliterator.ORDERED;
  }

  @Override
  int find(Slots version, @Nullable Object key) {
    for (int entry = HEADER_SLOTS; entry < version.length(); entry += ENTRY_SLOTS) {
      if (contents.get(version, entry) == key) {
        return entry;
      }
    }
    return ABSENT;
  }

  @Override
  void requireInsertable(Slots version, @Nullable Object key) {
    Class<?> type = keyType(version);
    if (!type.isInstance(Objects.requireNonNull(key))) {
      throw new ClassCastException(key.getClass() + " != " + type);
    }
  }

  @Override
  int insert(Slots version, int notFound) {
    contents.splice(version.length(), 0, ENTRY_SLOTS);
    return version.length();
  }

  @Override
  int delete(Slots version, int entry) {
    contents.splice(entry, ENTRY_SLOTS, 0);
    return ABSENT; // This map's cursor finds its own way.
  }

  @Override
  public Cursor<K, V> cursor() {
    return new OrdinalCursor();
  }

  /** As in the JDK, it never fails, and shows the thread's own changes to the keys ahead of it. */
  private final class OrdinalCursor implements Cursor<K, V> {
    private Edits seen = contents.edits();
    private Slots version = contents.read();
    private int[] entries = byOrdinal();
    private int next;
    private @Nullable K key;
    private int entry;

    @SuppressWarnings("EnumOrdinal")
    private int[] byOrdinal() {
      int[] found = new int[0];
      for (int at = HEADER_SLOTS; at < version.length(); at += ENTRY_SLOTS) {
        int ordinal = contents.<K>get(version, at).ordinal();
        found = ordinal < found.length ? found : Arrays.copyOf(found, 2 * ordinal + 1);
        found[ordinal] = at;
      }
      return found;
    }

    @Override
    public boolean hasNext() {
      Edits edits = contents.edits();
      if (edits.isChangedByThisThreadSince(seen)) {
        version = contents.read();
        entries = byOrdinal();
      }
      seen = edits;
      while (next < entries.length && entries[next] == 0) {
        next++;
      }
      return next < entries.length;
    }

    @Override
    public void advance() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      entry = entries[next++];
      key = contents.get(version, entry);
    }

    @Override
    public K key() {
      return Objects.requireNonNull(key);
    }

    @Override
    public V value() {
      return contents.get(version, entry + VALUE);
    }

    @Override
    public Map.Entry<K, V> entry(SharedMap<K, V> written) {
      return new LiveEntry<>((SlotMap<K, V>) written, key(), value(), version, entry);
    }

    @Override
    public void remove() {
      removeKey(key);
    }
  }
}

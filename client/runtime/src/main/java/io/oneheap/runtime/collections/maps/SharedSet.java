package io.oneheap.runtime.collections.maps;

import io.oneheap.runtime.collections.contents.Backing;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.Shell;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** A set that is the keys of a shared map of any kind. Every value is true, which is one byte. */
public class SharedSet<E extends @Nullable Object> extends MapViews.Keys<E, Boolean>
    implements Backing {
  public SharedSet(SharedMap<E, Boolean> map) {
    super(map);
  }

  /** Returns the alternating keys and values of the map that holds {@code elements}. */
  public static @Nullable Object[] pairs(Collection<?> elements) {
    @Nullable Object[] keys = elements.toArray();
    @Nullable Object[] pairs = new Object[2 * keys.length];
    for (int i = 0; i < keys.length; i++) {
      pairs[2 * i] = keys[i];
      pairs[2 * i + 1] = true;
    }
    return pairs;
  }

  @Override
  public final Contents contents() {
    return map.contents;
  }

  @Override
  public final void savePendingEntries(Shell shell) {
    map.savePendingEntries(shell);
  }

  @Override
  public boolean add(E element) {
    return map.addKey(element, true);
  }

  @Override
  public boolean addAll(Collection<? extends E> elements) {
    return map.addKeys(pairs(elements));
  }
}

package io.oneheap.runtime.collections.contents;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Lists what a {@link Shell} holds in its superclass, in order to share it. */
public final class PlainContents {
  private PlainContents() {}

  /** Returns a header and then the rest. */
  public static @Nullable Object[] headed(@Nullable Object header, @Nullable Object[] rest) {
    @Nullable Object[] slots = new Object[1 + rest.length];
    slots[0] = header;
    System.arraycopy(rest, 0, slots, 1, rest.length);
    return slots;
  }

  public static @Nullable Object[] elements(Shell shell) {
    List<@Nullable Object> elements = new ArrayList<>();
    shell.oneheapIteratePlain().forEachRemaining(elements::add);
    return elements.toArray();
  }

  public static @Nullable Object[] pairs(Shell shell) {
    return pairs(shell, shell.oneheapIteratePlain(), Integer.MAX_VALUE);
  }

  /** Takes up to {@code limit} of a map's or a set's own entries, as keys and values by turns. */
  public static @Nullable Object[] pairs(Shell shell, Iterator<?> plain, int limit) {
    List<@Nullable Object> pairs = new ArrayList<>();
    while (plain.hasNext() && pairs.size() / 2 < limit) {
      Object next = plain.next();
      pairs.add(shell instanceof Map ? ((Map.Entry<?, ?>) next).getKey() : next);
      pairs.add(shell instanceof Map ? ((Map.Entry<?, ?>) next).getValue() : true);
    }
    return pairs.toArray();
  }
}

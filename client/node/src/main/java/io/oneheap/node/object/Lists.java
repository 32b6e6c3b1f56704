package io.oneheap.node.object;

import java.util.ArrayList;
import java.util.List;

/** Grows the lists of a batch, which mostly have no element or one, with few objects. */
public final class Lists {
  private Lists() {}

  /** Returns the list with one more element. It must be empty, or have come from here. */
  public static <T> List<T> plus(List<T> list, T element) {
    if (list.isEmpty()) {
      return List.of(element);
    }
    List<T> all = list.size() == 1 ? new ArrayList<>(list) : list;
    all.add(element);
    return all;
  }
}

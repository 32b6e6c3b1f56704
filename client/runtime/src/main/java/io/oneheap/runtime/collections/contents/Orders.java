package io.oneheap.runtime.collections.contents;

import java.util.Collections;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** What sorted collections and priority queues both ask about their order. */
public final class Orders {
  private Orders() {}

  /** Tells whether only the JDK decides how such keys sort, so that no release can change it. */
  public static boolean isFixed(@Nullable Comparator<?> order, @Nullable Object key) {
    return (order == null
            || order.equals(Comparator.naturalOrder())
            || order.equals(Collections.reverseOrder()))
        && key != null
        && key.getClass().getClassLoader() == null;
  }
}

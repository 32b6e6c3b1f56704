package io.oneheap.runtime.collections;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One of the JDK's own comparators, as a value.
 *
 * @param sample the only one of its class, unless that class reverses another comparator
 */
record Ordering(String name, Comparator<?> sample, boolean reversesAnother)
    implements CollectionValue {
  static final List<Ordering> ALL =
      List.of(
          new Ordering("java.util.Comparator.reverseOrder", Collections.reverseOrder(), false),
          new Ordering(
              "java.lang.String.CASE_INSENSITIVE_ORDER", String.CASE_INSENSITIVE_ORDER, false),
          new Ordering(
              "java.util.Comparator.reversed", String.CASE_INSENSITIVE_ORDER.reversed(), true));

  @Override
  public boolean covers(Class<?> type) {
    return type == sample.getClass();
  }

  @Override
  public @Nullable Object[] parts(Object order) {
    return reversesAnother ? new Object[] {((Comparator<?>) order).reversed()} : new Object[0];
  }

  @Override
  public Object make(@Nullable Object[] parts) {
    return reversesAnother ? Collections.reverseOrder((Comparator<?>) parts[0]) : sample;
  }
}

package io.oneheap.spring.copy;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the fields that only another release's class has, for each unpacked object, so that saving
 * the object here does not strip them. Thread-safe.
 */
public final class UnknownFields {
  private final Map<Object, List<@Nullable Object>> byObject =
      Collections.synchronizedMap(new IdentityHashMap<>(0));

  void keep(Object object, List<@Nullable Object> namesAndValues) {
    if (!namesAndValues.isEmpty()) {
      byObject.put(object, namesAndValues);
    }
  }

  @Nullable Object[] addTo(@Nullable Object[] parts, Object object) {
    List<@Nullable Object> unknown = byObject.get(object);
    return unknown == null ? parts : Fields.withUnknown(parts, unknown);
  }

  /** Returns whether an object has such fields, or leads through unshared ones to one that has. */
  boolean areReachedFrom(Object start, Shapes shapes, Predicate<Object> isShared) {
    return !byObject.isEmpty() && shapes.reaches(start, isShared, byObject::containsKey);
  }

  /** Takes over what another request knew of this graph. */
  public void learn(UnknownFields other, Watch watch) {
    if (!other.byObject.isEmpty()) {
      watch.objects().forEach(it -> keep(it, other.byObject.getOrDefault(it, List.of())));
    }
  }

  /** Returns whether some object of this graph has such fields. */
  public boolean areIn(Watch watch) {
    return !byObject.isEmpty() && watch.objects().anyMatch(byObject::containsKey);
  }
}

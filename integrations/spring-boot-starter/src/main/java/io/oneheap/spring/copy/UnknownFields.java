package io.oneheap.spring.copy;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
    if (byObject.isEmpty()) {
      return false;
    }
    Set<Object> passed = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> left = new ArrayDeque<>(List.of(start));
    for (Object object = left.poll(); object != null; object = left.poll()) {
      if (Watch.isPlain(object) || !passed.add(object) || isShared.test(object)) {
        continue;
      } else if (byObject.containsKey(object)) {
        return true;
      }
      Shape shape = shapes.toWatch(object);
      if (shape != null) {
        Arrays.stream(shape.parts().apply(object)).filter(Objects::nonNull).forEach(left::add);
      }
    }
    return false;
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

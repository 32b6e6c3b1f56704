package io.oneheap.spring.cache;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableMap;
import static java.util.stream.Collectors.toUnmodifiableSet;

import io.oneheap.spring.stored.CacheParts;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.interceptor.SimpleKey;
import org.springframework.util.ObjectUtils;
import org.springframework.util.ReflectionUtils;

/** Turns Spring's keys into values, which are equal on every node exactly if the keys are. */
final class Keys {
  /** Spring has no getter for it. */
  private static final Field ARGUMENTS =
      requireNonNull(ReflectionUtils.findField(SimpleKey.class, "params"));

  static {
    ReflectionUtils.makeAccessible(ARGUMENTS);
  }

  private Keys() {}

  static Object stored(@Nullable Object key) {
    if (key == null) {
      return CacheParts.NULL;
    } else if (key instanceof SimpleKey) {
      return marked(CacheParts.ARGUMENTS, ReflectionUtils.getField(ARGUMENTS, key));
    } else if (key.getClass().isArray()) {
      return marked(CacheParts.ARRAY, key);
    } else if (key instanceof List<?> list) {
      return list.stream().map(Keys::stored).toList();
    } else if (key instanceof Set<?> set) {
      return set.stream().map(Keys::stored).collect(toUnmodifiableSet());
    } else if (key instanceof Map<?, ?> map) {
      return map.entrySet().stream()
          .collect(
              toUnmodifiableMap(each -> stored(each.getKey()), each -> stored(each.getValue())));
    }
    return key;
  }

  private static List<Object> marked(CacheParts mark, @Nullable Object array) {
    Stream<Object> parts = Arrays.stream(ObjectUtils.toObjectArray(array)).map(Keys::stored);
    return Stream.concat(Stream.of(mark), parts).toList();
  }
}

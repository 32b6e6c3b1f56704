package io.oneheap.spring.cache;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableMap;
import static java.util.stream.Collectors.toUnmodifiableSet;

import io.oneheap.ResultCache;
import io.oneheap.spring.stored.CacheParts;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.interceptor.SimpleKey;
import org.springframework.util.ObjectUtils;
import org.springframework.util.ReflectionUtils;

/** Turns Spring's keys into values, which are equal on every node exactly if the keys are. */
final class Keys {
  private static final Log LOG = LogFactory.getLog(Keys.class);
  private static final Set<String> WARNED = ConcurrentHashMap.newKeySet();

  /** Spring has no getter for it. */
  private static final Field ARGUMENTS =
      requireNonNull(ReflectionUtils.findField(SimpleKey.class, "params"));

  static {
    ReflectionUtils.makeAccessible(ARGUMENTS);
  }

  /** The types of the primitive arrays, which the stored form lacks. */
  private final StringBuilder variant = new StringBuilder();

  private final ResultCache results;
  private boolean isStorable = true;

  private Keys(ResultCache results) {
    this.results = results;
  }

  /** Returns null for a key whose equality no shared value can stand for. */
  static ResultCache.@Nullable Key of(Object key, ResultCache results) {
    Keys parts = new Keys(results);
    Object stored = parts.stored(key);
    return parts.isStorable ? new ResultCache.Key(stored, parts.variant.toString()) : null;
  }

  static String whyNotStored(Class<?> type) {
    return ("OneHeap caches nothing under a key with a %s, since other nodes could not find it"
            + " again. Give the annotation a key of strings, numbers, records or plain collections.")
        .formatted(type.getName());
  }

  private Object stored(@Nullable Object key) {
    if (key == null) {
      return CacheParts.NULL;
    } else if (key instanceof SimpleKey) {
      Object[] arguments = ObjectUtils.toObjectArray(ReflectionUtils.getField(ARGUMENTS, key));
      checkEquality(key, new SimpleKey(arguments));
      return marked(CacheParts.ARGUMENTS, arguments);
    } else if (key.getClass().isArray()) {
      variant.append(key instanceof Object[] ? "[" : key.getClass().getName());
      return marked(CacheParts.ARRAY, ObjectUtils.toObjectArray(key));
    } else if (key instanceof List<?> list) {
      checkEquality(key, new ArrayList<>(list));
      return list.stream().map(this::stored).toList();
    } else if (key instanceof Set<?> set) {
      checkEquality(key, new HashSet<>(set));
      return set.stream().map(this::stored).collect(toUnmodifiableSet());
    } else if (key instanceof Map<?, ?> map && checkEquality(key, new HashMap<>(map))) {
      return map.entrySet().stream()
          .collect(
              toUnmodifiableMap(each -> stored(each.getKey()), each -> stored(each.getValue())));
    }
    storableIf(results.takesInKey(key), key);
    return key;
  }

  /** Equality is transitive, so two keys that equal their plain copies are equal if those are. */
  private boolean checkEquality(Object key, Object plainCopy) {
    boolean isPlain;
    try {
      isPlain = key.hashCode() == plainCopy.hashCode() && key.equals(plainCopy);
    } catch (ClassCastException expectsItsOwnClass) {
      isPlain = false;
    }
    storableIf(isPlain, key);
    return isPlain;
  }

  private void storableIf(boolean isSo, Object part) {
    if (!isSo && WARNED.add(part.getClass().getName())) {
      LOG.warn(whyNotStored(part.getClass()));
    }
    isStorable &= isSo;
  }

  private List<Object> marked(CacheParts mark, Object[] parts) {
    return Stream.concat(Stream.of(mark), Arrays.stream(parts).map(this::stored)).toList();
  }
}

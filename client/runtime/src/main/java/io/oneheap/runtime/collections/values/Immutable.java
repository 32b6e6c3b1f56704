package io.oneheap.runtime.collections.values;

import io.oneheap.runtime.collections.maps.SharedMap;
import io.oneheap.runtime.jvm.PrivateFields;
import io.oneheap.runtime.spi.ValueKind;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The JDK's collections that can never change, and so are copied into a slot as values. */
public record Immutable(
    String name, Function<@Nullable Object[], Object> maker, List<Object> samples)
    implements CollectionValue {

  /** What {@link Stream#toList} gives. Earlier releases stored every {@code List.of} so too. */
  private static final Immutable LIST =
      new Immutable(
          "java.util.List.of",
          parts -> Arrays.stream(parts).toList(),
          List.of(List.of(), List.of(1), List.of(1).subList(0, 1)));

  /** It has the same classes, but throws even if it is only asked for a null. */
  private static final Immutable LIST_WITHOUT_NULLS =
      new Immutable("java.util.List.of, without nulls", List::of, List.of());

  private static final Class<?> ANY_LENGTH = List.of().getClass();
  private static final VarHandle ALLOWS_NULLS = PrivateFields.find(ANY_LENGTH, "allowNulls");

  public static final List<Immutable> ALL =
      List.of(
          LIST,
          LIST_WITHOUT_NULLS,
          new Immutable("java.util.Set.of", Set::of, List.of(Set.of(), Set.of(1))),
          new Immutable("java.util.Map.of", Immutable::map, List.of(Map.of(), Map.of(1, 1))),
          new Immutable(
              "java.util.Collections.singletonList",
              parts ->
                  parts.length == 0 ? Collections.emptyList() : Collections.singletonList(parts[0]),
              List.of(Collections.emptyList(), Collections.singletonList(1))),
          new Immutable(
              "java.util.Collections.singleton",
              parts -> parts.length == 0 ? Collections.emptySet() : Collections.singleton(parts[0]),
              List.of(Collections.emptySet(), Collections.singleton(1))),
          new Immutable(
              "java.util.Collections.singletonMap",
              parts ->
                  parts.length == 0
                      ? Collections.emptyMap()
                      : Collections.singletonMap(parts[0], parts[1]),
              List.of(Collections.emptyMap(), Collections.singletonMap(1, 1))));

  /** The classes are private, so they are known by their instances. */
  @Override
  public boolean covers(Class<?> type) {
    return samples.stream().anyMatch(sample -> sample.getClass() == type);
  }

  @Override
  public @Nullable Object[] parts(Object value) {
    return value instanceof Map<?, ?> map
        ? SharedMap.pairs(map)
        : ((Collection<?>) value).toArray();
  }

  @Override
  public Object make(@Nullable Object[] parts) {
    return maker.apply(parts);
  }

  @Override
  public ValueKind forInstance(Object value) {
    return equals(LIST) && !allowsNulls((List<?>) value) ? LIST_WITHOUT_NULLS : this;
  }

  /** Only a sublist is tried, since an exception takes long. */
  private static boolean allowsNulls(List<?> list) {
    if (list.getClass() == ANY_LENGTH) {
      return (boolean) ALLOWS_NULLS.get(list);
    } else if (list.getClass() == List.of(1).getClass()) {
      return false;
    }
    try {
      return list.indexOf(null) < list.size();
    } catch (NullPointerException refused) {
      return false;
    }
  }

  private static Object map(@Nullable Object[] pairs) {
    Map<@Nullable Object, @Nullable Object> map = new HashMap<>();
    for (int i = 0; i < pairs.length; i += 2) {
      map.put(pairs[i], pairs[i + 1]);
    }
    return Map.copyOf(map);
  }
}

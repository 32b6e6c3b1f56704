package io.oneheap.spring.copy;

import static io.oneheap.spring.copy.Shape.cast;

import java.net.URL;
import java.nio.charset.Charset;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ResourceUtils;
import org.springframework.util.function.ThrowingFunction;

/** The shapes of the JDK's classes, whose fields are closed, through their public methods. */
final class JdkShapes {
  private static final Pattern READ_ONLY =
      Pattern.compile(
          "java\\.util\\.(ImmutableCollections\\$.+|Collections\\$(Unmodifiable|Singleton|Empty)"
              + "(Collection|List|RandomAccessList|Set|Map))");

  @SuppressWarnings("JdkObsolete") // A copy has the class of its original.
  private static final Map<Class<?>, Shape> EXACT =
      Stream.of(
              collection(ArrayList.class, ArrayList::new),
              collection(LinkedList.class, LinkedList::new),
              collection(ArrayDeque.class, ArrayDeque::new),
              collection(CopyOnWriteArrayList.class, CopyOnWriteArrayList::new),
              collection(HashSet.class, HashSet::new),
              collection(LinkedHashSet.class, LinkedHashSet::new),
              map(HashMap.class, HashMap::new),
              map(LinkedHashMap.class, LinkedHashMap::new),
              map(ConcurrentHashMap.class, ConcurrentHashMap::new),
              Shape.<TreeSet<?>>made(
                  TreeSet.class,
                  set -> prepend(set.comparator(), set.toArray()),
                  parts -> {
                    Set<@Nullable Object> set = new TreeSet<>(comparator(parts));
                    set.addAll(parts.subList(1, parts.size()));
                    return set;
                  }),
              Shape.<TreeMap<?, ?>>made(
                  TreeMap.class,
                  map -> prepend(map.comparator(), entries(map)),
                  parts -> put(new TreeMap<>(comparator(parts)), parts.subList(1, parts.size()))),
              Shape.<Optional<?>>made(
                  Optional.class,
                  optional -> new @Nullable Object[] {optional.orElse(null)},
                  parts -> Optional.ofNullable(parts.get(0))),
              Shape.<Date>made(
                  Date.class,
                  date -> new Object[] {date.toInstant().toEpochMilli()},
                  parts -> Date.from(Instant.ofEpochMilli(cast(parts.get(0))))),
              Shape.text(StringBuilder.class, StringBuilder::toString, StringBuilder::new),
              Shape.text(URL.class, URL::toString, ThrowingFunction.of(ResourceUtils::toURL)),
              Shape.text(Charset.class, Charset::name, Charset::forName),
              Shape.text(TimeZone.class, TimeZone::getID, TimeZone::getTimeZone))
          .collect(Collectors.toMap(Shape::type, Function.identity()));

  private JdkShapes() {}

  static @Nullable Shape of(Class<?> type) {
    if (Charset.class.isAssignableFrom(type)) {
      return EXACT.get(Charset.class);
    } else if (type.getName().equals("sun.util.calendar.ZoneInfo")) {
      return EXACT.get(TimeZone.class);
    } else if (type.getName().equals("java.util.Arrays$ArrayList")) {
      return EXACT.get(ArrayList.class);
    }
    return READ_ONLY.matcher(type.getName()).matches() ? readOnly(type) : EXACT.get(type);
  }

  private static Shape readOnly(Class<?> type) {
    if (Map.class.isAssignableFrom(type)) {
      return Shape.made(
          type,
          JdkShapes::entries,
          parts -> Collections.unmodifiableMap(put(new LinkedHashMap<>(), parts)));
    }
    return Shape.<Collection<?>>made(
        type,
        Collection::toArray,
        Set.class.isAssignableFrom(type)
            ? parts -> Collections.unmodifiableSet(new LinkedHashSet<>(parts))
            : Collections::unmodifiableList);
  }

  private static Shape collection(Class<?> type, Supplier<Collection<@Nullable Object>> blank) {
    return Shape.filled(type, Collection::toArray, blank, Collection::addAll);
  }

  private static Shape map(Class<?> type, Supplier<Map<@Nullable Object, @Nullable Object>> blank) {
    return Shape.filled(type, JdkShapes::entries, blank, JdkShapes::put);
  }

  private static @Nullable Object[] entries(Map<?, ?> map) {
    List<@Nullable Object> parts = new ArrayList<>(2 * map.size());
    map.forEach((key, value) -> Collections.addAll(parts, key, value));
    return parts.toArray();
  }

  private static Map<?, ?> put(
      Map<@Nullable Object, @Nullable Object> map, List<@Nullable Object> entries) {
    for (int i = 0; i < entries.size(); i += 2) {
      map.put(entries.get(i), entries.get(i + 1));
    }
    return map;
  }

  private static @Nullable Comparator<@Nullable Object> comparator(List<@Nullable Object> parts) {
    return parts.get(0) == null ? null : cast(parts.get(0));
  }

  private static @Nullable Object[] prepend(@Nullable Object first, @Nullable Object[] rest) {
    @Nullable Object[] all = new Object[1 + rest.length];
    all[0] = first;
    System.arraycopy(rest, 0, all, 1, rest.length);
    return all;
  }
}

package io.oneheap.spring.copy;

import static io.oneheap.spring.copy.Shape.cast;
import static org.springframework.beans.BeanUtils.instantiateClass;

import io.oneheap.FrameworkHooks.Classes;
import java.lang.reflect.Constructor;
import java.net.URL;
import java.nio.charset.Charset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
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
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ResourceUtils;
import org.springframework.util.function.ThrowingFunction;
import org.springframework.util.function.ThrowingSupplier;

/** The shapes of the JDK's classes, whose fields are closed, through their public methods. */
final class JdkShapes {
  private static final Pattern READ_ONLY =
      Pattern.compile(
          "java\\.util\\.(ImmutableCollections\\$.+|Collections\\$(Unmodifiable|Singleton|Empty)"
              + "(Collection|List|RandomAccessList|Set|Map))");

  private static final String VIEW = "java.util.Collections$Unmodifiable";

  static final float LOAD_FACTOR = 0.75f;

  static final Set<Class<?>> CONTAINERS =
      Set.of(
          ArrayList.class,
          LinkedList.class,
          ArrayDeque.class,
          CopyOnWriteArrayList.class,
          HashSet.class,
          LinkedHashSet.class,
          TreeSet.class,
          HashMap.class,
          LinkedHashMap.class,
          ConcurrentHashMap.class,
          TreeMap.class);

  @SuppressWarnings("JavaUtilDate") // A copy has the class of its original.
  private static final Map<Class<?>, Shape> EXACT =
      Stream.of(
              Shape.<Optional<?>>made(
                  Optional.class,
                  optional -> new @Nullable Object[] {optional.orElse(null)},
                  parts -> Optional.ofNullable(parts.get(0))),
              Shape.<Date>filled(
                  Date.class,
                  date -> new Object[] {date.getTime()},
                  Date::new,
                  (date, parts) -> date.setTime(cast(parts.get(0)))),
              Shape.<StringBuilder>filled(
                  StringBuilder.class,
                  text -> new Object[] {text.toString()},
                  StringBuilder::new,
                  (text, parts) -> text.replace(0, text.length(), cast(parts.get(0)))),
              Shape.text(URL.class, URL::toString, ThrowingFunction.of(ResourceUtils::toURL)),
              Shape.text(Charset.class, Charset::name, Charset::forName),
              Shape.text(TimeZone.class, TimeZone::getID, TimeZone::getTimeZone))
          .collect(Collectors.toMap(Shape::type, Function.identity()));

  private JdkShapes() {}

  static @Nullable Shape of(Class<?> type) {
    if (CONTAINERS.contains(type)) {
      return container(type, type);
    } else if (Charset.class.isAssignableFrom(type)) {
      return EXACT.get(Charset.class);
    } else if (type.getName().equals("sun.util.calendar.ZoneInfo")) {
      return EXACT.get(TimeZone.class);
    } else if (isListOfArray(type)) {
      return Shape.<List<@Nullable Object>>sized(
          type, List::toArray, size -> Arrays.asList(new Object[size]), Collections::copy);
    }
    return READ_ONLY.matcher(type.getName()).matches() ? readOnly(type) : EXACT.get(type);
  }

  static boolean isListOfArray(Class<?> type) {
    return type.getName().equals("java.util.Arrays$ArrayList");
  }

  /** Returns whether this is a read-only view that has a shape. */
  static boolean isView(Object object) {
    String name = object.getClass().getName();
    return name.startsWith(VIEW) && READ_ONLY.matcher(name).matches();
  }

  /** The one part of a read-only view is what it wraps, so that its copy follows that too. */
  static Shape view(Class<?> type, Classes classes) {
    return Shape.made(
        type,
        view -> new Object[] {classes.wrappedBy(view)},
        parts -> {
          Object wrapped = cast(parts.get(0));
          if (Map.class.isAssignableFrom(type)) {
            return Collections.unmodifiableMap((Map<?, ?>) wrapped);
          } else if (Set.class.isAssignableFrom(type)) {
            return Collections.unmodifiableSet((Set<?>) wrapped);
          }
          return List.class.isAssignableFrom(type)
              ? Collections.unmodifiableList((List<?>) wrapped)
              : Collections.unmodifiableCollection((Collection<?>) wrapped);
        });
  }

  private static Shape readOnly(Class<?> type) {
    if (Map.class.isAssignableFrom(type)) {
      return Shape.made(
          type,
          Containers::contents,
          parts -> Collections.unmodifiableMap(put(new LinkedHashMap<>(), parts)));
    } else if (type.getName().startsWith("java.util.ImmutableCollections$List")) {
      return Shape.<List<?>>made(type, List::toArray, parts -> parts.stream().toList());
    }
    return Shape.<Collection<?>>made(
        type,
        Collection::toArray,
        Set.class.isAssignableFrom(type)
            ? parts -> Collections.unmodifiableSet(new LinkedHashSet<>(parts))
            : Collections::unmodifiableList);
  }

  /** For one of the {@link #CONTAINERS}. Its copy is a {@code made}, which is or extends it. */
  static Shape container(Class<?> type, Class<?> made) {
    if (type == TreeSet.class) {
      Constructor<?> sorted = constructor(made, Comparator.class);
      return Shape.<TreeSet<?>>made(
              type,
              set -> prepend(set.comparator(), set.toArray()),
              parts -> fill(cast(instantiateClass(sorted, parts.get(0))), rest(parts)))
          .<Collection<@Nullable Object>>refilledBy((set, parts) -> fill(set, rest(parts)));
    } else if (type == TreeMap.class) {
      Constructor<?> sorted = constructor(made, Comparator.class);
      return Shape.<TreeMap<?, ?>>made(
              type,
              map -> prepend(map.comparator(), Containers.contents(map)),
              parts -> put(cast(instantiateClass(sorted, parts.get(0))), rest(parts)))
          .<Map<@Nullable Object, @Nullable Object>>refilledBy(
              (map, parts) -> put(map, rest(parts)));
    }
    Constructor<?> empty = constructor(made);
    return Map.class.isAssignableFrom(type)
        ? Shape.<Map<@Nullable Object, @Nullable Object>>filled(
            type, Containers::contents, () -> cast(instantiateClass(empty)), JdkShapes::put)
        : Shape.<Collection<@Nullable Object>>filled(
            type, Collection::toArray, () -> cast(instantiateClass(empty)), JdkShapes::fill);
  }

  static Shape inAccessOrder(Class<?> made) {
    Constructor<?> ordered = constructor(made, int.class, float.class, boolean.class);
    return Shape.<Map<@Nullable Object, @Nullable Object>>filled(
        LinkedHashMap.class,
        Containers::contents,
        () -> cast(instantiateClass(ordered, 0, LOAD_FACTOR, true)),
        JdkShapes::put);
  }

  private static Constructor<?> constructor(Class<?> type, Class<?>... parameters) {
    return ThrowingSupplier.of(() -> type.getConstructor(parameters)).get();
  }

  static Collection<?> fill(
      Collection<@Nullable Object> collection, List<@Nullable Object> elements) {
    collection.clear();
    collection.addAll(elements);
    return collection;
  }

  static Map<?, ?> put(
      Map<@Nullable Object, @Nullable Object> map, List<@Nullable Object> entries) {
    map.clear();
    for (int i = 0; i < entries.size(); i += 2) {
      map.put(entries.get(i), entries.get(i + 1));
    }
    return map;
  }

  private static List<@Nullable Object> rest(List<@Nullable Object> parts) {
    return parts.subList(1, parts.size());
  }

  private static @Nullable Object[] prepend(@Nullable Object first, @Nullable Object[] rest) {
    @Nullable Object[] all = new Object[1 + rest.length];
    all[0] = first;
    System.arraycopy(rest, 0, all, 1, rest.length);
    return all;
  }
}

package io.oneheap.spring.copy;

import static io.oneheap.spring.copy.Shape.cast;
import static java.util.Objects.requireNonNull;
import static org.springframework.beans.BeanUtils.instantiateClass;

import io.oneheap.FrameworkHooks.Classes;
import io.oneheap.spring.stored.ImportedParts;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ReflectionUtils;
import org.springframework.util.function.ThrowingSupplier;

/**
 * Replaces the collections of a deserialized graph with the kind that woven code makes, since the
 * heap can share only those. It changes the graph in place, so nothing else may be using that. What
 * it does not know stays as it is, for the heap to judge.
 */
final class ShareableCollections {
  /** The heap takes these besides those that can be copied. */
  private static final Set<Class<?>> NEVER_COPIED =
      Set.of(
          EnumMap.class,
          PriorityQueue.class,
          CopyOnWriteArraySet.class,
          ConcurrentSkipListMap.class,
          ConcurrentSkipListSet.class);

  private static final String READ_ONLY_VIEW = "java.util.Collections$Unmodifiable";
  private static final String SYNCHRONIZED_VIEW = "java.util.Collections$Synchronized";
  private static final String SINGLETON = "java.util.Collections$Singleton";
  private static final String IMMUTABLE = "java.util.ImmutableCollections$";

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields = new ArrayList<>();
          if (type.isRecord()) {
            for (RecordComponent each : type.getRecordComponents()) {
              fields.add(requireNonNull(ReflectionUtils.findField(type, each.getName())));
            }
          } else {
            ReflectionUtils.doWithFields(type, fields::add, ShareableCollections::isProgramsOwn);
          }
          fields.forEach(field -> field.setAccessible(true));
          return fields;
        }
      };

  private final Classes classes;
  private final Predicate<Object> isShared;
  private final IdentityHashMap<Object, Object> replacements = new IdentityHashMap<>();

  ShareableCollections(Classes classes, Predicate<Object> isShared) {
    this.classes = classes;
    this.isShared = isShared;
  }

  /** Returns the object, or what takes its place. */
  @Nullable Object replace(@Nullable Object object) {
    if (object == null || Watch.isPlain(object) || isShared.test(object)) {
      return object;
    }
    Object known = replacements.putIfAbsent(object, object);
    if (known != null) {
      return known;
    }
    Object replacement = replaceUnseen(object);
    replacements.put(object, replacement);
    return replacement;
  }

  private Object replaceUnseen(Object object) {
    Class<?> type = object.getClass();
    Class<?> plain = Shapes.isOfRuntime(type) ? requireNonNull(type.getSuperclass()) : type;
    if (JdkShapes.CONTAINERS.contains(plain) || NEVER_COPIED.contains(plain)) {
      return copyInto(emptyLike(object, classes.substituteFor(plain)), object);
    } else if (object instanceof Object[] array) {
      Arrays.setAll(array, index -> replace(array[index]));
    } else if (JdkShapes.isListOfArray(type)) {
      replace(classes.wrappedBy(object));
    } else if (Shapes.isJdk(plain)) {
      return replaceJdks(object, plain);
    } else if (type == plain && !(object instanceof Enum) && classes.isShareable(type)) {
      if (type.isRecord()) {
        return rebuildRecord(object);
      }
      FIELDS.get(type).forEach(field -> replaceIn(object, field));
    }
    return object;
  }

  private Object replaceJdks(Object object, Class<?> plain) {
    Collection<?> empty = ImportedParts.emptyLike(object, plain);
    String name = object.getClass().getName();
    if (empty != null) {
      return copyInto(empty, object);
    } else if (object instanceof AtomicReference<?> held) {
      AtomicReference<@Nullable Object> same = cast(held);
      same.set(replace(held.get()));
      return held;
    } else if (name.startsWith(READ_ONLY_VIEW) || name.startsWith(SYNCHRONIZED_VIEW)) {
      return rewrap(object);
    } else if (name.startsWith(SINGLETON) || name.startsWith(IMMUTABLE)) {
      return rebuildImmutable(object, name.startsWith(SINGLETON));
    } else if (plain == AbstractMap.SimpleEntry.class && object instanceof Map.Entry<?, ?> entry) {
      return new AbstractMap.SimpleEntry<>(replace(entry.getKey()), replace(entry.getValue()));
    }
    Object synchronizer = ImportedParts.synchronizerLike(object);
    return synchronizer != null ? synchronizer : rebuild(object, JdkShapes.of(object.getClass()));
  }

  @SuppressWarnings("ReferenceEquality")
  private Object rewrap(Object view) {
    Object wrapped = classes.wrappedBy(view);
    Object replaced = requireNonNull(replace(wrapped));
    if (view.getClass().getName().startsWith(SYNCHRONIZED_VIEW)) {
      return ImportedParts.synchronizedLike(view, replaced);
    }
    return replaced == wrapped ? view : ImportedParts.readOnlyLike(view, replaced);
  }

  private Object rebuildImmutable(Object collection, boolean isSingleton) {
    @Nullable Object[] parts = Containers.contents(collection);
    List<@Nullable Object> replaced = replaceAll(parts);
    if (areSame(parts, replaced)) {
      return collection;
    } else if (collection instanceof Map) {
      return isSingleton
          ? Collections.singletonMap(replaced.get(0), replaced.get(1))
          : Map.copyOf(JdkShapes.put(new LinkedHashMap<>(), replaced));
    } else if (collection instanceof Set) {
      return isSingleton ? Collections.singleton(replaced.get(0)) : Set.copyOf(replaced);
    }
    return isSingleton ? Collections.singletonList(replaced.get(0)) : replaced.stream().toList();
  }

  private Object emptyLike(Object original, Class<?> made) {
    if (original instanceof SortedMap<?, ?> map) {
      return make(made, List.of(Comparator.class), map.comparator());
    } else if (original instanceof SortedSet<?> set) {
      return make(made, List.of(Comparator.class), set.comparator());
    } else if (original instanceof PriorityQueue<?> queue) {
      return make(made, List.of(Comparator.class), queue.comparator());
    } else if (original instanceof EnumMap) {
      return make(made, List.of(EnumMap.class), original); // Only a copy gets its type of key.
    } else if (original instanceof LinkedHashMap<?, ?> map && classes.keepsAccessOrder(map)) {
      return requireNonNull(JdkShapes.inAccessOrder(made).blank().apply(0));
    }
    return make(made, List.of());
  }

  private static Object make(Class<?> type, List<Class<?>> types, @Nullable Object... arguments) {
    Class<?>[] parameters = types.toArray(Class<?>[]::new);
    return instantiateClass(
        ThrowingSupplier.of(() -> type.getDeclaredConstructor(parameters)).get(), arguments);
  }

  private Object copyInto(Object empty, Object original) {
    replacements.put(original, empty); // Its contents may refer to it.
    List<@Nullable Object> contents = replaceAll(Containers.contents(original));
    return empty instanceof Collection
        ? JdkShapes.fill(cast(empty), contents)
        : JdkShapes.put(cast(empty), contents);
  }

  /** For what is made from its parts, such as an {@code Optional}. */
  private Object rebuild(Object object, @Nullable Shape shape) {
    if (shape == null || shape.canChange()) {
      return object;
    }
    @Nullable Object[] parts = shape.parts().apply(object);
    List<@Nullable Object> replaced = replaceAll(parts);
    return areSame(parts, replaced) ? object : shape.builder().apply(null, replaced);
  }

  private Object rebuildRecord(Object record) {
    Class<?> type = record.getClass();
    List<Class<?>> types = new ArrayList<>();
    List<@Nullable Object> parts = new ArrayList<>();
    for (Field field : FIELDS.get(type)) {
      types.add(field.getType());
      parts.add(ReflectionUtils.getField(field, record));
    }
    List<@Nullable Object> replaced = replaceAll(parts.toArray());
    return areSame(parts.toArray(), replaced) ? record : make(type, types, replaced.toArray());
  }

  private List<@Nullable Object> replaceAll(@Nullable Object[] parts) {
    List<@Nullable Object> replaced = new ArrayList<>(parts.length);
    for (Object part : parts) {
      replaced.add(replace(part));
    }
    return replaced;
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean areSame(@Nullable Object[] parts, List<@Nullable Object> replaced) {
    for (int i = 0; i < parts.length; i++) {
      if (parts[i] != replaced.get(i)) {
        return false;
      }
    }
    return true;
  }

  @SuppressWarnings("ReferenceEquality")
  private void replaceIn(Object owner, Field field) {
    Object old = ReflectionUtils.getField(field, owner);
    Object replacement = replace(old);
    if (replacement != old) {
      ReflectionUtils.setField(field, owner, replacement);
    }
  }

  /** A transient field may lead to the node's own objects, such as a service. */
  private static boolean isProgramsOwn(Field field) {
    return (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
        && !field.getType().isPrimitive()
        && !Shapes.isJdk(field.getDeclaringClass());
  }
}

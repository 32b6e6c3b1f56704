package io.oneheap.spring.copy;

import static io.oneheap.spring.copy.Shape.cast;
import static java.util.Objects.requireNonNull;

import io.oneheap.FrameworkHooks.Classes;
import java.io.Serializable;
import java.lang.reflect.Array;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Hashtable;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.Vector;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Decides which classes can be copied, and how. A name from the heap is checked against the allowed
 * packages before its class is loaded. A refusal is an {@link IllegalArgumentException} with the
 * reason. Thread-safe.
 */
final class Shapes {
  private static final String ACCESS_ORDER = " in access order";
  private static final String VIEW = " as a view";
  private static final String CONSTANT = " as a constant";

  /** Such a collection can be shared later, so its copy must allow that too. */
  private static final String WOVEN = " of woven code";

  private static final String RUNTIME = "io.oneheap.runtime.";

  /** Follows a collection that cannot be copied. Saving it shares it, or fails. */
  private static final Shape ANY_CONTENTS =
      Shape.made(
          Collection.class,
          Containers::contents,
          parts -> {
            throw new AssertionError("No copy names this shape");
          });

  private final List<String> prefixes;
  private final ClassLoader loader;
  private final Classes classes;
  private final Map<Key, Shape> known = new ConcurrentHashMap<>();
  private final Map<String, Shape> byName = new ConcurrentHashMap<>();
  private final Set<Class<?>> ofSameOrigin = ConcurrentHashMap.newKeySet();

  private record Key(Class<?> type, String variant) {}

  Shapes(Collection<String> packages, ClassLoader loader, Classes classes) {
    this.prefixes = packages.stream().map(name -> name + ".").toList();
    this.loader = loader;
    this.classes = classes;
  }

  Shape of(Class<?> type) {
    return of(type, "");
  }

  Shape of(Object object) {
    classes.requireLoaded(object);
    Class<?> type = object.getClass();
    boolean isWoven = isOfRuntime(type) && JdkShapes.CONTAINERS.contains(type.getSuperclass());
    String maker = isWoven ? WOVEN : "";
    if (object instanceof LinkedHashMap<?, ?> map && classes.keepsAccessOrder(map)) {
      return of(type, ACCESS_ORDER + maker);
    }
    boolean follows = JdkShapes.isView(object) && !isOnlyContents(classes.wrappedBy(object));
    Shape shape = of(type, follows ? VIEW : maker);
    return OwnConstants.contain(object, shape) ? of(type, CONSTANT) : shape;
  }

  private Shape of(Class<?> type, String variant) {
    return known.computeIfAbsent(new Key(type, variant), this::classify);
  }

  /** A view keeps only its contents if what it wraps is whole, and nothing else can copy that. */
  private boolean isOnlyContents(Object wrapped) {
    Class<?> type = wrapped.getClass();
    return wrapped instanceof EnumSet
        || wrapped instanceof EnumMap
        || (isJdk(type) && (wrapped instanceof Vector || wrapped instanceof Hashtable))
        || type.getName().equals("java.util.Collections$CopiesList")
        || (!isJdk(type) && !isOfRuntime(type) && ifAny(wrapped) == null);
  }

  /** For an object that a record's constructor has made. Returns null if it cannot be watched. */
  @Nullable Shape toWatch(Object object) {
    Shape shape = ifAny(object);
    return shape == null && Containers.isContainer(object) ? ANY_CONTENTS : shape;
  }

  /** Returns whether an object is a match or leads to one, leaving out those that are skipped. */
  boolean reaches(Object start, Predicate<Object> isSkipped, Predicate<Object> match) {
    return reaches(start, this::partsOf, isSkipped, match);
  }

  static boolean reaches(
      Object start,
      Function<Object, @Nullable Object[]> partsOf,
      Predicate<Object> isSkipped,
      Predicate<Object> match) {
    Set<Object> passed = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> left = new ArrayDeque<>(List.of(start));
    for (Object object = left.poll(); object != null; object = left.poll()) {
      if (Watch.isPlain(object) || !passed.add(object) || isSkipped.test(object)) {
        continue;
      } else if (match.test(object)) {
        return true;
      }
      Arrays.stream(partsOf.apply(object)).filter(Objects::nonNull).forEach(left::add);
    }
    return false;
  }

  /** Returns none for an object that cannot be watched. */
  @Nullable Object[] partsOf(Object object) {
    Shape shape = toWatch(object);
    return shape == null ? new Object[0] : shape.parts().apply(object);
  }

  @Nullable Shape ifAny(Object object) {
    try {
      return of(object);
    } catch (IllegalArgumentException e) {
      return null;
    }
  }

  String nameOf(Shape shape) {
    requireSameOrigin(shape);
    return classes.storedName(shape.type().getTypeName()) + shape.variant();
  }

  Shape named(String name) {
    Shape shape =
        byName.computeIfAbsent(
            name, same -> of(load(typeIn(name)), name.substring(typeIn(name).length())));
    requireSameOrigin(shape);
    return shape;
  }

  private void requireSameOrigin(Shape shape) {
    if (!ofSameOrigin.contains(shape.type())) {
      classes.requireSameOrigin(shape.type());
      ofSameOrigin.add(shape.type());
    }
  }

  private static String typeIn(String name) {
    return name.split(" ", 2)[0];
  }

  boolean lacks(String name) {
    return namesNow(typeIn(name)).stream().noneMatch(this::isThere);
  }

  static boolean isOfRuntime(Class<?> type) {
    return type.getPackageName().startsWith(RUNTIME);
  }

  static boolean isJdk(Class<?> type) {
    return type.getClassLoader() == null || type.getPackageName().startsWith("java.");
  }

  /** Earlier releases stored a renamed class under the name in their own code. */
  private List<String> namesNow(String stored) {
    return Stream.concat(classes.namesNow(stored).stream(), Stream.of(stored)).distinct().toList();
  }

  private boolean isThere(String name) {
    String element = name.replace("[]", "");
    return ClassUtils.resolvePrimitiveClassName(element) != null
        || loader.getResource(element.replace('.', '/') + ".class") != null;
  }

  private Class<?> load(String stored) {
    List<String> names = namesNow(stored);
    String name =
        names.size() == 1
            ? stored
            : names.stream().filter(this::isThere).findFirst().orElse(stored);
    String element = name.replace("[]", "");
    if (element.contains(".") && !element.startsWith("java.")) {
      requireAllowed(element);
    } else if (!element.contains(".") && ClassUtils.resolvePrimitiveClassName(element) == null) {
      throw new IllegalArgumentException(element + " is in the unnamed package.");
    }
    return ClassUtils.resolveClassName(name, loader);
  }

  private void requireAllowed(String name) {
    if (prefixes.stream().noneMatch(name::startsWith)) {
      throw new IllegalArgumentException(
          "If it is safe to copy, add %s to oneheap.session.copied-packages."
              .formatted(ClassUtils.getPackageName(name)));
    }
  }

  private Shape classify(Key key) {
    Shape plain = classify(key.type);
    Class<?> type = plain.type();
    if (key.variant.isEmpty()) {
      return plain;
    } else if (key.variant.equals(VIEW) && isJdk(type)) {
      return JdkShapes.view(type, classes).called(VIEW);
    } else if (key.variant.equals(CONSTANT)) {
      return OwnConstants.shape(type).called(CONSTANT);
    } else if (key.variant.equals(WOVEN)) {
      return JdkShapes.container(type, classes.substituteFor(type)).called(WOVEN);
    } else if (key.variant.equals(ACCESS_ORDER + WOVEN)) {
      return JdkShapes.inAccessOrder(classes.substituteFor(type)).called(key.variant);
    } else if (!key.variant.equals(ACCESS_ORDER)) {
      throw new IllegalArgumentException("A later release of OneHeap has stored it.");
    }
    return (isJdk(type)
            ? JdkShapes.inAccessOrder(LinkedHashMap.class)
            : new FieldShapes(type, classes).inAccessOrder())
        .called(ACCESS_ORDER);
  }

  private Shape classify(Class<?> type) {
    if (type.isArray()) {
      return Shape.made(
              type,
              Shapes::elements,
              parts -> fill(Array.newInstance(type.componentType(), parts.size()), parts))
          .refilledBy(Shapes::fill);
    } else if (type == Class.class) {
      return Shape.text(Class.class, named -> classes.storedName(named.getTypeName()), this::load);
    } else if (isOfRuntime(type)) {
      return classify(requireNonNull(type.getSuperclass())); // A collection that woven code made.
    } else if (isReplacedByMap(type)) {
      return classify(LinkedHashMap.class);
    } else if (isJdk(type) && !Throwable.class.isAssignableFrom(type) && !type.isEnum()) {
      Shape shape = JdkShapes.of(type);
      if (shape == null) {
        throw new IllegalArgumentException("Keep its data in a class of your own.");
      }
      return shape;
    } else if (type.isHidden()
        || !(Serializable.class.isAssignableFrom(type) || isPlainData(type))) {
      throw new IllegalArgumentException("Only named classes that are Serializable are copied.");
    } else if (!isJdk(type)) {
      requireAllowed(type.getName());
    }
    return Enum.class.isAssignableFrom(type)
        ? constants(type)
        : new FieldShapes(type, classes).shape();
  }

  /** The heap itself would store just the same fields of such a class. */
  private boolean isPlainData(Class<?> type) {
    return classes.isShareable(type) && !new Fields(type, classes).hasTransients();
  }

  /** JSON parsers make such maps, for OpenID claims among others, and serialize them likewise. */
  private static boolean isReplacedByMap(Class<?> type) {
    return type.getSuperclass() == AbstractMap.class
        && !isJdk(type)
        && ReflectionUtils.findMethod(type, "writeReplace") != null;
  }

  private Shape constants(Class<?> type) {
    Class<? extends Enum<?>> declared = cast(type.isEnum() ? type : type.getSuperclass());
    List<Enum<?>> constants = List.<Enum<?>>of(declared.getEnumConstants());
    Map<String, String> stored =
        classes.storedNames(declared, constants.stream().map(Enum::name).toList());
    Map<String, Object> byStored = new HashMap<>();
    constants.forEach(constant -> byStored.put(constant.name(), constant));
    constants.forEach(constant -> byStored.put(stored.get(constant.name()), constant));
    return Shape.text(
        declared,
        constant -> requireNonNull(stored.get(constant.name())),
        name ->
            Optional.ofNullable(byStored.get(name))
                .orElseThrow(() -> new IllegalArgumentException("It has no constant " + name)));
  }

  private static @Nullable Object[] elements(Object array) {
    @Nullable Object[] elements = new Object[Array.getLength(array)];
    Arrays.setAll(elements, index -> Array.get(array, index));
    return elements;
  }

  private static Object fill(Object array, List<@Nullable Object> elements) {
    for (int i = 0; i < elements.size(); i++) {
      Array.set(array, i, elements.get(i));
    }
    return array;
  }
}

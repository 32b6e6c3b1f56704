package io.oneheap.spring.copy;

import static io.oneheap.spring.copy.Shape.cast;
import static java.util.Objects.requireNonNull;

import java.io.Serializable;
import java.lang.reflect.Array;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Decides which classes can be copied, and how. A name from the heap is checked against the allowed
 * packages before its class is loaded. A refusal is an {@link IllegalArgumentException} with the
 * reason. Thread-safe.
 */
final class Shapes {
  private final List<String> prefixes;
  private final ClassLoader loader;
  private final Map<Class<?>, Shape> known = new ConcurrentHashMap<>();

  Shapes(Collection<String> packages, ClassLoader loader) {
    this.prefixes = packages.stream().map(name -> name + ".").toList();
    this.loader = loader;
  }

  Shape of(Class<?> type) {
    return known.computeIfAbsent(type, this::classify);
  }

  Shape named(String name) {
    return of(load(name));
  }

  static boolean isJdk(Class<?> type) {
    return type.getClassLoader() == null || type.getName().startsWith("java.");
  }

  private Class<?> load(String name) {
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

  private Shape classify(Class<?> type) {
    if (type.isArray()) {
      return Shape.made(type, Shapes::elements, parts -> newArray(type.componentType(), parts));
    } else if (type == Class.class) {
      return Shape.text(Class.class, Class::getTypeName, this::load);
    } else if (type.getName().startsWith("io.oneheap.runtime.")) {
      return classify(requireNonNull(type.getSuperclass())); // A collection that woven code made.
    } else if (isReplacedByMap(type)) {
      return classify(LinkedHashMap.class);
    } else if (isJdk(type) && !Throwable.class.isAssignableFrom(type) && !type.isEnum()) {
      Shape shape = JdkShapes.of(type);
      if (shape == null) {
        throw new IllegalArgumentException("Keep its data in a class of your own.");
      }
      return shape;
    } else if (type.isHidden() || !Serializable.class.isAssignableFrom(type)) {
      throw new IllegalArgumentException("Only named classes that are Serializable are copied.");
    } else if (!isJdk(type)) {
      requireAllowed(type.getName());
    }
    return Enum.class.isAssignableFrom(type) ? constants(type) : FieldShapes.of(type);
  }

  /** JSON parsers make such maps, for OpenID claims among others, and serialize them likewise. */
  private static boolean isReplacedByMap(Class<?> type) {
    return type.getSuperclass() == AbstractMap.class
        && !isJdk(type)
        && ReflectionUtils.findMethod(type, "writeReplace") != null;
  }

  private static Shape constants(Class<?> type) {
    Class<? extends Enum<?>> declared = cast(type.isEnum() ? type : type.getSuperclass());
    return Shape.text(
        declared,
        Enum::name,
        name ->
            Arrays.stream(declared.getEnumConstants())
                .filter(constant -> constant.name().equals(name))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("It has no constant " + name)));
  }

  private static @Nullable Object[] elements(Object array) {
    @Nullable Object[] elements = new Object[Array.getLength(array)];
    Arrays.setAll(elements, index -> Array.get(array, index));
    return elements;
  }

  private static Object newArray(Class<?> component, List<@Nullable Object> elements) {
    Object array = Array.newInstance(component, elements.size());
    for (int i = 0; i < elements.size(); i++) {
      Array.set(array, i, elements.get(i));
    }
    return array;
  }
}

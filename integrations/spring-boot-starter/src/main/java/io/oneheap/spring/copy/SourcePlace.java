package io.oneheap.spring.copy;

import java.lang.reflect.Executable;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where an anonymous or a local class stands in its outer class. The compiler numbers such classes,
 * so an edit can give a stored one's name to another. This serves copies from before the heap
 * recorded their classes' origins.
 */
record SourcePlace(Class<?> outer, String name) {
  private static final String INITIALIZER = "an initializer";

  /** Returns null for any other class. */
  static @Nullable SourcePlace of(Class<?> type) {
    if (!type.isAnonymousClass() && !type.isLocalClass()) {
      return null;
    }
    Executable code =
        type.getEnclosingMethod() != null
            ? type.getEnclosingMethod()
            : type.getEnclosingConstructor();
    return new SourcePlace(type.getEnclosingClass(), code == null ? INITIALIZER : nameOf(code));
  }

  /**
   * Throws {@link IllegalArgumentException} if a copy was made in another place that still exists.
   * One that is gone may only have been renamed.
   */
  void requireSame(@Nullable Object stored) {
    if (!name.equals(stored) && (INITIALIZER.equals(stored) || hasCodeNamed(stored))) {
      throw new IllegalArgumentException(
          ("The compiler has given that name to a class in %s, and the copy's was in %s. Add new"
                  + " anonymous classes below the stored ones, or use named classes.")
              .formatted(name, stored));
    }
  }

  private boolean hasCodeNamed(@Nullable Object stored) {
    return Stream.<Executable>concat(
            Stream.of(outer.getDeclaredMethods()), Stream.of(outer.getDeclaredConstructors()))
        .anyMatch(code -> !code.isSynthetic() && nameOf(code).equals(stored));
  }

  private static String nameOf(Executable code) {
    return Arrays.stream(code.getParameterTypes())
        .map(Class::getSimpleName)
        .collect(Collectors.joining(", ", code.getName() + "(", ")"));
  }
}

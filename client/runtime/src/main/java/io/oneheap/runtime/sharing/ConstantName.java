package io.oneheap.runtime.sharing;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.Renames;
import io.oneheap.runtime.types.Kinds;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The heap names a constant by its first class and its first field. A line of the renames may give
 * just the field, or both for a constant that has moved.
 */
final class ConstantName {
  private ConstantName() {}

  static List<String> of(Class<?> declarer, String field) {
    return of(declarer, field, Installation.get().renames());
  }

  private static List<String> of(Class<?> declarer, String field, Renames renames) {
    String first = Objects.requireNonNullElse(renames.ofMember(declarer, field), field);
    int mark = first.indexOf('#');
    return mark < 0
        ? List.of(Kinds.heapNameOf(declarer), first)
        : List.of(first.substring(0, mark), first.substring(mark + 1));
  }

  static String howToMove(Class<?> declarer, String field) {
    return "Move the constant to a class of its own, and list NEW_CLASS#%s = %s in %s."
        .formatted(field, String.join("#", of(declarer, field)), Renames.FILE);
  }

  /** Returns the static field that has this name in the heap. */
  static Optional<Field> fieldOf(List<String> name) {
    Installation installation = Installation.get();
    Renames renames = installation.renames();
    Stream<Field> moved =
        renames.classesWithMember(String.join("#", name)).stream()
            .flatMap(className -> staticFields(() -> installation.loadNamed(className)));
    return Stream.concat(moved, staticFields(() -> installation.load(name.get(0))))
        .filter(field -> of(field.getDeclaringClass(), field.getName(), renames).equals(name))
        .findFirst();
  }

  private static Stream<Field> staticFields(Supplier<Class<?>> load) {
    try {
      Class<?> declarer = load.get();
      return Installation.get().packages().contain(declarer)
          ? Arrays.stream(declarer.getDeclaredFields())
              .filter(field -> Modifier.isStatic(field.getModifiers()))
          : Stream.empty();
    } catch (UnshareableException | LinkageError absent) {
      return Stream.empty();
    }
  }
}

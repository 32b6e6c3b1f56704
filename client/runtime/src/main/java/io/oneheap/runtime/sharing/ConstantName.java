package io.oneheap.runtime.sharing;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.MemberLines;
import io.oneheap.runtime.jvm.Packages;
import io.oneheap.runtime.jvm.Renames;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.spi.Woven;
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
  /** By class loader, since reading them for each constant would slow a program's start. */
  private static final WeakIdentityMap<Renames> RENAMES = new WeakIdentityMap<>(gone -> {});

  private ConstantName() {}

  /**
   * Returns the name as one text. A flaw in the renames must not fail an initializer, and is
   * reported when the heap is used. A library's initializer may be part of the loader's search.
   */
  static String textOf(Class<?> declarer, String field) {
    String present = declarer.getName() + "#" + field;
    if (!Installation.exists() || !Installation.get().packages().contain(declarer)) {
      return present;
    }
    Object loader = Objects.requireNonNullElse(declarer.getClassLoader(), Object.class);
    Renames renames = RENAMES.get(loader);
    if (renames == null) {
      try {
        renames = Installation.get().renames();
      } catch (RuntimeException flawed) {
        return present;
      }
      RENAMES.putIfAbsent(loader, renames);
    }
    return renames.ofStaticField(declarer, field);
  }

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

  static boolean isListedAsShared(Class<?> declarer, String field) {
    return MemberLines.say(Woven.FIELDS_FILE, declarer, field, "shared");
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
      return Packages.isReserved(declarer.getName().replace('.', '/'))
          ? Stream.empty()
          : Arrays.stream(declarer.getDeclaredFields())
              .filter(field -> Modifier.isStatic(field.getModifiers()));
    } catch (UnshareableException | LinkageError absent) {
      return Stream.empty();
    }
  }
}

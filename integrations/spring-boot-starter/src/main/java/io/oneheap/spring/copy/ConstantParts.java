package io.oneheap.spring.copy;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ReflectionUtils;

/**
 * Tells whether anything in a static constant can change, which a copy of it would not follow. A
 * principal's roles mostly lie behind a read-only view, or in a list that Spring Security has made.
 * Such a container counts as fixed, but the program's objects in it are judged.
 */
record ConstantParts(Shapes shapes, Predicate<Object> isShared) {
  /** All that can change in it is that a login erases its password. */
  private static final String USER = "org.springframework.security.core.userdetails.User";

  boolean canChangeIn(Object constant) {
    return Shapes.reaches(constant, this::partsOf, this::isSkipped, this::canChange);
  }

  private boolean isSkipped(Object part) {
    return isShared.test(part) || part instanceof Enum || part.getClass().getName().equals(USER);
  }

  private static boolean isFixedContainer(Object part) {
    return JdkShapes.isView(part)
        || (Containers.isContainer(part)
            && Stream.of(Containers.contents(part)).anyMatch(ConstantParts::isSecuritys));
  }

  private static boolean isSecuritys(@Nullable Object part) {
    return part != null && Copier.isSecuritys(part);
  }

  private @Nullable Object[] partsOf(Object part) {
    if (isFixedContainer(part)) {
      return Stream.of(Containers.contents(part)).filter(it -> !isSecuritys(it)).toArray();
    }
    return shapes.toWatch(part) != null
        ? shapes.partsOf(part)
        : fieldsOf(part).stream().map(field -> ReflectionUtils.getField(field, part)).toArray();
  }

  private boolean canChange(Object part) {
    if (isFixedContainer(part)) {
      return false;
    }
    Shape shape = shapes.ifAny(part);
    if (shape != null) {
      return shape.canChange();
    } else if (Containers.isContainer(part)) {
      return Containers.isOpenToChange(part.getClass());
    }
    return part.getClass().getPackageName().equals("java.util.concurrent.atomic")
        || fieldsOf(part).stream().anyMatch(field -> !Modifier.isFinal(field.getModifiers()));
  }

  /** For a part that cannot be copied. It would be shared, and the copy's monitor guard nothing. */
  private static List<Field> fieldsOf(Object part) {
    List<Field> fields = new ArrayList<>();
    Class<?> type = part.getClass();
    for (; !Shapes.isJdk(type); type = requireNonNull(type.getSuperclass())) {
      for (Field field : type.getDeclaredFields()) {
        if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
            && field.trySetAccessible()) {
          fields.add(field);
        }
      }
    }
    return fields;
  }
}

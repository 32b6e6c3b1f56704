package io.oneheap.runtime.types;

import io.oneheap.runtime.spi.Woven;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Tells from its {@link Woven} mark which of a class's fields are shared. */
public final class WovenFields {
  private WovenFields() {}

  /** Returns a field's number, or -1 if it never lives in a slot. */
  public static int numberOf(Field field) {
    Woven woven = field.getDeclaringClass().getAnnotation(Woven.class);
    int index = woven == null ? -1 : Arrays.asList(woven.fields()).indexOf(field.getName());
    return woven == null || index < 0 ? -1 : woven.firstNumber() + index;
  }

  /** Returns the shared fields that a class itself declares, by number. */
  public static List<Field> declaredIn(Class<?> declarer) {
    return Arrays.stream(declarer.getDeclaredFields())
        .filter(field -> numberOf(field) >= 0)
        .sorted((a, b) -> numberOf(a) - numberOf(b))
        .toList();
  }

  /** Tells whether a class is a collection, or shares a transient array as they do. */
  public static boolean isContainer(Class<?> type) {
    for (Class<?> each = type; each != null; each = each.getSuperclass()) {
      if (declaredIn(each).stream()
          .anyMatch(
              field -> Modifier.isTransient(field.getModifiers()) && field.getType().isArray())) {
        return true;
      }
    }
    return Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type);
  }
}

package io.oneheap.runtime.fields;

import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.spi.Catalog;
import io.oneheap.runtime.spi.Kind;
import io.oneheap.runtime.spi.Woven;
import io.oneheap.runtime.types.JdkState;
import io.oneheap.runtime.types.WovenFields;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The classes that have a {@link Layout}, and why some of their kind cannot be shared. */
public final class LayoutCatalog implements Catalog {
  /** The fields of these cache views, or count changes for this node's iterators. */
  private static final Set<Class<?>> STATELESS_BASES =
      Set.of(AbstractMap.class, AbstractList.class);

  @Override
  public @Nullable Kind kindOf(Class<?> type) {
    JdkState state = stateOf(type);
    return state == null ? null : new Layout(type, state);
  }

  private static @Nullable JdkState stateOf(Class<?> type) {
    if (!isWoven(type)) {
      return JdkState.of(type);
    }
    Class<?> base = type;
    while (!JdkState.isJdk(base)) {
      base = base.getSuperclass();
    }
    return Objects.requireNonNullElse(JdkState.inheritedFrom(base), JdkState.NONE);
  }

  @Override
  public @Nullable String flawOf(Class<?> javaClass) {
    JdkState state = stateOf(javaClass);
    if (state == null) {
      return null;
    }
    for (Class<?> each = javaClass; each != null; each = each.getSuperclass()) {
      if (each == state.type || STATELESS_BASES.contains(each)) {
        break;
      }
      List<Field> shared = WovenFields.declaredIn(each);
      boolean woven = each.isAnnotationPresent(Woven.class);
      for (Field field : each.getDeclaredFields()) {
        int modifiers = field.getModifiers();
        if (Modifier.isStatic(modifiers) || (woven && isLocal(field))) {
          continue;
        }
        String label = each.getName() + "." + field.getName();
        if (!shared.contains(field)) {
          return "It has the field "
              + label
              + ", which the agent has not woven. Add that class's package to the agent's"
              + " packages= option or, for a JDK class, keep one in a field instead of extending it.";
        }
      }
      String locking = woven ? null : synchronizedMethodOf(each);
      if (locking != null) {
        return "It inherits the synchronized method "
            + locking
            + ", which would lock only this node's instance. Add that class's package to the"
            + " agent's packages= option or, for a JDK class, do not extend it.";
      }
    }
    return state.flaw();
  }

  private static boolean isLocal(Field field) {
    return Modifier.isTransient(field.getModifiers())
        || List.of(field.getDeclaringClass().getAnnotation(Woven.class).localFields())
            .contains(field.getName());
  }

  private static @Nullable String synchronizedMethodOf(Class<?> declarer) {
    return Arrays.stream(declarer.getDeclaredMethods())
        .filter(
            method ->
                Modifier.isSynchronized(method.getModifiers())
                    && !Modifier.isStatic(method.getModifiers()))
        .map(method -> declarer.getName() + "." + method.getName())
        .findFirst()
        .orElse(null);
  }

  private static boolean isWoven(Class<?> type) {
    return Installation.get().packages().contain(type) && type.isAnnotationPresent(Woven.class);
  }
}

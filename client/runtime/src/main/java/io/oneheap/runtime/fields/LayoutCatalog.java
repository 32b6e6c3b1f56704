package io.oneheap.runtime.fields;

import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.spi.Catalog;
import io.oneheap.runtime.spi.Kind;
import io.oneheap.runtime.spi.Woven;
import io.oneheap.runtime.types.WovenFields;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The woven classes of the agent's packages, and why some of them cannot be shared. */
public final class LayoutCatalog implements Catalog {
  @Override
  public @Nullable Kind kindOf(Class<?> type) {
    return isWoven(type) ? new Layout(type) : null;
  }

  @Override
  public @Nullable String flawOf(Class<?> javaClass) {
    if (!isWoven(javaClass)) {
      return null;
    }
    for (Class<?> each = javaClass; each != null; each = each.getSuperclass()) {
      if (Layout.JDK_BASES.contains(each)) {
        break;
      }
      List<Field> shared = WovenFields.declaredIn(each);
      boolean woven = each.isAnnotationPresent(Woven.class);
      for (Field field : each.getDeclaredFields()) {
        int modifiers = field.getModifiers();
        if (Modifier.isStatic(modifiers) || (woven && Modifier.isTransient(modifiers))) {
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
    return null;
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

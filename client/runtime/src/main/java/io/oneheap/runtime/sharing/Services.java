package io.oneheap.runtime.sharing;

import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.JdkInternals;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gives {@link MonitorNames} to a service, and to the locks in its fields. Not for programs. */
public final class Services {
  private Services() {}

  /** Does nothing for an object from outside the named packages, or a shared one. */
  public static void add(String name, Object service) {
    if (!isProgramsOwn(service.getClass()) || Shared.handleOf(service) != null) {
      return;
    }
    MonitorNames.give(service, MonitorNames.SERVICES, name);
    for (Class<?> type = service.getClass(); isProgramsOwn(type); type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())
            && !field.isSynthetic()
            && !field.getType().isPrimitive()) {
          addPart(name + "." + field.getName(), JdkInternals.get(service, field));
        }
      }
    }
  }

  /** A part that several services have keeps its first name, and so does another service. */
  private static void addPart(String name, @Nullable Object part) {
    if (part == null || !mayBeLock(part) || Shared.handleOf(part) != null) {
      return;
    }
    if (!MonitorNames.hasGivenName(part)) {
      MonitorNames.give(part, MonitorNames.SERVICES, name);
    }
    if (part instanceof Object[] stripes) {
      for (int i = 0; i < stripes.length; i++) {
        if (stripes[i] != null && stripes[i].getClass() == Object.class) {
          addPart(name + "[" + i + "]", stripes[i]);
        }
      }
    }
  }

  /** Any other object, such as a stream or a connection, is locked for its own sake. */
  private static boolean mayBeLock(Object part) {
    return part.getClass() == Object.class
        || part.getClass().isArray()
        || part instanceof Collection
        || part instanceof Map
        || isProgramsOwn(part.getClass());
  }

  private static boolean isProgramsOwn(Class<?> type) {
    return Installation.get().packages().contain(type);
  }
}

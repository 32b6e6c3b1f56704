package io.oneheap.runtime.sharing;

import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.jvm.Renames;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/** Gives {@link MonitorNames} to a service, and to the locks in its fields. Not for programs. */
public final class Services {
  private static final Set<Class<?>> CLASSES =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private Services() {}

  /** Does nothing for a shared object, or a library's that can be no lock of the program's. */
  public static void add(String name, Object service) {
    if (!isProgramsOwn(service.getClass()) || Shared.handleOf(service) != null) {
      addPart(name, service);
      return;
    }
    SharedCode.meetFieldsOf(service);
    CLASSES.add(service.getClass());
    StoredServices.expect(service.getClass());
    MonitorNames.giveToService(service, name);
    Renames renames = Installation.get().renames();
    for (Class<?> type = service.getClass(); isProgramsOwn(type); type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())
            && !field.isSynthetic()
            && !field.getType().isPrimitive()) {
          addField(name, field, JdkInternals.get(service, field), renames);
        }
      }
    }
  }

  /** Keeps an object's monitor on its node, even if a service has it in a field. */
  public static void keepLocal(Object object) {
    MonitorNames.withhold(object);
  }

  static List<Class<?>> classes() {
    return List.copyOf(CLASSES);
  }

  private static void addField(
      String service, Field field, @Nullable Object part, Renames renames) {
    addPart(service + "." + field.getName(), part);
    String first = renames.ofMember(field.getDeclaringClass(), field.getName());
    if (first != null) {
      addPart(service + "." + first, part);
    }
  }

  private static void addPart(String name, @Nullable Object part) {
    if (part == null || !mayBeLock(part) || Shared.handleOf(part) != null) {
      return;
    }
    MonitorNames.giveToPart(part, name);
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

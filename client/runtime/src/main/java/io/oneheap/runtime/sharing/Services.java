package io.oneheap.runtime.sharing;

import static io.oneheap.runtime.sharing.MonitorNames.SERVICES;
import static io.oneheap.runtime.sharing.MonitorNames.STATICS;

import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.jvm.Renames;
import io.oneheap.runtime.spi.HasJdkTwin;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Gives {@link MonitorNames} to a service, to what a static field holds, and to the locks in their
 * fields. Not for programs.
 */
public final class Services {
  private static final Set<Class<?>> CLASSES =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private Services() {}

  /** Does nothing for a shared object, or a library's that can be no lock of the program's. */
  public static void add(String name, Object service) {
    if (!isProgramsOwn(service.getClass()) || Shared.handleOf(service) != null) {
      addPart(name, SERVICES, service);
      return;
    }
    SharedCode.meetFieldsOf(service);
    CLASSES.add(service.getClass());
    StoredServices.expect(service.getClass());
    MonitorNames.giveToService(service, name);
    addFields(name, SERVICES, service);
  }

  /** Precedes a static initializer's store. An object of the program's may be a singleton. */
  @SuppressWarnings("EmptyCatch")
  public static void addStatic(@Nullable Object value, Class<?> declarer, String field) {
    if (value == null || !Installation.exists() || !mayBeLock(value) || !isProgramsOwn(declarer)) {
      return;
    }
    String first = Installation.get().renames().ofStaticField(declarer, field).replace('#', '.');
    for (String name : new TreeSet<>(List.of(declarer.getName() + "." + field, first))) {
      if (!(value instanceof Enum)) { // It has that name already.
        addPart(name, STATICS, value);
      }
      try {
        if (!value.getClass().isHidden()
            && !value.getClass().isRecord()
            && Shared.handleOf(value) == null) {
          SharedCode.meetFieldsOf(value);
          addFields(name, STATICS, value);
        }
      } catch (LinkageError e) {
        // A field's class is optional, and missing.
      }
    }
  }

  private static void addFields(String name, int sort, Object service) {
    Renames renames = Installation.get().renames();
    for (Class<?> type = service.getClass(); isProgramsOwn(type); type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())
            && !field.isSynthetic()
            && !field.getType().isPrimitive()) {
          addField(name, sort, field, JdkInternals.get(service, field), renames);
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
      String service, int sort, Field field, @Nullable Object part, Renames renames) {
    addPart(service + "." + field.getName(), sort, part);
    String first = renames.ofMember(field.getDeclaringClass(), field.getName());
    if (first != null) {
      addPart(service + "." + first, sort, part);
    }
  }

  private static void addPart(String name, int sort, @Nullable Object part) {
    if (part == null || !mayBeLock(part) || Shared.handleOf(part) != null) {
      return;
    }
    Object plainLock = plainLockOf(part);
    MonitorNames.giveToPart(part, sort, name);
    if (plainLock != null) {
      MonitorNames.giveToPart(plainLock, sort, name + ".lock()");
    }
    if (part instanceof Object[] stripes) {
      for (int i = 0; i < stripes.length; i++) {
        if (stripes[i] != null
            && (stripes[i].getClass() == Object.class || plainLockOf(stripes[i]) != null)) {
          addPart(name + "[" + i + "]", sort, stripes[i]);
        }
      }
    }
  }

  private static @Nullable Object plainLockOf(Object part) {
    return part instanceof ReentrantLock && part instanceof HasJdkTwin lock
        ? lock.oneheapJdkTwin()
        : null;
  }

  /** Any other object, such as a stream or a connection, is locked for its own sake. */
  private static boolean mayBeLock(Object part) {
    return part.getClass() == Object.class
        || part.getClass().isArray()
        || part instanceof Collection
        || part instanceof Map
        || plainLockOf(part) != null
        || isProgramsOwn(part.getClass());
  }

  private static boolean isProgramsOwn(Class<?> type) {
    return Installation.get().packages().contain(type);
  }
}

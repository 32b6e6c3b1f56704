package io.oneheap.runtime.fields;

import io.oneheap.UnshareableException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Optional;

/**
 * An entity that Hibernate has enhanced is its own proxy. Only a transient interceptor knows which
 * of its fields are yet to be loaded, and with none Hibernate takes their nulls for the truth.
 */
public final class LazyEntities {
  private static final ClassValue<Optional<Method>> INTERCEPTOR_GETTERS =
      new ClassValue<>() {
        @Override
        protected Optional<Method> computeValue(Class<?> type) {
          return Arrays.stream(type.getInterfaces()).anyMatch(LazyEntities::isInterceptable)
              ? publicMethod(type, "$$_hibernate_getInterceptor")
              : Optional.<Class<?>>ofNullable(type.getSuperclass()).flatMap(this::get);
        }
      };

  private LazyEntities() {}

  /** Throws if an object is such an entity, and some of its fields are only in the database. */
  public static void requireLoaded(Object instance) {
    Object interceptor =
        INTERCEPTOR_GETTERS.get(instance.getClass()).map(each -> call(each, instance)).orElse(null);
    // A reference's interceptor answers the second question only until it is initialised.
    if (interceptor != null
        && !affirms(interceptor, "isInitialized")
        && affirms(interceptor, "hasAnyUninitializedAttributes")) {
      throw new UnshareableException(
          "Hibernate has not loaded all of this entity's fields, and other nodes would take them"
              + " for empty. Store its id or a DTO, or first call Hibernate.initialize and read"
              + " each lazy attribute.");
    }
  }

  private static boolean isInterceptable(Class<?> type) {
    return type.getSimpleName().equals("PersistentAttributeInterceptable");
  }

  private static boolean affirms(Object interceptor, String question) {
    return publicMethod(interceptor.getClass(), question)
        .map(method -> call(method, interceptor))
        .filter(Boolean.TRUE::equals)
        .isPresent();
  }

  private static Optional<Method> publicMethod(Class<?> type, String name) {
    return Arrays.stream(type.getMethods())
        .filter(method -> method.getName().equals(name) && method.getParameterCount() == 0)
        .findAny();
  }

  private static Object call(Method method, Object target) {
    try {
      method.trySetAccessible();
      return method.invoke(target);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot call " + method, e);
    }
  }
}

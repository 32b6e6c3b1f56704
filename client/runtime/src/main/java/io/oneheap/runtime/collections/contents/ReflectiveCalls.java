package io.oneheap.runtime.collections.contents;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reflective calls that fail as direct ones would. */
public final class ReflectiveCalls {
  private ReflectiveCalls() {}

  public static @Nullable Object invoke(
      @Nullable Object target, Method method, @Nullable Object @Nullable ... arguments) {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw causeOf(e);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot call " + method, e);
    }
  }

  /** Calls a method with no parameters that a later JDK has added to {@code type}. */
  @SuppressWarnings("TypeParameterUnusedInFormals")
  public static <T> T invoke(Object target, Class<?> type, String name) {
    try {
      return Contents.cast(invoke(target, type.getMethod(name)));
    } catch (NoSuchMethodException e) {
      throw new LinkageError("cannot call " + name, e);
    }
  }

  public static Object construct(Constructor<?> constructor, Object... arguments) {
    try {
      return constructor.newInstance(arguments);
    } catch (InvocationTargetException e) {
      throw causeOf(e);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot call " + constructor, e);
    }
  }

  public static Constructor<?> constructor(Class<?> type, Class<?>... parameters) {
    try {
      return type.getConstructor(parameters);
    } catch (NoSuchMethodException e) {
      throw new LinkageError("cannot create a " + type.getName(), e);
    }
  }

  /** A program's function may throw a checked exception that it does not declare. */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  private static <T extends Throwable> RuntimeException causeOf(InvocationTargetException e)
      throws T {
    throw (T) Objects.requireNonNull(e.getCause());
  }
}

package io.oneheap.runtime.shipping;

import io.oneheap.runtime.sharing.Shared;
import java.lang.reflect.Array;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Collections;
import java.util.Date;
import java.util.Formattable;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Renders the arguments of a call on an outlet, so that they show what they did in the section.
 * Numbers and times stay as they are, since a format may apply to them. An array becomes a list,
 * and so does a supplier.
 */
final class OutletArguments {
  private OutletArguments() {}

  static boolean isLevel(Class<?> type) {
    return type.getSimpleName().equals("Level");
  }

  private static boolean isSupplier(Class<?> type) {
    return type.getSimpleName().equals("Supplier");
  }

  /** Takes the parameter's type. Each library has its own way with an argument that throws. */
  static @Nullable Object render(
      Class<?> type, @Nullable Object value, OutletType outlet, Body body) {
    try {
      return renderAs(type, value, outlet, body);
    } catch (RuntimeException e) {
      throw body.trap("logs an argument that throws " + e);
    }
  }

  private static @Nullable Object renderAs(
      Class<?> type, @Nullable Object value, OutletType outlet, Body body) {
    if (type.isPrimitive() || type == String.class || type == Throwable.class) {
      return value;
    } else if (value == null) {
      if (type == Object.class && outlet != OutletType.SYSTEM_LOGGER) {
        return null;
      }
      throw body.trap("gives a logger or a meter a null, which it may refuse");
    } else if (type == Object.class || type == CharSequence.class) {
      return renderObject(value, outlet, body);
    } else if (type == Duration.class || type == TimeUnit.class) {
      return value;
    } else if (isLevel(type)) {
      return value.toString();
    } else if (isSupplier(type)) {
      Object result = OutletCall.invoke(OutletCall.methodOf(type, "get"), value);
      return Collections.singletonList(renderAs(Object.class, result, outlet, body));
    } else if (value instanceof Object[] array) {
      List<@Nullable Object> elements = new ArrayList<>(array.length);
      for (Object element : unshared(array, body)) {
        elements.add(renderAs(type.getComponentType(), element, outlet, body));
      }
      return elements;
    }
    throw body.trap("gives a logger or a meter a " + type.getName());
  }

  private static @Nullable Object renderObject(Object value, OutletType outlet, Body body) {
    String home = value.getClass().getPackageName();
    if (value.getClass().isArray()) {
      if (outlet.isJdks() || value instanceof Object[]) {
        throw body.trap("logs a " + value.getClass().getTypeName());
      }
      String nested = Arrays.deepToString(new Object[] {unshared(value, body)});
      return nested.substring(1, nested.length() - 1);
    } else if (Shared.isSlotValue(value) || home.equals("java.math") || home.equals("java.time")) {
      return value;
    } else if (value instanceof Throwable) {
      return unshared(value, body);
    } else if (value instanceof AtomicInteger || value instanceof AtomicLong) {
      return ((Number) value).longValue();
    } else if (value instanceof Number
        || value instanceof Date
        || value instanceof Calendar
        || value instanceof Formattable) {
      throw body.trap("logs a " + value.getClass().getName() + ", which has formats of its own");
    }
    Traps.printing(value);
    return value.toString();
  }

  /** Only woven code sees what a shared array holds. */
  private static <T> T unshared(T value, Body body) {
    if (Shared.handleOf(value) != null) {
      throw body.trap("logs a shared " + value.getClass().getTypeName());
    }
    return value;
  }

  /** Turns what {@link #render} gave into an argument of the parameter's type. */
  static @Nullable Object restore(Class<?> type, @Nullable Object rendered) {
    if (rendered instanceof String name && isLevel(type)) {
      try {
        return type.getField(name).get(null);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError(type + " has no " + name, e);
      }
    }
    if (!(rendered instanceof List<?> list)) {
      return rendered;
    }
    if (isSupplier(type)) {
      return Proxy.newProxyInstance(
          type.getClassLoader(),
          new Class<?>[] {type},
          (proxy, method, arguments) ->
              method.getName().equals("get") ? list.get(0) : method.invoke(list, arguments));
    }
    Object array = Array.newInstance(type.getComponentType(), list.size());
    for (int i = 0; i < list.size(); i++) {
      Array.set(array, i, restore(type.getComponentType(), list.get(i)));
    }
    return array;
  }
}

package io.oneheap.runtime.shipping;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.oneheap.runtime.types.StableHash;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.UndeclaredThrowableException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A recorded call on an outlet.
 *
 * @param arguments as {@link OutletArguments} has rendered them
 */
record OutletCall(Method method, List<@Nullable Object> arguments) {
  private static final Map<Method, Long> KEYS = new ConcurrentHashMap<>();
  private static final ClassValue<Map<Long, Method>> METHODS =
      new ClassValue<>() {
        @Override
        protected Map<Long, Method> computeValue(Class<?> type) {
          Map<Long, Method> methods = new HashMap<>();
          for (Method method : type.getMethods()) {
            methods.put(keyOf(method), method);
          }
          return methods;
        }
      };

  // What precedes an argument in an answer. A list has its size there.
  private static final int VALUE = -1;
  private static final int THROWN = -2;

  private static long keyOf(Method method) {
    return StableHash.ofText(method.getName() + Arrays.toString(method.getParameterTypes()));
  }

  static Method methodOf(Class<?> type, String name, Class<?>... parameters) {
    try {
      return type.getMethod(name, parameters);
    } catch (NoSuchMethodException e) {
      throw new LinkageError(type + " has no " + name + " method", e);
    }
  }

  /** Throws what the method throws. */
  static @Nullable Object invoke(Method method, Object receiver, @Nullable Object... arguments) {
    try {
      return method.invoke(receiver, arguments);
    } catch (InvocationTargetException | IllegalAccessException e) {
      if (e.getCause() instanceof RuntimeException thrown) {
        throw thrown;
      } else if (e.getCause() instanceof Error thrown) {
        throw thrown;
      }
      throw new UndeclaredThrowableException(e);
    }
  }

  @Nullable Object makeOn(Object outlet) {
    Class<?>[] types = method.getParameterTypes();
    @Nullable Object[] actual = new Object[types.length];
    for (int i = 0; i < types.length; i++) {
      actual[i] = OutletArguments.restore(types[i], arguments.get(i));
    }
    return invoke(method, outlet, actual);
  }

  /** Returns it much as the program has written it, with the arguments' values. */
  String describe() {
    return arguments.stream()
        .map(String::valueOf)
        .collect(joining(", ", method.getName() + "(", ")"));
  }

  void packInto(List<@Nullable Object> answer, Parcel parcel, Site site) throws Parcel.CannotSend {
    answer.add(parcel.plain(KEYS.computeIfAbsent(method, OutletCall::keyOf)));
    pack(arguments, answer, parcel, site);
  }

  private static void pack(
      @Nullable Object value, List<@Nullable Object> answer, Parcel parcel, Site site)
      throws Parcel.CannotSend {
    if (value instanceof List<?> list) {
      answer.add(parcel.plain(list.size()));
      for (Object element : list) {
        pack(element, answer, parcel, site);
      }
    } else if (value instanceof Throwable thrown) {
      answer.add(parcel.plain(THROWN));
      answer.add(Thrown.pack(thrown, parcel, site));
    } else {
      answer.add(parcel.plain(VALUE));
      answer.add(value instanceof String ? parcel.plain(value) : parcel.pack(value));
    }
  }

  /** Takes the type on which the call is made. */
  static OutletCall unpack(
      Class<?> type, Iterator<@Nullable Object> answer, Parcel parcel, Site site) {
    Method method = requireNonNull(METHODS.get(type).get((Long) answer.next()));
    return new OutletCall(method, unpackList(nextInt(answer), answer, parcel, site));
  }

  private static List<@Nullable Object> unpackList(
      int size, Iterator<@Nullable Object> answer, Parcel parcel, Site site) {
    List<@Nullable Object> values = new ArrayList<>(size);
    while (values.size() < size) {
      int mark = nextInt(answer);
      if (mark == THROWN) {
        values.add(Thrown.unpack(answer.next(), parcel, site));
      } else if (mark == VALUE) {
        Object packed = answer.next();
        values.add(packed instanceof String ? packed : parcel.unpack(packed));
      } else {
        values.add(unpackList(mark, answer, parcel, site));
      }
    }
    return values;
  }

  static int nextInt(Iterator<@Nullable Object> answer) {
    return (Integer) requireNonNull(answer.next());
  }
}

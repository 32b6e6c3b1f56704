package io.oneheap.systemtests.atomics;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Serializable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BinaryOperator;
import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;

/** Calls each public method of this JDK's atomic classes, by reflection, which is not woven. */
final class EveryMethod {
  record Outcome(String method, Object result, String valueAfter) implements Serializable {}

  private EveryMethod() {}

  static Object[] newAtomics() {
    LongAdder adder = new LongAdder();
    adder.add(7);
    return new Object[] {
      new AtomicInteger(7),
      new AtomicLong(7),
      new AtomicBoolean(true),
      new AtomicReference<>("seven"),
      adder
    };
  }

  static List<Outcome> call(Object[] atomics, long seed) throws ReflectiveOperationException {
    Random random = new Random(seed);
    List<Outcome> log = new ArrayList<>();
    for (Object atomic : atomics) {
      List<Method> methods =
          Arrays.stream(atomic.getClass().getMethods())
              .filter(each -> each.getDeclaringClass() != Object.class)
              .filter(each -> !Modifier.isStatic(each.getModifiers()))
              .sorted(Comparator.comparing(Method::toString))
              .toList();
      assertThat(methods).hasSizeGreaterThan(10);
      for (Method method : methods) {
        log.add(call(atomic, method, random, false));
        log.add(call(atomic, method, random, true));
      }
    }
    return log;
  }

  private static Outcome call(Object atomic, Method method, Random random, boolean expectCurrent)
      throws ReflectiveOperationException {
    Object[] arguments =
        Arrays.stream(method.getParameterTypes()).map(type -> argument(type, random)).toArray();
    boolean matches = expectCurrent && method.getName().contains("ompareAnd");
    if (matches) {
      arguments[0] = atomic.getClass().getMethod("get").invoke(atomic);
    }
    Object result = method.invoke(atomic, arguments);
    while (matches && method.getName().startsWith("weak") && result.equals(false)) {
      result = method.invoke(atomic, arguments); // The JDK's may fail for no reason.
    }
    return new Outcome(method.toString(), result, atomic.toString());
  }

  private static Object argument(Class<?> type, Random random) {
    int number = random.nextInt();
    return switch (type.getSimpleName()) {
      case "int" -> number;
      case "long" -> random.nextLong();
      case "boolean" -> number < 0;
      case "Object" -> "text " + number;
      case "IntUnaryOperator" -> (IntUnaryOperator) old -> old * number + 1;
      case "IntBinaryOperator" -> (IntBinaryOperator) (old, given) -> old - given;
      case "LongUnaryOperator" -> (LongUnaryOperator) old -> old * number + 1;
      case "LongBinaryOperator" -> (LongBinaryOperator) (old, given) -> old - given;
      case "UnaryOperator" -> (UnaryOperator<Object>) old -> old + "!";
      case "BinaryOperator" -> (BinaryOperator<Object>) (old, given) -> old + "," + given;
      default -> throw new AssertionError("No argument for a " + type);
    };
  }
}

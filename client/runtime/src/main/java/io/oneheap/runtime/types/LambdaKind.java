package io.oneheap.runtime.types;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.OtherVersion;
import io.oneheap.runtime.jvm.PrivateFields;
import io.oneheap.runtime.spi.Catalog;
import io.oneheap.runtime.spi.ExecutorThread;
import io.oneheap.runtime.spi.ValueKind;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One of the program's comparators or key functions, as a value whose parts are what it captured.
 * The heap knows it by its top-level class and a fingerprint of its code. So another version of the
 * program runs the same code or none, and the heap can name nothing that the program does not make.
 * Not for programs.
 */
public record LambdaKind(String name, Method maker) implements ValueKind {
  private static final String PREFIX = "lambda ";

  /** The weaver's mark on a method that makes a lambda from what it captures. */
  @Retention(RetentionPolicy.RUNTIME)
  @Target(ElementType.METHOD)
  public @interface Maker {
    /** Returns the fingerprint. */
    String value();
  }

  /** Finds the lambdas that have makers. */
  public static final class Finder implements Catalog {
    @Override
    public @Nullable ValueKind valueKindOf(Class<?> type) {
      Class<?> top = type.isHidden() ? type.getNestHost() : null;
      if (top == null || !isNamed(top)) {
        return null;
      }
      // Calling a maker initialises its class, so only the lambda's own class is asked.
      return makersIn(top)
          .filter(maker -> type.getName().startsWith(maker.getDeclaringClass().getName() + "$$"))
          .filter(maker -> classMadeBy(maker) == type)
          .findAny()
          .map(maker -> new LambdaKind(nameOf(top, maker), maker))
          .orElse(null);
    }

    @Override
    public @Nullable ValueKind valueKindNamed(String name) {
      if (!name.startsWith(PREFIX)) {
        return null;
      }
      String[] classAndFingerprint = name.substring(PREFIX.length()).split(" ", 2);
      Class<?> top = Installation.get().load(classAndFingerprint[0]);
      return makersIn(top)
          .filter(maker -> maker.getAnnotation(Maker.class).value().equals(classAndFingerprint[1]))
          .findFirst()
          .map(maker -> new LambdaKind(name, maker))
          .orElseThrow(() -> changed(top, classAndFingerprint[1]));
    }
  }

  private static UnshareableException changed(Class<?> top, String fingerprint) {
    return OtherVersion.refusal(
        ("The heap holds a lambda (%s) of %s, but this node's version of that class has none with"
                + " the same code, and other code could sort differently. Keep the old lambda"
                + " anywhere in the class, or replace what holds it: a sorted collection can still"
                + " be iterated.")
            .formatted(fingerprint, top.getName()));
  }

  private static boolean isNamed(Class<?> type) {
    return Installation.get().packages().contain(type);
  }

  private static String nameOf(Class<?> top, Method maker) {
    String heapName = Installation.get().renames().ofType(top.getName());
    return PREFIX + heapName + " " + maker.getAnnotation(Maker.class).value();
  }

  private static Stream<Method> makersIn(Class<?> top) {
    return Arrays.stream(top.getNestMembers())
        .flatMap(member -> Arrays.stream(member.getDeclaredMethods()))
        .filter(method -> method.isAnnotationPresent(Maker.class));
  }

  public static Class<?> classMadeBy(Method maker) {
    return call(maker, defaultsFor(maker)).getClass();
  }

  private static @Nullable Object[] defaultsFor(Method maker) {
    return Arrays.stream(maker.getParameterTypes())
        .map(type -> type.isPrimitive() ? Array.get(Array.newInstance(type, 1), 0) : null)
        .toArray();
  }

  /** Makes a lambda from what it captures. */
  public static Object call(Method maker, @Nullable Object[] captured) {
    ExecutorThread.using(maker.getDeclaringClass());
    try {
      maker.setAccessible(true);
      return maker.invoke(null, captured);
    } catch (ReflectiveOperationException e) {
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        if (cause instanceof StackOverflowError overflow) {
          throw overflow; // The JDK wraps one that strikes while it links the lambda.
        }
      }
      throw new LinkageError("cannot make a lambda with " + maker, e);
    }
  }

  @Override
  public @Nullable Object[] parts(Object lambda) {
    return PrivateFields.read(PrivateFields.of(lambda.getClass()), lambda);
  }

  @Override
  public Object make(@Nullable Object[] parts) {
    return call(maker, parts);
  }
}

package io.oneheap.runtime.types;

import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.jvm.Packages;
import io.oneheap.runtime.jvm.PrivateFields;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts of the two JDK values that name code: a class, and a frame of a stack trace. */
final class CodeValues {
  private static final List<Class<?>> PRIMITIVES =
      List.of(
          void.class,
          boolean.class,
          byte.class,
          char.class,
          short.class,
          int.class,
          long.class,
          float.class,
          double.class);

  /** Says which of the loader's name and the module's version {@code toString} leaves out. */
  private static final Field FORMAT = PrivateFields.field(StackTraceElement.class, "format");

  private static final ClassValue<String> NAMES =
      new ClassValue<>() {
        @Override
        protected String computeValue(Class<?> type) {
          String name = Kinds.heapNameOf(type);
          if (isGenerated(type) || classNamed(name) != type) {
            throw new UnshareableException(
                "Other nodes could not find %s by its name. Store a class that it extends or implements."
                    .formatted(type.getName()));
          }
          return name;
        }
      };

  private CodeValues() {}

  static String nameOf(Class<?> type) {
    return NAMES.get(type);
  }

  private static boolean isGenerated(Class<?> type) {
    return type.isArray()
        ? isGenerated(type.getComponentType())
        : type.isHidden()
            || Proxy.isProxyClass(type)
            || type.getName().startsWith(Packages.RUNTIME_PREFIX);
  }

  /** Does not initialise the class. */
  static Class<?> classNamed(@Nullable Object name) {
    return PRIMITIVES.stream()
        .filter(type -> type.getName().equals(name))
        .findAny()
        .orElseGet(() -> Installation.get().load((String) requireNonNull(name)));
  }

  static @Nullable Object[] partsOf(StackTraceElement frame) {
    return new @Nullable Object[] {
      frame.getClassLoaderName(),
      frame.getModuleName(),
      frame.getModuleVersion(),
      frame.getClassName(),
      frame.getMethodName(),
      frame.getFileName(),
      frame.getLineNumber(),
      JdkInternals.get(frame, FORMAT)
    };
  }

  static Object frameOf(@Nullable Object[] parts) {
    StackTraceElement frame =
        new StackTraceElement(
            (String) parts[0],
            (String) parts[1],
            (String) parts[2],
            (String) parts[3],
            (String) parts[4],
            (String) parts[5],
            (Integer) requireNonNull(parts[6]));
    JdkInternals.set(frame, FORMAT, parts[7]);
    return frame;
  }
}

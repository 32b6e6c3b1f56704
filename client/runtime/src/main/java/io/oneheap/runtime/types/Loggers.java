package io.oneheap.runtime.types;

import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.spi.Catalog;
import io.oneheap.runtime.spi.ValueKind;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A logger stays on its node. Only its name travels, and each node asks its own factory. */
public final class Loggers implements Catalog {
  /** The build would rename a literal, along with the agent's own copy of the library. */
  private static final String SLF4J = String.join(".", "org", "slf4j");

  private static final String COMMONS = "org.apache.commons.logging.Log";
  private static final List<Api> APIS =
      List.of(
          new Api(SLF4J + ".Logger", SLF4J + ".LoggerFactory", "getLogger"),
          new Api(
              "org.apache.logging.log4j.Logger",
              "org.apache.logging.log4j.LogManager",
              "getLogger"),
          new Api("org.jboss.logging.Logger", "org.jboss.logging.Logger", "getLogger"),
          new Api(COMMONS, "org.apache.commons.logging.LogFactory", "getLog"),
          new Api("java.util.logging.Logger", "java.util.logging.Logger", "getLogger"),
          new Api("java.lang.System$Logger", "java.lang.System", "getLogger"));

  /** Tells whether this names the type of a logging library's loggers. */
  public static boolean isLogger(String className) {
    return APIS.stream().anyMatch(api -> api.name.equals(className));
  }

  @Override
  public @Nullable ValueKind valueKindOf(Class<?> type) {
    return apiOf(type);
  }

  @Override
  public @Nullable ValueKind valueKindNamed(String name) {
    return APIS.stream().filter(api -> api.name.equals(name)).findAny().orElse(null);
  }

  private static @Nullable Api apiOf(Class<?> type) {
    return APIS.stream().filter(api -> api.in(type) != null).findFirst().orElse(null);
  }

  private static Stream<Class<?>> supertypesOf(@Nullable Class<?> type) {
    return type == null
        ? Stream.of()
        : Stream.concat(
            Stream.of(type),
            Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
                .flatMap(Loggers::supertypesOf));
  }

  /** A logging library: its loggers' type, and the static method that finds one by name. */
  private record Api(String name, String factory, String method) implements ValueKind {
    @Nullable Class<?> in(Class<?> type) {
      return supertypesOf(type).filter(each -> each.getName().equals(name)).findAny().orElse(null);
    }

    @Override
    public @Nullable Object[] referents(Object logger) {
      return new Object[0];
    }

    @Override
    public @Nullable Object[] parts(Object logger) {
      Object[] parts = {nameOf(logger)};
      Object found = parts[0] == null ? null : make(parts);
      // Log4j's loggers of one name differ in how they format.
      if (found == null
          || found.getClass() != logger.getClass()
          || (name.contains("log4j") && !found.equals(logger))) {
        throw new UnshareableException(
            "%s.%s does not give this logger for its name. Keep it in a static field."
                .formatted(factory, method));
      }
      return parts;
    }

    private @Nullable Object nameOf(Object logger) {
      if (name.equals(COMMONS)) {
        return nameInside(logger);
      }
      try {
        return requireNonNull(in(logger.getClass())).getMethod("getName").invoke(logger);
      } catch (ReflectiveOperationException e) {
        throw new UnshareableException("It does not tell its name: " + e);
      }
    }

    /** Commons Logging has no {@code getName}, but wraps another library's logger. */
    private static @Nullable Object nameInside(Object logger) {
      return supertypesOf(logger.getClass())
          .<Field>flatMap(each -> Arrays.stream(each.getDeclaredFields()))
          .filter(field -> !Modifier.isStatic(field.getModifiers()))
          .map(field -> JdkInternals.get(logger, field))
          .filter(Objects::nonNull)
          .flatMap(
              inner ->
                  Stream.ofNullable(apiOf(inner.getClass()))
                      .filter(api -> !api.name.equals(COMMONS))
                      .flatMap(api -> Stream.ofNullable(api.nameOf(inner))))
          .findFirst()
          .orElse(null);
    }

    @Override
    public Object make(@Nullable Object[] parts) {
      try {
        return Installation.get().load(factory).getMethod(method, String.class).invoke(null, parts);
      } catch (ReflectiveOperationException e) {
        throw new UnshareableException("This node cannot get the logger " + parts[0] + ": " + e);
      }
    }
  }
}

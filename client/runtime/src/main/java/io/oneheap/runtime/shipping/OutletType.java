package io.oneheap.runtime.shipping;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The types of <i>outlets</i>: loggers, streams and meters, which a section tells things and asks
 * nothing but their levels. So its calls on them can be made later. Not for programs.
 */
public enum OutletType {
  SLF4J("org/slf4j/Logger", "trace|debug|info|warn|error|is\\w+Enabled|isEnabledForLevel|at\\w+"),
  /** Only ever the result of a call on another outlet. */
  SLF4J_EVENT(
      "org/slf4j/spi/LoggingEventBuilder", "log|addArgument|addKeyValue|setMessage|setCause"),
  LOG4J("org/apache/logging/log4j/Logger", "trace|debug|info|warn|error|fatal|log|is\\w*Enabled"),
  SYSTEM_LOGGER("java/lang/System$Logger", "log|isLoggable"),
  JDK_LOGGER(
      "java/util/logging/Logger", "finest|finer|fine|config|info|warning|severe|log|isLoggable"),
  STREAM("java/io/PrintStream", "print|println|printf|format|append|flush"),
  COUNTER("io/micrometer/core/instrument/Counter", "increment"),
  TIMER("io/micrometer/core/instrument/Timer", "record"),
  SUMMARY("io/micrometer/core/instrument/DistributionSummary", "record");

  private static final List<String> SLF4J_LEVELS =
      List.of("TRACE", "DEBUG", "INFO", "WARN", "ERROR");
  private static final List<String> LOG4J_LEVELS =
      List.of("TRACE", "DEBUG", "INFO", "WARN", "ERROR", "FATAL");
  private static final List<String> SYSTEM_LEVELS =
      List.of("TRACE", "DEBUG", "INFO", "WARNING", "ERROR");
  private static final List<String> JDK_LEVELS =
      List.of("FINEST", "FINER", "FINE", "CONFIG", "INFO", "WARNING", "SEVERE");

  private static final Map<String, OutletType> BY_NAME =
      Arrays.stream(values()).collect(Collectors.toMap(type -> type.internalName, type -> type));

  private final String internalName;
  private final Pattern methods;

  OutletType(String name, String methods) {
    // The agent's jar has an SLF4J of its own, and its build moves every such name there.
    this.internalName = name.replace("io/oneheap/shaded/", "org/");
    this.methods = Pattern.compile(methods);
  }

  public static @Nullable OutletType named(String internalName) {
    return BY_NAME.get(internalName);
  }

  static @Nullable OutletType of(Class<?> type) {
    return named(type.getName().replace('.', '/'));
  }

  /** Tells whether a stand-in takes calls of the methods with this name. */
  public boolean records(String method) {
    return methods.matcher(method).matches();
  }

  List<String> levels() {
    return switch (this) {
      case SLF4J -> SLF4J_LEVELS;
      case LOG4J -> LOG4J_LEVELS;
      case SYSTEM_LOGGER -> SYSTEM_LEVELS;
      case JDK_LOGGER -> JDK_LEVELS;
      default -> List.of();
    };
  }

  /** Tells whether the order of its calls shows. A meter only adds them up. */
  boolean prints() {
    return this != COUNTER && this != TIMER && this != SUMMARY;
  }

  boolean isJdks() {
    return internalName.startsWith("java/");
  }
}

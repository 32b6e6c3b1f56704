package io.oneheap.runtime.types;

import static java.util.Objects.requireNonNull;

import java.sql.Timestamp;
import java.util.Date;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The time of a {@link Date}, or of one of its three subclasses in {@code java.sql}. */
@SuppressWarnings("JavaUtilDate")
final class DateState extends JdkState {
  private static final String TIMESTAMP = "java.sql.Timestamp";
  private static final Set<String> CLASSES =
      Set.of("java.util.Date", "java.sql.Date", "java.sql.Time", TIMESTAMP);
  private static final Part TIME = new Part(Date.class, "time", long.class);

  private DateState(Class<?> type, List<Part> parts) {
    super(type, false, parts);
  }

  static @Nullable DateState forClass(Class<?> type) {
    if (type.getName().equals(TIMESTAMP)) {
      return new DateState(type, List.of(TIME, new Part(type, "nanos", int.class)));
    }
    return CLASSES.contains(type.getName()) ? new DateState(type, List.of(TIME)) : null;
  }

  @Override
  public @Nullable Object[] read(Object instance) {
    long time = ((Date) instance).getTime();
    return parts.size() == 1
        ? new Object[] {time}
        : new Object[] {time, ((Timestamp) instance).getNanos()};
  }

  @Override
  public void fill(Object instance, @Nullable Object[] parts) {
    ((Date) instance).setTime((Long) requireNonNull(parts[0]));
    if (parts.length > 1) {
      ((Timestamp) instance).setNanos((Integer) requireNonNull(parts[1]));
    }
  }

  @Override
  public List<Class<?>> classesToDivert() {
    return type == Date.class ? List.of(type) : List.of(Date.class, type);
  }

  /** The deprecated setters leave a date in the node's time zone, which no time stands for. */
  @Override
  public @Nullable String remedyForCall(String method) {
    return method.startsWith("set") && !method.equals("setTime") && !method.equals("setNanos")
        ? "Call setTime."
        : null;
  }
}

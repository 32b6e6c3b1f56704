package io.oneheap.runtime.types;

import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import java.util.List;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/** The id of one of the JDK's own time zones. Each node has the rules. */
final class ZoneState extends JdkState {
  static final String CLASS = "sun.util.calendar.ZoneInfo";

  ZoneState(Class<?> type) {
    super(type, true, List.of(new Part(TimeZone.class, "id", String.class)));
  }

  @Override
  public @Nullable Object[] read(Object instance) {
    return new Object[] {((TimeZone) instance).getID()};
  }

  @Override
  public void fill(Object instance, @Nullable Object[] parts) {
    throw new UnsupportedOperationException("Only the JDK can make a time zone");
  }

  @Override
  public Object create(Class<?> javaClass, @Nullable Object[] parts) {
    String id = (String) requireNonNull(parts[0]);
    TimeZone zone = TimeZone.getTimeZone(id);
    if (!zone.getID().equals(id)) {
      throw new UnshareableException("This JDK has no time zone " + id + ". Use a standard id.");
    }
    return zone;
  }

  @Override
  public void requireShareable(Object instance) {
    if (!create(type, read(instance)).equals(instance)) {
      throw new UnshareableException(
          "Its rules are not those of its id. Store what TimeZone.getTimeZone returns.");
    }
  }

  @Override
  public List<Class<?>> classesToDivert() {
    return List.of(TimeZone.class, type);
  }

  @Override
  public String remedyForCall(String method) {
    return "Store another time zone in its place.";
  }
}

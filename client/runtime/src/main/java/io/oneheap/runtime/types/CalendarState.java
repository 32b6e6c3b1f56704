package io.oneheap.runtime.types;

import static java.util.Objects.requireNonNull;

import io.oneheap.runtime.jvm.PrivateFields;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Locale;
import java.util.PrimitiveIterator;
import java.util.StringJoiner;
import java.util.TimeZone;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a {@link GregorianCalendar} remembers. Its time is not enough: what a call of {@code
 * set} does depends on which fields were set since the time was last worked out, and in what order.
 */
@SuppressWarnings("JavaUtilDate")
final class CalendarState extends JdkState {
  private static final VarHandle TIME = field("time");
  private static final VarHandle NEXT_STAMP = field("nextStamp");
  private static final VarHandle FIELDS = field("fields");
  private static final VarHandle STAMPS = field("stamp");
  private static final VarHandle IS_SET = field("isSet");
  private static final List<VarHandle> FLAGS =
      Stream.of("isTimeSet", "areFieldsSet", "areAllFieldsSet").map(CalendarState::field).toList();

  CalendarState() {
    super(
        GregorianCalendar.class,
        false,
        List.of(
            new Part(Calendar.class, "time", long.class),
            new Part(Calendar.class, "zone", TimeZone.class),
            new Part(Calendar.class, "lenient", boolean.class),
            new Part(Calendar.class, "firstDayOfWeek", int.class),
            new Part(Calendar.class, "minimalDaysInFirstWeek", int.class),
            new Part(Calendar.class, "gregorianChange", long.class),
            new Part(Calendar.class, "fields", String.class)));
  }

  private static VarHandle field(String name) {
    return PrivateFields.find(Calendar.class, name);
  }

  @Override
  public @Nullable Object[] read(Object instance) {
    GregorianCalendar calendar = (GregorianCalendar) instance;
    return new Object[] {
      (long) TIME.get(calendar),
      calendar.getTimeZone(),
      calendar.isLenient(),
      calendar.getFirstDayOfWeek(),
      calendar.getMinimalDaysInFirstWeek(),
      calendar.getGregorianChange().getTime(),
      describeFields(calendar)
    };
  }

  private static String describeFields(Calendar calendar) {
    StringJoiner text = new StringJoiner(" ");
    FLAGS.forEach(flag -> text.add((boolean) flag.get(calendar) ? "1" : "0"));
    text.add(String.valueOf((int) NEXT_STAMP.get(calendar)));
    int[] fields = (int[]) FIELDS.get(calendar);
    int[] stamps = (int[]) STAMPS.get(calendar);
    for (int field = 0; field < Calendar.FIELD_COUNT; field++) {
      text.add(fields[field] + " " + stamps[field]);
    }
    return text.toString();
  }

  @Override
  public Object create(Class<?> javaClass, @Nullable Object[] parts) {
    Object calendar = new GregorianCalendar((TimeZone) requireNonNull(parts[1]), Locale.ROOT);
    fill(calendar, parts);
    return calendar;
  }

  @Override
  public void fill(Object instance, @Nullable Object[] parts) {
    GregorianCalendar calendar = (GregorianCalendar) instance;
    calendar.clear();
    calendar.setLenient((Boolean) requireNonNull(parts[2]));
    calendar.setFirstDayOfWeek((Integer) requireNonNull(parts[3]));
    calendar.setMinimalDaysInFirstWeek((Integer) requireNonNull(parts[4]));
    calendar.setGregorianChange(new Date((Long) requireNonNull(parts[5])));
    calendar.setTimeInMillis((Long) requireNonNull(parts[0])); // This fills the subclass's caches.
    PrimitiveIterator.OfInt numbers =
        Arrays.stream(((String) requireNonNull(parts[6])).split(" "))
            .mapToInt(Integer::parseInt)
            .iterator();
    FLAGS.forEach(flag -> flag.set(calendar, numbers.nextInt() == 1));
    NEXT_STAMP.set(calendar, numbers.nextInt());
    int[] fields = (int[]) FIELDS.get(calendar);
    int[] stamps = (int[]) STAMPS.get(calendar);
    boolean[] isSet = (boolean[]) IS_SET.get(calendar);
    for (int field = 0; field < Calendar.FIELD_COUNT; field++) {
      fields[field] = numbers.nextInt();
      stamps[field] = numbers.nextInt();
      isSet[field] = stamps[field] != 0;
    }
  }

  @Override
  public List<Class<?>> classesToDivert() {
    return List.of(Calendar.class, type);
  }
}

package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.jsontype.BasicPolymorphicTypeValidator;
import com.google.gson.Gson;
import io.oneheap.UnlockedWriteException;
import io.oneheap.UnshareableException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URISyntaxException;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractMap.SimpleEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Collections;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TimeZone;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The JDK's types that ordinary classes have in their fields. */
@SuppressWarnings({"JavaUtilDate", "serial", "deprecation"})
class EverydayTypesIT extends TwoNodes {
  private static void assertRefused(Runnable call, String... words) {
    assertThatThrownBy(call::run)
        .isInstanceOf(UnshareableException.class)
        .hasMessageContainingAll(words);
  }

  private static Object serialized(Object object) throws IOException, ClassNotFoundException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
      out.writeObject(object);
    }
    return new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
  }

  @Test
  void aDateIsOneObjectOnEveryNode() {
    Root<Box> root = share(Box::new);
    root.locked(
        alice,
        box -> {
          Date date = new Date(1);
          box.value = new Date[] {date, date, new Timestamp(5), new java.sql.Date(6)};
          date.setTime(2);
        });
    root.locked(
        bob,
        box -> {
          Date[] dates = box.get();
          assertThat(dates[0]).isSameAs(dates[1]).hasTime(2);
          dates[0].setTime(3000);
          ((Timestamp) dates[2]).setNanos(123_456_789);
          assertRefused(() -> dates[0].setMonth(1), "setMonth", "Call setTime");
        });
    Use<Box> check =
        box -> {
          Date[] dates = box.get();
          assertThat(new Date(2999).before(dates[0])).isTrue();
          assertThat(List.of(dates[0], dates[0].clone(), serialized(dates[0])))
              .containsOnly(new Date(3000));
          Timestamp stamp = new Timestamp(0);
          stamp.setNanos(123_456_789);
          assertThat(stamp.equals(dates[2])).isTrue();
          assertThat(dates[3]).isInstanceOf(java.sql.Date.class).hasTime(6);
        };
    root.locked(alice, check);
    root.locked(bob, check);
    root.on(
        bob,
        box ->
            assertThatThrownBy(() -> box.<Date[]>get()[0].setTime(4))
                .isInstanceOf(UnlockedWriteException.class));
  }

  private static Calendar unsettledCalendar() {
    Calendar calendar = new GregorianCalendar(TimeZone.getTimeZone("Europe/London"), Locale.UK);
    calendar.clear();
    calendar.set(2024, Calendar.JANUARY, 31);
    calendar.set(Calendar.MONTH, Calendar.FEBRUARY);
    return calendar;
  }

  private static String randomCalls(Calendar calendar, int seed) {
    Random random = new Random(seed);
    List<Object> seen = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      int field = random.nextInt(Calendar.YEAR, Calendar.ZONE_OFFSET);
      int amount = random.nextInt(1, 32);
      switch (random.nextInt(9)) {
        case 0, 1, 2 -> calendar.set(field, amount);
        case 3 -> calendar.add(field, amount);
        case 4 -> calendar.roll(field, amount);
        case 5 -> calendar.setTimeZone(TimeZone.getTimeZone("GMT+" + amount % 12));
        case 6 -> seen.add(calendar.getActualMaximum(field) + " " + calendar.isSet(field));
        case 7 -> seen.add(((Calendar) calendar.clone()).getTimeInMillis());
        default -> seen.add(calendar.get(field));
      }
    }
    return seen + " " + calendar.hashCode();
  }

  /** Runs on a node, since JDKs differ in how they roll hours. */
  private static Calendar plainCalendarAfter(int turns) {
    Calendar plain = unsettledCalendar();
    assertThat(plain.get(Calendar.DAY_OF_MONTH)).isEqualTo(2);
    for (int turn = 0; turn < turns; turn++) {
      randomCalls(plain, turn);
    }
    return plain;
  }

  @Test
  void aCalendarThatTwoNodesChangeIsAsInOneJvm() {
    int turns = 20;
    Root<Calendar> root = share(EverydayTypesIT::unsettledCalendar);
    // The read settles 31 February as 2 March, for later calls too.
    root.on(bob, calendar -> assertThat(calendar.get(Calendar.DAY_OF_MONTH)).isEqualTo(2));
    for (int turn = 0; turn < turns; turn++) {
      int seed = turn;
      root.locked(
          turn % 2 == 0 ? alice : bob,
          calendar ->
              assertThat(randomCalls(calendar, seed))
                  .isEqualTo(randomCalls(plainCalendarAfter(seed), seed)));
    }
    root.locked(
        alice,
        calendar -> {
          Calendar plain = plainCalendarAfter(turns);
          assertThat(plain.equals(calendar)).isTrue();
          assertThat(serialized(calendar)).isEqualTo(plain);
          assertRefused(() -> calendar.getTimeZone().setRawOffset(1), "another time zone");
        });
  }

  static final class Declined extends IOException {
    int attempts = 1;

    Declined(Throwable cause) {
      super("declined", cause);
    }
  }

  private static String traceOf(Throwable thrown) {
    StringWriter text = new StringWriter();
    thrown.printStackTrace(new PrintWriter(text));
    return text.toString();
  }

  @Test
  void anExceptionKeepsAllThatItShows() {
    Root<Box> root = share(Box::new);
    root.locked(
        alice,
        box -> {
          Declined declined = new Declined(new URISyntaxException("a b", "Space", 1));
          try {
            box.count = box.value.hashCode();
          } catch (NullPointerException e) {
            declined.addSuppressed(e);
          }
          String trace = traceOf(declined);
          box.value = List.of(declined, trace);
          declined.attempts++;
        });
    Use<Box> check =
        box -> {
          Declined declined = (Declined) box.<List<?>>get().get(0);
          assertThat(traceOf(declined))
              .isEqualTo(box.<List<?>>get().get(1))
              .contains("Space at index 1: a b", "Cannot invoke");
          assertThat(declined.attempts).isEqualTo(2);
          Declined copy = (Declined) serialized(declined);
          assertThat(copy.attempts).isEqualTo(2);
          assertThat(traceOf(copy.getCause())).isEqualTo(traceOf(declined.getCause()));
          assertRefused(() -> declined.addSuppressed(new Error()), "addSuppressed", "Wrap it");
          assertRefused(() -> declined.getCause().fillInStackTrace(), "fillInStackTrace");
        };
    root.locked(bob, check);
    root.locked(alice, check);
  }

  static final class Birthday extends Date {}

  @Test
  void whatCouldChangeUnseenIsRefused() {
    share(Box::new)
        .on(
            alice,
            box -> {
              Exception first = new Exception();
              first.addSuppressed(new Exception(first));
              assertRefused(() -> box.set(first), "lead back to it");
              assertRefused(() -> box.set(new SQLException()), "SQLException.next");
              assertRefused(() -> box.set(new Birthday()), "java.util.Date.fastTime");
              TimeZone zone = TimeZone.getTimeZone("UTC");
              zone.setRawOffset(1);
              assertRefused(() -> box.set(zone), "not those of its id");
              Runnable lambda = () -> {};
              assertRefused(() -> box.set(lambda.getClass()), "by its name");
              assertRefused(() -> box.set(Logger.getAnonymousLogger()), "static field");
            });
  }

  private static List<Object> values() {
    return List.of(
        Box.class,
        int.class,
        String[][].class,
        Map.entry("k", 1),
        new AbstractMap.SimpleImmutableEntry<>(null, 2),
        Logger.getLogger("orders"));
  }

  @Test
  void classesEntriesAndLoggersAreEachNodesOwn() {
    share(() -> new Box(values())).on(bob, box -> assertThat(box.value).isEqualTo(values()));
  }

  @Test
  void writesGoThroughArraysAsListAndAnEntry() {
    Root<Box> root = share(Box::new);
    root.locked(
        alice,
        box -> {
          List<String> list = Arrays.asList("b", "a");
          box.value = List.of(list, Collections.unmodifiableList(list), new SimpleEntry<>("k", 1));
          list.set(0, "c");
        });
    root.locked(
        bob,
        box -> {
          box.<List<List<String>>>get().get(0).sort(null);
          box.<List<Map.Entry<String, Integer>>>get().get(2).setValue(2);
        });
    root.locked(alice, box -> assertThat(box.value).hasToString("[[a, c], [a, c], k=2]"));
  }

  @Test
  void aMapsOwnEntryIsRefusedWithItsRemedy() {
    share(Box::new)
        .locked(
            alice,
            box -> {
              Map<String, Integer> map = new HashMap<>(Map.of("k", 1));
              box.value = map;
              Map.Entry<String, Integer> entry = map.entrySet().iterator().next();
              assertRefused(() -> box.set(entry), "SimpleEntry<>(it)");
              box.set(new SimpleEntry<>(entry));
            });
  }

  /** The tests' resource lists two of these fields. */
  static final class Listed {
    Thread worker = Thread.currentThread();
    transient String parsed = "parsed";
  }

  @Test
  void aResourceSaysWhichFieldsAreShared() {
    Root<Listed> root = share(Listed::new);
    root.on(
        bob,
        listed -> {
          assertThat(listed.parsed).isEqualTo("parsed");
          assertThat(listed.worker).isNull();
          listed.worker = Thread.currentThread();
        });
  }

  /** What a JSON library fills. */
  public static final class Order {
    public List<String> lines;
    public Set<Integer> seats;
    public ArrayDeque<Integer> steps;
    public Map<Integer, Object> extras;
  }

  private static List<Order> parsedOrders() throws IOException {
    String json = "{\"lines\":[\"a\"],\"seats\":[1],\"steps\":[2],\"extras\":{\"3\":[\"x\"]}}";
    return List.of(
        new ObjectMapper().readValue(json, Order.class),
        new tools.jackson.databind.ObjectMapper().readValue(json, Order.class),
        new Gson().fromJson(json, Order.class));
  }

  private static String parsedOrdersWithClassNames() throws IOException {
    return new ObjectMapper()
        .activateDefaultTyping(BasicPolymorphicTypeValidator.builder().build())
        .writeValueAsString(parsedOrders().toArray(Order[]::new));
  }

  @Test
  void jacksonAndGsonMakeTheSameClassesAsWithoutTheAgent() throws IOException {
    String plain = parsedOrdersWithClassNames();
    assertThat(plain).contains("java.util.ArrayList");
    alice.run(heap -> assertThat(parsedOrdersWithClassNames()).isEqualTo(plain));
  }

  @Test
  void aListThatJacksonOrGsonMadeIsShared() {
    Root<Box> root = share(Box::new);
    root.locked(
        alice,
        box -> {
          List<List<String>> lists = parsedOrders().stream().map(order -> order.lines).toList();
          box.value = lists;
          lists.forEach(lines -> lines.add("added"));
        });
    root.locked(
        bob,
        box ->
            assertThat(box.<List<List<String>>>get())
                .hasSameSizeAs(parsedOrders())
                .allSatisfy(lines -> assertThat(lines).hasSizeGreaterThan(1).endsWith("added")));
  }

  static final class Squares extends AbstractList<Integer> {
    int count;

    @Override
    public Integer get(int index) {
      return Objects.checkIndex(index, count) * index;
    }

    @Override
    public int size() {
      return count;
    }
  }

  static final class Settings extends AbstractMap<String, Integer> {
    final Map<String, Integer> all = new HashMap<>();

    @Override
    public Set<Entry<String, Integer>> entrySet() {
      return all.entrySet();
    }
  }

  @Test
  void subclassesOfTheAbstractCollectionsAreShared() {
    Root<Squares> squares = share(Squares::new);
    Root<Settings> settings = share(Settings::new);
    settings.on(alice, map -> assertThat(map.keySet()).isEmpty());
    squares.locked(bob, list -> list.count = 3);
    settings.locked(bob, map -> map.all.put("a", 1));
    squares.locked(alice, list -> assertThat(list).containsExactly(0, 1, 4));
    settings.locked(alice, map -> assertThat(map.keySet()).containsExactly("a"));
  }

  static final class Caseless {
    final String name;

    Caseless(String name) {
      this.name = name;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Caseless that && that.name.equalsIgnoreCase(name);
    }

    @Override
    public int hashCode() {
      return name.toLowerCase(Locale.ROOT).hashCode();
    }
  }

  private static List<Object> keys(String name) {
    return List.of(
        new Caseless(name), List.of(new Caseless(name)), Box.class, new Date(7), Map.entry(1, 2));
  }

  @Test
  void aConcurrentMapTakesKeysWithTheirOwnEquals() {
    Root<Map<Object, Integer>> root = share(() -> new ConcurrentHashMap<>());
    root.on(alice, map -> keys("york").forEach(key -> map.merge(key, 1, Integer::sum)));
    root.on(bob, map -> keys("YORK").forEach(key -> map.merge(key, 1, Integer::sum)));
    root.on(alice, map -> assertThat(map.values()).containsExactly(2, 2, 2, 2, 2));
  }

  record ByPart(Box box) {
    @Override
    public boolean equals(Object other) {
      return other instanceof ByPart that && that.box.value.equals(box.value);
    }

    @Override
    public int hashCode() {
      return box.value.hashCode();
    }
  }

  @Test
  void aKeyThatHashesWhatCannotBeCheckedIsRefused() {
    Root<Map<Object, Integer>> root = share(() -> new ConcurrentHashMap<>());
    root.on(
        alice,
        map ->
            assertRefused(
                () -> map.put(new ByPart(new Box(TimeUnit.DAYS)), 1), "ByPart cannot be"));
  }

  record Due(int id, long millis) implements Delayed {
    @Override
    public long getDelay(TimeUnit unit) {
      return unit.convert(millis - System.currentTimeMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public int compareTo(Delayed other) {
      return Long.compare(millis, ((Due) other).millis);
    }
  }

  record DueHere(long nanos) implements Delayed {
    @Override
    public long getDelay(TimeUnit unit) {
      return unit.convert(nanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    @Override
    public int compareTo(Delayed other) {
      return 0;
    }
  }

  @Test
  void aDelayQueueGivesEachElementOnceItIsDue() {
    Root<DelayQueue<Delayed>> root = share(() -> new DelayQueue<>());
    root.on(
        alice,
        queue -> {
          long now = System.currentTimeMillis();
          queue.put(new Due(9, now + TimeUnit.DAYS.toMillis(1)));
          IntStream.of(2, 1, 0).forEach(id -> queue.put(new Due(id, now + 300 * id)));
          assertRefused(() -> queue.add(new DueHere(0)), "nanoTime");
        });
    root.on(
        bob,
        queue -> {
          for (int id = 0; id < 3; id++) {
            Due due = (Due) queue.take();
            assertThat(due.id).isEqualTo(id);
            assertThat(due.millis).isLessThanOrEqualTo(System.currentTimeMillis());
          }
          assertThat(queue.poll(1, TimeUnit.MILLISECONDS)).isNull();
          assertThat(queue.drainTo(new ArrayList<>())).isZero();
          assertThat(((Due) queue.peek()).id).isEqualTo(9);
        });
  }
}

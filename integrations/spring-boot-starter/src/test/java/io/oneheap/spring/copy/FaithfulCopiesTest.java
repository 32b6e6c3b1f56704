package io.oneheap.spring.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.UnshareableException;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import org.junit.jupiter.api.Test;

/** A rebuilt copy behaves as its original does, or is refused. */
class FaithfulCopiesTest {
  private final UnknownFields unknown = new UnknownFields();
  private Copier copier = copier(Map.of());

  record Basket(List<String> seats, BigDecimal fare) implements Serializable {
    Basket {
      seats = new ArrayList<>(seats);
      fare = fare.setScale(2);
    }
  }

  record Cents(int amount) implements Serializable {
    Cents {
      amount *= 100;
    }
  }

  static class Fares extends LinkedHashMap<String, Integer> {
    final List<String> history = new ArrayList<>();

    @Override
    public Integer put(String seat, Integer fare) {
      history.add(seat);
      return super.put(seat, fare);
    }
  }

  static class Recent extends LinkedHashMap<String, String> {
    private int room = 2;

    Recent() {
      super(4, 0.75f, true);
    }

    @Override
    protected boolean removeEldestEntry(Map.Entry<String, String> eldest) {
      return size() > room;
    }
  }

  static class Order implements Serializable {
    final Set<Line> lines = new HashSet<>();
    String number = "7";
  }

  static class Line implements Serializable {
    final Order order;

    Line(Order order) {
      this.order = order;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Line line && line.order.number.equals(order.number);
    }

    @Override
    public int hashCode() {
      return order.number.hashCode();
    }
  }

  static class Priced implements Serializable {
    transient long cents;
  }

  static class Quote extends Priced {
    private void writeObject(ObjectOutputStream out) throws IOException {
      out.writeLong(cents);
    }
  }

  static class Ticket implements Serializable {
    String seat;
  }

  @Test
  void aChangeToTheListThatARecordsConstructorMadeIsNoticed() {
    Watch watch = unpack(new Basket(List.of("1A"), BigDecimal.ONE));
    assertThat(watch.hasChanged()).isFalse();
    ((Basket) watch.root()).seats().add("2B");
    assertThat(watch.hasChanged()).isTrue();
  }

  @Test
  void aRecordThatWouldComeBackOtherwiseIsRefused() {
    assertRefused(new Cents(3), "Cents");
    Basket basket = new Basket(List.of("1A"), BigDecimal.ONE);
    assertRefused(List.of(basket, basket.seats()), "nothing else");
  }

  @Test
  void anOverridingPutDoesNotRunAgain() {
    Fares fares = new Fares();
    fares.put("1A", 30);
    assertThat(copy(fares)).containsEntry("1A", 30);
    assertThat(copy(fares).history).containsExactly("1A");
  }

  @Test
  void aSetInACycleFindsItsElements() {
    Order original = new Order();
    original.lines.add(new Line(original));
    Order order = copy(original);
    assertThat(order.lines.remove(new Line(order))).isTrue();
  }

  @Test
  void aReadOnlyViewFollowsItsList_andKeepsItsComparator() {
    List<String> seats = new ArrayList<>();
    List<List<String>> both = copy(List.of(Collections.unmodifiableList(seats), seats));
    both.get(1).add("1A");
    assertThat(both.get(0)).containsExactly("1A");

    Map<String, Integer> vouchers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    vouchers.put("SPRING", 5);
    assertThat(copy(Collections.unmodifiableMap(vouchers)).get("spring")).isEqualTo(5);
    assertRefused(Collections.unmodifiableSet(new HashMap<>().keySet()), "KeySet");
  }

  @Test
  @SuppressWarnings("JdkObsolete")
  void aViewOfAWholeCollectionThatCannotBeCopiedKeepsItsContents() {
    Properties settings = new Properties();
    settings.put("seat", "aisle");
    assertThat(copy(Collections.unmodifiableMap(settings))).isEqualTo(Map.of("seat", "aisle"));
    List<String> seats = Collections.nCopies(2, "aisle");
    assertThat(copy(Collections.unmodifiableList(seats))).isEqualTo(seats);
    assertThat(copy(Collections.unmodifiableList(new Vector<>(seats)))).isEqualTo(seats);
  }

  @Test
  void anArrayBesideItsListIsRefused() {
    String[] seats = {"1A"};
    assertThat(copy(List.of(Arrays.asList(seats))).get(0)).containsExactly("1A");
    assertRefused(List.of(Arrays.asList(seats), seats), "Arrays.asList");
  }

  @Test
  void aListOfAnArrayKeepsItsSize_andItsChangesAreNoticedAndUndone() {
    assertThatThrownBy(() -> copy(Arrays.asList("1A")).add("2B"))
        .isInstanceOf(UnsupportedOperationException.class);

    List<String> seats = copy(Arrays.asList("1A", null));
    Watch watch = copier.pack(seats, part -> false, part -> false, unknown).watch();
    seats.set(1, "2B");
    assertThat(watch.hasChanged()).isTrue();
    assertThat(watch.restore()).isTrue();
    assertThat(seats).containsExactly("1A", null);
  }

  static class Link implements Serializable {
    Object next;
  }

  @Test
  void aListOfAnArrayMayBeInACycle() {
    Link link = new Link();
    List<Link> original = Arrays.asList(link);
    link.next = original;
    List<Link> links = copy(original);
    assertThat(links.get(0).next).isSameAs(links);
  }

  @Test
  void aChainTooDeepForTheStackIsRefused() {
    assertRefused(chain(100_000), "too deep");
    assertThat(pack(copy(chain(300)))).isEqualTo(pack(chain(300)));
  }

  @Test
  void aStoredChainTooDeepForThisThreadsStackIsRefused() {
    List<Object> stored = new ArrayList<>();
    for (int i = 0; i < 100_000; i++) {
      Collections.addAll(stored, 'o', Link.class.getName(), 3, 1, "next");
    }
    stored.add("end");
    assertThatThrownBy(() -> copier.unpack(stored.toArray(), unknown))
        .isInstanceOf(UnshareableException.class)
        .hasMessageContaining("too deep");
  }

  private static Object chain(int length) {
    Object first = "end";
    for (int i = 0; i < length; i++) {
      Link link = new Link();
      link.next = first;
      first = link;
    }
    return first;
  }

  static class Stop implements Serializable, Comparable<Stop> {
    final Set<Stop> route = new TreeSet<>();
    String name = "York";

    @Override
    public int compareTo(Stop other) {
      return name.compareTo(other.name);
    }
  }

  @Test
  void aSortedSetThatWouldCompareAnUnfinishedKeyIsRefused() {
    Stop stop = new Stop();
    stop.route.add(stop);
    assertRefused(stop, "cycle");
  }

  @Test
  void aMapKeepsAccessOrder() {
    Recent original = new Recent();
    original.put("York", "");
    original.put("Bath", "");
    Recent recent = copy(original);
    recent.get("York");
    recent.put("Hull", "");
    assertThat(recent.keySet()).containsExactly("York", "Hull");
  }

  @Test
  void aTransientFieldThatAnotherClassSerializesIsRefused() {
    assertRefused(new Quote(), "writeObject");
  }

  @Test
  void aFieldThatOnlyAnotherReleaseHasIsSavedAgain() {
    Object[] newer = {'o', Ticket.class.getName(), 5, 2, "railcard", "senior", "seat", "1A"};
    Ticket ticket = (Ticket) copier.unpack(newer, unknown).root();
    ticket.seat = "2B";
    assertThat(pack(ticket))
        .containsExactly('o', newer[1], 5, 2, "seat", "2B", "railcard", "senior");
  }

  @Test
  void aPartWithSuchAFieldIsNotShared_norIsWhatHoldsIt() {
    Object[] newer = {'o', Ticket.class.getName(), 5, 2, "railcard", "senior", "seat", "1A"};
    Ticket plain = new Ticket();
    List<Object> tickets = new ArrayList<>(List.of(copier.unpack(newer, unknown).root(), plain));

    assertThat(copier.pack(List.of(tickets), part -> true, part -> false, unknown).tokens())
        .containsSequence("railcard", "senior")
        .contains(plain);
  }

  static class Person implements Serializable {
    int id;
  }

  static class Member extends Person {
    @SuppressWarnings("HidingField")
    int id;
  }

  static class Clerk extends Person {}

  @Test
  void aFieldThatIsNoLongerHiddenKeepsItsOwnValue() {
    String hidden = Person.class.getName() + "#id";
    Object[] older = {'o', Clerk.class.getName(), 5, 2, "id", 1, hidden, 7};
    assertThat(((Person) copier.unpack(older, unknown).root()).id).isEqualTo(7);
  }

  @Test
  void aStoredNameThatTwoFieldsCouldHaveHadIsRefused() {
    Object[] older = {'o', Member.class.getName(), 3, 1, "id", 7};
    assertThatThrownBy(() -> copier.unpack(older, unknown))
        .isInstanceOf(UnshareableException.class)
        .hasMessageContainingAll("Person#id", "another name");
    Member member = new Member();
    member.id = 1;
    ((Person) member).id = 7;
    assertThat(copy(member)).matches(it -> it.id == 1 && ((Person) it).id == 7);
  }

  @Test
  void aMistypedRenameIsRefused() {
    String name = Ticket.class.getName();
    copier = copier(Map.of(name + "#seat", "plaec"));
    assertThatThrownBy(() -> copier.unpack(new Object[] {'o', name, 3, 1, "place", "1A"}, unknown))
        .isInstanceOf(UnshareableException.class)
        .hasMessageContainingAll("plaec", "[place]");
  }

  private static Serializable fee(int pence) {
    return new Serializable() {
      @Override
      public String toString() {
        return "fee " + pence;
      }
    };
  }

  @Test
  void aRenamedCapturedVariableIsRefused() {
    Object[] older = {'o', fee(0).getClass().getName(), 3, 1, "val$cents", 20};
    assertThatThrownBy(() -> copier.unpack(older, unknown))
        .isInstanceOf(UnshareableException.class)
        .hasMessageContainingAll("val$pence", "[val$cents]");
  }

  private static final Serializable NO_FEE = new Serializable() {};

  private static Serializable fee(String currency) {
    return new Serializable() {
      @Override
      public String toString() {
        return currency;
      }
    };
  }

  @Test
  void anAnonymousClassThatHasTakenAnothersNumberIsRefused() {
    List<Serializable> all = List.of(fee(20), fee("EUR"), NO_FEE);
    for (Serializable made : all) {
      assertThat(copy(made)).hasSameClassAs(made);
      for (Serializable other : all.stream().filter(each -> !each.equals(made)).toList()) {
        Object[] stored = pack(made);
        stored[1] = other.getClass().getName();
        assertThatThrownBy(() -> copier.unpack(stored, unknown))
            .hasMessageContaining("The compiler has given that name");
      }
    }
  }

  @Test
  void aRenamedClassAndFieldAreStoredUnderTheirFirstNames_andReadUnderEither() {
    String name = Ticket.class.getName();
    copier = copier(Map.of(name, "com.example.Pass", name + "#seat", "place"));
    Object[] first = {'o', "com.example.Pass", 3, 1, "place", "1A"};
    for (Object[] stored : List.of(first, new Object[] {'o', name, 3, 1, "seat", "1A"})) {
      assertThat(pack(copier.unpack(stored, unknown).root())).isEqualTo(first);
    }
  }

  @Test
  void restoringUndoesChangesInPlace() {
    Order order = new Order();
    order.lines.add(new Line(order));
    StringBuilder notes = new StringBuilder("a");
    int[] counts = {1};
    Watch watch =
        copier.pack(List.of(order, notes, counts), part -> false, part -> false, unknown).watch();
    order.lines.clear();
    order.number = "8";
    notes.append("b");
    counts[0]++;

    assertThat(watch.restore()).isTrue();
    assertThat(order.lines.contains(new Line(new Order()))).isTrue();
    assertThat(order.number + notes + counts[0]).isEqualTo("7a1");
  }

  private static Copier copier(Map<String, String> renames) {
    return new Copier(
        List.of("io.oneheap.spring"), Copier.class.getClassLoader(), new ReflectedClasses(renames));
  }

  private void assertRefused(Object value, String reason) {
    assertThatThrownBy(() -> pack(value))
        .isInstanceOf(UnshareableException.class)
        .hasMessageContaining(reason);
  }

  private Object[] pack(Object value) {
    return copier
        .pack(
            value,
            part ->
                part instanceof BigDecimal || Objects.equals(part, String.CASE_INSENSITIVE_ORDER),
            part -> false,
            unknown)
        .tokens();
  }

  private Watch unpack(Object value) {
    return copier.unpack(pack(value), unknown);
  }

  @SuppressWarnings("unchecked")
  private <T> T copy(T value) {
    return (T) unpack(value).root();
  }
}

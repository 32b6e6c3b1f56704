package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.UnlockedWriteException;
import io.oneheap.UnshareableException;
import io.oneheap.junit.TestNode;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a node reads where another has stored one of its static constants. */
class StaticConstantsIT extends TwoNodes {
  private static final Object ME = new Object();
  private static final Object UNSET = new Object();
  private static final Object[] EMPTY = {};
  private static final int[] WEIGHTS = {1, 2};

  interface State {
    State FREE = new State() {};
  }

  static class Customer {
    static final Customer NOBODY = new Customer("nobody");
    static final Customer THIS_NODE = new Customer(UUID.randomUUID().toString());
    final String name;

    Customer(String name) {
      this.name = name;
    }
  }

  static class Registry {
    static final Box STORED = new Box();
    static final Box ROOT = new Box();
  }

  @Test
  @ExpectedToFail(
      value = "node-token-elects-everyone: it travels by its name",
      withExceptions = AssertionError.class)
  void aTokenThatOneNodeHasStoredElectsNoOther() {
    share(() -> new AtomicReference<>(ME))
        .on(bob, leader -> assertThat(leader.get()).isNotSameAs(ME));
  }

  @Test
  void anImmutableConstantIsEachNodesOwn() {
    Root<Box> root = share(() -> new Box(List.of(Customer.NOBODY, State.FREE)));
    root.on(bob, box -> assertThat(box.value).isEqualTo(List.of(Customer.NOBODY, State.FREE)));
    Root<Map<Object, Integer>> keyed =
        share(() -> new ConcurrentHashMap<>(Map.of(Customer.NOBODY, 1)));
    keyed.on(bob, map -> assertThat(map.get(Customer.NOBODY)).isOne());
    Root<AtomicReference<Object>> cell = share(() -> new AtomicReference<>(UNSET));
    cell.on(bob, atomic -> assertThat(atomic.compareAndSet(UNSET, "set")).isTrue());
  }

  interface Fares {
    Customer ADULT = new Customer("adult".toUpperCase(Locale.ROOT));
    Map<Customer, BigDecimal> PRICES = Map.of(ADULT, new BigDecimal("4.50"));
  }

  @Test
  void soIsOneThatIsReadBeforeAnInitializerWithNoEffectHasRun() {
    share(() -> new Box(Fares.ADULT))
        .on(bob, box -> assertThat(box.value).isSameAs(Fares.ADULT).isIn(Fares.PRICES.keySet()));
  }

  @Test
  void anEmptyArrayIsEachNodesOwn() {
    share(() -> new Box(EMPTY)).on(bob, box -> assertThat(box.value).isSameAs(EMPTY));
  }

  @Test
  void aConstantArrayWithElementsIsRefused() {
    assertThatThrownBy(() -> share(() -> new Box(WEIGHTS)))
        .isInstanceOf(UnshareableException.class)
        .hasMessageContainingAll("it can change", "StaticConstantsIT#WEIGHTS = shared");
  }

  static class Orders {
    static final Comparator<Address> BY_PORT = Comparator.comparing(Address::port).reversed();
    static final UnaryOperator<Integer> DOUBLE = times(2);
    static final UnaryOperator<Integer> NEGATE = number -> -number;

    static UnaryOperator<Integer> times(int factor) {
      return number -> factor * number;
    }

    static List<Object> all() {
      return List.of(BY_PORT, DOUBLE, NEGATE);
    }
  }

  @Test
  void aConstantLambdaOrComparatorIsEachNodesOwn() {
    share(Orders::all).on(bob, stored -> assertThat(stored).isEqualTo(Orders.all()));
    share(() -> Orders.times(2)).on(bob, alike -> assertThat(alike).isNotSameAs(Orders.DOUBLE));
  }

  record Money(long cents) {
    static final Money ZERO = new Money(0);
  }

  @Test
  void aConstantWithAnEqualsIsEachNodesOwn() {
    share(() -> new Box(Money.ZERO)).on(bob, box -> assertThat(box.value).isSameAs(Money.ZERO));
  }

  @Test
  void aConstantThatGoesByNameIsASharedLock_unlessTheStatementNamesItsField() {
    share(() -> new Box(Money.ZERO))
        .on(
            bob,
            box -> {
              Object constant = box.value;
              synchronized (Money.ZERO) {
                assertThatThrownBy(() -> box.count++).isInstanceOf(UnlockedWriteException.class);
              }
              synchronized (constant) {
                assertThat(++box.count).isOne();
              }
            });
  }

  /** Its first four are listed as shared. */
  static class Tariff {
    static final Money NOTHING = new Money(0);
    static final int[] DEFAULTS = {1, 2};
    static final Fee FREE = new Fee();
    static final long[] OF_THIS_NODE = {ProcessHandle.current().pid()};
    static final int[] ALIKE = {1, 2};
  }

  static class Fee {
    int cents;

    @Override
    public boolean equals(Object other) {
      return other == this || (other instanceof Fee fee && fee.cents == cents);
    }

    @Override
    public int hashCode() {
      return cents;
    }
  }

  record Table(List<String> rows) {}

  @SuppressWarnings("JavaUtilDate")
  static class Changeable {
    static final String[][] NAMES = {{"first"}};
    static final Fee FEE = new Fee();
    static final List<String> LIST = new ArrayList<>();
    static final List<String> ROWS = Arrays.asList("a", "b");
    static final List<Fee> FEES = List.of(new Fee());
    static final List<Fee> VIEW = Collections.unmodifiableList(new ArrayList<>(FEES));
    static final Table TABLE = new Table(new ArrayList<>());
    static final Date EPOCH = new Date(0);
    static final AtomicReference<String> CELL = new AtomicReference<>();

    static List<Object> all() {
      return List.of(NAMES, FEE, LIST, ROWS, FEES, VIEW, TABLE, EPOCH, CELL);
    }
  }

  @Test
  void anyConstantThatCanChangeIsRefused() {
    share(Box::new)
        .on(
            bob,
            box -> {
              for (Object constant : Changeable.all()) {
                assertThatThrownBy(() -> box.set(constant))
                    .isInstanceOf(UnshareableException.class)
                    .hasMessageContainingAll("it can change", "Changeable#");
              }
              assertThat(box.value).isNull();
            });
  }

  record Mailbox(List<String> messages) {
    static final Mailbox MINE = new Mailbox(new CopyOnWriteArrayList<>());
    static final int[] COUNTS = {0};
  }

  @Test
  void twoNodesListedConstantsStayTwo() {
    share(() -> new ArrayList<>(List.of(Mailbox.MINE, Mailbox.COUNTS)))
        .locked(
            bob,
            all -> {
              assertThat(all.get(0) == Mailbox.MINE || all.get(1) == Mailbox.COUNTS).isFalse();
              all.addAll(List.of(Mailbox.MINE, Mailbox.COUNTS));
              assertThat(all.get(0) == all.get(2) || all.get(1) == all.get(3)).isFalse();
            });
  }

  static class Roles {
    static final Logger LOG = Logger.getLogger("roles");
    static final Customer ADMIN = new Customer("admin");
  }

  @Test
  void aKeyThatIsReadBeforeItsClassHasRunIsStoredOnce() {
    Root<Map<Customer, Integer>> root = share(() -> new HashMap<>(Map.of(Roles.ADMIN, 100)));
    root.locked(
        bob,
        map -> {
          assertThat(map.keySet().iterator().next().name).isEqualTo("admin");
          map.merge(Roles.ADMIN, 1, Integer::sum);
        });
    root.locked(alice, map -> assertThat(map.values()).containsExactly(101));
  }

  @SuppressWarnings("removal")
  static class Marks {
    static final Logger LOG = Logger.getLogger("marks");
    static final String NO_TEXT = new String("none");
    static final Integer NO_NUMBER = new Integer(0);
    static final Object MARK = new Object();
    static final Customer SOURCE = new Customer("import");

    static List<Object> all() {
      return List.of(NO_TEXT, NO_NUMBER, MARK, SOURCE);
    }
  }

  @Test
  void aConstantThatIsReadBeforeItsClassHasRunIsTheReadersOwn() {
    share(Marks::all)
        .on(
            bob,
            stored -> {
              for (int i = 0; i < 4; i++) {
                assertThat(stored.get(i)).isSameAs(Marks.all().get(i));
              }
              assertThat(stored.get(0) == "none" || stored.get(1) == (Object) 0).isFalse();
            });
  }

  @Test
  void aStoredValueObjectIsTheConstantThatItWas() {
    Root<List<Object>> root =
        share(() -> List.of(Money.ZERO, Tariff.OF_THIS_NODE, Tariff.DEFAULTS, Tariff.FREE));
    root.on(
        bob,
        stored -> {
          assertThat(stored.get(0) == Money.ZERO).isTrue();
          assertThat(stored.get(1) == Tariff.OF_THIS_NODE).isFalse();
          assertThat(stored.get(2) == Tariff.ALIKE || stored.get(3) == new Fee()).isFalse();
        });
    Root<AtomicReference<Money>> cell = share(() -> new AtomicReference<>(Money.ZERO));
    cell.on(bob, atomic -> assertThat(atomic.compareAndSet(new Money(0), null)).isFalse());
    cell.on(bob, atomic -> assertThat(atomic.compareAndSet(Money.ZERO, null)).isTrue());
  }

  /** Earlier releases stored every constant with an {@code equals} as this one is. */
  @Test
  void aConstantThatWasStoredWithNoNameIsOneToALibrary_butTwoLocks() {
    share(() -> new Box(Tariff.NOTHING))
        .on(
            bob,
            box -> {
              assertThat(box.value == Tariff.NOTHING).isTrue();
              assertThat(box.value).isEqualTo(Tariff.NOTHING).isSameAs(Tariff.NOTHING);
              synchronized (Tariff.NOTHING) {
                assertThat(Thread.holdsLock(box.value)).isFalse();
              }
            });
  }

  static class Limits {
    static final Instant NEVER = Instant.ofEpochSecond(1L << 40);
    static final BigDecimal FREE = new BigDecimal("0.000");
  }

  @Test
  void aStoredNumberOrTimeIsTheConstantThatItWas() {
    Root<Box> root = share(() -> new Box(List.of(Limits.NEVER, Limits.FREE)));
    root.on(
        bob,
        box -> {
          List<Object> stored = box.get();
          assertThat(stored.get(0) == Limits.NEVER && Limits.FREE == stored.get(1)).isTrue();
          Object another = new BigDecimal("0.000");
          assertThat(another == Limits.FREE || another == stored.get(1)).isFalse();
        });
  }

  static class Unset {
    static final Double PRICE = 0.0;
    static final BigDecimal FEE = new BigDecimal(0);
    static final BigDecimal TAX = new BigDecimal(0);
    static final Instant TIME = Instant.ofEpochSecond(7);
    static final Optional<String> NAME = Optional.of("none");
    static final List<String> TAGS = List.of("a", "b");
    static final Map<String, Integer> RATES = Map.of("a", 1, "b", 2);

    static List<Object> all() {
      return List.of(PRICE, FEE, TAX, TIME, NAME, TAGS, RATES);
    }
  }

  @Test
  void aStoredValueIsAConstantOnlyIfItWasThatOne() {
    Root<List<Object>> constants = share(Unset::all);
    Root<List<Object>> alike =
        share(() -> List.of(0.0, new BigDecimal(0), Instant.ofEpochSecond(7), List.of("a", "b")));
    constants.on(
        bob,
        readBeforeTheClassRan -> {
          for (int i = 0; i < readBeforeTheClassRan.size(); i++) {
            Object stored = readBeforeTheClassRan.get(i);
            assertThat(Unset.all().stream().filter(own -> own == stored))
                .usingElementComparator((one, other) -> one == other ? 0 : 1)
                .containsExactly(Unset.all().get(i));
          }
        });
    alike.on(
        bob,
        stored -> stored.forEach(each -> assertThat(Unset.all()).noneMatch(own -> own == each)));
  }

  static class Defaults {
    static final Long ADMIN = 9000L;
    static final Optional<String> SEAT = Optional.of("any");
    static final List<String> ZONES = List.of("north", "south");
    static final List<Fee> FEES = List.of(new Fee());
    static final List<String> VIEW = Collections.unmodifiableList(new ArrayList<>(ZONES));
    static final List<String> ROWS = Arrays.asList("a", "b");
  }

  @Test
  void aLibrarySeesAStoredValueAsTheConstant() {
    share(() -> new Box(List.of(Defaults.SEAT, Defaults.ZONES)))
        .on(
            bob,
            box -> {
              assertThat(Defaults.SEAT).isSameAs(box.<List<?>>get().get(0));
              assertThat(Defaults.ZONES).isSameAs(box.<List<?>>get().get(1));
            });
  }

  @Test
  void whatAConstantValueHoldsIsStillShared() {
    Root<Box> root = share(() -> new Box(List.of(Defaults.FEES, Defaults.VIEW, Defaults.ROWS)));
    root.locked(
        bob,
        box -> {
          assertThat(Defaults.VIEW == box.<List<?>>get().get(1)).isTrue();
          assertThat(Defaults.ROWS == box.<List<?>>get().get(2)).isTrue();
          box.<List<List<Fee>>>get().get(0).get(0).cents = 5;
        });
    root.locked(alice, box -> assertThat(Defaults.FEES.get(0).cents).isEqualTo(5));
  }

  static class Routes {
    static final List<Address> ALL = List.of(new Address(1));
    static final Optional<Address> HOME = Optional.of(new Address(1));
    static final List<String> VIEW = Collections.unmodifiableList(new ArrayList<>(List.of("a")));
    static final List<String> ROWS = Arrays.asList("a");

    static List<Object> all() {
      return List.of(ALL, HOME, VIEW, ROWS);
    }
  }

  @Test
  void compareAndSetFindsAConstantValueThatHoldsASharedObject() {
    share(() -> Routes.all().stream().map(AtomicReference::new).toList())
        .on(
            bob,
            cells -> {
              for (int i = 0; i < 4; i++) {
                assertThat(cells.get(i).compareAndSet(Routes.all().get(i), null)).isTrue();
              }
            });
  }

  private static List<Set<Object>> sets(Object... elements) {
    List<Set<Object>> sets =
        List.of(
            new HashSet<>(),
            new LinkedHashSet<>(),
            new CopyOnWriteArraySet<>(),
            ConcurrentHashMap.newKeySet());
    sets.forEach(set -> Collections.addAll(set, elements));
    return sets;
  }

  @Test
  void aConstantValueAndAnEqualOneAreOneKey() {
    Root<List<Set<Object>>> named = share(() -> sets(Defaults.ADMIN, Defaults.ZONES));
    Root<List<Set<Object>>> plain = share(() -> sets(9000L, List.of("north", "south")));
    for (Root<List<Set<Object>>> root : List.of(named, plain)) {
      root.on(
          bob,
          sets -> {
            for (Set<Object> set : sets) {
              synchronized (set) {
                assertThat(set.add(9000L) || set.add(List.of("north", "south"))).isFalse();
                assertThat(set.add(Defaults.ADMIN) || set.add(Defaults.ZONES)).isFalse();
              }
            }
          });
    }
    share(() -> new AtomicReference<>(Defaults.ADMIN))
        .on(bob, atomic -> assertThat(atomic.compareAndSet(Defaults.ADMIN, null)).isTrue());
  }

  @Test
  void aConstantThatDiffersBetweenNodesKeepsItsData() {
    Root<Box> root = share(() -> new Box(Customer.THIS_NODE));
    String alicesName = alice.call(heap -> Customer.THIS_NODE.name);
    root.on(alice, box -> assertThat(box.value).isSameAs(Customer.THIS_NODE));
    root.on(bob, box -> assertThat(box.<Customer>get().name).isEqualTo(alicesName));
  }

  record Address(int port) {}

  /** Has no {@code equals}. */
  static final class Holder {
    final Object held;

    Holder(Object held) {
      this.held = held;
    }
  }

  /** Alice sets the property before this class runs, and Bob does not. */
  static class ThisNode {
    static final boolean IS_BOB = System.getProperty("alice") == null;
    static final int ID = IS_BOB ? 2 : 0;
    static final Holder NUMBER = new Holder(ID);
    static final Holder NOTHING = new Holder(IS_BOB ? "bob" : null);
    static final Holder RECORD = new Holder(new Address(ID));
    static final Holder NESTED = new Holder(new Holder(ID + 1));
    static final Holder LIST = new Holder(List.of(ID + 1));
    static final Holder MAP = new Holder(Map.of("id", ID + 1));
    static final Holder CHOICE = new Holder(IS_BOB ? UNSET : State.FREE);
    static final Holder LOCK = new Holder(new Object());
    static final State CODEC = IS_BOB ? new State() {} : new State() {};

    static List<Object> all() {
      return List.of(NUMBER, NOTHING, RECORD, NESTED, LIST, MAP, CHOICE, LOCK, CODEC);
    }
  }

  @Test
  void soDoesOneThatDiffersByAZeroOrFurtherDownOrInItsClass() {
    Root<Map<Object, Object>> root =
        share(
            () -> {
              System.setProperty("alice", "");
              Map<Object, Object> map = new ConcurrentHashMap<>();
              ThisNode.all().forEach(each -> map.put(each, "stored"));
              return map;
            });
    root.on(
        bob,
        map -> {
          List<Object> own = ThisNode.all();
          assertThat(map.keySet()).hasSize(9).doesNotContainAnyElementsOf(own);
          map.keySet().forEach(key -> assertThat(own).noneMatch(each -> each == key));
          for (Object key : List.copyOf(map.keySet())) {
            assertThat(map.put(key, key)).isEqualTo("stored");
          }
        });
    root.on(alice, map -> ThisNode.all().forEach(own -> assertThat(map.get(own)).isSameAs(own)));
  }

  static class Version {
    static final Holder CURRENT = new Holder(System.getProperty("version"));
  }

  record Tally(List<Object> seen, Map<Object, Integer> counts) {}

  @Test
  void twoNodesCopiesAreOneKeyWhereTheConstantDiffers() {
    Root<Tally> root = share(() -> new Tally(new ArrayList<>(), new HashMap<>()));
    for (TestNode writer : List.of(alice, CLUSTER.node())) {
      writer.run(heap -> System.setProperty("version", "2"));
      root.locked(writer, tally -> tally.seen.add(Version.CURRENT));
    }
    root.locked(bob, tally -> tally.seen.forEach(key -> tally.counts.merge(key, 1, Integer::sum)));
    root.locked(alice, tally -> assertThat(tally.counts.values()).containsExactly(2));
  }

  static final class Ring {
    static final Ring END = new Ring();
    static final Holder RICH =
        new Holder(
            List.of(
                END,
                new Holder(UNSET),
                Set.of("a", "b", "c", new Address(1)),
                Map.of("a", new Holder(null), "b", BigDecimal.TEN),
                (UnaryOperator<Integer>) price -> price - 1,
                new int[0]));

    final Ring next = this;
  }

  @Test
  void aConstantWithTheSameDataIsTheReadersOwnWhateverItsShape() {
    share(() -> new Box(List.of(Ring.RICH, Ring.END)))
        .on(bob, box -> assertThat(List.of(Ring.RICH, Ring.END)).isEqualTo(box.value));
  }

  @Test
  void aMutableConstantIsRefusedUnlessItIsARoot() {
    assertThatThrownBy(() -> share(() -> new Box(Registry.STORED)))
        .isInstanceOf(UnshareableException.class)
        .hasMessageContainingAll("Registry.STORED", "heap.root");
    Root<Box> root = share(() -> Registry.ROOT);
    root.locked(bob, box -> box.count++);
    alice.run(heap -> assertThat(Registry.ROOT.count()).isOne());
  }
}

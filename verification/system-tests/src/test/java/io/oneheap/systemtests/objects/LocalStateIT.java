package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.UnshareableException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.logging.Logger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transient fields and lambdas, of which each node has its own. */
class LocalStateIT extends TwoNodes {
  private static void assertRefused(ThrowingCallable call, String... parts) {
    assertThatThrownBy(call)
        .isInstanceOf(UnshareableException.class)
        .hasMessageContainingAll(parts);
  }

  static class Taxed {
    transient int percent = 100;
  }

  static class Guarded {
    final transient Object lock = new Object();
  }

  static class Cart {
    final List<Integer> prices = new ArrayList<>();
    transient Integer total;
    transient long visits;
    transient boolean isDirty;

    void visit() {
      visits++;
    }

    synchronized void tidy() {
      if (isDirty) {
        isDirty = false;
      }
    }

    synchronized void add(int price) {
      prices.add(price);
      total = null;
    }

    synchronized int total() {
      if (total == null) {
        total = prices.stream().mapToInt(price -> price).sum();
      }
      return total;
    }
  }

  @Test
  void aTransientFieldThatOtherNodesWouldNeedIsRefused() {
    assertRefused(() -> share(Taxed::new), "Taxed#percent = shared", "= local");
    assertRefused(() -> share(Guarded::new), "Guarded#lock = shared");
    Root<Cart> root = share(Cart::new);
    assertRefused(() -> root.on(bob, cart -> cart.add(40)), "Cart#total = shared");
    assertRefused(() -> root.locked(bob, cart -> cart.visits++), "Cart#visits = shared");
    root.locked(alice, cart -> assertThat(cart.prices).isEmpty());
    assertRefused(() -> root.locked(bob, cart -> cart.isDirty = true), "Cart#isDirty = shared");
  }

  @Test
  void anUnlockedWriteToATransientFieldIsRefused() {
    Root<Cart> root = share(Cart::new);
    assertRefused(() -> root.on(alice, Cart::visit), "Cart#visits = shared");
    root.on(alice, cart -> assertThat(cart.visits).isZero());
    root.on(bob, cart -> assertThat(cart.isDirty = false).isFalse());
  }

  /** It never uses its transient fields itself. */
  static class Quote implements Cloneable {
    int cents;
    transient String region;
    transient long visits;

    Quote copy() throws CloneNotSupportedException {
      return (Quote) super.clone();
    }
  }

  @Test
  void aFieldThatItsClassNeverUsesBelongsToTheFirstNodeThatWritesIt() {
    Root<Quote> root = share(Quote::new);
    root.locked(alice, quote -> assertThat(quote.region).isNull());
    root.on(bob, quote -> quote.region = "north");
    root.locked(bob, quote -> quote.cents += quote.copy().region.length());
    root.locked(alice, quote -> assertThat(quote.cents++).isEqualTo(5));
    root.on(
        alice,
        quote -> {
          Field field = Quote.class.getDeclaredField("region");
          MethodHandle getter = MethodHandles.lookup().unreflectGetter(field);
          List.<ThrowingCallable>of(
                  () -> assertThat(quote.region).isNull(),
                  () -> quote.region = "south",
                  () -> quote.region = null,
                  () -> field.get(quote),
                  () -> getter.invokeWithArguments(quote),
                  quote::copy)
              .forEach(use -> assertRefused(use, "Another node", "Quote#region = shared"));
          assertThat(++quote.visits + ++quote.visits).isEqualTo(3);
        });
    assertRefused(() -> root.on(bob, quote -> quote.visits++), "Quote#visits = shared");
    assertRefused(() -> share(Quote::new).locked(bob, quote -> quote.visits++), "Cannot write");
  }

  /** Each of these looks like the filling of a cache. */
  static class Coupon {
    final List<String> uses = new CopyOnWriteArrayList<>();
    transient boolean isUsed;
    transient Boolean wasUsed;
    transient int state;
    transient String owner;
    transient long usedAt;
    transient Set<String> users;

    void use(String field, String user) {
      if (field.equals("isUsed") && !isUsed) {
        isUsed = true;
        uses.add(user);
      } else if (field.equals("wasUsed") && wasUsed == null) {
        wasUsed = true;
        uses.add(user);
      } else if (field.equals("state") && state == 0) {
        state = 1;
        uses.add(user);
      } else if (field.equals("owner") && owner == null) {
        owner = user.strip();
        uses.add(user);
      } else if (field.equals("usedAt") && usedAt == 0) {
        usedAt = System.currentTimeMillis();
        uses.add(user);
      } else if (users().add(user)) {
        uses.add(user);
      }
    }

    private Set<String> users() {
      if (users == null) {
        users = new HashSet<>();
      }
      return users;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"isUsed", "wasUsed", "state", "owner", "usedAt", "users"})
  void aFieldThatIsSetOnceIsRefusedUnlessItIsWorkedOutFromItsObject(String field) {
    Root<Coupon> root = share(Coupon::new);
    assertRefused(() -> root.on(bob, it -> it.use(field, "bob")), "Coupon#" + field + " = shared");
    assertRefused(() -> root.locked(bob, it -> it.use(field, "bob")), "Coupon#" + field);
    root.on(alice, coupon -> assertThat(coupon.uses).isEmpty());
  }

  /** Each of these but the last two mixes its object's fields with something else. */
  static class Hold {
    static int made;
    String seat = "7C";
    long millis = 1000;
    transient long deadline;
    transient long expiry;
    transient String label;
    transient String token;
    transient String number;
    transient String side;
    transient String row;
    transient List<String> parts;

    void deadline() {
      if (deadline == 0) {
        deadline = System.currentTimeMillis() + millis;
      }
    }

    void expiry() {
      long now = Instant.now().toEpochMilli();
      if (expiry == 0) {
        expiry = now + millis;
      }
    }

    void label(String user) {
      if (label == null) {
        StringBuilder text = new StringBuilder(seat);
        text.append(user);
        label = text.toString();
      }
    }

    void token() {
      if (token == null) {
        token = newToken();
      }
    }

    private String newToken() {
      return seat + UUID.randomUUID();
    }

    void number() {
      if (number == null) {
        number = seat + made++;
      }
    }

    void side(boolean isLeft) {
      if (side == null) {
        side = isLeft ? seat : seat.repeat(2);
      }
    }

    String row() {
      if (row == null || row.isEmpty()) {
        row = seat.substring(0, 1);
      }
      return row;
    }

    boolean has(String part) {
      if (parts != null) {
        return parts.contains(part);
      }
      parts = List.of(seat.substring(0, 1), seat.substring(1));
      return parts.contains(part);
    }
  }

  @Test
  void aValueThatOwesAnythingToTheTimeOrAnArgumentIsNoCache() {
    share(Hold::new)
        .on(
            bob,
            hold -> {
              assertRefused(hold::deadline, "Hold#deadline = shared");
              assertRefused(hold::expiry, "Hold#expiry = shared");
              assertRefused(() -> hold.label("bob"), "Hold#label = shared");
              assertRefused(hold::token, "Hold#token = shared");
              assertRefused(hold::number, "Hold#number = shared");
              assertRefused(() -> hold.side(true), "Hold#side = shared");
              assertThat(hold.has("C")).isTrue();
            });
  }

  @Test
  void onlyTheCodeThatFillsACacheMaySetIt() {
    Root<Hold> root = share(Hold::new);
    assertRefused(() -> root.on(bob, hold -> hold.row = "9"), "Hold#row = shared");
    root.on(bob, hold -> assertThat(hold.row()).isEqualTo("7"));
  }

  @Test
  void aFieldThatACacheIsFilledFromCannotChange() {
    Root<Hold> root = share(Hold::new);
    root.on(alice, Hold::row);
    assertRefused(() -> root.locked(bob, hold -> hold.seat = "8C"), "Hold.seat", "= shared");
    root.locked(bob, hold -> assertThat(hold.row()).isEqualTo("7"));
  }

  static class Party {
    final List<String> names = new ArrayList<>(List.of("Ann"));
    int views;
    transient String label;

    String label() {
      if (label == null) {
        label = String.join(", ", names);
      }
      return label + ++views;
    }
  }

  @Test
  void anyOtherFieldOfItsMethodCan() {
    Root<Party> root = share(Party::new);
    root.locked(alice, Party::label);
    root.locked(bob, party -> assertThat(party.label()).isEqualTo("Ann2"));
  }

  @Test
  void aCacheOfAListThatChangesIsTheSameOnAllNodes_orIsRefused() {
    Root<Party> root = share(Party::new);
    try {
      root.locked(alice, Party::label);
      root.locked(alice, party -> party.names.add("Bob"));
      root.locked(bob, party -> assertThat(party.label()).isEqualTo("Ann2"));
    } catch (UnshareableException e) {
      assertThat(e).hasMessageContaining("Party#label");
    }
  }

  static class Once {
    static final AtomicIntegerFieldUpdater<Once> STATE =
        AtomicIntegerFieldUpdater.newUpdater(Once.class, "state");
    transient volatile int state;
  }

  static class Started {
    final transient AtomicBoolean isStarted = new AtomicBoolean();
  }

  @Test
  void noOtherWayOfWritingEscapesTheCheck() {
    assertRefused(() -> share(Once::new), "Once.state", "list it as local");
    assertRefused(() -> share(Started::new), "Started#isStarted = shared");
    share(Cart::new)
        .on(
            bob,
            cart -> {
              Field field = Cart.class.getDeclaredField("isDirty");
              MethodHandle setter = MethodHandles.lookup().unreflectSetter(field);
              assertRefused(() -> field.setBoolean(cart, true), "Cart#isDirty = shared");
              assertRefused(() -> setter.invokeWithArguments(cart, true), "Cart#isDirty = shared");
              assertThat(cart.isDirty).isFalse();
              field.set(cart, false);
            });
  }

  static class Catalog {
    final List<String> names = new CopyOnWriteArrayList<>(List.of("a"));
    transient Set<String> fixed;
    transient Set<String> index;

    boolean hadAtFirst(String name) {
      if (fixed == null) {
        fixed = new HashSet<>(names.subList(0, 1));
      }
      return fixed.contains(name);
    }

    boolean has(String name) {
      if (index == null) {
        index = new HashSet<>(names);
      }
      return index.contains(name);
    }

    void add(String name) {
      names.add(name);
      if (index != null) {
        index.add(name);
      }
    }

    void forget() {
      fixed = null;
    }
  }

  @Test
  void aLazyCollectionIsRefusedOnlyIfItMayChange() {
    Root<Catalog> root = share(Catalog::new);
    root.on(bob, catalog -> assertThat(catalog.hadAtFirst("a")).isTrue());
    assertRefused(() -> root.on(bob, catalog -> catalog.has("b")), "Catalog#index = shared");
    assertRefused(() -> root.on(bob, Catalog::forget), "Catalog#fixed = shared");
  }

  static class Worker {
    final Map<String, Integer> prices = new ConcurrentHashMap<>();
    transient boolean isStarted;
    transient long hits;
    transient Map<String, Integer> memo;

    void start() {
      if (!isStarted) {
        isStarted = true;
        prices.put("start", 1);
      }
    }

    void stop() {
      isStarted = false;
      memo = null;
    }

    int price(String name) {
      hits++;
      if (memo == null) {
        memo = new HashMap<>();
      }
      prices.putIfAbsent(name, 2);
      return memo.computeIfAbsent(name, prices::get);
    }
  }

  @Test
  void eachNodeHasItsOwnFlagCounterAndMemoIfTheyAreListed() {
    Root<Worker> root = share(Worker::new);
    for (var node : List.of(alice, bob)) {
      root.on(
          node,
          worker -> {
            assertThat(worker.isStarted).isFalse();
            worker.start();
            assertThat(worker.price("a") + worker.price("a") + worker.hits).isEqualTo(6);
          });
    }
    root.on(bob, Worker::stop);
    root.on(alice, worker -> assertThat(worker.isStarted).isTrue());
  }

  static class Basket {
    final List<Integer> prices = List.of();
    transient int total;
    transient long steps;
    transient List<Integer> sorted;
    transient Map<Integer, Integer> index;
    transient volatile String text;

    int total() {
      if (total == 0) {
        total = prices.size();
      }
      return total;
    }

    long steps() {
      if (steps != 0) {
        return steps;
      }
      for (int step = 0; step < 3 + prices.size(); step++) {
        steps += 1;
      }
      return steps;
    }

    List<Integer> sorted() {
      if (sorted == null) {
        sorted = prices.stream().sorted().toList();
      }
      return sorted;
    }

    boolean has(int price) {
      if (index == null) {
        index = new HashMap<>();
        for (int each : prices) {
          index.put(each, each);
        }
      }
      return index.containsKey(price);
    }

    String text(Runnable meanwhile) {
      if (text == null) {
        meanwhile.run();
        text = prices.toString();
      }
      return text;
    }
  }

  @Test
  void aLazyValueMayBeZeroOrEmptyOrWorkedOutTwice() {
    share(Basket::new)
        .on(
            bob,
            basket -> {
              assertThat(basket.total()).isZero();
              assertThat(basket.steps()).isEqualTo(3);
              assertThat(basket.sorted()).isEmpty();
              assertThat(basket.has(1)).isFalse();
              assertThat(basket.text(() -> basket.text(() -> {}))).isEqualTo("[]");
              assertRefused(() -> basket.text = null, "Basket#text = shared");
            });
  }

  static class Label {
    final String text = "label";
    transient String upper;
    transient Logger log = Logger.getLogger("label");
    transient Object service = new Box();
    transient List<Thread> workers = new ArrayList<>(List.of(Thread.currentThread()));

    synchronized String upper() {
      String known = upper;
      if (known == null) {
        known = text + "!";
        upper = known;
      }
      return known;
    }
  }

  @Test
  void aLazyValueAndAServiceStayOnTheirNode() {
    Root<Label> root =
        share(
            () -> {
              Label label = new Label();
              label.upper();
              return label;
            });
    root.locked(
        bob,
        label -> {
          assertThat(label.upper()).isEqualTo("label!");
          assertThat(label.service).isNull();
          label.service = new Box();
          label.log = Logger.getLogger("label");
          label.service = null;
        });
  }

  static class Offers {
    final List<Object> listed = new ArrayList<>();
    final Set<Object> advertised = new HashSet<>();
    final AtomicReference<Object> current = new AtomicReference<>();
  }

  private static UnaryOperator<Integer> discount(int amount) {
    return price -> price - amount;
  }

  @Test
  void aValueWithNoEqualsIsEqualToItselfAndToNoOther() {
    Root<Offers> root = share(Offers::new);
    root.locked(
        alice,
        offers -> {
          offers.listed.addAll(
              List.of(discount(5), discount(5), Comparator.comparing(String::length).reversed()));
          offers.advertised.addAll(offers.listed);
          offers.current.set(offers.listed.get(1));
        });
    root.locked(
        bob,
        offers -> {
          assertThat(offers.listed.indexOf(offers.current.get())).isOne();
          assertThat(offers.current.compareAndSet(offers.listed.get(1), discount(1))).isTrue();
          offers.listed.forEach(each -> assertThat(offers.advertised.remove(each)).isTrue());
          offers.advertised.add(offers.listed.get(0));
        });
    root.locked(
        alice, offers -> assertThat(offers.advertised).containsExactly(offers.listed.get(0)));
  }
}

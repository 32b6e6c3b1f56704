package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.HeapException;
import io.oneheap.UnshareableException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.logging.Logger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Statics, transient fields and lambdas, of which each node has its own. */
class LocalStateIT extends TwoNodes {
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

  private static void assertRefused(ThrowingCallable call, String... parts) {
    assertThatThrownBy(call)
        .isInstanceOf(UnshareableException.class)
        .hasMessageContainingAll(parts);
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

  @Test
  void anEmptyArrayIsEachNodesOwn() {
    share(() -> new Box(EMPTY)).on(bob, box -> assertThat(box.value).isSameAs(EMPTY));
  }

  @Test
  @ExpectedToFail("An array with elements is shared as any other, so each node has a second one")
  void aConstantArrayWithElementsIsEachNodesOwn() {
    share(() -> new Box(WEIGHTS)).on(bob, box -> assertThat(box.value).isSameAs(WEIGHTS));
  }

  record Money(long cents) {
    static final Money ZERO = new Money(0);
  }

  @Test
  @ExpectedToFail("A constant with an equals is shared as any other object")
  void aConstantWithAnEqualsIsEachNodesOwn() {
    share(() -> new Box(Money.ZERO)).on(bob, box -> assertThat(box.value).isSameAs(Money.ZERO));
  }

  @Test
  void aConstantThatDiffersBetweenNodesKeepsItsData() {
    Root<Box> root = share(() -> new Box(Customer.THIS_NODE));
    String alicesName = alice.call(heap -> Customer.THIS_NODE.name);
    root.on(alice, box -> assertThat(box.value).isSameAs(Customer.THIS_NODE));
    root.on(bob, box -> assertThat(box.<Customer>get().name).isEqualTo(alicesName));
  }

  @Test
  void aMutableConstantIsRefusedUnlessItIsARoot() {
    assertRefused(() -> share(() -> new Box(Registry.STORED)), "Registry.STORED", "heap.root");
    Root<Box> root = share(() -> Registry.ROOT);
    root.locked(bob, box -> box.count++);
    alice.run(heap -> assertThat(Registry.ROOT.count()).isOne());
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
  @ExpectedToFail("A write with no shared lock is taken to be meant for this node alone")
  void anUnlockedWriteToATransientFieldIsSeenOrRefused() {
    Root<Cart> root = share(Cart::new);
    try {
      root.on(alice, cart -> cart.visits++);
    } catch (HeapException told) {
      return;
    }
    root.locked(bob, cart -> assertThat(cart.visits).isOne());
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

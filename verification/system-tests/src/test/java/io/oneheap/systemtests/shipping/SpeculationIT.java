package io.oneheap.systemtests.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.unwoven.Label;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A section that runs without its lock gives what it gives under the lock. */
class SpeculationIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  /** The first may get the lock with the root, and the second makes the section known. */
  private static final int ROUNDS = 3;

  private static final int THREADS = 4;
  private static final int BOOKINGS = 150;

  private static TestNode first;
  private static TestNode second;

  /** On the second node, the store that is never shared. */
  private static Store plain;

  static final class Ticket {
    final int seat;
    long serial;

    Ticket(int seat) {
      this.seat = seat;
    }
  }

  static final class Show {
    final ReentrantLock lock = new ReentrantLock();
    final int[] holders = new int[4 * THREADS * BOOKINGS];
    Ticket last;
    int free = holders.length;
    long sold;

    /** Returns the first free seat from {@code wanted} on, which is then taken. */
    Ticket take(int wanted, int buyer) {
      for (int offset = 0; offset < holders.length; offset++) {
        int seat = (wanted + offset) % holders.length;
        if (holders[seat] == 0) {
          holders[seat] = buyer;
          free--;
          sold++;
          return new Ticket(seat);
        }
      }
      throw new IllegalStateException("sold out");
    }
  }

  static final class Cart {
    final List<Ticket> tickets = new ArrayList<>();
    int steps;
  }

  static final class Counter {
    long value;
  }

  /** Its two counters are equal under its lock. */
  static final class Pair {
    final Counter one = new Counter();
    final Counter other = new Counter();
    long checks;
  }

  @BeforeAll
  static void startNodes() {
    first = cluster.node();
    second = cluster.node();
    List.of(first, second).forEach(node -> node.run(SpeculationIT::registerLabel));
  }

  private static void registerLabel(Heap heap) {
    Label.register(heap);
  }

  @ParameterizedTest
  @ValueSource(strings = {"monitor", "explicit", "explicit from the show", "numbered"})
  void noSeatIsSoldTwiceAndNoCountIsLost(String way) {
    boolean speculates = List.of("monitor", "explicit").contains(way);
    int[] shows = {0};
    // While one node's sections are still too new to speculate, they hold up the other's.
    Await.within(
        Duration.ofMinutes(2),
        () -> sellOut(way, way + shows[0]++ + "/") > THREADS * BOOKINGS / 2 || !speculates);
  }

  /** Returns how many of the bookings have speculated. */
  private static long sellOut(String way, String root) {
    first.run(heap -> heap.root(root, Show::new));
    long before = speculated();
    Pending<Void> one = first.start(heap -> buy(heap, way, root, 1));
    Pending<Void> other = second.start(heap -> buy(heap, way, root, 1 + THREADS));
    one.get();
    other.get();
    first.run(heap -> audit(heap, way, root));
    return speculated() - before;
  }

  private static void buy(Heap heap, String way, String root, int firstBuyer) {
    Show show = heap.root(root, Show::new);
    IntStream.range(firstBuyer, firstBuyer + THREADS)
        .mapToObj(
            buyer ->
                CompletableFuture.runAsync(
                    () -> buyAll(way, show, heap.root(root + buyer, Cart::new), buyer),
                    task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static void buyAll(String way, Show show, Cart cart, int buyer) {
    ReentrantLock lock = show.lock;
    for (int i = 0; i < BOOKINGS; i++) {
      int wanted = ThreadLocalRandom.current().nextInt(show.holders.length);
      synchronized (cart) {
        cart.steps++;
        Ticket ticket =
            switch (way) {
              case "monitor" -> underMonitor(show, cart, wanted, buyer);
              case "explicit" -> underLock(lock, show, cart, wanted, buyer);
              case "explicit from the show" -> underLock(show.lock, show, cart, wanted, buyer);
              default -> numbered(show, cart, wanted, buyer);
            };
        assertThat(cart.tickets).last().isSameAs(ticket);
        assertThat(show.holders[ticket.seat]).isEqualTo(buyer);
        cart.steps++;
      }
    }
  }

  private static Ticket underMonitor(Show show, Cart cart, int wanted, int buyer) {
    synchronized (show) {
      Ticket ticket = show.take(wanted, buyer);
      cart.tickets.add(ticket);
      return ticket;
    }
  }

  private static Ticket underLock(ReentrantLock lock, Show show, Cart cart, int wanted, int buyer) {
    lock.lock();
    try {
      Ticket ticket = show.take(wanted, buyer);
      cart.tickets.add(ticket);
      return ticket;
    } finally {
      lock.unlock();
    }
  }

  /** It reads the counter, so any two of these conflict. */
  private static Ticket numbered(Show show, Cart cart, int wanted, int buyer) {
    synchronized (show) {
      Ticket ticket = show.take(wanted, buyer);
      show.last = ticket;
      ticket.serial = show.sold;
      cart.tickets.add(ticket);
      return ticket;
    }
  }

  private static void audit(Heap heap, String way, String root) {
    Show show = heap.root(root, Show::new);
    int all = 2 * THREADS * BOOKINGS;
    List<Long> serials = new ArrayList<>();
    heap.snapshot(
        () -> {
          for (int buyer = 1; buyer <= 2 * THREADS; buyer++) {
            Cart cart = heap.root(root + buyer, Cart::new);
            assertThat(cart.steps).isEqualTo(2 * BOOKINGS);
            assertThat(cart.tickets).hasSize(BOOKINGS);
            for (Ticket ticket : cart.tickets) {
              assertThat(show.holders[ticket.seat]).isEqualTo(buyer);
              serials.add(ticket.serial);
            }
          }
          assertThat(IntStream.of(show.holders).filter(holder -> holder != 0)).hasSize(all);
          assertThat(List.of(show.sold, show.free))
              .isEqualTo(List.of((long) all, show.holders.length - all));
          return true;
        });
    if (way.equals("numbered")) {
      assertThat(serials.stream().sorted())
          .containsExactlyElementsOf(LongStream.rangeClosed(1, all).boxed().toList());
    }
  }

  @Test
  void copiesOfDifferentAgesNeitherHangASectionNorMakeItThrow() {
    first.run(heap -> heap.root("pair", Pair::new));
    for (int round = 0; round < 2 * ROUNDS; round++) {
      boolean loops = round % 2 == 0;
      first.run(heap -> advance(heap.root("pair", Pair::new)));
      second.run(
          heap -> {
            Pair pair = heap.root("pair", Pair::new);
            heap.snapshot(() -> pair.one.value); // The other counter's copy stays old.
            speculateOn(pair);
            assertThat(loops ? countGap(pair) : requireEqual(pair)).isZero();
          });
    }
  }

  private static void advance(Pair pair) {
    synchronized (pair) {
      pair.one.value++;
      pair.other.value++;
    }
  }

  private static long countGap(Pair pair) {
    synchronized (pair) {
      pair.checks++;
      return stepsBetween(pair.one.value, pair.other.value);
    }
  }

  private static long stepsBetween(long from, long to) {
    long mixed = 0;
    for (long at = from; at != to; at++) {
      mixed = 31 * mixed + at;
    }
    return mixed;
  }

  private static long requireEqual(Pair pair) {
    synchronized (pair) {
      pair.checks++;
      if (pair.one.value != pair.other.value) {
        throw new IllegalStateException("The counters differ");
      }
      return 0;
    }
  }

  static Stream<List<String>> sections() {
    return Stream.concat(
        ShippingIT.shippable().map(name -> List.of(Sections.class.getName(), name)),
        ShippingIT.local().map(name -> List.of(LocalSections.class.getName(), name)));
  }

  /** The lock is on the other node each time, so each section's first run is refused. */
  @ParameterizedTest
  @MethodSource("sections")
  void aSectionGivesWhatItGivesOnAnUnsharedObject(List<String> section) {
    String root = section.toString();
    long before = speculated();
    first.run(heap -> heap.root(root, Store::new));
    second.run(heap -> plain = new Store());
    for (int round = 0; round < ROUNDS; round++) {
      first.run(heap -> heap.root(root, Store::new).fetchLocks());
      second.run(heap -> callBoth(heap.root(root, Store::new), section));
    }
    second.run(heap -> assertThat(heap.root(root, Store::new).state()).isEqualTo(plain.state()));
    // It gets no more rounds than the others, so it shows that theirs are enough to speculate.
    if (section.get(1).equals("idCounter")) {
      assertThat(speculated()).isGreaterThan(before);
    }
  }

  private static void callBoth(Store shared, List<String> name)
      throws ReflectiveOperationException {
    Method section = Class.forName(name.get(0)).getDeclaredMethod(name.get(1), Store.class);
    Object expected = outcomeOf(section, plain);
    speculateOn(shared);
    assertThat(outcomeOf(section, shared)).isEqualTo(expected);
  }

  private static Object outcomeOf(Method section, Store store) throws IllegalAccessException {
    try {
      return section.invoke(null, store);
    } catch (InvocationTargetException e) {
      return e.getCause().toString();
    }
  }

  /** Spares a test the many calls after which the sections that have run so far would speculate. */
  static void speculateOn(Object locked) throws ReflectiveOperationException {
    Object handle =
        Class.forName("io.oneheap.runtime.sharing.Shared")
            .getMethod("handleOf", Object.class)
            .invoke(null, locked);
    handle.getClass().getField("isShipped").set(handle, true);
    ClassValue<?> sites =
        (ClassValue<?>)
            fieldOf(Class.forName("io.oneheap.runtime.shipping.Site"), "BY_TWIN").get(null);
    for (Class<?> owner :
        List.of(
            Sections.class,
            LocalSections.class,
            Store.class,
            SpeculationIT.class,
            UncheckedSpeculationIT.class)) {
      for (Object site : ((Map<?, ?>) sites.get(owner)).values()) {
        Object backoff = fieldOf(site.getClass(), "speculations").get(site);
        fieldOf(backoff.getClass(), "skips").set(backoff, 0);
      }
    }
  }

  private static Field fieldOf(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private static long speculated() {
    return Stream.of(first, second)
        .mapToLong(node -> node.<Long>call(heap -> heap.statistics().sectionsSpeculated()))
        .sum();
  }
}

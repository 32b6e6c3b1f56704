package io.oneheap.systemtests.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.oneheap.Heap;
import io.oneheap.UnshareableException;
import io.oneheap.cluster.Await;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Transient caches that are made from other objects, which change between two nodes' fills. */
class ChangedSourcesIT extends TwoNodes {
  interface Priced {
    int price();
  }

  static class Item implements Priced {
    int cents = 5;

    @Override
    public int price() {
      return cents;
    }
  }

  static class Order {
    static final BigDecimal RATE = new BigDecimal("1.19");
    final List<Item> items = new ArrayList<>(List.of(new Item(), new Item()));
    transient String label;
    transient int sum;
    transient BigDecimal gross;
    transient Map<Integer, Integer> counts;
    transient volatile Integer most;
    transient String line;
    transient Integer first;
    transient List<Item> view;
    transient String signed;
    transient String title;

    String label() {
      if (label == null) {
        label = items.stream().map(item -> "" + item.cents).toList().toString();
      }
      return label;
    }

    int sum() {
      if (sum == 0) {
        for (Priced item : items) {
          sum += item.price();
        }
      }
      return sum;
    }

    BigDecimal gross() {
      if (gross != null) {
        return gross;
      }
      gross = RATE.multiply(BigDecimal.valueOf(items.get(1).cents));
      return gross;
    }

    int count(int cents) {
      if (counts == null) {
        counts = new HashMap<>();
        for (Item item : items) {
          counts.merge(item.cents, 1, Integer::sum);
        }
      }
      return counts.getOrDefault(cents, 0);
    }

    int most() {
      if (most == null) {
        synchronized (this) {
          if (most == null) {
            most = items.stream().mapToInt(Item::price).max().orElse(0);
          }
        }
      }
      return most;
    }

    String line() {
      if (line == null || line.isEmpty()) {
        line = "last " + items.get(1).cents;
      }
      return line;
    }

    int first() {
      if (first == null) {
        first = items.get(0).cents;
      }
      return first;
    }

    List<Item> view() {
      if (view == null) {
        view = Collections.unmodifiableList(items);
      }
      return view;
    }

    String signed() {
      if (signed == null) {
        signed = new String(Vault.key(), UTF_8) + items.get(1).cents;
      }
      return signed;
    }

    /** A stack map names the place of the {@code new}, which is also where the fill ends. */
    Object title(boolean isLoud) {
      if (title == null) {
        title = "of " + items.get(1).cents;
      }
      return new StringBuilder(isLoud ? title + "!" : title).toString();
    }

    Object get(String cache) {
      return switch (cache) {
        case "label" -> label();
        case "sum" -> sum();
        case "gross" -> gross();
        case "counts" -> count(5);
        case "most" -> most();
        case "title" -> title(true);
        default -> line();
      };
    }
  }

  static class Vault {
    static byte[] key() {
      return System.getProperty("vault.key", "k").getBytes(UTF_8);
    }
  }

  private static void raisePrice(Root<Order> root) {
    root.locked(alice, order -> order.items.get(1).cents = 9);
  }

  private static void assertRefusedOnBob(Root<Order> root, String cache) {
    root.locked(bob, order -> {});
    for (int use = 0; use < 2; use++) {
      assertThatThrownBy(() -> root.on(bob, order -> order.get(cache)))
          .isInstanceOf(UnshareableException.class)
          .hasMessageContainingAll("has changed", "Order#" + cache + " = shared");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"label", "sum", "gross", "counts", "most", "line", "title"})
  void aNodeThatWorksOutAnotherValueThrows(String cache) {
    Root<Order> root = share(Order::new);
    root.on(alice, order -> order.get(cache));
    raisePrice(root);
    assertRefusedOnBob(root, cache);
    root.on(alice, order -> assertThat(order.get(cache)).isEqualTo(new Order().get(cache)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"label", "sum", "gross", "counts", "most", "line", "title"})
  void aSourceMayChangeBeforeTheFirstFill(String cache) {
    Root<Order> root = share(Order::new);
    raisePrice(root);
    for (var node : List.of(alice, bob)) {
      root.locked(node, order -> {});
      root.on(
          node,
          order -> {
            Order unshared = new Order();
            unshared.items.get(1).cents = 9;
            assertThat(order.get(cache)).isEqualTo(unshared.get(cache));
          });
    }
  }

  @Test
  void orAfterItIfTheValueStaysRight() {
    Root<Order> root = share(Order::new);
    root.on(alice, order -> assertThat(order.first() + order.view().size()).isEqualTo(7));
    root.locked(alice, order -> order.items.add(new Item()));
    root.locked(bob, order -> {});
    root.on(bob, order -> assertThat(order.first() + order.view().size()).isEqualTo(8));
  }

  @Test
  void aFillCountsThatCameBeforeItsObjectWasSharedOrSaved() {
    Root<Box> root = share(Box::new);
    root.locked(
        alice,
        box -> {
          Order early = new Order();
          early.label();
          List<Order> both = List.of(early, new Order());
          box.value = both;
          both.get(1).label();
        });
    root.locked(alice, box -> ordersIn(box).forEach(order -> order.items.clear()));
    root.locked(
        bob,
        box ->
            assertThat(ordersIn(box))
                .allSatisfy(
                    it -> assertThatThrownBy(it::label).hasMessageContaining("Order#label")));
  }

  private static List<Order> ordersIn(Box box) {
    return ((List<?>) box.value).stream().map(Order.class::cast).toList();
  }

  @Test
  void soDoTheFillsOfASnapshot() {
    Root<Box> root =
        share(() -> new Box(new ArrayList<>(Stream.generate(Order::new).limit(300).toList())));
    root.on(
        bob,
        box -> Heap.connect().snapshot(() -> ordersIn(box).stream().map(Order::label).toList()));
    root.locked(bob, box -> ordersIn(box).forEach(order -> order.items.clear()));
    root.locked(
        alice,
        box ->
            assertThat(ordersIn(box))
                .allSatisfy(
                    it -> assertThatThrownBy(it::label).hasMessageContaining("Order#label")));
  }

  static class Stamped {
    final List<String> names = new ArrayList<>(List.of("Ann"));
    transient String text;

    String text() {
      if (text == null) {
        text = names.get(0) + Clock.now();
      }
      return text;
    }
  }

  static class Clock {
    static long now() {
      return System.nanoTime();
    }
  }

  @Test
  void ofTwoNodesThatRaceToDifferentValues_oneThrows() {
    Root<List<Stamped>> root = share(() -> Stream.generate(Stamped::new).limit(200).toList());
    Root<AtomicInteger> arrivals = share(AtomicInteger::new);
    Root<AtomicInteger> passed = share(AtomicInteger::new);
    Use<List<Stamped>> race =
        all -> {
          AtomicInteger arrived = Heap.connect().root(arrivals.name(), AtomicInteger::new);
          int count = 0;
          for (int at = 0; at < all.size(); at++) {
            for (arrived.incrementAndGet(); arrived.get() < 2 * (at + 1); ) {
              Thread.onSpinWait();
            }
            count +=
                catchThrowableOfType(UnshareableException.class, all.get(at)::text) == null ? 1 : 0;
          }
          Heap.connect().root(passed.name(), AtomicInteger::new).addAndGet(count);
        };
    CompletableFuture<?> other = CompletableFuture.runAsync(() -> root.on(alice, race));
    root.on(bob, race);
    other.join();
    passed.on(alice, count -> assertThat(count.get()).isEqualTo(200));
  }

  static class Name {
    final List<String> parts = List.of("Ann", "Lee");
    transient String full;

    String full() {
      if (full == null) {
        full = String.join(" ", parts);
      }
      return full;
    }
  }

  private static long countSaves() {
    return Heap.connect().statistics().batches();
  }

  private static long countSaves(Runnable work) {
    long before = countSaves();
    work.run();
    return countSaves() - before;
  }

  @Test
  void onlyTheFirstFillSaves_andNotIfItsValueCannotChangeOrMayBeSecret() {
    share(Name::new).on(bob, name -> assertThat(countSaves(name::full)).isZero());
    share(Order::new).on(bob, Order::label); // It adds the digest's slot to the class.
    Root<Order> root = share(Order::new);
    root.on(bob, order -> assertThat(countSaves(order::signed)).isZero());
    root.on(bob, order -> assertThat(countSaves(order::label)).isOne());
    root.locked(alice, order -> assertThat(countSaves(order::label)).isZero());
  }

  static class Ticket {
    final String name;

    Ticket(String name) {
      this.name = name;
    }
  }

  static class Party {
    final List<String> names = new ArrayList<>(List.of("abcdefghijklmnopqrstuvwxyz".split("")));
    int visits;
    transient List<String> guests;
    transient String order;

    List<String> guests() {
      if (guests == null) {
        guests = List.copyOf(Set.copyOf(names));
      }
      return guests;
    }

    String order() {
      if (order == null) {
        Set<Ticket> byIdentity = new HashSet<>(names.stream().map(Ticket::new).toList());
        order = byIdentity.stream().map(ticket -> ticket.name).toList().toString();
      }
      return order;
    }
  }

  @Test
  void whileTheSourcesStayTheSame_eachJvmMayChooseItsOrder() {
    Root<Party> root = share(Party::new);
    for (var node : List.of(alice, bob)) {
      root.locked(node, party -> party.visits++);
      root.on(node, party -> assertThat(party.guests()).hasSize(26));
      root.on(node, party -> assertThat(party.order()).contains("a", "z"));
    }
  }

  @Test
  void aFillThatRestsOnUndoneWritesIsForgotten() {
    Root<Order> root = share(Order::new);
    root.on(
        alice,
        order -> {
          Runnable body =
              () -> {
                order.items.clear();
                throw new IllegalStateException(order.label());
              };
          assertThatThrownBy(() -> Heap.connect().atomically(List.of(order), body))
              .hasMessage("[]");
        });
    for (var node : List.of(bob, alice)) {
      root.locked(node, order -> assertThat(order.label()).isEqualTo("[5, 5]"));
    }
  }

  @Test
  void oneThatRestsOnABlocksWritesIsSavedAfterThem() {
    share(Order::new).on(alice, Order::label); // It adds the digest's slot to the class.
    Root<Order> root = share(Order::new);
    root.on(
        alice,
        order -> {
          long before = countSaves();
          synchronized (order) {
            order.items.get(1).cents = 7;
            assertThat(countSaves(order::label)).isZero();
          }
          assertThat(Await.within(Duration.ofMinutes(1), () -> countSaves() >= before + 2))
              .isTrue();
        });
    raisePrice(root);
    assertRefusedOnBob(root, "label");
  }

  @Test
  void aWalkDoesNotWaitForASaveForEachObject() {
    Root<List<Order>> root =
        share(() -> new ArrayList<>(Stream.generate(Order::new).limit(3000).toList()));
    root.on(
        bob,
        all -> {
          all.forEach(order -> order.items.forEach(Item::price));
          Runnable walk = () -> all.forEach(Order::label);
          Executor ownThread = work -> new Thread(work).start();
          assertThat(countSaves(CompletableFuture.runAsync(walk, ownThread)::join))
              .isLessThan(2000);
          assertThat(Await.within(Duration.ofMinutes(1), () -> !isSavingBehind())).isTrue();
        });
    root.locked(bob, all -> all.get(2999).items.clear());
    root.locked(
        alice, all -> assertThatThrownBy(all.get(2999)::label).hasMessageContaining("Order#label"));
  }

  private static boolean isSavingBehind() {
    return Thread.getAllStackTraces().keySet().stream()
        .anyMatch(thread -> thread.getName().equals("oneheap-handover"));
  }

  @Test
  @ExpectedToFail(
      value = "transient-field-goes-stale: a value that may be secret is not compared",
      withExceptions = AssertionError.class)
  void suchAValueIsTheSameOnAllNodes_orIsRefused() {
    Root<Order> root = share(Order::new);
    root.on(alice, Order::signed);
    raisePrice(root);
    try {
      root.locked(bob, order -> assertThat(order.signed()).isEqualTo("k5"));
    } catch (UnshareableException e) {
      assertThat(e).hasMessageContaining("Order#signed");
    }
  }

  static class Quiz {
    final Item prize = new Item();
    final List<Integer> questions = new ArrayList<>(IntStream.range(0, 30).boxed().toList());
    transient String paper;

    String paper() {
      if (paper == null) {
        List<Integer> shuffled = new ArrayList<>(questions);
        Collections.shuffle(shuffled);
        paper = shuffled + " for " + (prize.cents > 0 ? "a prize" : "fun");
      }
      return paper;
    }
  }

  @Test
  @ExpectedToFail(value = "unordered-cache-throws", withExceptions = AssertionError.class)
  void oneWhoseOrderEachNodeChoosesOutlastsAChangeThatItDoesNotShow() {
    Root<Quiz> root = share(Quiz::new);
    root.on(alice, Quiz::paper);
    root.locked(alice, quiz -> quiz.prize.cents++);
    root.locked(bob, quiz -> assertThatCode(quiz::paper).doesNotThrowAnyException());
  }
}

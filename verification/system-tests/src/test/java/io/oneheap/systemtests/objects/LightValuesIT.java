package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.unwoven.IdentityQuestions;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Times and decimals stay as bytes in their objects, and a program cannot tell. */
@SuppressWarnings("ReferenceEquality")
class LightValuesIT extends TwoNodes {
  private static final int BASKETS = 200;
  private static final int JOURNEYS = 50;

  record Journey(String code, LocalDateTime departs, Duration takes, BigDecimal price) {
    static Journey of(int number) {
      return new Journey(
          "journey-" + number,
          LocalDateTime.of(2027, 3, 1, 6, 1).plusMinutes(number),
          Duration.ofMinutes(70 + number),
          BigDecimal.valueOf(3990 + number, 2));
    }

    Journey withPrice(BigDecimal other) {
      return new Journey(code, departs, takes, other);
    }

    List<Object> values() {
      return List.of(code, departs, takes, price);
    }
  }

  record Basket(List<Journey> journeys) {
    static Basket of(int number) {
      return new Basket(
          new ArrayList<>(
              IntStream.range(0, JOURNEYS).mapToObj(i -> Journey.of(number + i)).toList()));
    }
  }

  /** A node keeps a value as bytes once it knows its type. */
  @BeforeAll
  static void meetTheTypes() {
    share(() -> Basket.of(0)).on(bob, basket -> assertThat(basket).isEqualTo(Basket.of(0)));
  }

  @Test
  void aBasketTakesLittleRoomWhereItIsMadeAndWhereItIsRead() {
    Root<Box> root = share(Box::new);
    long made = -alice.call(heap -> liveBytes());
    root.on(alice, box -> box.set(IntStream.range(0, BASKETS).mapToObj(Basket::of).toList()));
    made += alice.call(heap -> liveBytes());
    long read = -bob.call(heap -> liveBytes());
    root.on(
        bob,
        box -> {
          List<Basket> baskets = box.get();
          IntStream.range(0, BASKETS)
              .forEach(i -> assertThat(baskets.get(i)).isEqualTo(Basket.of(i)));
        });
    read += bob.call(heap -> liveBytes());

    assertThat(made / BASKETS / JOURNEYS).as("bytes for a journey, made").isLessThan(800);
    assertThat(read / BASKETS / JOURNEYS).as("bytes for a journey, read").isLessThan(800);
  }

  @Test
  void aBasketArrivesInOneRoundTrip() {
    Root<Box> root = share(Box::new);
    root.on(bob, Box::get);
    root.on(alice, box -> box.set(Basket.of(7)));
    root.locked(
        bob,
        box -> {
          Basket basket = box.get();
          long before = Heap.connect().statistics().bytesSent();
          assertThat(basket).isEqualTo(Basket.of(7));
          assertThat(Heap.connect().statistics().bytesSent()).isEqualTo(before);
        });
  }

  @Test
  void twoReadsOfADecimalAreOneAndAnEqualDecimalIsAnother() {
    Root<List<Journey>> root =
        share(
            () -> {
              Journey first = Journey.of(1);
              return List.of(first, first.withPrice(first.price()), Journey.of(1));
            });
    for (var node : List.of(alice, bob)) {
      root.on(
          node,
          all -> {
            BigDecimal price = all.get(0).price();
            assertThat(IdentityQuestions.thatTellApart(price, all.get(0).price())).isEmpty();
            assertThat(IdentityQuestions.thatTellApart(all.get(1).price(), price)).isEmpty();
            assertThat(IdentityQuestions.thatTakeForOne(price, all.get(2).price())).isEmpty();
            assertThat(IdentityQuestions.thatTakeForOne(price, Journey.of(1).price())).isEmpty();
          });
    }
  }

  @Test
  void aDecimalKeepsItsIdentityWhenItIsStoredAgain() {
    Root<Box> root = share(() -> new Box(Journey.of(2)));
    root.on(
        bob,
        box -> {
          Journey journey = box.get();
          box.set(List.of(journey, new AtomicReference<>(journey.price())));
        });
    root.on(
        alice,
        box -> {
          List<Object> both = box.get();
          Journey journey = (Journey) both.get(0);
          @SuppressWarnings("unchecked")
          AtomicReference<BigDecimal> cell = (AtomicReference<BigDecimal>) both.get(1);
          assertThat(cell.compareAndSet(Journey.of(2).price(), null)).isFalse();
          assertThat(cell.compareAndSet(journey.price(), null)).isTrue();
        });
  }

  @Test
  void theValuesThatWereStoredAreTheOnesThatAreRead() {
    share(Box::new)
        .on(
            alice,
            box -> {
              Journey plain = Journey.of(3);
              Journey hashed = Journey.of(4);
              LocalDate day = LocalDate.of(1970, 1, 1);
              Box likeAConstant = new Box(day);
              List<Object> before = new ArrayList<>(plain.values());
              before.addAll(hashed.values());
              int hash = System.identityHashCode(hashed.price());
              box.set(List.of(new Box(day.plusDays(1)), plain, hashed, likeAConstant));

              List<Object> after = new ArrayList<>(plain.values());
              after.addAll(hashed.values());
              assertThat(after).zipSatisfy(before, (one, was) -> assertThat(one).isSameAs(was));
              assertThat(System.identityHashCode(hashed.price())).isEqualTo(hash);
              assertThat(likeAConstant.value).isSameAs(day);
            });
  }

  @Test
  void aWeakMapKeepsWhatAnObjectStillHas() {
    Root<Box> root = share(Box::new);
    root.on(
        alice,
        box -> {
          Journey journey = Journey.of(5);
          Map<Object, String> notes = notesOn(journey);
          box.set(journey);
          System.gc();
          assertThat(notes.keySet()).as("noted before").containsAll(journey.values());
        });
    root.on(
        bob,
        box -> {
          Journey journey = box.get();
          Map<Object, String> notes = notesOn(journey);
          System.gc();
          assertThat(notes.keySet()).as("noted after").containsAll(journey.values());
        });
  }

  record Times(Instant instant, Duration duration, LocalDate date, LocalTime time) {}

  @Test
  void theJdksConstantsStayThemselves() {
    Maker<Times> constants =
        () -> new Times(Instant.EPOCH, Duration.ZERO, LocalDate.EPOCH, LocalTime.NOON);
    for (int round = 0; round < 2; round++) {
      share(constants)
          .on(
              bob,
              times -> {
                assertThat(times.instant()).isSameAs(Instant.EPOCH);
                assertThat(times.duration()).isSameAs(Duration.ZERO);
                assertThat(times.date()).isSameAs(LocalDate.EPOCH);
                assertThat(times.time()).isSameAs(LocalTime.NOON);
              });
    }
  }

  private static Map<Object, String> notesOn(Journey journey) {
    Map<Object, String> notes = new WeakHashMap<>();
    journey.values().forEach(value -> notes.put(value, "noted"));
    return notes;
  }

  private static long liveBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
